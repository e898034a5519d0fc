# Aligning spoiled a model whose `eval()` merges its adapters

**Found by** an independent test of the fixes to own loops.

**How it showed.** A loop with loralib's layers had an average of R² 88.9, and shipped 45.5 with status 0.

**Cause.** Those layers add the adapter to the frozen weight in `eval()`, and take it out in `train()`. skerry switches modes, restores only the flags, and loads weights in either mode.
So an adapter got no gradient, or was left out of what was judged.

**Fix.** `plan` tries `eval()` on a spare model whose zeros are filled, and refuses it if a parameter changes. With the remedy that it names, the same fleet ships 99.8.
Setting only the flags was not tried: it would pass over every other override, such as one that keeps a BatchNorm frozen.

**Test.** `test_a_model_whose_eval_merges_an_adapter_is_refused_and_the_remedy_works`, seen to fail without the fix.

**Cost.** Such a model needs `merge_weights=False`, also with `align = false`. `plan` builds the model once more.
