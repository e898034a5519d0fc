# The seal gave up a dead site's class for the same accuracy

**Found by** a rerun of an independent test of [bug 97](bug-97-other-evidence.md), on 9b629775.

**How it showed.** The only site of twelve with one class died halfway through the passes. The shipped model's recall of it was 0, for the average's 89. On even rows it scored 84.5 for 88.4, and `cut_short` was empty.

**Cause.** The bound on classes counted rows. That class had 4% of them, and the judges gained 3.9 points on the rest, so the two cancelled and the 0.3 point that is let pass decided.
Had the site scored, the change in balanced accuracy would have taken the accuracy's place. The bound lacked that rule.

**Fix.** It has it now, for classes of which the absent hold most rows and over 100, where under 2 points of accuracy are left.

**Tried.** The rule without those 2 points. One dead site of 600 then cost a gain of ten points, for a class that the average need not know either. Two older tests forbid that.
So a larger gain still ships without such a class, which is listed as not judged. `metric = "balanced_accuracy"` guards it at any gain.

**Test.** `test_a_dead_sites_own_class_is_not_given_up_for_about_the_same_accuracy`.

**Cost.** If the class had survived, the refusal costs 2 points more than its rows' share. `verify` then fails, and `fetch` brings the refused model.
