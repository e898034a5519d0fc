# The wrong sites were excluded

**Found by** testers, on real nodes. There were three cases, and the last is still open.

## A timer excluded the only sound site

**How it showed.** One site of eight had trained, and was paused at the cutoff. Its three mates had no weights. It was excluded within 11 s, and late sites of the other cell made the model: 89.6 for 98.7.

**Cause.** Only a member with flawed weights vetoed the exclusion of a silent one. [That rule](last-resort-weights.md) had left this case to a timer.

**Fix.** A member that is excluded now vetoes too, until it knows of sound weights anywhere in the fleet. It asks nobody unless a member falls silent before such weights are known.

The veto holds for the first deadline for storing too, and lasts until that site has stored. Without that, the real site was awaited, and then excluded as late the moment that it woke.
It stops if no site in reach has any weights. At first it did not, and a fleet that could make no model no longer said so.

**Cost.** A fleet without any weights and with silent sites in two cells now waits for them, until `skerry finish`.

**Test.** `test_members_without_weights_wait_for_the_only_sound_site_too`.

## Without gossip, time counted as training

**How it showed.** A site with 197 steps beside the others' 2,048 contributed at full weight, and was listed with 100% of the training.

**Cause.** Training was the greater of the updates and the model's age. Without gossip the age is only the clock.

**Fix.** Without gossip, the age counts only as far as the site has made the updates that the smallest sites plan. Dropping it altogether could exclude a large site that has made more updates than any other, since it plans up to four times as many.

**Test.** `test_without_gossip_the_time_that_has_passed_is_no_training`. Batches that fail still count as updates.

## A spare machine gets its site excluded

**How it shows.** A second copy of a site has no checkpoint at the cutoff, and excludes the site while the real one is still storing.

**Tried.** The spare waited for the planned time of storing, and until the deadline for storing if it had been superseded. In the simulator the site was excluded all the same, after 31 s.
The real site had frozen, but it had not noticed the spare and had stored nothing by then. That change was undone.
A fix must make a site look for a copy while it stores, and make the copy without weights the one that yields.

**Test.** `test_a_spare_machine_without_a_checkpoint_does_not_get_its_site_excluded`, which is expected to fail.
