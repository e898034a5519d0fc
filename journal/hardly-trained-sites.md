# A contribution that has hardly trained keeps its weight

**Decision:** a contribution weighs as its site's rows. A lower weight was built in f8901e0, and taken out. Since 0.14.0 a site that has hardly trained [is excluded](last-resort-weights.md#untrained-sites), against the verdict below.

## The problem

A site that was killed at its first checkpoint came back too late to take its peers' model. Its 6 steps of 256 were averaged in at full weight, and the average's recall of a new class was 89.4.
The same happens whenever a trainer fails early for good. `python -m experiments.seal.stale_site` gives the average's score where one site of four stops:

| Workload and seed | It stops at | Full weight | Half | A quarter | A sixteenth |
| --- | --- | --- | --- | --- | --- |
| `tiny`, 0 | 3% | 60.4 | 60.5 | 60.6 | 60.7 |
| | 50% | 66.2 | 66.2 | 66.2 | 66.1 |
| `tiny`, 1 | 12% | 38.0 | 38.5 | 38.6 | 38.8 |
| | 50% | 46.4 | 46.6 | 46.7 | 46.8 |
| `flags`, 0 | 12% | 63.3 | 64.7 | 65.4 | 65.8 |
| | 25% | 65.0 | 66.4 | 67.1 | 67.6 |
| | 50% | 68.6 | 69.0 | 69.1 | 69.2 |
| `flags`, 1 | 12% | 60.9 | 66.5 | 68.6 | 69.8 |
| | 25% | 63.0 | 67.4 | 69.3 | 70.6 |

## Options

Only the last was built.

| Option | |
| --- | --- |
| Exclude it | A site whose code fails is promised that its last sound checkpoint counts |
| Weigh by steps | A slow site that gossips holds the fleet's model |
| Weigh by age | A site that trains while cut off hardly ages, and knows something of its own |
| Compare with the plan | In a fleet that is slow or was down, all weights would change |
| Weigh once all records are decided | A contribution is rounded for its weight, and sums begin before that |
| The site compares both with the records that it is asked to keep | No new message. Only a site with under half of the planned age waits for them, for one timeout or half of the time to store |

## Why the last one lost

A site whose steps and whose model's age were both under half of its peers' lowered its own weight, with the square of that share, to no less than a sixteenth of its rows.
By the table, where a site stops within the first eighth, that gains the average 0.3 to 0.8 points on `tiny` and 2.5 to 8.9 on `flags`. Its gain after aligning was not measured.

- A weight depended on which records a site happened to see before a timeout.
- The audit could no longer check that a weight equals the site's rows.
- Steps and age only suggest that a model is poor, and a guess may never change a weight.

## Excluding it, or giving it a peer's model

One site of four stops training at 12%, and takes part in the passes. One run each, by balanced accuracy on `flags` and accuracy on `tiny`:

| | `flags`, seed 1 | `tiny`, seed 0 |
| --- | --- | --- |
| The average, had it not stopped | 71.2 | 67.7 |
| The average | 61.1 | 61.5 |
| The average without it | 70.9 | 61.5 |
| The final model, had it not stopped | 74.8 | 68.0 |
| The final model | 77.3 | 69.4 |

Excluding it is a weight of 0. It mends one of the two averages, rests on the same guess, and drops a checkpoint that is promised to count.
A peer's model holds nothing that the other three do not. A site that is back in time already fetches one, through its trainer. After the cutoff that would cost a download within the time to store,
and a site whose trainer has failed could not do it. Neither was built. Aligning wins all of the loss back, so this is a limit of the promised average.
