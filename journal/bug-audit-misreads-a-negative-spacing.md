# The audit misread a correction with a negative spacing

**Found by** the audit: `visit-result-away` failed on 30574649 with "3.weight is not the average plus the correction".

**Cause.** Since [0.11.0](bug-pruned-weights-not-zero.md), a negative spacing marks a tensor that has exact zeros. The audit has a decoder of its own, which took the mark for a sign. That run's tensor had 254 zeros.

**Fix.** The decoder follows [the format](../docs/formats.md). It still compares bit for bit, and the same record now passes.

**Test.** That record, judged again. No scenario makes such a tensor on purpose.

**Cost.** None.
