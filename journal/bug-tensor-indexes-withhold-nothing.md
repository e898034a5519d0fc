# A sampler whose indexes are a tensor withheld no row

**Found by** an independent test of loops, on four real nodes. With `SubsetRandomSampler(torch.randperm(n)[:k])` no site scored the passes, so the average shipped: 58.9 for 93.7.

**Cause.** Such a sampler yields tensors, which a set tells apart by identity. So no index was ever among the withheld ones.

**Fix.** They are compared as numbers. **Cost:** none.

**Test.** `test_indexes_in_a_tensor_are_withheld_like_those_in_a_list`.
