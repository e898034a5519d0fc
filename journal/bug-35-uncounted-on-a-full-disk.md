# Bug 35: a restart forgot more bytes than the margin

**Found by** the simulator: seed 21018111 at `f298d47`, and 81016036 later.

**How it showed.** A site whose disk was full from its start had forgotten 92 kB after two restarts. As a story at 3b4e7ea, with six restarts, it forgot 131 kB
against a margin of 65.

**Cause.** A site sends nothing of its own until a mark on its disk or in its cell covers it. But its peers kept dialling, and its kernel answered. Those bytes were
charged in memory only, without limit.

**Fix.** While its disk refuses the mark and the site has outrun the last one, its meter affords nothing, so the port drops every SYN and connections close. It
opens again with the next mark, and `status` names the disk meanwhile. Such a site could not finish a handshake before, either. One that has a quorum goes on as before,
on its cell's marks.

**Tests.** The first two of `tests/simulator/test_forgetting.py`.

**Cost.** None found.

## Still open: a site that no member hears

Seed 81130007 is of another kind: a site is cut off from its whole cell, goes on calling, and loses its disk. One that finished through other cells sent about 230 kB above its
cell's mark. It was charged 155 kB for the lost disk, and so forgot 79, against a margin of 62. One that restarts 40 times in an outage of 40 hours forgets 954 kB.

No allowance covers every case: such a site must go on calling, or it would never rejoin, and only its own disk can count that. Charging the whole last reserve for each lost
disk would cover that story. We left it, since that charge is what [runs a wiped site dry](bug-19-and-26-running-dry.md), while forgotten bytes pass the cap only if the
site then also spends its last reserve. The test is `test_a_site_that_keeps_restarting_while_cut_off_and_is_then_wiped_forgets_no_more_than_the_margin`, and is expected to fail.
