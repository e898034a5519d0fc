# Weights that grew 2% a step reached ten times their norm before they were rolled back

**Found by** `python -m experiments.training.explosions`, when the guard was built.

**Cause.** The limit on the norm is three times a parabola, plus a floor. It must be that wide for honest weights that set off in a new
direction, as when a rate jumps, since a false alarm stops a site for good.

**Fix.** A second limit, for growth along the direction that the weights already have. A sample of 4,096 is compared with itself a sixteenth
of the run so far earlier. It may not outgrow the parabola by 15% while its cosine stays above 0.98. The experiment now lets through 1.24 and not 10.3, and at 50% a step
nothing, where it was 5.1. There was no false alarm in 8 honest runs of three workloads, 20,000 steps of `tiny`, or 24 linear classifiers, whose
weights do grow along themselves, with restarts, cycles and tenfold jumps of the rate.

**Still open.** In the first 130 steps or so, 2% a step is slower than the parabola, and honest weights grow as fast. Growth in a new direction, or
in a model of under 256 weights, meets only the first limit. A checkpoint taken before the alarm keeps what growth it has. Holding back gossip and
checkpoints on any surge would cover more, but could cut off a whole fleet for a long stretch after an honest jump of its rate.

**A try that failed.** An alarm when the weights have grown 2.5 times along their initial values, at a cosine above 0.98, would stop that growth. It also stopped all six honest runs that were tried, between steps 50 and 56:
tied linear autoencoders, and layers that learn outputs of unit variance, under plain SGD from small weights. They grow by 2% a step, and triple by step 70 at a cosine of 0.986 to 0.997, while their loss falls.
So the weights cannot tell the two apart (`test_honest_weights_may_swell_from_the_first_step`), and an own loop need not report its loss.

**Tests.** `test_weights_that_swell_by_two_percent_a_step_are_stopped_before_they_double`, and for what is open
`test_weights_that_swell_from_the_first_step_are_stopped_before_they_triple`.

**Cost.** One sample at each check, and two at each turn of gossip.

**Since.** [Peers now bound early swelling](one-faulty-site.md).
