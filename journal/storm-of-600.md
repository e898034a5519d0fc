# The weather cost 600 real sites 11 points

**Found by** an independent test of 0.14.0, on 12 machines of 8 cores. It has no fix yet, and has not been run again since.

A transformer of 0.95M parameters learned 64 faults with a long tail. In the storm, each site was offline for 15% of the time in spells of 10 s, a quarter of the fleet was gone for 90 s, and 5% died. The fleet file stated that weather. Each column is one run.

| | Centralized | Calm | Storm |
| --- | --- | --- | --- |
| Accuracy on fresh rows | 97.3 | 93.6 | 82.4 |
| Balanced accuracy | 95.8 | 88.1 | 61.9 |
| Steps of the mean weight | | 615 | 517 |
| Gradients in a step | | 33.3 | 23.8 |
| The end, for a deadline of 2,040 s | | 1,123 s | 3,002 s |

`verify` passed both. The learning simulator ends 1.6 short on the calm job, where the real nodes ended 3.7 short.

The suspects are a plan without standbys, absent members whose bytes stay unspent, gradients that a late fleet shortens, and a forecast of a third of the weather's real delay.
