# One `finish` ended every later wait for absent sites

**Found by** an independent test of the operator's tools. [Holding the passes](holding-the-passes.md) caused both cases.

**How it showed.** A site had died, and `finish` let the passes go on. Another site, with two classes of its own, was then away for 66 s: the model scored 65.1 for 95.7, and `verify` passed.
In a second fleet, with two sites of five dead and no time to spare, `finish` acted as `--quick`: 64.6 for 95.7.

**Cause.** The order did not say whom it was about, so sites inferred "wait for nobody" from its cutoff. And sketched passes have an older wait for many sites, which was not reported as a hold.

**Fix.** The order lists the sites that it excuses, under its signature: those that are awaited or down when it is given. Both waits leave those out, and both are reported as the same hold.
A later order can excuse more, also in a run that was ended early.

**Tests.** `tests/simulator/test_excusing.py`.

**Cost.** A second death needs a second `finish`. An order that 0.10.0 stored excuses nobody, so the passes wait up to three minutes again.
