# A loop's bound was refused only at a wiped site

**Found by** an independent test of the changes to the trainer, at 6db2100. 3b4e7ea did not have it.

**How it showed.** A loop clipped its weights to a bound that none reached at first. Every site accepted it, but one that had lost its disk ended
with status 2, and with advice that cannot be followed in mid-run.

**Cause.** Bounds are judged on a site's own first 31 batches. A late or wiped site takes those from its peers' weights, which are at the bound by then.

**Fix.** A site that has fetched the model refuses no bound. Its checkpoints keep that in an optional key, `has_fetched`.

**Tests.** `test_a_bound_is_not_refused_in_mid_run_at_a_site_that_has_fetched_the_model`, and
`test_a_site_remembers_that_it_has_fetched_the_model_and_one_that_went_ahead_has_not`.

**Cost.** None beyond [the known limit](bug-loops-that-undo-the-fleet.md): a bound that is first reached late holds only for the standardised weights.
