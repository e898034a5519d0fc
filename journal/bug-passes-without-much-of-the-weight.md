# Sites that miss nearly all passes leave a weaker model

**Found by** the audit's `seal-weight-away`.

**How it shows.** Three sites of eight were cut off for nearly all passes. The model scored 90.6, which is 2.9 below its fault-free twin. It costs more where sites have classes of their own: with two of five away, `clusters` scores 67.7 in place of 83.7 in the learning simulator.

**Cause.** A majority goes on without the rest, and its passes fit only its own rows. The seal compares the result with the average, and not with what all sites could have reached.

**Still open.** The manifest [names the absence](bug-guard-trusts-the-judges-score.md). A fix would keep passes back for the absent, or repeat them on their return. Neither was tried.

**Test.** `test_two_sites_of_five_that_miss_nearly_all_passes_cost_under_two_points`, which is expected to fail.
