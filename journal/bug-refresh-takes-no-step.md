# A refresh did without what only steps show

**Found by** an independent test of 0.15.0, before its release. The passes learn several facts from the local training before them, and a refresh has none.

| The program | What the refresh did | Now |
| --- | --- | --- |
| A loop standardises its batches itself | A usual run refuses it. The refresh never ran its body, and tuned the model on raw rows | The loop must state its loss |
| A frozen base keeps its BatchNorm in eval mode | The passes measured its statistics again, so the adapter no longer fitted the base | A frozen norm keeps the parent's statistics |
| The model answers with a moving average of its weights | The passes trained the weights and left the average behind | `plan` refuses it |
| An optimizer holds only the head (found by reading) | The passes would train every layer | The site refuses it |

The same test found an older bug. Frozen copies were looked for after the parent's weights were loaded, when a moving average no longer equals its original. So it was planned as frozen, and every site stopped in its second month. Each run now records its copies for the next, so a parent of 0.14.0 still has the bug.

| Option | Verdict |
| --- | --- |
| Let the loop take some steps, and throw them away | It would show all four, but only by watching the user's code, and a warm-up from a rate of 0 shows nothing |
| Hold the statistics of all norms | Tried first. Under a drift it scored 91.6 for 91.8 in one run, but it changed models that had no bug |
| Look for copies in the model as it is built | Tried first. torch builds a transformer's layers alike, so freezing some of them was refused |
| Let every frozen copy follow its original | A teacher for distillation must not |
| Refuse what is not stated, and hold the norms that are frozen or that `model.train()` leaves in eval mode | Chosen |

**Cost.** A loop that calls `eval()` on a norm whose weights train gets its statistics measured again.

**Tests.** `tests/trainer/test_refreshing.py`.
