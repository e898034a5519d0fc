# Mending pieces, and a site's last bytes

**Decision:** make lost pieces again from what the site still has, and stop spending a site's last bytes on what nobody
needs. The plan reserves nothing more. C is one contribution. This carries on from
[own contribution first](own-contribution-first.md).

## Waits for something destroyed

One seed in a hundred ended with the fleet waiting for a contribution whose pieces were gone, and we had taken that for the
price of promise 2. In the first six that we read, the contribution's site was alive. It had a checkpoint, and rounding is
seeded, so it could have made the very bytes again. The simulator's stand-in had no checkpoint, and so hid that.

A site now encodes its checkpoint again when its decided pieces go bad, and keeps them if the digest matches. A site that has the
result writes its damaged pieces again from memory. Of 129 seeds that had waited, 100 then finished and 28 still waited. The last was broken by
the stricter check below.

The checker used to excuse a wait if any piece of any contribution was gone. It now demands that the piece is in no sum on
a running site's disk either, and that its site has no checkpoint. So that a last holder is still tried as hard, half of the faults
that strike three holders also destroy their checkpoints.

What remains is a contribution whose site is dead or has lost its checkpoint, and whose keepers' copies are gone too, or a sealed
correction that rotted at all of its holders. If it was saved, promise 2 forbids going on without it. If it was only decided, promise 1
does: a site that is out of reach may have the average with it, and nobody can tell dead from cut off. `salvage` is the way out.

## What the seeds found

We ran only seeds with at least four faults, three of them harsh, and half of those with `--small`. At `759e795`, 7 of 5,752 broke.

| Seeds | Cause | Change |
| --- | --- | --- |
| 36420846, 62106809, 62109381 | A finished site prepaid nearly all that it had for latecomers, though none was late. It lost that with its disk, and further restarts took its last reserve | Unless a neighbour is late it keeps 16 margins, and prepays at least a quarter. Its tranches start small again |
| 62407752, 62003250 | After each restart of the fleet, saved sites asked for acknowledgements again, and replaced every keeper that was not back. In the story that cost 16 C among 8 sites | Being saved is on disk. After the average, keepers get the same grace as before it |
| 62405745 | Third copies spent the seal's bytes | They leave those until the site and a peer have finished |
| 77800031 | The only finished site with sound pieces was spent | The others mend theirs |
| 62005418 | A site restarted before its cell had recorded what it prepaid, and could not draw on it until it had finished again | It has that recorded at its start |
| 213 | Keepers that were catching up through a long outage were not asked again for hours | A decision in the cell forgives them |
| 63104086 | A keeper said no, and was forgiven in the same burst of messages. The choice looked unchanged, so nobody asked again | The call is retried whatever the choice does |
| 64006100, 65001832 | The only site with the result, or with the average, had bytes for one download, and shared them among four | It serves one at a time |
| 64014233 | Every piece of the sum existed, but sites asked only those before them on a route. The old check excused this | A site that is stuck gathers what members hold |

Seeds 62201506 and 62403203 stalled in aligning, and `8f2069d` mended them. Seeds 53001496, 31000029 and 77800985 had other
histories by then, and finished. Sixteen stories of a spent site that is wiped while it aligns sent at most 19 kB of the seal's bytes,
against a margin of 43, so we could not bring back the fault of 53001496.

To compare remedies for the first row, we struck 120 small fleets with a crash loop as a site finishes.

| Version | Ran dry |
| --- | --- |
| Before | 3 |
| Smaller marks on disk, and a long pause before a last download | 5 |
| And keeping 8 margins, with small tranches after finishing | 3 |
| Keeping 16 margins | 0 |
| The same without the pause, which we therefore dropped | 0 |

The price: with a model so small that 16 margins matter, and a budget that aligning has used up, a lone site without a quorum may lack the
bytes for a neighbour that had the result and lost it. A larger last reserve would have cost every run about 2% of its budget. Prepaying only
after a delay would have moved the fault past the simulator's last strike, and mended nothing.

## Restarts on a tight budget

`python -m experiments.merge.restart_waves`, seeds 1 to 3: how many of 32 end saved. Every run finishes.

| | `759e795` | `a69f969` |
| --- | --- | --- |
| `fleet`: three restarts of all | 20, 25, 12 | 25, 30, 31 |
| `loop`: a third restarts seven times | 31, 24, 21 | 29, 32, 24 |

The rest are in the model with two keepers. A third copy costs each member about C when all need one, and the median member has 0.2 to 1.0 C
left at its finish. Three restarts take about 650 kB in forfeits, 600 in calls for tranches and 480 in handshakes. None of these helped enough:

| Option | Saved, in `loop` 1 to 3 and `fleet` 1 and 2 |
| --- | --- |
| As it is | 29, 32, 24, 25, 30 |
| Never replace a stuck keeper after the average | 29, 32, 27, 24, 30 |
| And the poor hold back C at first, so that the rich pay | 28, 31, 27, 22, 27 |
| Never replace one, and hold nothing back for a wiped peer | 31 in `loop` 1 and 25 in `fleet` 1. It trades a model for a copy that nobody will read |

Recording a tranche at fewer members would need more of them at each start. Calling a contribution saved once three peers hold the
average is free, but changes promise 2.

On real sites, `crash-loop` ran once, with 64 sites on five busy cores. All finished with one model, and all 48 contributors were saved. The other 16 were
excluded as unreachable, probably because a restart took longer than the grace there. So that run does not settle the case.

## The last sweep

The seeds were the first of each thousand, about 130, from 81,000,000 to 81,143,999. [Testing](../docs/testing.md#the-simulator) lists the 14 that broke.
That is one in 1,400, and no better than before. The harsh seeds that we had tuned on held few of these kinds, since they left out most cuts and full disks.

- In 81130007 a site was cut off while it aligned, sent 250 kB of upkeep in 25 s above its cell's mark, and came back with an old disk.
- In 81016036 a site's disk was full from its first seconds, through several restarts.
- In 81014101 the only possible third keeper had run twice, and had little left but prepaid bytes.
- The three that spent the seal's bytes break the same check as 53001496 did.
- The other four that were never saved come from `63324b0`. Since then a cell that stays degraded after the average may never take a substitute.
  With substitutes allowed once the storing deadline has passed, those four finish. That is the rule now, and no sweep has run since.

Seeds 81024089, 81055090, 81073135, 81090132 and 81128090 were stopped unfinished. Two harsh seeds with `--small` also ran out of budget at `90b50d6`:
67000746, after four restarts of the fleet and three waves of rot, and 67002558, in which a site ran twice through four restarts.
