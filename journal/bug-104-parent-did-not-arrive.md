# Bug 104: the parent did not reach the sites

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix (af0b8552) |
| --- | --- | --- |
| With pretrained weights no site trained, and `doctor` passed | `provision` took every parent for last month's result | A bundle carries it, unless the site contributed to that very file in one of the fleet's last runs. `doctor` asks who has it |
| Five askers took four copies' bytes from one holder, and none got the file | All were served side by side, also from aligning's bytes | A holder serves a second asker only if it can still pay for the first. Before the end it spends only gossip's bytes |
| A new site crashed on the operator's closed home folder | `is_file` raised | That place holds no copy |

The last fix at first swallowed every error. An independent test of it showed a passing read error end a node for good, as a missing parent. An error of the site's own disk is now raised to the trainer, which is tried again (cab67a67).

**Tests.** `tests/ops/test_shipped_parent.py`, `tests/daemon/test_parent.py` and `tests/ops/test_second_month.py`.

**What stays.** Last month's observer and latecomers still download from aligning's bytes. Holding them to gossip's would cut them off in a run without gossip, and was not tried.

**Cost.** A new site's bundle is one model larger. Where neighbours have no gossip's bytes, as with `method = "none"`, a site that has lost its copy needs the file put back by hand, and `status` says so.
