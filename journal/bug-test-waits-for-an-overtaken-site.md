# A test waited for an event that a sound site need not log

**Found by** CI: `test_all_sites_end_on_one_correction_that_the_loop_has_shaped_too` failed once in five runs, on the source of ccfa3b39. The log had no traceback.
The test had taken minutes for its usual 45 s, and the three others on the same fleet passed, so all eight sites had finished with a correction.

**Cause.** Its only wait was for the event `aligned` at one site. Once a quorum has ended aligning, the seal asks every site to score the candidate, and one that is
still writing the last baton goes straight to `sealing`. That is by design: it judges, votes and gets the same model.

45 plain repeats on crowded cores all passed. With each `fsync` of that site's daemon delayed by 4 s from the closing on (`strace -e inject`), seven sites logged `aligned`,
that one did not, and all eight ended on one correction. The failed run's folder is gone, so this is the likely cause and not a proven one.

**Fix.** The test was wrong. It now asks, without a wait, that most sites log `aligned`, and that *each* of them counts at least the sealed passes. The reference says when the event is missing.

**Not chosen:** logging `aligned` at the overtaken site. It knows only an earlier baton, so its count of passes would be too low.

**Cost.** None.
