# A sound site of its own make was barred as mislabelled

**Found by** a tester, on real nodes: once with no fault at all, and once after the site had missed the first sixth of the passes.

**How it showed.** The model scored 50% on that make, which is chance, where 96% is right. The site counted in no score, and `verify` passed.

**Cause.** A site was left out if nothing showed that its targets depend on its rows. A distance covariance cannot see two channels of 16 that swing together, so only the shared model could show it, once it had learned the site.
That had to happen in the first 15% of the fleet's passes. After that the site gave no gradient, so the evidence never went. The seal then dropped its weight.

**Fix.**

- A site that is left out for its labels [trains weights of its own](telling-unlearned-from-mislabelled.md), and is back once those predict rows that they did not train on. If that fails, it tries again after 8, 64 and 512 such passes.
- A site is not left out for random labels unless the model does clearly worse on its rows than a constant. Only then do its gradients undo the others'.
- The seal weighs a barred site with the absent ones. Beyond `may_miss`, `verify` fails. The correction still ships, since the average has learned the same rows.

Both cases now score 96.6 and 95.8 on real nodes.

**What failed.** The first trial split the rows at random. A tester's site had shuffled labels and several nearly equal rows for each event, so the trial tested copies of what it had trained on, and cleared the site.
It now tests the first quarter of each class, which fails a sound site whose machine was idle at first. That has a strict xfail.
A stretch from a random start mended that, but was undone: on eight real nodes the site with shuffled labels was then never left out, in both of two runs.

**Tests.** `tests/trainer/test_private_trial.py`, and `test_a_barred_site_is_unheard_but_never_makes_the_average_ship`.

**Cost.** No bytes. A trial takes up to 400 steps of 128 rows, and memory for three more copies of the weights. Only a site that was left out takes one, and the passes may go on without it meanwhile. It was not timed on a large model.
One truly bad site among fewer than ten now fails `verify`. So do 5% of the weight dead and just over 5% barred.
`passes` grew by about 150 lines. No old rule could go: the trial only ever clears a site, and the rules still say who needs one.

**What stays.** A site with another sign or unit gets no trial, since it can learn those rows whether they are sound or not. It is measured anew at each model, and spared if the mean of a feature sets it apart.
A site whose rows are too few or too hard for its trial can still be barred. Within `may_miss`, `verify` only names it.
The standard error still counts near copies as separate rows. Sites with random labels were cleared in 0 of 6 seeds at 3 rows to an event, 1 of 6 at 12, and 3 of 8 at 24. An error taken over blocks of neighbouring rows should end that.
