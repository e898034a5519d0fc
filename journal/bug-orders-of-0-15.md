# Orders went by a wrong clock, and the tools forgot them

**Found by** two independent tests of 0.15.0 on real nodes, before its release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two of five sites came back from a pause, one with a clock that was a day off. `resume` then ended all training, or stopped the run's clock for 12 hours | If no site had met its cell, the order took the mean of their own clocks | An order that names a moment is refused until some site's cell has agreed on the time | `test_a_pause_does_not_end_by_a_clock_that_no_cell_has_agreed_on` |
| A site that was switched off in a pause stayed paused for good, once the others were in their next run | Those hand out no orders, and only a site's own seal ended its pause | A neighbour's seal ends it too | `test_a_site_that_never_hears_of_the_end_of_a_pause_gets_the_model_from_those_that_have_finished` |
| `fetch --wait` gave up while the machines were off in a pause | It went by the plan's deadline | It goes by the orders that its bundle has noted | `test_nor_does_one_before_a_deadline_that_orders_have_moved` |
| After `extend`, `finish` said 19 s for a merge of 58 | It left out the passes that were bought | It counts them | `test_finish_counts_the_time_of_the_passes_that_an_extension_has_bought` |

The observer's own clock could have timed the first order, but it may be the wrong one.

**Still open.** A machine that is suspended before a pause, and wakes after the planned cutoff, ends its training before it asks a peer. Neither its trainer nor its daemon can go back from that, so it is excluded as hardly trained. No fix was tried.

**Cost.** `resume` needs a majority of one cell to be up. If a pause was ended from another copy of the bundle and all sites have left since, `fetch --wait` waits until it is stopped.
