"""Month 7 of the year in `experiments/refresh`, in which a new fault appears, among eight sites."""

import pytest

from experiments.refresh.farms import Year
from experiments.refresh.year import central, scores, write_task
from skerry.lab.simulate.trial import Aligning
from tests.learning.months import month


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it ends about 3.5 points short")
def test_a_small_fleets_refresh_ends_within_two_points_of_retraining(tmp_path):
    year, fleet = Year(7, 0, since=6), {"sites": 8, "steps": 0}
    sources = [write_task(year, number, tmp_path).read_text() for number in (6, 7)]
    central(year, 6, parent := tmp_path / "parent.safetensors", 500)
    central(year, 7, retrained := tmp_path / "retrained.safetensors", 500)
    first = month(tmp_path / "6", sources[0], init_from=str(parent), align=Aligning(on=False), budget=0, **fleet)
    fleet |= {"metric": "balanced_accuracy", "turns": "whole", "cell_size": 4, "budget": 20}
    second = month(tmp_path / "7", sources[1], first, align=Aligning(most_passes=50), **fleet)
    ours, theirs = (scores(year, 7, path, 1000)["all"] for path in (second.path / "final.safetensors", retrained))
    assert ours > theirs - 2, (ours, theirs)
