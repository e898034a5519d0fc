# A loop's bound was refused only at a wiped site

**Found by** an independent test of the changes to the trainer, at 6db2100. 3b4e7ea did not have it.

**How it showed.** A loop clipped its weights to a bound that none reached at first. Every site accepted it, but one that had lost its disk ended
with status 2, and with advice that cannot be followed in mid-run.

**Cause.** Bounds are judged on a site's own first 31 batches. A late or wiped site takes those from its peers' weights, which are at the bound by then.

**Fix.** A site that has fetched the model refuses no bound. Its checkpoints keep that in an optional key, `has_fetched`.

**Since then.** [Constraints are stated](constraints-are-stated.md), and every site refuses a loop that has not stated its bound. So the key and its rule are gone.

**Cost.** None beyond [the known limit](bug-loops-that-undo-the-fleet.md): a bound that is first reached late holds only for the standardised weights.
