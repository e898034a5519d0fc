# What a site contributes after aligning

The first design had each site add the correction, which is the best pass less the preview, to its own model. The average of
those is the best pass only if the commit holds exactly the preview's sites, and the preview was not rounded. Otherwise the
difference lands on a model that was tuned without it. I saw this when the simulator scored the best pass beside the final
model, and the two disagreed.

Simulated, one run each. The dead sites are in the preview, die halfway through the passes, and never contribute.
`align.own_models=true` gives the first design.

| Run | Own model plus the correction | The best pass itself |
| --- | --- | --- |
| `provinces`, 48 sites, 1.8 models | 70.0 | 70.0 |
| The same, and 2 die | 65.2 | 68.9 |
| `provinces`, 16 sites, 1.2 models, so a preview of under 4 bits | 63.0 | 66.5 |
| The same, and 1 dies | 41.8 | 66.0 |
| `places`, 16 sites | 69.0 | 69.0 |
| The same, and 1 dies | 68.4 | 68.4 |
| `experiments/workloads/deep.py`, 16 sites | 46.8 | 47.3 |
| `turbine`, `vibration` and `digits`, 16 sites | Within 0.2 of each other | |

Where gossip keeps the sites close, it makes no difference. Where it does not, one death can undo most of aligning.

So a site whose model is in the preview contributes the best pass: its work is in there already, once. A site that missed the
preview adds the correction to its own model, so that its work counts too. If no pass did any good, every site contributes
its own model. The final model is the weighted average of the saved contributions in each case.

What it costs: most contributions are now equal but for their rounding, so the commit spends its bytes on agreeing durably and
not on new information. And a site that is excluded after the preview is in the model with its full weight.

Not built: a second preview of the survivors at the end, which costs up to 0.25 M and does not cover deaths in the commit; and
coding contributions against the best pass, which would shrink the commit to almost nothing, but makes that model a part of every
contribution that keepers must hold.
