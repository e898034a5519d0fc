# Bug 125: two seeds of the simulator

**Found by** an independent sweep of 3,400 fresh seeds. Both replay at d739112, and pass there with these fixes.

## A contributor was never saved (93000718)

Its site was wiped and two keepers' disks rotted. The third keeper was down to the bytes that it holds back for latecomers. New keepers got all but five pieces from the members that had added them.
Those five were of the spent keeper's own slice of the sum, so they had gone to nobody.

A finished keeper now gives out pieces that a keeper still wants long after it was refused, as long as another finished site is up for latecomers. That can spend what it kept for them.
Giving out only its own slice mended the seed too, but other holders' slices can be as rare.

Test: `test_a_spent_keeper_still_gives_out_the_few_pieces_that_only_it_has`.

## A site did not judge a run without faults (91001313, `--whole`)

Its link was planned at a quarter of the others'. The seal gave stragglers two hand-overs of the usual link. That time now follows the slowest planned link.

The seed then broke a second checker for the same reason: as an owner, that site was taken to be late, and its part lost a step. The baton now waits up to half a visit more for an owner whose link is planned to be slower than its cell's.

Test: `test_a_site_whose_link_is_planned_to_be_slow_loses_no_step_and_judges`.
