# Planning spoiled a part that all of a task's models share

**Found by** an independent reading of the check of `eval()`. That check fills zero weights with 0.5, and the fingerprint loads made-up weights. Both take a spare model from `build_model`.
If that reuses a module-level or cached backbone, the backbone kept the made-up weights and stayed in eval mode, for whatever the process did next.

**Fix.** The planned model gets its state and its modes back afterwards, and so does every part that it shares. **Cost:** none.

**Test.** `test_planning_leaves_a_part_that_all_models_share_as_it_was`.
