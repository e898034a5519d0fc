# With weights after the labels, the passes did not wait for a site's own classes

**Found by** an independent test of the core.

**How it showed.** Rows were `(features, label, weight)`, and one site of four was down for 35 s of the passes. The final model scored 72.9, against 96.0 with the labels last, and `verify` passed.

**Cause.** A site counts the classes in its batches' last tensor. That held fractions, so it recorded a regression.

**Fix.** If whole numbers come before those fractions, and nothing has shown that the model predicts the fractions, the site records that it cannot name its classes. It is then awaited [like one with too many](bug-many-classes-get-no-wait.md).

**Not chosen.** Counting the integers as the classes. They may be a turbine's number, and the counts also steer the rate and the seal.

**Tests.** `test_a_site_whose_rows_have_weights_after_their_labels_is_awaited`, whose two cases fail without the fix.

**Cost.** 32 bytes in such a site's record and greetings. A regression with an integer input, whose model skerry cannot call itself, is awaited in the same way: with one death among four sites, an independent test's run ended at 140 s for 101. Its manifest no longer says that its targets are quantities.

**A first try** (fe78c7ea) went by the type alone, and missed flags that are floats.

**Left.** A mask or whole numbers in the last place still pass for the labels. `(features, number, label)` looks the same, and is counted rightly.
