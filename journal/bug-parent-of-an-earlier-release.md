# The first run after an upgrade was failed against its parent

**Found by** an independent test that went from a month on edf8ae2 to one on this release.

**How it showed.** The withheld rows scored the parent at 99.7 and the new model at 95, so `verify` said to keep the parent. On unseen rows they
scored 95.3 and 94.3.

**Cause.** Earlier releases withheld other rows, so the parent had trained on those that judged it.

**Fix.** `provision` notes in the bundle that the parent's manifest is of an earlier format, and sites then do not score it.

**Test.** `test_a_parent_of_an_earlier_release_is_not_scored_on_rows_that_it_trained_on`.

**Cost.** In that one run, `verify` says "not checked" of the parent. A parent that was saved again without its manifest is still compared.
