"""Sparse gossip, in two halves.

In the daemon, without torch, the `courier` carries turns between trainers as the `schedule` says.

In the trainer, the `mixer` takes the turns. It sees the model's `core` as `blocks`, shares its bytes among them by an
`allotment`, and finds differences by a `sketch` in the few bits of `coding`. Between exchanges it tracks the `drift`
and adds the pushes of `steering`. A site that is far behind must first `catch_up`.
"""
