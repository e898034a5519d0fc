"""`verify` lets a site drop its steps only once it has resumed, and has said that it starts over."""

from types import SimpleNamespace

import pytest

from skerry.verify.promises import steps_count_once
from skerry.verify.record import SiteRecord


def verdict(folder, *after_a_restart):
    """A number stands for a checkpoint at that step."""
    steps = [{"event": "checkpoint", "steps": each} if isinstance(each, int) else each for each in after_a_restart]
    events = [{"event": "started"}, {"event": "checkpoint", "steps": 90}, {"event": "started"}, *steps]
    site = SiteRecord(0, "north", folder)
    vars(site)["events"] = [event | {"time": time} for time, event in enumerate(events)]
    run = SimpleNamespace(
        sites=[site], faults=[], unlogged=[], plan=SimpleNamespace(training=SimpleNamespace(steps=99))
    )
    return steps_count_once(run, SimpleNamespace(contributors=())).status


RESUMED, OVER = {"event": "resumed", "steps": 90}, {"event": "started_over", "from_steps": 90}
REFUSED = RESUMED | {"is_refused": True}


@pytest.mark.parametrize(
    ("events", "status"),
    [
        pytest.param([RESUMED, 95], "passed", id="it goes on"),
        pytest.param([RESUMED, 5], "failed", id="it says nothing"),
        pytest.param([OVER, 5], "failed", id="it has not resumed"),
        pytest.param([REFUSED | {"steps": 80}, OVER, 5], "failed", id="it went back before"),
        pytest.param([REFUSED, OVER, 9, 5], "failed", id="it goes back afterwards"),
        pytest.param([REFUSED, OVER, 5, 9], "passed", id="it was refused"),
    ],
)
def test_starting_over_excuses_no_other_loss_of_steps(tmp_path, events, status):
    assert verdict(tmp_path, *events) == status


def test_a_site_that_starts_over_without_having_been_refused_fails(tmp_path):
    assert verdict(tmp_path, RESUMED, OVER, 5) == "failed"
