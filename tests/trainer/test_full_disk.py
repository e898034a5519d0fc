"""A disk that is full for a while costs no training, and no status passes for newer than it is."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from skerry.daemon.checkpoints import Checkpoints
from skerry.ops.status_rows import site_rows
from tests.ops.test_metrics import PLAN, snapshot
from tests.trainer.test_checkpoint_contents import loader, lone, loop  # noqa: F401


def test_the_cutoffs_checkpoint_is_tried_again_while_the_daemon_waits_for_it(lone, monkeypatch):  # noqa: F811
    site, states, write = lone(steps=400, align=False), [], Checkpoints.write

    def once_there_is_room(*arguments):
        states.append(site.statuses[-1].state)
        return write(*arguments) if states.count("freezing") > 1 else Path("/dev/full").write_text("!")

    site.cutoff_at = 20
    monkeypatch.setattr(Checkpoints, "write", once_there_is_room)
    loop(site, loader())
    assert site.last().label.steps == 20


@pytest.mark.parametrize("age_s", [0, 600])
def test_a_running_nodes_status_says_when_it_is_old(age_s):
    rows = dict(site_rows(PLAN, replace(snapshot(), running=True, time=time.time() - age_s)))
    assert ("ago" in rows["Node"]) == bool(age_s)
