# A restored authority founded a second overlay, or forgot which keys to block

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** With a backup from before `[overlay]`, `provision` made a new Nebula CA in silence, and its files cut every site off.
With one from before a site joined, replacing or retiring that site blocked nothing, and its certificate was overwritten.

**Cause.** Nebula's keys are random, so they cannot be derived again as skerry's are. Only addresses were learnt from the bundles.

**Fix.** `ops/overlay_recovery.py` reads each `nebula.yml` in `--out` before anything is written. If none is from the authority's CA, it refuses.
Otherwise the authority takes back the keys that it lacks, and keeps blocking those whose certificates are lost.

**Tests.** `test_a_backup_from_before_the_overlay_founds_no_second_one` and the three after it.

**Cost.** One more call of `nebula-cert` for each key, up to the last that is blocked. With an empty `--out`, nothing shows what the backup lacks.
