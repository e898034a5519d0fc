# `status` kept `finish` out, on a path that strips TCP Fast Open

**Found by** the work on [bug 59](bug-59-own-callers-as-strangers.md), and kept as a test that was expected to fail.

**How it showed.** Once `status` had to pause, `finish` and `fetch` from the same machine got no reply for some minutes.

**Cause.** The kernel tells callers apart by a SYN's payload. Without one, it dropped every SYN from a paused address.

**Fix.** A site notes the addresses from which a SYN has come with its payload, and treats those as before. From any other, a paused `status` or `doctor` is let in as far as its claim, and
turned away for under 800 bytes. These knocks may take 0.5% of the budget, after which the address is dropped after all. So that it never comes to that, `status` leaves a site alone that has hung up
three times, for twice as long after each further time, and keeps that in the observer's bundle.

**Tests.** The last two of `tests/net/test_callers.py`, and `tests/ops/test_hang_ups.py`.

**Cost.** Up to 0.5% of the budget on such a path. `status` may show a site as hung up for one pause after it could answer again: at most 4 minutes at 1 GB and 72 hours. An observer's bundle
that cannot be written, or a `doctor` in a loop, still ends in the old behaviour after about 6,000 knocks at 1 GB.
