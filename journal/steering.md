# Looking at a live run, and ending it early

## An order only moves the cutoff

`finish` could have been a new state, "stop now", in the trainer, the align stage and the commit. Instead the order carries
a time on the run's clock, and every timeout counts from `RunClock.cutoff_s`. A site that hears late is then the same case
as a site that was cut off over the cutoff, which the protocol already handles. Two orders need no agreement, since the
earlier wins. The time comes from a site's clock, not the observer's, which may be wrong, and lies one `patience` ahead so
that the sites stop together.

The learning rate is not annealed first. "Now" was the request, and aligning follows as usual.

## Spreading it

- Carrying the order in every greeting would have cost 400 B for each, since it holds the observer's certificate.
- Asking for it at every start would have cost all runs a call, for an order that few runs get.
- So a site that has the order tells each neighbour until it answers, and greetings carry one flag. A site that has lost
  the order with its disk greets without the flag, and is told again. A run without an order sends nothing more.

The signature uses the key of the observer's TLS certificate, so bundles needed no new key, and a run that 0.2.1
provisioned can be finished too. It covers the plan's digest, so it is worthless in another run.

## Under faults

`python -m simulator --finish --seeds 3100000:3101500`, at 28c3f32: 1,477 runs finished, and 22 rightly waited for a
contribution whose holders were all gone. In one, a site named no wait for 75 s of a commit under flapping links, minutes
after the order had reached every site. No run stopped before an ordered cutoff, or obeyed a forged order.

## When `status` has used up the allowance

A site hangs up on the observer once its allowance is gone, before it knows the request. `status` asks every site, so a
`watch` loop exhausts them all together, and no order could then get in. Holding back some bytes does not help, because
each refused `status` still burns a handshake. So an order's connection names itself in its first packet, is charged to
upkeep, and may carry nothing but orders.

## A snapshot's precision

The observer's allowance was 0.5% of the budget, a fortieth of a model. A snapshot is one site's last checkpoint in the
contributions' codec, at the most bits that the allowance pays for. On the turbine model at a budget of 5 models, from a
rehearsal of four sites (`experiments/snapshot/precision.py`):

| Bits for each weight that moves | Bytes | Accuracy |
| --- | --- | --- |
| 1 | 32 kB | 63.9 |
| 1.5 | 47 kB | 67.1 |
| 2 | 63 kB | 68.0 |
| 4 | 123 kB | 68.2 |
| 16 | 485 kB | 68.2 |

Two bits fit only because a quarter of the weights move. A model without a core would have had under half a bit. The planner
now sizes the allowance for 2 bits, up to 2.5% of the budget, and a site refuses below 1.5 bits. Splitting the download
among sites would have been cheaper for each, but their models differ, and the patchwork would be nobody's.

At the real size, 2 bits take 3.1 MB of an allowance of 5.6 MB. Rounding them takes the site 4 s, and decoding 7 s.
