"""How `status` counts whole passes."""

from types import SimpleNamespace

import pytest

from skerry.formats.align import AlignStatus
from skerry.ops.status_rows import _aligning_rows
from skerry.planning.planner import plan_for
from tests.planning.test_align import northwake


@pytest.mark.parametrize(
    ("report", "words"),
    [(AlignStatus(47, turns=79, cells=(1,)), "47 of about 79 passes"), (AlignStatus(79, turns=0), "79 passes")],
    ids=["under way", "over"],
)
def test_a_number_of_passes_is_expected_only_while_they_are_under_way(report, words):
    seen = SimpleNamespace(align=report, no_gain=False, keeps_parent=False, withheld=None, cut_short=None)
    assert dict(_aligning_rows(plan_for(northwake(turns="whole")), seen, False))["Aligning"].startswith(words)


@pytest.mark.parametrize("retreats", [0, 2])
def test_retreats_are_shown_if_there_were_any(retreats):
    seen = SimpleNamespace(
        align=AlignStatus(47, retreats=retreats), no_gain=False, keeps_parent=False, withheld=None, cut_short=None
    )
    rows = dict(_aligning_rows(plan_for(northwake(turns="whole")), seen, False))
    assert rows.get("Retreats", "0:").startswith(f"{retreats}:") and ("Retreats" in rows) == bool(retreats)


@pytest.mark.parametrize("is_idle", [False, True])
def test_passes_that_learn_nothing_are_a_problem(is_idle):
    seen = SimpleNamespace(
        align=AlignStatus(47, is_idle=is_idle), no_gain=False, keeps_parent=False, withheld=None, cut_short=None
    )
    rows = dict(_aligning_rows(plan_for(northwake(turns="whole")), seen, True))
    assert ("have learned nothing so far" in rows.get("Problem", "")) == is_idle
