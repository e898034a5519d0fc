# 7,600 fresh seeds

They ran on 9b629775, counting up from 31,000,000, 32,000,000 and 33,000,000. Batches took turns over twelve mixes of options: 100 seeds each, 50 with `--healing`, and 20 with `--churn` or `--lasting`.
Each failure was run again on 59647712.

| Options | Seeds | What broke | On 59647712 |
| --- | --- | --- | --- |
| `--healing` | 32000425, 32001604, 33001628; 31002826, 32002811 | Few or none of the passes shipped. The first three were traced to `finish --quick` during a fault | Fail |
| `--whole --healing` | 32001741, 33001706 | The same, traced | Fail |
| `--small --finish` | 31003285 | After `--quick`, the only cell with passes lost power in the seal, and none was judged | Fails |
| `--healing` | 31001625 | A heavy site was in 15 passes for 24 | Fails |
| `--whole --healing` | 31000500, 31001739 | Likewise. The checker counts only the last part stepped, so it may be at fault | Fail |
| `--whole --healing` | 32002910 | 16 passes for 20, with no reason named | Fails |
| `--whole --churn` | 33001006, 33002216 | 23 and 17 of 36 passes | 27 and 20 |
| `--whole --churn` | 32002215 | One site never got the model. Not traced | Fails |
| `--whole --lasting` | 33002309 | The seal was 11 minutes late | **19 minutes.** The cause is not known |
| `--small`; `--whole --small` | 33000257; 31001904 | A site ran out of bytes after many restarts. The first had lost its disk five times in a minute | Fail |
| `--healing` | 33000423; with `--whole`, 32000529 and 31002935 | Too few passes | Pass |
| `--whole --churn` | 33001016, 31002215, 31003404 | No model in time, or too few passes | Pass |

A seed's faults move with the code, so a pass is weak evidence of a fix. The runs stopped for lack of processors, well short of 20,000.
