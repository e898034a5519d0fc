# A model file records facts for the next run

**The problem.** Bugs [111](bug-111-fault-forgotten.md) and [112](bug-112-parent-misplaced.md) both came from inferring what last month's run had known: which column a weight reads, and how common a class was.

**Decision.** A plan's layout gets a `form`, which the manifest copies, and the manifest adds `taught`. The next plan decides once where the weights go, and sites follow its `inherited`.
All are optional keys. A plan without them writes the manifest that it always did, and places weights as it did.

| Fact | Where it comes from | Why not otherwise |
| --- | --- | --- |
| Features, window, outputs | What the task asks `read_rows` for, before any file is opened | The operator may have no rows. The bundle's list lacks the window, and a rehearsal has none |
| What the model computes | Made-up weights and rows, at planning | The real final weights exist only in daemons, which have no torch. Next month the parent's code is gone |
| Each class's share and rows | The half-byte shares that contributions already carry | The scorecard draws rare classes more often, and a run without a seal has none |

`taught` is the most over all earlier runs. With last month's alone, a class that stayed scarce would be kept once and lost the month after, and so would one that fades slowly.

**Which columns are new** is found by changing the new inputs, and then the old ones, and watching what each grown layer is given. So a flattened, transposed or pooled window needs no rule of its own.
Which outputs are new is found likewise, by changing each tensor's new rows. If old outputs follow those, the model is refused, with or without a record.

**What failed.** The fingerprint was first taken on the batch that tracing searches out. For a pooled or recurrent model that has any number of steps, and 4 of 14 sound cases were refused.
It now has the task's own shape. Where that is unknown, as for a Dataset of the user's, a mismatch after a new sensor gives `not checked`, and no refusal.

**Not built:** moving weights for features or outputs in another order, and for stacked gates. Both are refused, with the remedy.
