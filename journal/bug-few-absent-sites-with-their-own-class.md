# A large fleet can seal away a class that only a few absent sites have

**Found by** the work on [the guard for absent sites](bug-guard-trusts-the-judges-score.md).

**How it shows.** In a unit test, 54 sites of 600 are away, and alone have the third class. A hand-made candidate that has forgotten it passes the seal's checks. Over all sites' rows it scores 91.0, and the average 94.4.

**Cause.** Under a tenth of a large fleet, spread over its regions, is taken for a sample of it.

**Still open.** The judges' sums are those of a fleet that lost as many ordinary sites and has an unused class, which must seal. A fix needs each site's classes to be known before it leaves. That was not tried.

**Test.** `test_a_large_fleet_does_not_seal_a_model_that_has_forgotten_the_class_of_its_few_absent_sites`, which is expected to fail.
