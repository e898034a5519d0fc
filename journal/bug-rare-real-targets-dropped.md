# A target that is rarely far from zero was never learned

**Found by** an independent test of the clients, at 105ad6b.

**How it showed.** Lost production was 0 ± 2 kW, and up to 3,600 kW in the 3% of rows with a stop. Those rows were left out as wild, in judging too. R² was 23, and reported as 87.

**Cause.** Targets could show that wild features are real, but in a pair nothing could show that of targets.

**Fix.** Their rows' features do, by the same rule, in the first batches. A real target may lie any number of widths out, up to 16 times as far as the nearer of those seen. Error codes stay wild.
One day's faulty readings go with that day's weather, so would pass that rule too. So profiles say what each site has found, and such targets train only if most judges agree.
A site that is overruled measures anew. On four real nodes the case scores 100.0.

**Tests.** `tests/learning/test_real_targets.py`.

**Cost.** A profile's `wild` has one more key, and the screen's state two. Varied nonsense that most sites log in one state of the machine now trains, as it would on pooled rows.

**Still open.** Such rows are left out as before if half of the sites have fewer than three of them in their first batches, if no first layer is standardised, or if gossip is scarce.
Varied wild targets in 3% or more of one site's rows can come to count as in range, since the range leaves out only a twentieth of a sample that favours batches with a wild value.
With 3% that happened on 5 seeds of 10, with 3.5% on 9 and with 2% on none, just as at 105ad6b. A real run then scored far below 0, and its withheld score was 21
(`test_varied_wild_targets_in_a_few_more_of_one_sites_rows_stay_out_too`).
