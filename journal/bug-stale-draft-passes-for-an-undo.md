# After the start, an earlier draft of the fleet file passed for an undo

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet file was edited and provisioned before the start, and set back after it. `provision` replaced the live run's record and
bundles with a warning, and nodes refused those bundles. `salvage` did the same with earlier options.

**Cause.** On the operator's disk, that looks exactly like the undo of an edit that the sites never got, which must work.

**Fix.** Before it goes back, `provision` asks up to 64 sites under the plan that it last wrote. If more run that plan than another, it refuses and
writes nothing. `salvage` takes the same way. At first it asked as `status` does, and an independent test of that fix found that sites
passed for absent once the observer had used its allowance. It now calls as `finish` does.

**Tests.** `test_after_the_start_the_sites_tell_an_undo_from_a_stale_draft`, `test_a_salvage_that_has_begun_does_not_go_back_to_a_draft`,
`test_a_site_that_hangs_up_on_status_still_stops_a_stale_draft`.

**Cost.** One handshake with each site that is asked, and the wait for those that are silent.

**If no site answers.** Until ea43cdd it went back with only a warning, so that a node which had exited over another plan could get its undo.
Now it refuses unless a site's own `state/plan.json` is that draft: in `--out`, or copied to `authority/sites-plan.json`
(`test_if_no_site_answers_only_a_sites_copy_tells_an_undo_from_a_stale_draft`). That costs such an undo one copied file.
The observer's `plan.json` would not do, since an older `--out` holds the draft too.
