# Turns at the real size

Aligning had never run with 50M parameters on separate machines. This is one run, before the last changes to the step and the hand-over's bits, on 66 machines of 2 cores, at 2 Mbit/s with a real
1.2 s. A whole merge of two cells takes 90 minutes, so each turn was cut to 8 passes. Three sites never got their bundles, and three machines were destroyed 20 to 90 s after the cutoff.

| From the cutoff | Seconds | |
| --- | --- | --- |
| Frozen | 4 to 8 | |
| Saved | 62 to 74 | As planned |
| Manifest | 201 | Waiting out the grace period of 160 s for silent sites |
| Average | 414 to 423 | The spread took 220 s |
| The first turn is over | 520 | 13 s a pass, with gradients on 2 cores |
| The second is over | 847 | That leaves about 220 s for a hand-over of 36 MB, whose bytes take 155. We do not know why |
| The closing is over | 1,199 | |
| Sealed, and the final model written | 1,215, and 1,219 to 1,225 | |

The floor of bytes and hops is 592 s, so the merge took 2.1 times that. The simulator had said 1.09, for whole turns and with gradients in the floor. Short turns leave the hand-overs and the
grace period a far larger share.

One site sent 48 MB in the spread, where 17.5 were forecast. We first blamed the lack of gossip, but 20 sites of 1M parameters without any made a sum of 294 kB against
a forecast of 298. The fault was the benchmark's: it dropped the plan's core along with its gossip, so sites trained and summed 50M weights against a forecast for 11M.
`9d8915d` mends that. Four real nodes of this size have since sent 7.5 MB against a forecast of 7.9. The 66 machines were not run again.

The tail, which was the trouble before, is gone: all 60 survivors finished within 6 s. Even 24 passes took the withheld accuracy from 62 to 89.
