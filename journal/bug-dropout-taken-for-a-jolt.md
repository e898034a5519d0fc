# Dropout in a first layer got a parent refused

**Found by** an independent reading of [the trial of a parent without scales](bug-parents-scales-lost.md). It runs the first layer before and after a step. A layer that applies dropout itself drew two masks, whose difference passed for the step's.

**Fix.** Both runs draw the same. **Cost:** none.

**Test.** The case `Dropping` of `test_all_sites_refuse_alike_however_few_faults_they_have`.
