# Waiting for a site that does not store

**Decision:** a long run sets aside the whole storing deadline. A short run has an earlier deadline as well, which binds only
a site that says that the fault is its own. Silence counts from the start of the call that went unanswered.

## The problem

At the real size the storing deadline was 6,136 s after the cutoff, and the run's deadline 4,029 s. So one site with a full
disk made all the others late, and `status` named no wait.

| Option | Why not, or why |
| --- | --- |
| Move the cutoff, always | It takes 1.5% of a 72-hour run, but most of a 3-minute one. We do it up to 5% of the duration |
| Shorten the deadline | A sound site whose keepers fail in turn needs all of it |
| **Ask the site** | Sites do not lie. One that has no weights, no quorum or a slow link knows that, and one that waits for keepers does too |

The earlier deadline does not apply while many members are absent, or a wave of restarts would exclude sound sites. In the
first version the rest still ended 17 s late: the site with the full disk had kept its share of the sum. It now hands that
off as soon as its disk fails.

## Noticing a silent death

`python -m simulator timing --sites 128 --bits 1 --steps 4 --killed 5%`, seeds 1 to 23. The floor is 0.40 T, and the run
without faults takes 0.41 T. Windows are of the sites that were never killed.

| Version | Median | Mean | Worst |
| --- | --- | --- | --- |
| Silence counts from the timeout, and members first ask after a whole patience | 0.67 T | 0.69 T | 0.91 T |
| It counts from the start of the call, and they ask after a quarter | 0.64 T | 0.68 T | 1.00 T |

That is within the noise, since only a death in the first seconds leads to an exclusion. The rest of the tail is one or two
timeouts in a row, of 11 s or 0.17 T each: the patience, plus the time for which a call may be held.

At 600 sites the floor is 0.50 T, and seeds 1 and 2 took 0.82 and 0.78 T. Sites that were killed and restarted up to a T
later finished at 1.81 and 1.62 T.

**Not built:** probing a quiet peer with a third of the patience. It would save about 0.1 T for each timeout. But under 3%
loss we estimate 100 false alarms in a fleet of 600, and three in one cell make it defer all repairs. It needs a state
between up and down, in which work is hedged and nothing is given up.
