# An absent site can lose what its own model got right

**Decision:** a site scores its own model 16 times in a run, and says the best result in gossip and with its contribution (`trainer/own_score.py`). The seal takes that for the most that it can lose.
This replaces the guess of f46e78e, that a site which only gossiped is served no better than the best judge.

## The problem

Two cases gave the judges like sums ([one-verdict](one-verdict.md)). With three `tiny` sites of seven cut off, a fall from 100 threw away a gain of 28 points. With one easy site of four excluded, the guess shipped 56.4 for an average of 63.3.

## What the score bounds

It does not bound the average's score. In the partition, sites' own models scored 23 to 45 on their held-out rows, and the average about 40 at the judges.
But the passes unlearn only what the absent site alone has taught. That came through its own model, so it is no more than that model got right. What other sites taught, they go on teaching.
This is an argument and no proof, so four things err on the safe side:

- The stake is never less than the average's score at the judges.
- The score is the best of the run, since a site with conflicting readings does worst just after an exchange.
- Two standard errors are added.
- A score grows with the steps and with the model's age since it was taken. Looks may take only 5% of the time, so on a slow machine the last one can be of a model that had learned nothing yet.

| Option | |
| --- | --- |
| Only withheld rows | 88 to 100 in the partition, since a skewed site guesses its own few classes. The gain is on held-out rows, and would be thrown away |
| The spot check that `status` shows | It can be on the fleet's `heldout()`, which must decide nothing, and a loop has none |
| Scoring the user's own model | A loop's hooks and a recurrent model's state would notice. Not built |
| **Both kinds of rows, on a private copy. The seal takes the kind on which it measured the gain** | The three sites stake 39 to 40, and 68.5 ships for an average of 39.1. The bound would allow about 60 |

It costs 3 bytes in a greeting and in a record. It holds for contributors too, and for balanced accuracy. A gain that it covers is no longer called unsure.
R², F1 and losses keep the worst case: an R² can fall below nothing, and F1 is no mean over sites.

An independent test on four real nodes broke the argument. Without gossip, a site with four classes of eight and conflicting readings staked 54, and fell from 63 to 0.
All five such runs that sealed still gained, by 3 to 21 points over all sites, so the score stays. With gossip the site claimed no bound, and the average was kept.
Without gossip its own model knows nothing that others taught. So the stake now adds the judges' score of the average on the rest of its rows, which makes 72 there.
The three judges must then gain 24 points in place of 18, and 21 cover that fall. A perfect score would ask for 33, and throw away net gains of up to 9. This was checked only on made-up sums.

## An early leaver among 100 classes needed another fact

It cost a gain of 5 points among four sites, through the bound on classes. Its own score says nothing of single classes. The cause was that beyond 64 classes a site named only its 16 commonest,
so the judges seemed to lack every class that their few judging rows lacked. On made-up sums, with 500 draws:

| A site's shares of classes | A gain of 3 points ships | Of 5 | Of 8 |
| --- | --- | --- | --- |
| As they were | 198 | 426 | 495 |
| Also sure where a class has its place to itself | 306 | 462 | 499 |
| **Each of up to 256 classes, in 83 bytes for 100** | 468 | 498 | 500 |
