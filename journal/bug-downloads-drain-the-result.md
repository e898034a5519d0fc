# Snapshots and last month's model spent the bytes of the result

**Found by** an independent test of the operator's tools, at 3b4e7ea. Both are holes in [bug 60's fix](bug-60-one-caller-drains-a-site.md).

**How it showed.** `fetch --snapshot` on a timer took 3 MB from sites whose allowance was 174 kB. And a machine that was replaced after the merge drained its neighbours by asking for the parent model,
and still did not get it. In both, `fetch` then failed for good.

**Cause.** From the average on, the observer could spend all that was left, which was meant for one `fetch`. A finished site gave an earlier run as much.

**Fix.** A snapshot is sized by the spare bytes. The observer's other downloads get its allowance and one download, anew for the average and for the final model. Beyond that, a finished site serves
them only while a latecomer's download is left. It keeps the same from an earlier run, and begins no part of the parent that it cannot pay for. Both cases on real nodes now end rightly.

**Tests.** The last three of `tests/budget/test_ledger.py`, and `test_snapshots_stay_within_the_allowance_once_the_site_has_the_average`.

**Cost.** On a spent budget a replaced machine may need `parent.safetensors` by hand, which it says, and a large `--audit` may come back in part. Before a site has finished, the parent still comes out of gossip and then
aligning, since a site without it cannot take part. A restart gives the observer one more download.

## Last month's observer had no allowance

Repeated downloads of last month's result still spent all of aligning's bytes, since the observer was charged like a latecomer. It now has a purpose of its own, `earlier_observer`.
That may spend gossip's bytes, and aligning's only for its first download, so that one site is still enough for one `fetch`. Holding latecomers to gossip's bytes too would have broken promise 4. Tests: `tests/budget/test_earlier_result.py`.
