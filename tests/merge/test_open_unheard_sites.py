"""Open bugs: a site's rows go unheard, and nothing counts that as a loss."""

from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from skerry.formats.align import BACK_TOO_LATE, bitmap
from skerry.formats.lineage import MAY_MISS
from skerry.formats.manifest import Record
from skerry.formats.whole import WholeSettings
from skerry.merge.align.holding import Holding
from skerry.merge.align.visits import absences
from skerry.merge.align.visits import course as rules
from skerry.merge.align.whole.steering import Reading, Steering, steer
from tests.merge.test_course_of_visits import CELLS, PLAN
from tests.merge.test_verdict import fleet, recalls
from tests.merge.verdicts import verdict


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("label", [16_383, open_case(16_384, "a reading with such a class is dropped as unsound")])
def test_a_site_with_a_high_class_number_has_a_share_in_whole_passes(label):
    readings = {0: Reading(100, {0: 50, 1: 50}), 1: Reading(100, {0: 50, 2: 49, label: 1})}
    assert steer(WholeSettings(), Steering(), readings, 0.0, 0.01).shares.get(1, 0) > 0


@pytest.mark.parametrize("offline", [0, open_case(0.15, "it is added to the least absence that counts")])
def test_a_fifth_of_the_weight_that_returns_too_late_is_reported_although_offline_is_stated(offline, monkeypatch):
    monkeypatch.setattr("skerry.merge.align.holding.now", float)
    plan = SimpleNamespace(may_miss=MAY_MISS, link=SimpleNamespace(offline=offline))
    context = SimpleNamespace(plan=plan, excuses=SimpleNamespace(sites=()))
    holding = Holding(context, SimpleNamespace(duration_s=3600), mock.Mock())
    holding.begin([Record(site, b"", 10, 1) for site in range(100)], ())
    course, visits = rules.first(PLAN, CELLS), PLAN.laps * CELLS
    for number in range(2 * visits):
        if not rules.is_over(PLAN, course):
            course = rules.ended(rules.begun(PLAN, course, number % CELLS), 10)
            away = range(20 if number < visits - 5 else 0)
            course = absences.made_up(PLAN, holding.stakes, replace(course, away=bitmap(away)))
    assert rules.cut_short(PLAN, course) == BACK_TOO_LATE


@pytest.mark.parametrize("judges", [8, open_case(10, "within may_miss, the gain is never weighed against its loss")])
def test_a_gain_of_two_points_does_not_pass_in_silence_beside_a_dead_site_that_could_lose_more(judges):
    """With the same classes but another make, such a site fell from 78 to 32."""
    mix = [1 / 8] * 8
    found = verdict(recalls([500] * 8, 0.96, 0.98, judges), None, fleet(judges, 1, mix, mix))
    assert not found.ships or found.unheard or found.undecided
