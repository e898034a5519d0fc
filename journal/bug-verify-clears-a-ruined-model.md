# `verify` passed a model as of use whose held-out R² was -119,000

**Found by** an independent test of the operator's tools, on 105ad6b, in three runs that a code had ruined.

**Cause.** A site's own held-out rows can be too few to show a model's use, so a good withheld score overruled them. Withheld rows are screened, and hid the ruin.

**Fix.** They no longer overrule a held-out R² under -100.

**Cost.** A sound model fails `verify` if wild features in the held-out rows ruin its score there. The final model has no guard against those either.

**Test.** `test_withheld_rows_do_not_clear_a_model_that_is_ruined_on_held_out_ones`.
