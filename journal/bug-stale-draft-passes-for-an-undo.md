# After the start, an earlier draft of the fleet file passed for an undo

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet file was edited and provisioned before the start, and set back after it. `provision` replaced the live run's record and
bundles with a warning, and nodes refused those bundles. `salvage` did the same with earlier options.

**Cause.** On the operator's disk, that looks exactly like the undo of an edit that the sites never got, which must work.

**Fix.** Before it goes back, `provision` asks up to 64 sites under the plan that it last wrote. If more run that plan than another, it refuses and
writes nothing. `salvage` takes the same way.

**Tests.** `test_after_the_start_the_sites_tell_an_undo_from_a_stale_draft`, `test_a_salvage_that_has_begun_does_not_go_back_to_a_draft`.

**Cost.** One `status` reply from each site that is asked, and the wait for those that are silent.

**What cannot be known.** If no site answers, it goes back with the warning. Refusing then would block the undo that a node asks for when it exits
over another plan. Both plans stay on record.
