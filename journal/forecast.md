# A forecast is the learning simulator on the user's plan

**Problem.** A user could not learn what a run would score before paying for it. `skerry rehearse` runs real nodes, so it takes a sample of 16, and such a fleet has
another kind of passes and a fortieth of the rows. 600 real nodes of 1M parameters took two hours and 44 GB on one machine. The learning simulator could run 600, but
only with made-up sites, links and settings.

**Decision.** A `RealRun` gives the simulator's `Setup` the user's fleet and plan, and every stage asks that for a site's rows, its withholding and its steps.
`skerry forecast` adds only what surrounds a run: sizing, progress, the baseline and the wording.

| Choice | Why, and what else was weighed |
| --- | --- |
| The plan itself, not a `Trial` of like settings | A `Trial` has no roster, links, `align_time` or `target_range`. Each new key would have had to be added twice |
| Updates of several batches, as `planning.compute` gives them | The simulator took one batch a step. A large site would have seen a small part of its rows |
| A random share of every site's rows, in their order | One share keeps the sites' weights. Every nth row would beat with a log in which turbines or hours take turns. Streaming all rows would save no memory in the baseline, which holds about 100 bytes of indexes for each, and trains a whole epoch at least |
| If the sites' models do not fit, only some sites train, and all take the passes | Training holds about six models a site, and the passes one. The final score hangs on the passes: `gearbox` ends at 97.0 after 64 local steps, and at 96.8 on real nodes after 1,300. With few passes it does not: `tiny` at 12 sites and 30 passes fell from 76.4 to 72.1 when 6 trained, so at least 32 do. Fewer sites throughout would change the kind of passes |
| A refusal, and no narrower model | Nothing can narrow an arbitrary model, and its gap would be another model's |
| Limits come from planning again with twice the bytes, and twice the time | That takes a second. Simulating both would take three times as long, and `--budget` does it on request. So a limit says what more would buy, and claims no score |
| The baseline runs in a process beside the simulation | It ends on two to four threads, so after the simulation it would leave most cores idle for its whole time |

None of the alternatives was built. The comparison with real nodes is [below](#beside-real-nodes).

## Beside real nodes

Each row is one run of `skerry local` and one of `skerry forecast`, on release 0.8.0 and seed 811. The score is accuracy.

| Workload | Sites | Passes | Real nodes | Forecast |
| --- | --- | --- | --- | --- |
| `tiny` | 8 | Sketched | 70.5 | 71.9 |
| `modes` | 12 | Sketched, in turns | 66.9 | 66.6 |
| `turbine` | 8 | Whole | 69.3 | 68.9 |
