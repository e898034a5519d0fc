# Sites trained with last month's code

**Found by** an independent test that followed the operator's manual for two months, at edf8ae2.

**How it showed.** A package that the task imports became one file. Every site went on importing the package, which Python prefers.
`doctor` passed, and the sites scored at 96 a model that the provisioned task scores at 1.

**Cause.** A bundle is copied over the last one, so `task/` never lost a file, and nothing said which files belong in it.

**Fix.** `bundle.json` lists each file's digest. Before it imports the task, a site refuses a file that is missing or differs, which
also covers a copy that was cut off, and moves every other file to `unlisted/`. A user's program that has already imported such a
file is stopped. `provision` clears its own `task/` folders. The check is made once in a process, or a running trainer would move
away the files of a bundle that was copied in since.

**Not done:** a folder named by its content, which would break programs that import from `task/`; and deleting, since a
site's operator may have put a file there.

**Test.** `tests/ops/test_task_files.py`.

**Cost.** A task can no longer be edited at a site, nor keep files of its own in `task/`. A trainer hashes up to 20 MB at its start.
