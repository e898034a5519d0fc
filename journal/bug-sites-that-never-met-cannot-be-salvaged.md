# If no site had met another, not even a salvage gave a model

**Found by** an independent test of the core.

**How it showed.** Readings were raw, and no site reached another until the cutoff. All four were excluded, since nobody had compared their units. A salvage had no contributor either, although every disk held a sound checkpoint. A plan with too few rounds to judge anybody scored 98.3 through the same outage.

**Cause.** The doubt is stored in the checkpoint, and a salvage obeyed it.

**Fix.** A site that was only unjudged contributes to a salvage if its own log shows that the stuck run's manifest had no contributor. That is as in a run without gossip. A site whose readings were found to be far stays out.

**A first try** passed its test and changed nothing on real nodes: a refused site's checkpoint is also marked as behind, and the test's was not.

**Not chosen.** Taking unjudged sites in every salvage: one in another unit would spoil an average of judged ones. Taking them in the run itself: each site's outcome is agreed alone, before anybody knows the others'.

**Test.** `test_sites_that_never_met_are_salvaged_if_that_left_no_model`. Two of its five cases fail without the fix, and the others hold its bounds.

**Cost.** Nobody has compared the units in such a salvage.

**Left.** The run itself still ends without a model, and says so.
