# A `Standardized` model was refused by chance, and told to use `Standardized`

**Found by** an independent test of the clients, as a lead: a normal likelihood was refused at one seed.

**How it showed.** With log-normal targets, one seed scored 63 on standardised rows and 54 with its scalers, and was refused. Its neighbours passed.

**Cause.** The scales by hand came from 128 batches, and the scalers' from 32, which were screened a second time. With skewed targets the spreads then differ by
a quarter, and so do the gradients. The same model was sent into a trial against itself, whose noise can pass 5 points.

**Fix.** If the gradients differ, the scalers measure the very rows that the scales by hand did, and the gradients are compared again. Nothing is screened twice.
Of 100 tasks with skewed or bounded targets, 20 went to a trial, and now none does.

At first the trial then used only those later scales. An independent test showed that a spike can widen them, so that a plain model was refused: in 31 of 72 draws with 4% of spikes.
The trial now tries both, and refuses 1 of the 72.

**Tests.** `test_a_standardized_model_with_a_likelihood_of_skewed_targets_is_not_left_to_the_luck_of_a_trial` and `test_spikes_in_four_percent_of_the_rows_get_no_plain_model_refused`.

**Cost.** Up to 96 more passes before a trial, which takes 512 or more, and half as long again where the first scales fail.
