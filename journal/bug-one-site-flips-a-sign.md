# One site with a flipped sign ruins a small fleet's model

**Found by** [a round of new users' models](new-user-models.md#a-second-round-with-bad-data), on four real nodes.

**How it shows.** One site of four logged power as negative. The model had an R² of -114, with status 0, and training on the pooled rows gave -105. In the learning simulator a like task scores -316, and 99.7 without the flip.

**Cause.** That site's targets lie no further from the fleet's than honest sites' can, so it is not refused.

**Still open.** Telling a site whose function differs from one whose inputs do would take a second run without it. That was not built.

**Test.** `test_one_site_of_four_that_flips_a_sign_does_not_ruin_the_model`, which is expected to fail.
