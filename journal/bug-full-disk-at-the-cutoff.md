# A full disk lost a site's training, and froze its status

**Found by** an independent test of the record of requests.

**How it showed.** A disk that was cleared 2 s after the cutoff still cost its site's 200 steps, with the reason "it started late or lost its disk". On a disk that stayed full, `status` gave a minute-old state as the present one.

**Cause.** The cutoff's checkpoint was tried once. And `status` told a file's age only if the node had ended.

**Fix.** The trainer tries again for half of the time to store, or for half a grace period if it has an older checkpoint to contribute. The reason names the disk. `status` says when a running node's figures are over 20 s old.

**What remains.** A disk that stays full for longer costs the steps since the last checkpoint.

**Tests.** `tests/trainer/test_full_disk.py`.

**Cost.** Such a site delays the merge by as long as it tries.
