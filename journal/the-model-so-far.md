# The model so far

At hour 40 of a run, the only models to be had were the average and one site's own. Both score about 25 where the passes' model scores over 80. `status` showed a loss, and no score.

## Where the model comes from

| Option | Why not, or why |
| --- | --- |
| Have the owners write a correction, as at the end | It takes about four visits' time from the passes, and needs every lot's owner to be up |
| Send a member's views, with the average | It serves whole passes alone. The observer needs the average too. A member's views are torn while it fetches changes |
| Send the last hand-over | It serves sketched passes alone, and a fleet of one cell has none |
| **Each trainer writes the model that it has just worked on** | One mechanism for both kinds. The protocols of the passes do not change. The file outlasts a restart, a pause and a dead trainer |

The first three were judged on paper. A trainer writes about 48 such files in a run. All members of a cell give theirs the same name, so the observer can take each piece from any of them.
A site gives the file a second name when it offers it. The next model then does not disturb a download, and a broken one can go on.

## Its bytes

The model goes as a change from the initial weights, in the code of contributions. `python -m experiments.snapshot.current` gives the score of a final model at each precision. Each column is one run of 4 or 8 nodes.

| Bits | tiny, sketched | tiny, whole | gearbox, whole | temperatures, R² |
| --- | --- | --- | --- | --- |
| 3 | 68.0 | 79.2 | 39.6 | 98.86 |
| 3.5 | 67.8 | 79.8 | 41.8 | 98.95 |
| 4 | 67.9 | 80.1 | 43.3 | 98.98 |
| 5 | 68.1 | 80.3 | 43.9 | 98.99 |
| 8 | 68.1 | 80.4 | 44.3 | 99.00 |
| 16 | 68.1 | 80.4 | 44.3 | 99.00 |

The floor was 3.5 bits until gearbox lost 2.5 points there. It is now 4, and the command warns below 5.

At 600 sites and 50M parameters, the plan allows the observer 22.5 MB a site. A fetch at 8 bits takes 55 MB from a cell of 33, which is 1.7 MB or 7 s of each member's uplink. A cell can pay for about 17 fetches at 4 bits.
On random weights of that size, writing the file took 0.2 s, rounding it 7 s in a daemon's thread, and decoding it 8 s. No real fleet of that size was tried.

Keeping and scoring a gearbox model takes 0.08 s, against 0.13 s for a gradient of 1,024 rows. Its figures for 40 classes add 370 bytes to an answer to `status`.

## Its score

The rows that steer are too few at a small site, and lack the extra rows of rare classes. So the score is on the rows that judge. Nothing that the fleet decides reads it.

Three first tries were wrong:

- **Withheld rows alone.** On the reference workload, `status` said 95% of a model that scored 78% on fresh rows, since withheld rows have each site's own skewed mix. Held-out rows are now scored too, and come first.
- **Balanced accuracy over the sites heard lately.** It left out a class that only one site had, and said 85 for 70. A class now goes by older models if it must.
- **The newest model at any price.** One site that was two passes ahead paid alone, and its own rows gave an R² of 89 for 97. A model that most of a cell has now wins.

With 8 nodes of gearbox, one was killed or frozen around each fetch. `status` said 31.7, 36.3, 40.4, 43.2 and 43.4. The files that were fetched next scored 33.2, 37.2, 40.6, 43.7 and 45.0 on all sites' held-out rows.

A loss counts as rising if its last three values are all a fifth above an earlier one, and the last is the higher. Each site reports its own last eight, so who is present moves nothing.
That caught a run whose gradients were reversed, and raised no alarm in four sound runs. A loss that has risen and then stays level is not reported.

## The chain of parents

A list of 600 names for each month would grow by 7 kB a month, in every plan and model file. So each ancestor lists only the sites that joined and left.
An excluded site gets "could not check", since a run does not always know whom it gossiped with.

## What could not be deleted

`ops` has a higher ceiling, for the download and for pooling the scores. The download reuses `Downloader` and the codec of contributions, and the scores reuse the seal's sums.
