"""A fleet's learning in lock step, with the shipped recipe and gossip, and no daemons or network.

    python -m skerry.learning.simulate "task=turbine sites=96 seed=1,2,3 gossip=0.8,1.6 workers=8"
    python -m skerry.learning.simulate "task=loads sites=600 budget=5 turns=whole method=none train=false workers=8"

A `trial` names the settings. Each `site` trains and sends gossip's real bytes, in a `fleet` of worker processes. `run`
takes a trial through its stages, and `sweep` runs a grid of trials. `aligning` steers its `members`, and the passes
of `whole`. For `skerry forecast`, a trial follows a `real` fleet's plan.
"""
