# Sites that miss the cutoff

## Their classes had no weight

A loss that counts classes alike takes the fleet's mix from the contributors' records. A site that comes up after the cutoff has none, so a class that only such sites had was left as if it were the most common one.
The site's gradient always counted in full. It was the other sites' loss that held the class down.

| Option | Why not, or why |
| --- | --- |
| Give the site a record later | The records are decided once, and the average's manifest has them |
| Let the site weigh its own rows up | It needs weights of over 1,000 among 600 sites, and cannot know how many others do the same |
| Tell its cell, as an admitted site does | The other cells would undo the class in their turns |
| **Count such rows in the passes** | Every member gets the same counts from what it already shares, and a run without such a site sends the same addends as before |

In whole passes the counts go into the steering at a site's first visit. In sketched ones the site appends them to the exact numbers of every eighth pass, and the hand-over keeps the most that any pass has shown.
A recorded share changes only if it lacks over half of the class's rows, since records are no more exact than that. The same now serves sites that were admitted, or excluded from a run that trains.

Eight simulated sites, of which the two with a new fault have no record (`tests/learning/test_new_faults.py`). The figures are that fault's recall on fresh rows:

| Passes and targets | Before | After | With all sites on time |
| --- | --- | --- | --- |
| Sketched, classes, 100 passes | 51 | 87 | 88 |
| Whole, flags | 51 | 89 | 91 |
| Whole, classes | Not affected: they draw rows by the members' own counts | 83 | 83 |

The passes still do not wait for a site that nobody has heard of. So `verify` fails a refresh in which only such sites have a class, unless one of them shaped the model and the class is found about as often as the worst of the others.

## Their refused rows were not recorded

Only a site itself wrote into its exclusion how many rows the run's scales did not suit. If it was down at the cutoff, its cell excluded it as unreachable, and `verify` counted no rows against `may_miss`.
The site now tells each member of its cell once, and again if its data is mended. They keep that on disk, and whoever proposes the exclusion records it. A site that never started has still told nobody.

That takes one more message. Nothing in `formats` could be deleted for it, so that folder's ceiling rose by 10 lines.
