# One site with a flipped sign ruins a small fleet's model

**Found by** [a round of new users' models](new-user-models.md#a-second-round-with-bad-data), on four real nodes.

**How it shows.** One site of four logged power as negative. The model had an R² of -114, with status 0, and training on the pooled rows gave -105. In the learning simulator a like task scores -316, and 99.7 without the flip.

**Cause.** That site's targets lie no further from the fleet's than honest sites' can, so it is not refused.

**A try that failed.** The panel refused a site whose target's mean mirrors the fleet's, if all of its features lie within a spread of the fleet's. These are the R² of four simulated sites:

| The third site | As shipped | With that rule |
| --- | --- | --- |
| Flips the sign | -297 | 99.8 |
| Flips the sign, and has a climate of its own | -475 | **-475**, since it is not refused |
| Is sound: its flow is reversed, as the difference of two pressures shows | 99.9 | **56.8** |
| Is sound: it consumes power, as a column of integers says | 100.0 | **-604** |

A wider rule would catch the second, and refuse more sound sites.

**Why it stays open.** A site that does consume power, and has no column that says so, holds the very same rows as one that flips the sign. Its fleet must keep it to stay within 2 points of centralized training, and the other
must drop it. No rule on the sites' rows can do both.

**Test.** `test_one_site_of_four_that_flips_a_sign_does_not_ruin_the_model`, which is expected to fail.
