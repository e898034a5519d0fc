# A site that the seal overtook never logged `aligned`

**Found by** CI: `test_all_sites_end_on_one_correction_that_the_loop_has_shaped_too` failed once in five runs, on the source of ccfa3b39. The log had no traceback.
The test had taken minutes for its usual 45 s, and the three others on the same fleet passed, so all eight sites had finished with a correction.

**Cause.** Its only wait was for the event `aligned` at one site. Once a quorum has ended aligning, the seal asks every site to score the candidate, and one that is
still writing the last baton goes straight to `sealing`. It judges, votes and gets the same model, but its history lacked the event, and a rehearsal's fault at `aligned` never struck it.

45 plain repeats on crowded cores all passed. With each `fsync` of that site's daemon delayed by 4 s from the closing on (`strace -e inject`), seven sites logged `aligned`,
that one did not, and all eight ended on one correction. The failed run's folder is gone, so this is the likely cause and not a proven one.

**Fix.** Such a site logs `aligned` once it has the seal, with the seal's count of passes. Its own count would be too low, since it knows only an earlier baton.

**A first try, undone** (8a437439). The test asked most sites for the event, and not that one. An independent reader found that easier than before, so the test is as it was.

**Test.** `test_a_site_that_the_seal_overtakes_still_logs_the_end_of_the_passes`, which fails without the fix.

**Cost.** At such a site, `aligned` comes after `sealed`.

**Also seen.** With over six busy processes to a core, two of this fleet's daemons took 8 s to start and missed its 12 s of training. Two other tests of the file then failed. That is not mended.
