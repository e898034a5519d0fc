"""Finds out how a model is wired by running it on a made-up batch, once, when the plan is made.

`examples` finds a batch that the model takes, `passes` runs it, `recorder` notes what each layer reads and writes, and
`wiring` turns those notes into the plan's `Structure`. `probe` lets a site check that its model is the planned one.
"""
