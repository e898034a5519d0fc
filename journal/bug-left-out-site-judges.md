# A site that was left out for wrong data judged the seal once it had forgotten that

**Found by** a design review, and the work on [bad sites](bad-sites.md).

**How it showed.** By reading, and then in the simulator. Before such sites were barred, one flipped site of four made the seal refuse the right model.

**Cause.** Only the site's own trainer knew. It lost that with its disk, or with a restart after a write that had failed in silence.

**Fix.** The trainer tells its daemon, which tells the cell (`merge/seal/bars.py`). Each member stores it, and names such sites when a proposer surveys it. The proposer names them in its request, and they then send only their own lines of the scorecard.
What a site remembers itself overrules the others, since a notice that it is back in may have been lost.

Having a site with no memory of its passes abstain would need no message. But a sound site with half of the weight would then cost the correction by losing its disk.

**Test.** `tests/simulator/test_barred_sites.py`.

**Cost.** One notice to each member whenever a site's standing changes. A sound fleet sends none.

**What stays.** Its own score of the final model counts in the report. A site that was barred, and comes back with an empty disk and mended data, does not judge that run.
