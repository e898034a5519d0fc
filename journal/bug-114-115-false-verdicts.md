# `verify` passed a worse model, and failed good ones

**Found by** independent tests of a month's sign-off, of the operator's tools and of log files.

| How it showed | Cause | Fix |
| --- | --- | --- |
| R² 92 passed beside a parent of 99.5 | The lead was of raw squared errors, which the larger target drowned | Sites send each target's paired errors, and the lead is in points of R². Its error takes the targets to err together |
| A better model failed beside a centralized parent | A file without a manifest was taken to have seen no row | Only held-out rows score such a parent |
| After logs were rotated, rows that trained the parent judged | Renamed rows were looked for only if a name had gone | They are always looked for. A moved log keeps its uses. If that cannot be shown, the parent is not scored |
| One excluded site's watts gave an R² of minus millions | All sites' held-out scores were pooled | A site that was excluded or left out marks its score as `uncounted` |
| One site's mean stood for the fleet's constant | Whoever answered was pooled as the fleet | Half of the weight or less gives "not checked" |
| Two missed rows of a quiet week failed a perfect model | One fault row was taken to be enough | Under 16 cannot fail a model |
| The Bayes rule was 33 points behind the baseline | Each figure was the best of another model | A named metric in points alone counts. Otherwise, if no model of the baseline has all figures, its best model's count |

**Tests.** `tests/verify/test_use.py`, `test_the_rows_of_rotated_logs_keep_their_uses`, `test_the_rows_of_an_excluded_site_are_in_no_pooled_score` and `test_a_parent_without_a_manifest_may_have_trained_on_any_row`.

**Cost.** Without `site_heldout()`, a parent that is a plain file is no longer compared, and `verify` says so.

**Still open.** A site's own line is one RMSE over all targets, so a small target that is spoiled at a few sites can hide there. A renamed site is still taken not to have trained the parent.
