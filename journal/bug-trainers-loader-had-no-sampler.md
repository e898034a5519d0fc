# A callback found no sampler on the trainer's loader

**Found by** an independent test of the adapters. `trainer.train_dataloader.sampler` raised, as did `.dataset`.

**Cause.** The adapter hid the sampler, so that Lightning would not tell it a wrong epoch after a restart.

**Fix.** It shows the loader's parts, and tells the sampler the true epoch after Lightning has.

**Test.** `test_a_callback_finds_the_loaders_sampler_and_rows`.
