"""The trainer's half of gossip. The daemon's half only relays turns, when `planning.gossip` says so.

The `mixer` takes a site's turns. It sees the model's core as `blocks`, and a `sketch` finds how they differ
from the peer's. Between exchanges the mixer tracks the `drift` and takes an `outer_step`. A site that is far behind
must first `catch_up`.
"""
