# A model that masks a code such as -9999 trained on other values than it ships with

**Found by** a review of the screen for wild readings, and then by trying 50 ways to write such a mask.

**How it showed.** The screen pulls a code in, and `Tamed` lets the user's own mask still see it. In 22 of the 50 the first layer met the
pulled-in reading, such as 600, where the final model meets the fill.

**Cause.** `Tamed` stopped at the first operation with any parameter, even `x.to(weight)`, a learned fill or a frozen mean. And it tested
whether code had dealt with a reading by one half as wild, which a threshold at -9000 lets through.

**Fix.** It goes on through operations that only place readings, or shift and scale each by a parameter, and stops at a layer. The milder reading lies a sixteenth of the way in.

**Still open,** in 11 of the 50, for codes that are too rare to [pass as they are](bug-frequent-codes-were-pulled-in.md). Readings that go through NumPy, `item()`, TorchScript, `vmap` or `torch.tensor(x)`, or into a new tensor, are the pulled-in ones.
So are those of a mask by arithmetic alone, such as `x + 9999 * (x == -9999)`. PyTorch tells a subclass of few of those ways out, and never what becomes of the values. Keeping the raw readings in the
tensor's own memory would mend them, but any such model without a mask would again be ruined by one bad cell. Comparing the outputs for raw and pulled-in readings cannot
tell a mask from a layer norm. `missing_values` in `read_rows` turns a code into a gap before any of this.

**Tests.** `test_weights_meet_what_the_users_own_code_makes_of_a_code`, and for what is open `test_a_mask_sees_a_rare_or_late_code_after_the_readings_have_left_their_tensor`.

**Cost.** A few more operations run three times, only in batches with a wild reading.
