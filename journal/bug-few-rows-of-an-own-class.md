# A few rows of a class of its own made an early leaver count in full

**Found by** an independent test of the seal, on real nodes. It was a regression of 25bb5c7.

**How it showed.** Ten of a dead site's 2,000 rows had a class that no other site had. The fleet kept its average of 89.9, where 105ad6b sealed 92.9. With 100 unevenly spread classes, it kept 80.2 against 83.9.

**Cause.** With any class of its own, all of a site's rows of every class were taken to be at risk.

**Fix.** Each class is at risk as far as [the judges' recall of it falls](bug-early-death-costs-a-skewed-fleet-its-gain.md). The two cases seal 92.6 and 83.5.

**Cost.** With many classes, the judges have few rows of each, and the doubt adds up. In the second case the site counted with a tenth of its rows, so a gain of under about 2 points would have been dropped.

**Test.** `test_a_few_rows_of_an_early_leavers_own_class_do_not_put_its_other_classes_at_risk`.
