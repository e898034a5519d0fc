# An average that beat only a minority's passes passed `verify`

**Found by** the audit's `seal-weight-away`, seed 9109, on 9b629775.

**How it showed.** Three sites with over half of the weight missed 188 of 199 passes, and came back to judge. The fleet saw no gain on its 743 rows and shipped its average, 87.8 beside a twin's 93.2. The manifest gave no reason.

**Cause.** The seal named sites that missed the passes only if their model shipped.

**Fix.** It names them for a refusal too, keeps the model for `fetch`, and sets `is_unjudged`, so `verify` fails. That is honesty only: [the lost points](bug-passes-without-much-of-the-weight.md) are another bug.

**Test.** `test_an_average_that_only_beat_the_passes_of_a_few_sites_is_not_taken_for_the_best`.

**Cost.** `verify` also fails such a run if the whole fleet's passes would have gained nothing either.
