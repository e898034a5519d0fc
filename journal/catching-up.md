# Voting with disks that forget

## The problem

Paxos assumes that an acceptor remembers. Ours may come back with an empty disk or last week's, and cannot tell: a first
start, a wiped disk and a restored backup all look like "I never voted". The byte meter has the same problem, and so
does a site whose clock is wrong. We also have to survive two running copies of one site, and a restart of the whole
fleet, when nobody is left to catch up from.

## Options

| Option | Why not, or why |
| --- | --- |
| Trust a disk that is not empty | A rolled-back disk is not empty. |
| Larger quorums all the time, so that any two share f + 1 members | A cell of 32 that survives 4 lost disks would need 19 votes, and a cell of 5 would need 4. A cut-off minority could then block the rest, which promise 4 forbids. |
| Catch up by reading a majority, then vote | Unsafe. The old life's vote may still be in flight: a proposer counts it, with votes cast after the read, and the new life knows of neither. |
| Catch up by running phase 1 with a higher ballot | Closes that hole for accepts, but not for an old life's promise to a ballot that no peer has seen yet. Ordering ballots by epoch mends it with two more rounds, and still lets two running copies both vote. |
| Confirm each quorum by calling its members again | One more round trip in each phase, and the older of two running copies confirms happily. |
| **Crash vectors** (Michael et al., DISC 2017) | No extra round trip, and the same rule fences a second copy. |

These were ruled out by counterexample, not by measurement. The planted flaws in the model check and in the simulator
show the second-simplest version failing.

## What we added to crash vectors

- **Vectors list only restarted members.** A full vector is some 330 bytes on every vote of a 33-member cell, more than
  the rest of the message. For that to be safe, two lives must never share a number, so a member grants each number to
  one nonce only.
- **A cell can start.** The paper's recovery needs a majority that has already recovered. We count members that have not
  caught up too, less the number of lost disks that the cell survives: an eighth of it, and at least one. This is the
  one place where safety rests on a bound, so it is used only after waiting for better answers. The price is that a cell
  of 32 needs 20 members for its first start, not 17.
- **A superseded site tries again, twice.** A late message from a dead life can fence a healthy site. Stopping at once
  would turn that into an outage; never stopping would let two copies duel their budget away.

## One mechanism for three problems

The cell's memory holds byte ceilings beside ballots, and every answer to a catch-up or a tranche carries the member's
clock. So one round gives a restarted site its votes, its meter and the time.

For the meter we first wanted just two witnesses, since a call to 19 members costs 6.6 kB. But a restarted site
would then have to hear from all but one of its cell to be sure of the highest mark, which with 5% of sites dead fails in
half of all cells. Naming the witnesses in a majority's record would work, as in Vertical Paxos, but it is a second
protocol to save about 1% of the stand-in's budget and nothing that shows at 200 MB. We kept the majority.

A restart forfeits the open tranche even with a sound disk, because a disk rolled back within one tranche looks the
same. So tranches start at an eighth of their planned size and grow with the life's traffic. A site that crashes again
and again loses little each time.

Taking the median of the cell's clocks was a late idea that removed a family of cases. Without it a site whose clock is
hours early freezes an untrained model, and one that is hours late is excluded while perfectly healthy.
