# Bug 117: sites mixed weights under different scales

**Found by** a design review, in a test harness.

**How it showed.** Late sites with a far code cleared each other, and mixed with early sites before those refused them. The worst early site then left 15 to 28 times the variance unexplained.

**Cause.** A settled site offers its panel in only one greeting of eight, and mixed in all of them.

**Fix** (9e58a59c). Each greeting carries a digest of the scales in use. If two differ, the sites trade profiles both ways, and neither mix nor fetch. The digest is checked again when the weights move, since another exchange may have brought news.

The review proposed a digest of the panel. One of the scales costs nothing where readings are standard, since every panel then gives the same.

Two things would now have barred sites for good, and were mended with it:

- A profile was known by its site and its number of batches. A site that lost its disk made another under the same key, and the fleet kept both. The key now covers the content.
- A site with no batch of its own adopted no panel of under three profiles, and so could not have fetched from two peers.

**Tests.** `test_sites_mix_only_while_their_scales_are_the_same`, in which the early sites leave under 0.01 unexplained, and the two after it. A dead sensor that is first heard of at 49% of the run, an expected failure until now, passes too.

**Cost.** With 600 sites in one process, 32 raw features and rounds of 24 kB, all had the same scales after 20 rounds, and a site had mixed in 5.8 of those. That is one seed. Smaller rounds take longer, and a plan with few rounds loses much of its gossip. The effect on accuracy was not measured.

Deleting the rules on when a site is first heard [was tried next](late-sites-and-scales.md).
