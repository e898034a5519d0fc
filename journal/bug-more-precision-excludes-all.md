# Asking for more precision excluded every site

**Found by** an independent test of the fix for masks (bug 48), on real nodes. That fix caused it.

**How it showed.** With no fault, four sites trained a wide embedding that had `max_norm`, or was bfloat16, at `precision = "12 bits"`.
Then all were excluded: "the planned precision could not hold what it learned". Random models had shown the same twice in 2,997.

**Cause.** The limit on a tensor's step grew tighter with the planned bits and held for the whole tensor, but room is planned for the core alone.
One fade carries an even decay outside the core. An uneven one took bits for every value, and so did masks that decayed unevenly.

**Fix.** A table with `max_norm` is no longer cut: its rows can shrink sixteenfold, which is no decay and needs room.
And a site whose contribution does not fit, or fails its check, tries once more. `tensors/decay.py` puts masks, and values outside the core,
where the fade would, if they have not grown and are near there. The steps may then be those of 5 bits, but for that no more than half the size of the values
that changed. The finest grid that fits is taken, and the decoded contribution is checked against that grid. Learning outside the core, and rows that shrank
far more than the others, are still refused. A contribution that passed before has the same bytes.

**Tries that failed.** Rounding to the nearest multiple outside the core still refused a table of which some rows had decayed by 4%.
Allowing the steps of 5 bits with no other limit passed a table with errors of 0.73 in values of 0.06.

**Tests.** `tests/tensors/test_outside_the_core.py`, and the tables that rescale their rows in `tests/tasks/test_tracing.py`.

**Cost.** A second try encodes again. Evening out is biased: it moves a value outside the core by up to a quarter.
A table with `max_norm` takes the bytes of a whole table, so `plan` refuses a tight budget sooner.

**What that left.** Of 891 random models with decay of up to a half, 4 were refused. Three had a cut matrix with an infinite or huge mask, and so no fade,
that decayed by a fifth or more. Such a matrix is no longer cut (`test_a_wide_matrix_with_a_huge_mask_may_decay_a_lot`), at the cost of a whole matrix's bytes.
A fade that skips masks would have changed the format. In the fourth, some rows halved and the others stayed. Outside a core only a forward pass can do that,
and [a weight that one writes to](bug-forward-pass-writes-weights.md) is not cut either. Plans that were made earlier keep their cuts.
