# `watch` asks each site at a time of its own, over a kept connection

## The problem

A page that ran `status` every few seconds would blind the observer within minutes. With a 1M model a site may send the observer 108 kB in the whole
run, and a look with its handshake costs up to 4 kB. The evidence for the scorecard may take 81 kB of the 108, which leaves 27 kB: six looks in three days.

## Options

The real `Watcher` on the made-up fleet of `tests/ops/watched.py`: 600 sites, 72 hours, 138 passes, 27 kB a site, and an assumed 3 kB for a handshake.

| Sites are asked | Connection | Most looks at a site | Most bytes | Passes seen, of 138 |
| --- | --- | --- | --- | --- |
| All at once | New each time | 6 | 24.7 kB | 3 |
| All at once | Kept | 15 | 19.9 kB | 11 |
| At different times | New each time | 6 | 24.7 kB | 138 |
| **At different times** | **Kept** | 17 | 22.3 kB | 138 |

Different times buy the chart, since any site tells of the turn. The made-up sites all know the newest pass; real ones know the last that they heard of.
The kept connection buys fresher sites, and matters most to a small fleet: four sites show 35 passes. On four real nodes of the starter project,
watching from before their start to the final model cost a site 12.2 kB, where `watch` had counted 12.9 kB. On eight real
nodes over loopback a handshake cost 1.3 kB and an answer 0.6 to 1.3 kB, so there the kept connection saves a half to two thirds.

Not built:

- Keepalives. Looks are hours apart, and a packet a minute would cost more than the handshake that it saves. The pace follows what the last look cost.
- Asking only the cell that has the turn. It says nothing of a site that has died elsewhere.
- A shorter question, or the history of the loss in the answer. Both change what sites answer, for little beside the gains above. So the chart lacks
  the passes that were made while no `watch` ran.

## The count

The site's own count of the observer's bytes comes with every answer, so `status` and other copies of the bundle are counted too. Each look is charged on
disk at its dearest before it is made, and corrected by the answer. A crash, silence or a site that has lost its count therefore buys no look. A closed
port is charged 150 bytes, or a `watch` that was started before the nodes would spend its looks on them. The clock decides only when the bytes are spent.

The first version (ce6db6a4) trusted any count that had grown. A real node that was killed came back with the new handshake counted, but not its last answer.
So a look at a new process now keeps its whole charge.

The logbook is SQLite and not a `Record`, because at 2,000 sites each look would rewrite megabytes of snapshots.

## The page

The server renders it with the rows of `status`, and the script only swaps what has changed. So wording, units and escaping exist once.
`status` assumes that all answers are of one moment. Here the clock is the observer's, and the newest waits come first, each with its age.
