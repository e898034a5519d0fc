# Sites without rows, and admitting a site

**Decision:** such sites are *associates*. They stand outside the cells, with indexes after the members'. Each is attached to one cell, which records its bytes and gives it the result. An admitted site brings its own signed admission.

**Admitted sites no longer train.** The parts below on their passes and scores describe code that [was taken out](bug-admitted-sites-lose-their-classes.md).

## The problem

A site without labels had to be a member, so it voted, kept copies, was waited for, and ended as excluded with status 3. A new row was refused once the run had begun, since the roster is in the plan's digest.

## Options

| Design | Against it |
| --- | --- |
| A member that is always excluded | It counts in its cell's majority. With 300 such sites among 300 that train, receivers that are switched off could stop the merge. A late one would change a quorum |
| Vacant seats in each cell of the plan | The same for quorums, and the user must guess how many |
| A new plan, which sites change to | That is a change of membership under Paxos, for a site that needs no vote |
| **Outside the cells** | Every use of an index had to be looked at, about 40 in all |

An excluded site already fetched the average and took part in the passes. So the associate runs the same `Site`, and only leaves out storing, deciding, summing and proposing.

## Why nobody has to agree on the associates

- Its cell and seat follow from its index, so a site can place an associate that it has not heard of.
- In whole passes the caller asks the admitted sites that it knows, and the roster names the senders. An owner that cannot dial one goes without its gradient.
- In sketched passes the trees must be the same everywhere. So an admitted site enters them as members of a dark cell do: it asks to be counted in, and the turn's log says when it is.
- The manifest must have the same bytes everywhere. So the seal carries the names of the admitted sites that shaped the result.

`provision` needs no network, but asks a few sites for their admissions if it can, in case the authority is from a backup. The new site puts its order into its first call, and the order log spreads it from there.

## Who pays

A member keeps its share of 1.25 downloads for each associate of its cell out of aligning's reach. The planner sets that aside for those in the roster. For an admitted one, it comes out of the passes when the order arrives.
A receiver fetches the average and the correction, and not the file, which would cost its cell a whole model. It begins only after the seal.

## Measured

On real nodes, with sites killed and restarted (`pytest tests/ops/test_admitting.py`), one class was at the admitted site alone:

| Passes | Members | Its recall in the average | In the shipped file |
| --- | --- | --- | --- |
| Sketched | 4 | 7% | 97% |
| Whole | 8 | 7% | 96% |

The whole passes of that run used up their bytes after 288 of 436. The admission was not the cause. That fleet had a relay, and the plan took it for a hub that owns lots, which only a member can. In the simulator, 8 members with a relay made 320 of 512 planned passes, and 312 after an admission. They now plan 312, and make 329 and 322.
A receiver sent 15 to 30 kB of a budget of 4 MB, and a member 2.2 to 3.8 MB.

In the protocol simulator, with 8 members, 1M parameters and whole passes:

| Associates | Passes made |
| --- | --- |
| None | 44 |
| One admitted site that trains | 44 |
| 8 receivers in the roster | 33 |
| 8 admitted receivers | 36 |

`python -m simulator --admit --seeds 0:60` breaks no promise.

## What was wrong at first

- The admitted site did not judge. The scorecard then could not check its class. After a parent, the members' rows alone might have kept the parent, which lacks that class. It now scores each candidate that it has shaped, and no quorum counts it.
- The passes went on without an admitted site that was away, and unlearned its class. It now counts its classes and tells its cell, which treats it as an excluded site that it has met in gossip.
- A receiver that left at once was unknown to `status` and to the next `provision`. Its hosts now report that it has the result.
- A relay whose link had fallen to 1% held up a pass for over ten minutes. Members now turn to the owner once a visit should have ended. The passes then took 3,127 s for 3,494, and 3,000 without any relay.

## Not done

- The passes give an admitted site only their spare time, as they do an excluded one, and do not go back in their schedule for it. Only its cell knows its classes, and a member that restarts while it is away forgets them.
- The stake first travelled in every `Hello`. That one byte more made six stories without associates fail, in `test_churn.py`, `test_holding.py`, `test_hubs.py` and `test_latecomers.py`. It has its own message now, but what they showed is not mended. In one, a site that was a pass behind when the root left held up the next pass for 10 s. In two, a hub's death lost steps. To see them, add a field to `Standing`.
- A relay has work only in whole passes. It could also serve the receivers.
- No code could be deleted for this, so the ceilings of `cli`, `daemon` and `formats` rose by 100 lines each.
