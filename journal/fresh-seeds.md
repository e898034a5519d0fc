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

## Traced for 0.12.0

The seeds from 44,000,000 on are of a later sweep.

| Options | Seeds | Cause | Now |
| --- | --- | --- | --- |
| `--whole --lasting` | 33002309 | [A crawling owner](bug-crawling-owner.md) | Passes |
| `--whole --churn` | 32002215, 45001003 | [Pauses with bytes to spare](bug-restarts-in-passes-count-the-commit-twice.md) | Pass |
| `--whole --churn` | 33001006, 33002216, 45001013 | [Churn took the passes' time](bug-100-churn-costs-passes.md#the-third-attempt) | Pass |
| `--healing` | 31001625 | [An outage made a fetch look slow](bug-slow-sites-pass-for-present.md) | Passes |
| `--whole --healing` | 31000500 | The checker counted a pass by whichever part was stepped last. The fault struck after all passes. It now counts each part by its share of the model | Passes |
| `--whole --healing` | 31001739 | While it owned a part, the site missed the two other owners' steps in four calm visits, and then two visits in its outage | Fails |
| `--whole --healing` | 32002910 | Holders whose cell could record no bytes refused their states, so the next owners went on from older ones | Fails |
| `--healing` | 45000413 | An absence spanned two turns, each of which made three passes before it waited | Fails |
| `--healing`; `--small` | 44000443; 45000282 | Not traced | Pass |
| None; `--small` | 45001253; 44002651 | All disks with the result rotted at once, or all but one, whose site died | Fail |
| `--whole --healing` | 44001703 | `finish --quick` came while all sites were offline: 5 passes for 7. Not traced further | Fails |
| `--small` | 44002641 | A site and its second copy spent its 4 MB, and it never got the model | Fails |
| `--small`; `--whole --small` | 33000257; 31001904 | One site lost its disk five times; a fleet on 4 MB had 24 crashes | Fail |
| `--healing`; with `--whole` | 45000420; 45001732 | [`finish --quick` in a fault](bug-quick-finish-in-a-fault.md) | Pass |
| `--healing` | 45002822 | 20 passes for 24, after `finish`. Not traced | Fails |

That sweep had 6,260 seeds: 3,840 on ccfa3b39, 450 on c64f67fe, 850 on 9f7d3ebf, and 1,120 on 30574649, where none failed. It is again short of 20,000.
Of its 12 failures and the first sweep's 18, these 11 fail on 0.12.0: 31001739, 31001904, 31003285, 32002910, 33000257, 44001703, 44002641, 44002651, 45000413, 45001253 and 45002822.
