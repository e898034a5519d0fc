# A user's own AdamW

**Decision:** nothing changes for it. We built a way to share Adam's second moments, and took it out again. Figures are
single runs of the learning simulator with `own_loop=true`, 16 sites and 1,024 steps.

## The problem

AdamW at 0.001 in a plain loop scores 36 on `vibration`, where the default recipe scores 72. We suspected the loop's plain
loss and BatchNorm. But with the whole recipe around it, the same AdamW did no better on `bearing` (34.9 against 34.7). It is
mostly too slow for so few steps, and partly biased: a site blows up its tiny gradients for the classes that it lacks.

## More outer momentum

| Momentum | `tiny` | `signals` | `flags`, F1 |
| --- | --- | --- | --- |
| **0.5**, at rates of 0.001 and 0.005 | 55.1, 64.0 | 90.0, 91.7 | 41.9, 64.0 |
| 0.85 | 58.4, 64.3 | 90.3, 92.6 | 54.4, 46.0 |

More momentum helps a low rate and hurts a high one, and we cannot tell which a user has.

## The fleet's second moments

At each exchange, the two sites average Adam's second moments. Plain averages, at a rate of 0.002:

| What is shared | `tiny` | `bearing` | `logs`, balanced | `flags`, F1 | `signals` |
| --- | --- | --- | --- | --- | --- |
| Nothing | 62.0 | 35.6 | 14.5 | 60.7 | 91.4 |
| Every value, for free | 63.3 | 37.4 | 45.0 | 69.5 | 91.0 |
| One number for each tensor, which replaces all | 62.2 | 38.6 | 38.7 | 63.2 | 87.5 |
| One factor for each tensor | 62.6 | 36.9 | 12.7 | 59.3 | 91.1 |
| One factor for each row, for free | 65.1 | 38.6 | 34.7 | 65.5 | 91.0 |
| The same in 6% of gossip's bytes | 65.4 | | 25.0 | 65.5 | |
| The same, adding to a row where the other multiplies | 62.7 | | 19.7 | 61.0 | |

That looked like a gain. But on the full models, at a rate of 0.001 and with 64 passes of aligning, it is none:

| Plain / aligned | `turbine` | `vibration` |
| --- | --- | --- |
| **Nothing shared** | 77.8 / 86.7 | 36.6 / 59.5 |
| A factor for each row | 78.3 / 86.0 | 36.1 / 60.0 |

It also doubled the drift on `vibration`, and it writes into an optimizer that is the user's. The code is in
`experiments/learning/second_moments.py`. We did not measure `logs` or `flags` with it after aligning, so it may yet be
worth having for rare faults.

An own loop on `vibration` therefore stays some 17 points behind the default recipe, at this length.
