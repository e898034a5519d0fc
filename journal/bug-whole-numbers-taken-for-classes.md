# Whole-number targets and a loop's integer flags were recorded as classes

**Found by** an independent test of [the record of quantities](bug-constant-targets.md).

**How it showed.** The manifest of a regression on counts listed shares of classes, which tell an idle site to take its zeros for flags. A loop's three flags were two classes.

**Cause.** The counter saw only the labels.

**Fix.** It goes by the site's vote, which knows whether the model has one output for each label.

**Tests.** The last two of `tests/trainer/test_constant_targets.py`.

**What stays.** Targets with only one value above 1 read like flags with a code for a gap.
