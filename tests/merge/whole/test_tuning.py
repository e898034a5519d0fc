"""The fleet sets its rate and its decay by what enlarged matrices do to the loss on the same withheld rows."""

import numpy as np
import pytest

from skerry.formats.whole import PaceSettings, StepSettings, WholeSettings
from skerry.merge.align.whole.blocks import cut
from skerry.merge.align.whole.pace import ENLARGED, MOST_BOOST, Attempt
from skerry.merge.align.whole.steering import Loss, Reading, Steering, steer
from skerry.merge.align.whole.steps import Pace, rule_for

CELLS, MEMBERS, VISITS = 5, 4, 700


def paces(slope_at, has_parent=False, average=9.0, is_away=lambda *_: False, least_boost=1.0, **said):
    """`slope_at` is given the last steering. Sites' own losses differ up to fourfold."""
    settings = WholeSettings(pace=PaceSettings(has_parent=has_parent, least_boost=least_boost))
    steering, found = Steering(), []
    for visit in range(VISITS):
        factors, readings = (1.0, 1.0, average, ENLARGED ** slope_at(steering)), {}
        for site in range(visit % CELLS, CELLS * MEMBERS, CELLS):
            *losses, enlarged = (Loss(32 * (1 + site // CELLS) * each, 32) for each in factors)
            if not is_away(site, visit / VISITS):
                readings[site] = Reading(900, {}, *losses, visit=steering.visits, enlarged=enlarged, **said)
        found.append((steering := steer(settings, steering, readings, visit / VISITS, 1 / VISITS)).pace)
    return found


def wants(boost):
    return lambda steering: np.log(steering.pace.boost / boost)


def decay_of(found):
    return sum(each.decay for each in found)


@pytest.mark.parametrize(("wanted", "found"), [(0.5, 1.0), (2.5, 2.5), (100.0, MOST_BOOST)])
def test_steps_grow_until_larger_matrices_gain_nothing(wanted, found):
    boosts = [each.boost for each in paces(wants(wanted))]
    assert boosts[VISITS // 3] == pytest.approx(found, rel=0.15) and boosts[-1] == pytest.approx(found, rel=0.02)


def test_who_is_present_does_not_move_the_boost():
    found = paces(lambda _: -0.1, is_away=lambda site, at: site >= 2 * CELLS and 0.1 < at < 0.4)
    assert [each.boost for each in found] == pytest.approx([each.boost for each in paces(lambda _: -0.1)])
    assert 2 < found[-1].boost < MOST_BOOST


@pytest.mark.parametrize("case", [{"has_parent": True}, {"average": 0.9}, {"floor": 0.2}], ids=str)
def test_a_good_start_or_a_delicate_model_gets_no_longer_steps(case):
    assert {each.boost for each in paces(wants(2.5), **case)} == {1.0}


@pytest.mark.parametrize(
    ("case", "boost"),
    [({"has_quantities": True}, 1.5), ({"has_classes": True}, 1), ({"has_quantities": True, "floor": 0.2}, 1)],
    ids=["a regression", "a classifier", "a delicate model"],
)
def test_only_a_regression_takes_the_plans_least_boost(case, boost):
    assert {each.boost for each in paces(lambda _: 0.3, least_boost=1.5, **case)[CELLS:]} == {boost}


def test_a_boost_lengthens_the_steps_of_matrices_alone():
    random = np.random.default_rng(0)
    weights = {"weight": random.normal(size=(8, 8)), "bias": random.normal(size=8)}

    def step(block, boost):
        rule, moved = rule_for(block, StepSettings()), block.base.copy()
        rule.steps = 1
        rule.step(moved, np.ones_like(moved), Pace(1.0, boost=boost))
        return np.linalg.norm(moved - block.base)

    assert [step(block, 3) / step(block, 1) for block in cut(weights, WholeSettings())] == pytest.approx([3, 1], 1e-3)


@pytest.mark.parametrize(
    ("slope", "case", "decay"),
    [
        (0.0, {"has_classes": True}, 2.0),
        (0.5, {"has_classes": True}, 0.3),
        (0.0, {}, 0.3),
        (0.0, {"has_classes": True, "has_parent": True}, 0.1),
        (0.0, {"has_classes": True, "lacks_a_class": True}, 0.3),
    ],
    ids=["a classifier", "a sharp loss", "a regression", "a parent", "a class is away"],
)
def test_a_classifier_gets_its_decay_without_any_overfitting(slope, case, decay):
    assert decay_of(paces(lambda _: slope, **case)) == pytest.approx(decay, rel=0.02)


def test_a_second_retreat_keeps_a_third_of_the_rate_and_of_the_decay():
    found = [Attempt(number, 0.0, 9).pace(PaceSettings(), 8.0, 0.05, 0.001) for number in range(4)]
    assert [each.rate for each in found] == pytest.approx([1, 0.15, 0.05, 0.05 / 3])
    assert [each.decay / each.rate for each in found] == pytest.approx([found[0].decay] * 4)
