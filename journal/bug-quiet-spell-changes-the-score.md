# A quiet spell at the start of the held-out rows changed what was scored

**Found by** an independent test of task files.

**How it showed.** A task fitted the logarithm of its targets, and its first 300 held-out targets were 0. The headline was an R² of 55 between logarithms and raw values. With the rows in reverse it was the loss, as it should be.

**Cause.** What a loss wants is found by giving it half and twice the targets of the first batch. For targets of 0 those are all the same, and a tie passed for a loss that wants the targets.

**Fix.** A score takes the first batch that has another target. Where a batch has none, as at a site that was quiet throughout or in the seal, the loss is tried on made-up ones.

**Test.** `test_a_quiet_spell_at_the_start_does_not_change_what_is_scored`.

**Cost.** The quiet rows are read once more.
