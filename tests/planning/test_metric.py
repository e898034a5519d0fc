import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.formats.score import Metric
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe_run
from tests.fleets import write_fleet


def planned(folder, **training):
    fleet = load_fleet(write_fleet(folder, duration="1h", training=training))
    return make_plan(fleet, *describe_run(fleet)).training.metric


@pytest.mark.parametrize("name", ["pinball", "crps", "false_alarms", "error_free_days", "neg_loss", "berry_yield"])
def test_a_metric_whose_direction_would_be_a_guess_is_refused_until_that_is_stated(tmp_path, name):
    with pytest.raises(BadInput, match='better = "lower"'):
        planned(tmp_path, metric=name)
    assert planned(tmp_path, metric=name, better="lower") == Metric(name, "lower")


@pytest.mark.parametrize(("name", "better"), [("pinball_loss", "lower"), ("rmse", "lower"), ("pr_auc", "higher")])
def test_a_usual_name_needs_no_direction(tmp_path, name, better):
    assert planned(tmp_path, metric=name) == Metric(name, better)
