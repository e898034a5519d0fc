# A rare abort at exit, suspected in pyarrow's read-ahead

**Found by** one failed run of the tests, which never repeated. See [reading files](reading-files.md).

**What was tried.** 450 processes, four at a time on two busy cores, each exited in the middle of a read: after a
refusal in a CSV, after the first block of a `.zst`, and after the first batch of a Parquet file. None aborted.

**Where it stands.** No reader that skerry uses reads ahead through a Python object, which was the suspected cause. As
the abort never repeated with the old reader either, that remains an argument and no proof.
`test_a_process_exits_cleanly_after_a_refusal` stays.
