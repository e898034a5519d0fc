# Targets that never vary were taken for flags

**Found by** independent tests. An idle site that heard no peer trained a regression by cross-entropy, which cost the average 25 points. And a share that stayed at one value for a month was held to the parent, as an absent flag.

**Cause.** Such rows are the same bytes either way, and nothing recorded what other rows had shown.

**Fix** (f30a0212). A contribution says if its targets had more values than flags can, and the manifest records that and hands it on. The passes go by it, and the next run keeps no class while its labels have fractions.
At first it kept none at all, and an independent test lost a fault whose parent had trained on a teacher's chances.
Until a site has heard a peer, its default loss asks only what both kinds would: no output above a 0, or below a 1.

That loss is not used for longer. With rare faults, all sites that vote may be healthy, and the fleet would then hardly train.

**Left.** Two idle sites that meet only each other still train as flags until the passes. Targets that are whole numbers are not recorded. A plain parent, or one of 0.9.0, has no record.

**Tests:** `tests/trainer/test_constant_targets.py`.
