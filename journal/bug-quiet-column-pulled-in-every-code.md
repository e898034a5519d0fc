# A quiet column at one site made the fleet pull in another column's code

**Found by** an independent test of the clients, at ea43cdd.

**How it showed.** All sites had 999 in 70% of one feature. At one site another feature had a twentieth of the usual spread. R² fell from 99.8 to -322,724, and the withheld score said 99.8.

**Cause.** Any column that spread 12 times as far as at some other site condemned the codes of all columns.

**Fix.** Only a column that a code has widened counts. And profiles say in which columns a site has seen wild readings, so only codes that some site lacks are pulled in. The case gives 99.8.

**Test.** `test_a_quiet_or_dead_sensor_at_one_site_costs_no_other_column_its_code`.

**Cost.** A profile has one more field, with a bit for each column of a tensor that has wild readings.
