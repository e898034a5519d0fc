# With a restored authority, mending a salvage made it a run from scratch

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** `authority/` came from a backup made before `salvage`. Mending an address, as the manual says, wrote bundles under the salvage's
name for a run that trains from the initial weights, with status 0. After the start it was refused for good.

**Cause.** Only the authority's record said that a run was a salvage, though the bundles say so too.

**Fix.** `provision` and `salvage` rebuild that record from the bundles and the stuck run's record, and refuse if the latter is missing or another plan's.

**Tests.** `test_an_authority_from_before_a_salvage_takes_it_from_the_bundles` and the one after it.

**Cost.** None found.

**What it left.** An independent test mended such a salvage with `provision`, and then repeated the `salvage` command. That was refused, or
moved the start, since the new record said that the start was no delay. It now says that the delay is unknown, and the next `salvage` supplies it
(`test_a_salvage_that_was_mended_after_a_restore_can_be_repeated`). That one command keeps the start, whatever delay it names.
