# An export that was rewritten during the read gave a small part of its rows

**Found by** an independent test of the clients, at 3b4e7ea.

**How it showed.** An exporter wrote its 400,000 rows again in place. The site trained on the first few percent of them
for the whole run, with no note.

**Cause.** The truncation ended the first read, and the second began at once, so always early in the rewrite. It took
the rest of the rewrite for a growing log.

**Fix.** Before it begins again, a read waits until the file stands still, and longer while the file is smaller than it
was. A first read during which a file grows by over a hundredth is repeated so too. Any growth gets a note.

**Test.** `test_an_export_that_is_written_meanwhile_is_read_whole`.

**Cost.** A log that never pauses for a second delays a read by 10 s if it grows that fast, and by a minute if it is
rotated meanwhile. At first both waited a minute, which made every read of a busy log that slow.

**What cannot be known.** A file whose writer pauses for a whole read looks whole.
