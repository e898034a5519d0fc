# The least budget

A core makes the commit so cheap that the planner accepted 0.1 models, and the run gave a useless model. We first meant to refuse any budget that cannot pay for a commit of the
whole model, as release 0.2.1 did, or that leaves under 0.4 models for learning. Both would refuse runs that work:

| `turbine`, 8 sites, simulated, seed 1 | 0.25 models | 0.45 | 0.7 | 1.2 | 5 |
| --- | --- | --- | --- | --- | --- |
| Accuracy | 64.7 | 70.8 | 70.2 | 70.9 | 71.3 |

So a budget is refused if it fails the first test and also leaves under a quarter of a model for gossip and aligning. That rests on this one workload and seed.
