# A site that had lost its disk was awaited, and refused the parent

**Found by** a tester, on real nodes.

**How it showed.** In a run from a parent, one site of five came back on an empty disk halfway through the passes. The others waited for it past the deadline, would not send it the parent, and shipped the average.

**Cause.** Only gossip's bytes could pay for the parent before the end, and the passes had used those up.

**Fix.** A site that is in the average may have it out of aligning's bytes. Any other still may not, so that many new sites cannot use up the passes.

**Cost.** One model's bytes for each such loss, shared among the site's neighbours. If aligning's bytes are gone too, the site still gets no parent until the run ends.

**Test.** `test_only_a_site_that_is_in_the_average_and_so_awaited_gets_it_out_of_those`.
