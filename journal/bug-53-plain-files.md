# Plain files had no checksums, no repair and no named wait

**Found by** an independent test of the core, at edf8ae2.

**How it showed.** One bad bit in `initial.safetensors` hung a site for ever, with no wait in its status. One in `generations.json` made a
healthy peer exit as retired. A disk too full for the final model ended the node, which 7f465b1 had already mended.

**Cause.** Each file had its own code. Only a trainer could derive the initial weights, and none was started once training was done.

**Fix.** `storage/records.py` gives a checksum to every small file: generations, score, withheld sums, targets, counters and the status
that a restart reads. `doctor`'s debts have one too, and fall back on the allowance. The daemon has the initial weights derived again, under
`skerry.join` as well, and names that wait. A restarted site that has no room for a second copy of its model keeps the one that it has. Retries of
a disk no longer back off without limit. safetensors' own temporary file goes into a folder that is cleared like a draft.

**Tests.** `tests/storage/test_records.py`, `tests/daemon/test_own_disk.py`, and
`test_a_flipped_bit_in_the_record_of_replaced_keys_retires_nobody`.

**Cost.** Those files gain the key `@checksum`.
