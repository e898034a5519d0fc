"""Whole passes in the learning simulator, on the real bytes of `passes.whole`.

`passes` takes them in order, `ledger` charges each site, and each `worker` process has some members and some owners.
"""
