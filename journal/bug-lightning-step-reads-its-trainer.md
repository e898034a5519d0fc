# A Lightning step that reads its trainer was refused

**Found by** an independent test of 0.15.0. A module that is itself the model, and logs its rate from `self.trainer`, could not join. The refusal spoke of the rows' form.

**Cause.** skerry tries the loss on a second copy of the model, and that copy had no trainer.

**Fix.** The copy has the trainer for as long as its step runs.

**Test.** `test_a_step_that_reads_its_trainer_gives_its_loss_on_a_second_copy_of_the_module`.
