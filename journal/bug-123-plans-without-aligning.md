# `plan` accepted a budget that left aligning out (bug 123)

**Found by** an independent measure of the 2 points, at d739112.

**How it showed.** A model of 80 kB, at 8 sites with classes of their own, scored 53 to 60 on five models. Centralized training scores 96.7. `plan` printed a note, and the run ended with status 0.

**Cause.** Of 404 kB, the margin, the last reserve, the observer and upkeep take over half, whatever the model's size. The commit takes 140 kB, and the seal's reserve of 66 kB no longer fits.

## Other splits of the bytes

Each is one run of the learning simulator, on seed 1.

| Bits of the commit | Gossip's share | Rounds | Passes | Accuracy |
| --- | --- | --- | --- | --- |
| 4.4, as planned | 0.4 or 0.1 | 8 | None fit | 53 to 60 |
| 3 | 0.4; 0.15 | 15; 1 | None; 16 | 72.3; 81.7 |
| 2 | 0.4; 0.3; 0.15 | 20; 4; 2 | None; 17; 22 | 83.1; 86.6; 89.7 |
| 1.5 | 0.4; 0.3; 0.15 | 6; 5; 2 | 17; 20; 25 | 89.4; 89.6; 92.5 |

None is within 2 points. The best has two rounds of gossip, in which sites with raw readings could not agree on their scales. So no split ships.

**Fix.** `plan` refuses such a budget, and names the least that pays for aligning. So does the refusal of a budget that cannot pay for the merge, since a second refusal would otherwise follow the first.
`align = false` takes the average anyway. At first a user who had set `gossip.budget`, `precision` or `align_time` still got only the note.
None of those asks for the average, and three examples set `align_time`, so 0.11.0 deleted that exception. Too short an `align_time` is refused with one that is enough.
Durations had the same mistake: the least one that a refusal named was too short for aligning. They are now treated alike.

**What remains.** With aligning, that model scores 92 on six models, 93.7 on seven, 94.0 on eight and 94.3 on twelve.

**Test.** `tests/planning/test_aligning_is_paid_for.py`, all of which fails without the fix.

**Cost.** A fleet file with such a budget or duration needs one more line. A run that is already provisioned keeps its plan.
