# A loss that is flat for some errors was taken for a mask

**Found by** an independent test of the changes to the trainer, in 5663b7f. 3b4e7ea did not have it.

**How it showed.** Errors under 5 kW were free, and half of the targets were 0. A model with an R² of 96.9 was reported as 4.7.

**Cause.** A target was a gap if two made-up outputs got no gradient. Both lay within 1 of a target of 0, and so in the dead band.
A capped loss, and one that is flat on one side for some targets, lost rows in the same way.

**Fix.** A quantity that seems ignored is tried with four more outputs, near and far and on both sides. Any gradient keeps it in the scores.

**Test.** `test_every_target_is_scored_if_the_loss_is_flat_for_some_errors`.

**Cost.** Four more calls of the loss for each scored batch that has gaps. A masked target is scored if the loss also penalises its output for being far out.
