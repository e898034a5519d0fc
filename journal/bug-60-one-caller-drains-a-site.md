# One caller could spend the bytes of the merge

**Found by** an independent test of the byte cap, at edf8ae2.

**How it showed.** A site with a larger budget, in a crash loop or running `doctor` as a health check, spent its neighbours' commit, and
nobody got a model. With equal budgets `doctor` spent all of aligning's bytes. `status`, polled after the run, spent those of latecomers
and of `fetch`.

**Cause.** Handshakes are upkeep, which may take all up to the cap, and nothing counted them by caller. `doctor` held back only the commit's
bytes. A finished site gave the observer all that it had.

**Fix.** The ledger says which bytes are spare: gossip's and the observer's own, and after the end what is not kept for latecomers and
for one download. Once none are, each restart of a peer, each `doctor` and each command of the observer counts. After a few, each doubles
that caller's pause, in which the kernel drops its SYNs (`net/sockets/pauses.py`). `doctor` and `status` have claims of their own in the
preamble, so their pauses keep out neither a node nor `fetch`. `doctor` holds back aligning's, the seal's and the observer's bytes too.

A second independent test found that fetching the average used up the observer's allowance, so that `fetch --wait` gave up on a healthy fleet.
From the average on, the allowance only decides when visits begin to count.

**Tests.** `tests/net/test_callers.py`, `test_spare_bytes_end_where_those_of_aligning_latecomers_and_fetch_begin` and
`test_doctor_leaves_the_bytes_of_aligning`.

**Cost.** A site that restarts over 8 times when its neighbours have nothing to spare may have to wait for them to call it. The bound is not
zero: a caller may take 8 visits or 0.5% of the budget past the spare bytes, and then a logarithm of the time. Gossip's bytes are not guarded.
