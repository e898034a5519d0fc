# When to gossip, and with whom

**Decision:** one round for every 8 steps, evenly spread over the training time, between neighbours. Figures are single
runs, from `experiments/learning/results.txt`; differences under 0.3 are noise.

## Many small exchanges, or a few whole ones

This is settled by a wide margin: [the controls](../docs/accuracy.md) at the same bytes are far behind.

## Early, even or late

`simulate.py "task=tiny sites=24 seed=101 gossip=6 steps=1024 timing=1.6,1,0.6"`, which gives a rank of about 4:

| Exchanges | Accuracy | Drift at the end |
| --- | --- | --- |
| Mostly early | 90.8 | 0.28 |
| **Even** | **90.8** | 0.14 |
| Mostly late | 89.1 | 0.07 |

The paper behind this design favours late communication. Here the final merge is that late exchange already, and gossip
has another job: until a site has met peers, it has no preconditioner, no correction and no momentum. The comparison
leans towards the even schedule, since those three count rounds as if they were even.

## How many rounds

`stacked.py`, 32 sites, an MLP of 384 and 320 units, equal bytes unless shown:

| Steps | Rounds | Rank | Accuracy |
| --- | --- | --- | --- |
| 2,048 | 512 | 8 | 91.8 |
| **2,048** | **256** | **16** | **91.9** |
| 1,024 | 256 | 16 | 91.5 |
| 2,048, half the bytes and a lower rate | 512 | 4 | 90.7 |

We began with 512 rounds. But an exchange of the 1M-parameter model takes as much CPU as two steps, mostly in passes over
the weights that do not depend on the rank. Half as many rounds score the same, and halve that cost and the headers.

One round in 8 steps left a 400-step run with 50 rounds, too few for the test of a troubled fleet to see 25 exchanges.
Such runs now get up to one in 4, until they have 128. A run that is short of time gets as many rounds as its round trips
allow, each larger.

We expected small models to want more and smaller rounds. They want the opposite. On 1.6 models, `tiny` scored 68.0, 72.5,
**74.0** and 72.9 with rounds of at least 1, 2, **4** and 8 kB. A model of 1,000 weights scored the same with 41 rounds as with 69.

Rounds past one in 8 steps bought nothing either: 1,024 rounds scored 88.9 on `tiny`, against 89.5 for 256. So a run without
`steps` has 256 rounds, and more only once each has 24 kB.

## Partners

A site has open connections to its cell and to its counterpart in each other cell, and a handshake costs a tenth of an
exchange. So two rounds in three pair sites at random within each cell, and the third pairs whole cells. Each site works
out its own partner from the seed, without the fleet's whole matching. We did not measure this against free matching.
