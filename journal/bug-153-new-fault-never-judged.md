# Bug 153: a new fault was never judged

**Found by** independent tests of 0.14.0, on real nodes.

**How it showed.** In farms of 12 turbines, a new fault of 432 rows had no row that judged. The seal saw only its false alarms and kept the parent, with a recall of 0 for 85. Or the good model shipped, and `verify` failed it.
With windows of 12, a fault of 60 rows had none either, and `verify` failed a model that found 97% of it.

**Cause.** Where whole turbines are withheld, a fault was judged only if it struck that turbine, and then it never trained. With windows, a block needs a gap on both sides, which took over 40% of a short spell, so the draw preferred to judge none of it.
`verify` took every class without a judge for a forgotten one.

**Fix.** After any draw, a class of 25 rows or more that has no judge gives the end of one spell. That needs a gap on only one side, and its windows lie wholly within the fault.
A withheld turbine that has most of a class trains from that month on. A site that no longer has a withheld turbine draws blocks, where it used to let all new rows train.
The seal records how many of the rows that trained each model finds, for classes without a judge. `verify` reports such a class as unjudged if the model finds most of them, and about as many as the parent.

| Option | Why not, or why |
| --- | --- |
| Blocks in place of turbines whenever a class is missed | All other classes would lose their unseen turbine. Not built |
| Ends of spells for every class, up to 12% of a site's rows | With 65 classes mixed among windows of 30, 23% of the rows were withheld. They now get 4% and one pair of gaps |
| A gap may take no more than 40% of a neighbouring fault | A fault of 80 rows between two short spells of another stayed unjudged. The neighbour may now lose half |
| Ends of spells in series that have one label throughout | A model can know such a series by heart, so they are left out |

**Cost.** Up to 40% of such a fault's rows do not train. Its judges come from a spell that also trains, so they flatter a model more than another turbine's would.

**Tests.** `tests/validation/test_faults_judge.py`, and `test_a_fault_too_short_to_judge_fails_only_a_model_that_misses_it`.
