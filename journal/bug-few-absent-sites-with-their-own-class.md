# A large fleet sealed away a class that only a few absent sites had

**Found by** the work on [the guard for absent sites](bug-guard-trusts-the-judges-score.md).

**How it showed.** In a unit test, 54 sites of 600 were away, and alone had the third class. A candidate that had forgotten it passed the seal's checks. Over all sites' rows it scored 91.0, and the average 94.4.

**Cause.** Under a tenth of a large fleet, spread over its regions, was taken for a sample of it. The judges' sums are those of a fleet that lost as many ordinary sites and has an unused class, which must seal.

**Fix.** A trainer counts the classes or flags in its batches. Their shares, to within a factor of two, go into its checkpoint's label and its contribution's record, so every site has them once it has the average.
The absent sites' rows of a class are at risk as far as they hold all of that class, and the gain must cover that. If their classes are ordinary, this is the square of the share that is away, which the guard already asked for.
Where the headline is balanced accuracy or F1, or the loss is adjusted, all classes count the same.

Counting the absent in full whenever no judge has some class was worked out and not built. With labels that start at 1 and 5% of the sites dead, it would refuse every gain under 5 points.

**Tests.** `test_a_large_fleet_does_not_seal_a_model_that_has_forgotten_the_class_of_its_few_absent_sites` and the one after it, and in the simulator `test_a_gain_of_three_points_does_not_make_up_for_a_class_that_only_an_absent_site_has`.

**Cost.** A record grows by 2 bytes, and half a byte for each class up to 64. Every site learns those rough shares of every other. An assessment lists the sites that scored from outside the last passes, in place of their weight.
The names of stored sums leave the new field out, so they stay as they were.

**Excluded sites, and many classes.** At first nothing was known of the classes of an excluded site, and more than 64 classes shared their places, which hid a lone one.
Now each greeting in gossip carries the shares, and peers keep them for the seal.
A site with classes beyond 64 also lists up to 16 that each have 1/32 of its rows or more. The other sites' rows of those are known from their lists and from the rows that they judge by.
Exact shares of 1,000 classes would have cost each of 600 sites 300 kB. This costs a greeting 8 bytes with six classes and at most 86, out of gossip's own bytes, and a record at most 49 more.
The tests are `test_the_class_of_an_excluded_site_is_guarded` and `test_the_class_of_an_absent_site_is_guarded_among_many_classes`.

**What stays.** A gain that outweighs the class still ships without it. Nothing is known of the classes of a site that is down for the whole run, or of one that an earlier release trained. `test_the_class_of_a_site_that_is_down_for_a_whole_run_is_guarded` is expected to fail.
