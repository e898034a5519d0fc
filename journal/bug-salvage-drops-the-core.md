# A salvage dropped a wide model's core

**Found by** following a lead from an independent test of `salvage`.

**How it showed.** A run of a wide model on a budget of 0.8 models had 4.9 bits a value, and passes. Its salvage had 2 bits and no passes. At 1.2 models
it had 4 bits and no passes.

**Cause.** The planner sizes the core by the bytes for gossip, and a salvage has none. So it paid for the whole model, most of which had never moved.

**Fix.** `ops/salvage.py` asks for the stuck run's core, and the planner keeps it.

**Test.** `test_a_wide_model_keeps_its_core_and_so_its_precision_and_its_passes`.

**Cost.** None found. A run of format 1, whose plan names no core, is salvaged whole as before.
