# The observer asks every site directly

## The problem

One person must see 1,000 sites within a second or two, on links where every byte is billed, and the run must not
depend on the shore. Watching competes with training for the same budget.

## Options

| Option | Cost to a site | Outcome |
| --- | --- | --- |
| Sites push reports ashore | Paid whether or not anyone looks, and retried while the shore is down | Not built: sites would need the shore's address, and would have to cope with its absence |
| One member relays for its cell | Estimated at 1 kB a look, on connections that are already open; 31 handshakes ashore | Not built: the relay waits out its dead peers, needs a stand-in itself, and pays for 32 answers |
| **Ask every site** | Measured: 2.3 kB a look, of which 0.74 kB is the answer | Chosen. Nothing to elect, and "no answer" is first-hand |

A whole `status.json` with 40 points of history is 5.2 kB. With 12 points, in MessagePack and deflated, it is 0.74 kB,
so the handshake is now most of a look. The summary that `fetch` takes keeps every point, in 1.6 kB.

## What the measurements showed

`python -m benchmarks.commands`, with 1,000 stand-in sites on loopback. The 32-core machine had a load of about 150, so
these are for comparison only; current figures are in `docs/operating.md`.

| Version | Wall | CPU | Sites that answered |
| --- | --- | --- | --- |
| One process | 9.9 s | 6.7 s | 997 to 998 |
| 128 sites a process | 3.6 to 5.3 s | 7.0 s | 1,000 |

The guess was that Python would be the cost. The profile put 4.8 s of 10.7 s in OpenSSL's handshake, and 2.2 s in sending,
which on loopback includes the receiver's kernel. Neither shrinks with better code, so the sites are shared among
processes. On real links a look takes several round trips of 1.2 s whatever the processor does.

The missing sites were a fault. The transport closes idle connections beyond 112, and with a thousand dials at once it
sometimes closed a new one before its caller had used it. The observer now has no such limit.

## Going blind

The observer's allowance was a 200th of the budget, at least 20 kB. On a test fleet with a 3 MB budget, sites stopped
answering within 14 looks, and `status` said only "Connection reset by peer". That would most likely happen during a stalled merge,
when someone looks often. `status` now shows how much of the allowance is used and explains the hang-up, and
`fetch --wait` polls one site at a time with the smallest message that there is. The plan also gives the observer part of
any unspent budget, and the ledger keeps a quarter of the allowance for the merge.

## `doctor`

- Before a run, nobody is listening. So `doctor` answers as well as asks, and two of them can check each other. The first
  site of a rollout finds every port closed; that is "not checked", since the machines did reply.
- It has no ledger, and a ledger cannot be opened without the cell. It writes its whole allowance to disk, sends, and
  corrects the figure; the node then charges it like any other bytes. Three peers cost 5.1 kB when both ends ask.
- It first loaded the task while asking peers, to save time. With 1,000 peers the run reported failures that were not
  there, most likely because importing PyTorch held up the handshakes. With the network first, all 1,000 answered.
