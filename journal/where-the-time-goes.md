# Where the time goes

## The question

How long does each phase of the main job take at its full size, against the least time that its links allow, and what do the
machines do meanwhile? The largest run at 50M parameters had 96 sites in three cells, and 7 passes. It could not show a lap of
18 cells, the result's way through all of them, or the tail of 600 sites.

One machine cannot answer this. 600 sites need 1.5 TB of memory, and TCP sees the long round trip only between machines. The
smallest cluster that holds them safely has 120 machines of 4 cores, with five sites on each.

The run is under way. So far a pass takes 133 s, and the owner of the input layer has not stepped in any of 13 passes, because lots are dealt by
their count of weights and that layer's gradient has six times the bytes.

## A second question

How long does a pass take on real long links with standing owners, which have only been simulated there? One machine cannot answer that either, for
the same reasons. The smallest fleet with owners outside the working cell has three full cells, so it takes 100 machines.
