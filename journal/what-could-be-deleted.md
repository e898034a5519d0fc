# What could still be deleted, and what could not

## The problem

The source was to lose 4,000 lines of guessing and of repeated logic. About 390 went. This page says why the rest stays, so that nobody has to read it all again.
A search for repeated code found only two pairs of six identical lines or more in the whole source.

## What went

| Mechanism | In its place | Lines |
| --- | --- | --- |
| Gossip of whole models, and the choice between methods | Sketches, which [beat it](sketch.md). It is in `experiments/learning` | About 90 |
| Watching torch's calls to find a model's codes, a private copy of the model, and a second walk for far faults | Stand-ins that move readings and embeddings, with one walk | About 300 |

We also replaced the search for totals in exports by a list of captions and a `totals=` option, which saved 120 lines, and then undid that.
An independent reader found four silent faults in minutes. The printed advice could drop a whole turbine, a turbine called `Max` was dropped, a total in the first line trained, and the option was ignored beside `group=`.

### Stand-ins

These are changes in points at six of 600 sites, from `python -m experiments.site_models.measure NAME final.pt --sites 6 --steps 1000`. The final model is a stand-in, from Muon on the pooled rows.
Each cell has the site's own mean gain, and then the worst change on what a site lacks. The design was chosen on these same sites of `narrow_gearbox` and `pumps`.

| Workload | Before | After |
| --- | --- | --- |
| `narrow_gearbox` | 2.89, -0.08 | 2.58, -0.30 |
| `loads` | 4.05, -0.21 | 4.05, -0.22 |
| `pumps` | All keep the final model | All keep it, as do six other sites |
| `provinces` | All kept it when [last measured](site-models.md) | All keep it, since some of its classes cannot be reached |

A fault that shows only in a one-hot code can no longer be reached. So every class that a site lacks must now be reached by some stand-in, or the site keeps the final model. Before, it was enough that many stand-ins had reached any of them.

Two drafts gained only 1.6 on `narrow_gearbox`, or little more. One took a single kind of stand-in in each step, which held the model less well. Both made each stand-in from another real row, and so held it in far more places than it needed.
With 200 batches of noisy stand-ins in place of 64, three sites gained 2.9 in place of 2.4, for twice the memory.

A third draft moved every made row by the shortest way. One site of `pumps` then shipped a model that had lost 1.2 points on the faults that it lacks. So half of the rows still move only as real rows differ.

## What stays

| Mechanism | Lines | Why |
| --- | --- | --- |
| Finding a bound without `project` | 260 | It only refuses. Without it, a bound that training never reaches is broken in silence. A rule that needs no watching must refuse every optimizer that is not torch's own |
| Trying an optimizer for overwriting, the check of a loop's loss, and the checks of a task | 1,100 | They only refuse or warn. Most of their lines find the line to print |
| Parameters outside the model | 120 | The plain rule was [tried first](constraints-are-stated.md), and stopped sound loops in mid-run |
| Rival optimizers | 45 | Gossip's momentum is worth [up to 15 points](rules.md), so a loop with two optimizers should keep it. To refuse a GAN that has not said so takes the same code |
| The gauge's excuses | 160 | A plain cap [failed its gate](one-faulty-site.md) by 3 points |
| Windows that were cut by hand, and copies among judging rows | 200 | To refuse them takes the same code as to find them |
| Finding a file's header | 280 | Nearly all of it refuses files whose columns could be shifted or swapped |
| Scaling a model's own layers | Over 1,000 | Stored plans and parents have such scales, so only the search for the layers could go |
| Runs of early releases | About 170 | A salvage gives up the rest of their training, so something would be lost |
| Pooled cells in the simulator | 110 | The figures for sketched passes at 600 sites, and a test of accuracy, need their speed |

## A second search

At 79,172 lines we searched again, by tools and not by reading. It gave about a dozen lines.

| What was looked for | What was found |
| --- | --- |
| Modules that nothing imports | Only entry points and built-in tasks |
| Functions, methods and fields that nothing reads, by name and by their inferred types | A flag, a method and a field, which went. Three small functions serve only tests and benchmarks. The rest are stored fields, outputs and callbacks |
| Arguments that are never given, or always the same truth value | About ten, mostly handles for tests and benchmarks |
| Fields that nothing sets | Those that earlier releases stored, and the simulator's settings |
| Functions that do nearly the same | No separate pair of over seven lines |

So the source will shrink by thousands of lines only if features go. We did not measure which branches the tests never reach.
