# A poor or slow site takes a smaller part

The plan was made for the smallest budget. One site with 300 MB among 599 with 1 GB cut the passes from 5,651 to 256.

**Decision (4210604).** The plan suits the budget that four fifths of the sites have. A poorer site holds back the same margin, last reserve and commit, and one share of all else.
Its gossip is released evenly, since a site that ran out early would drift. More gossip means a larger core and a dearer commit, so the planner goes lower if the poorest site's share would fall under 5%, or 16 rounds.
Sketched turns are shortened once 40% of their members are short, which is why a fifth, and not a half, may be poor.

| 50M, and one site with 300 MB at 512 kbit/s | Without it | With it |
| --- | --- | --- |
| Whole passes | 828 | 828 |
| Sketched passes | 4,732 | 4,493 |
| Bytes in a round of gossip, beside those | 334,915 | 334,222 |
| Sketched passes, for a model of one tensor, which has no core | 5,651 of 758 kB | **4,695 of 923 kB** |

The last row misses the aim of a tenth. The commit must wait for the slow link, and that time comes out of the merge's quarter of the run. With the small budget alone the passes stay within a tenth.
Not measured: what fewer exchanges cost the poor site's own model.

**What failed.** In the first rehearsal with whole passes, the poor site was drawn to make the result. It sent the same 58% to two members, ran out, and the fleet never sealed. The richest member now makes it (f5aea4c).

## Terminals

Sites on one terminal each get an even share of its rate, and pace themselves to it. That needs no word between them, and is exact in the commit, where all send at once.
In aligning, a site could have the whole link while the others' cells are idle. We did not build that.

## Widening

At 1,000 sites, sketched turns widened from 4 cells to 16, which used up the passes: 837 of 4,417, and 2.5 points below four cells throughout. On `places`, which widens rightly, [four cells](turns.md#the-shape) scored 70.5 and all sites 69.8.
So in a fleet of over eight cells, turns widen to four at most. No learning run has been made with the cap.
