"""Plans with `steps = 0`, whose passes start from the parent."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.planning.forecast import forecast
from skerry.planning.planner import plan_for
from tests.planning.test_align import northwake
from tests.rehearsal.rehearsals import write_fleet


@pytest.mark.parametrize("models", [1, 5])
def test_nearly_all_bytes_and_hours_are_for_the_passes(models):
    plan = plan_for(northwake(models=models, steps=0, parent="last", turns="auto"))
    expected = forecast(plan)
    aligning_bytes = sum(expected.bytes_by_purpose[each] for each in ("passes", "handover", "seal"))
    assert not plan.gossip.rounds and plan.merge.contribution_bytes < 1000 and plan.training.updates is None
    assert aligning_bytes > 0.98 * expected.sent_bytes > 0.6 * models * expected.model_bytes
    assert plan.align.visits and plan.cutoff_s <= plan.duration_s / 5


def test_late_sites_get_only_the_time_that_the_passes_cannot_use():
    lean, rich = (plan_for(northwake(models=each, steps=0, parent="last", turns="auto")) for each in (1, 20))
    assert lean.cutoff_s == pytest.approx(lean.duration_s / 5) and rich.cutoff_s < 0.04 * rich.duration_s


@pytest.mark.parametrize(
    ("tables", "said"),
    [
        ({"training": {"steps": 0}}, "needs init_from"),
        ({"merge": {"align": False}}, "merge.align: with training.steps = 0"),
        ({"merge": {"precision": "lossless"}}, "merge.precision: with training.steps = 0"),
        ({"gossip": {"budget": "1 MB"}}, "gossip.budget: with training.steps = 0"),
    ],
)
def test_settings_that_would_leave_it_nothing_to_do_are_refused(tmp_path, tables, said):
    with pytest.raises(BadInput, match=said):
        load_fleet(write_fleet(tmp_path, **{"training": {"steps": 0, "init_from": "last.safetensors"}} | tables))
