# A sensor that had died since last month stopped its site's node

**Found by** an independent test of the operator's tools, on 105ad6b. With `init_from`, a column that now read a constant 0 made the node exit with 2, with a remedy that was refused.

**Cause.** A parent's scales were replaced only in columns that vary. So the first layer got -180 in every row, and the trial of standardising failed.

**Fix.** A constant column that is over 64 of the parent's spreads away takes its own value for its mean. One such site is now excluded by name and gets the model. If all have it, the run goes on.

**Tried.** d2f50ca replaced both scales, from 8 spreads on. An independent test showed that the model then fell to chance once the sensor was back, where 105ad6b had scored 93.

**Cost.** If all sites have such a column, the model misreads it once the sensor is back, as any model does that trained on a constant. Train another month first.

**Test.** `test_a_sensor_that_reads_zero_since_last_month_stops_no_node`.

**What remains.** An independent test found that the trial fails from about 42 spreads on, so up to 64 a column that is stuck at all sites is still refused, as on 105ad6b. That has no test.
