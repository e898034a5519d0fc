# Telling latecomers

**Decision:** by default a finished node stays until each of its neighbours has finished too. One finished site can serve
the result without its cell, after a reboot and from its next run.

## The problem

A site that was cut off for longer than the linger came back to nobody. It never learned that it was excluded, and never
got the model. Starting one finished node again did not help, since bulk bytes need a tranche, and a tranche needs a quorum.

## Who stays

| Option | Why not, or why |
| --- | --- |
| A longer linger | Any length is too short for some outage |
| The node exits, and leaves a small server behind | systemd kills it with the unit, and a user cannot see or stop it |
| The whole fleet stays for any site | One dead site would keep 600 running, and all would need to hear of every finish |
| **The node stays while a neighbour is untold** | Finishing is already announced to neighbours. A dead site keeps about 50 running, at a cost that grows with the logarithm of the time |

The price is that such a node does not exit by itself. `status` names whom it stays for, and a `linger` that the user
sets ends it as before.

## Bytes without a quorum

Alone, a site cannot tell an old disk from a sound one. So any design that lets it serve alone can be made to serve twice
by rolling its disk back. We chose the one that exposes least.

| Option | Why not, or why |
| --- | --- |
| Open half of what is left as one tranche, as before | A reboot forfeits it |
| A reserve in the plan | It costs every run one download's worth of learning |
| Trust the disk once finished | An empty disk would then forget those bytes, and empty disks are far commoner than old ones |
| **Have the cell record half as spent, and count its use on the disk** | An empty disk only forfeits it. It is drawn on only when no tranche comes, or nothing else is left |

Our first version prepaid nearly everything if that made one download. A site that then lost its disk had too little left
to fetch the model itself. It now leaves at least a quarter.

## The next run

The new daemon reads the earlier run's pieces from `earlier/`, and answers a greeting with that run's digest from a
handler of its own. It abstains from every vote: granting one without keeping it could let latecomers decide a slot again.
The bytes go on the new run's budget, since that is the month in which they are billed.
