# Bug 124: a sound site met exploded weights

**Found by** `test_an_own_loop_gets_the_final_model`, which failed now and then on a busy machine. One other site of its fleet multiplies a weight by 1.5 at each step.

**How it showed.** The sound site refused a turn: "the peer's weights are too far from this site's". So exploding weights had left their site.

**Cause.** After a rollback the check for swelling began without an earlier sample, and let the next steps pass. A checkpoint that fell due then saved them, and the next rollback returned to it. Restored weights have no stride, so peers had nothing to refuse.

Four runs on one core showed nothing. The first guess, an explosion between two turns of an exchange, was not what showed. With random stalls in the trainers, one run of two had the site's checkpoints creep from step 17 to 21, and a peer mix with it at twice its own length, with a stride of 0. The refusal begins at four times, and was not itself seen again. With a checkpoint due after each step, the norm crept from 6 to 1,108.

**Fix** (e036d61e, 77d85b1d). The check starts from the checkpoint's weights. For 32 steps after a rollback, no routine checkpoint is made of weights that have grown along themselves, or by 15%.

**Test.** `test_no_explosion_creeps_into_the_checkpoints_by_way_of_its_rollbacks`.

**Cost.** Such a checkpoint comes up to 32 steps late. One from before the first rollback may still hold what the check's slack allows.
