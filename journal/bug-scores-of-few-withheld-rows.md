# A site's score on fewer than `least_rows` withheld rows was published

**Found by** an independent test of task files. A manifest gave one site's score on 22 rows, with `least_rows` at 48.

**Cause.** The limit was applied to a site's training rows and its held-out rows, and not to the few that it withholds to judge by.

**Fix.** Such a site keeps its place among the worst, in the manifest, `status` and reports, but has no score there.

**Test.** `test_a_site_that_judged_by_few_rows_is_ranked_without_its_score`.

**Cost.** Sites of under about 1,200 rows, and all sites of fleets of over about 170, are ranked without figures. So it is harder to see how bad the worst is.

**Still open.** The sums themselves leave the site. The peers that pool them see them, as does whoever asks for the status of a run without a seal, and a tiny fleet's pooled score is of few rows too.
`test_a_site_sends_no_sums_of_fewer_withheld_rows_than_least_rows` is expected to fail.

The seal needs the sums of sites with over half of the weight. A site judges by 4% to 12% of its rows, and by at most 32 in a fleet of 256 or more. If it sent none below 48, such fleets and those of small sites could ship no correction.
Withholding 48 would take half of the rows of a site of 96, and all of one of 48. Filling up with training rows would let a model that knows them by heart pass the seal.

**The try that failed.** Sites sent no sums of fewer than 48 rows. Four sites of 100 or 300 rows then had no rows to judge by, and dropped a clear gain that they now seal. With 500 rows each they still sealed it.
In fleets of 200 and 600, a site of 20,000 rows judges by 41 and 32, so none would have scored. Withholding more there was not tried: a run under way would then judge by rows that had trained.
