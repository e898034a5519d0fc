# A site that froze its body ahead of its peers was unlearned

**Found by** an independent test of loops, on four real nodes. Each loop froze its body after two epochs, and only the smallest site got that far. It gave no gradient for what its peers trained in the passes: 87.2 for 93.5, and `verify` passed.

**Fix.** A contribution records which weights its loop has frozen since the start, in further bits of `unmoved`, which earlier readers ignore. In the passes a site thaws those that contributors with over half of the rows still trained.

**Not chosen.** Thawing all that has ever trained. A frozen encoder may give a second stage its targets, and would collapse.

**Test.** `test_a_site_that_froze_a_layer_ahead_of_most_aligns_it`.

**Cost.** Up to half a byte for each tensor in the record of such a site.

**Left.** If most have frozen a layer, the few others still train it on their own rows. So do most, if a loop without `loss` freezes it anew with each batch.
