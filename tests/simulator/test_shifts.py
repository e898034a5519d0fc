"""Whole passes in shifts of two or three cells. Every story also passes the checks of the promises."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from simulator import visit_faults
from simulator.plans import HOUR_S, planned_passes
from simulator.stand_ins import StandInLearner
from simulator.visit_checks import mean_steps, sealed_states
from skerry.formats.class_shares import encode_shares
from skerry.formats.visits import cell_of
from tests.simulator.telling import DAY_S, run_to, story

CELLS, LAPS = 5, 12
IN_SHIFTS = {"passes": LAPS, "shift_cells": 2, "cell_size": 4, "budget_models": 10}


def shifting():
    return story(4 * CELLS, turns="whole", steps=4, coarse=True, duration_s=12 * HOUR_S, **IN_SHIFTS)


def order(fleet):
    return [cell_of(each, CELLS) for each in dict.fromkeys(e.fields["number"] for e in fleet.events("visit_stepped"))]


def until_visits(fleet, count):
    run_to(fleet, "cutoff")
    assert fleet.run_until(lambda: fleet.history[-1].name == "visit_stepped" and len(order(fleet)) >= count, DAY_S)


def steps(fleet):
    assert fleet.finish(DAY_S)
    manifest = fleet.finals[0].manifest
    assert not manifest.cut_short and not any(state.restarts for state in sealed_states(fleet, manifest))
    return mean_steps(fleet, manifest)


def test_in_calm_weather_cells_take_shifts_and_nobody_takes_a_rest_for_a_fault():
    with shifting() as (fleet, _):
        assert steps(fleet) >= planned_passes(fleet.plan)
        assert order(fleet)[:25] == [*range(CELLS)] * 2 + [0, 1] * 3 + [2, 3, 4] * 3
        assert sorted(order(fleet)[-CELLS:]) == [*range(CELLS)]
        assert max(counts := Counter(order(fleet)).values()) - min(counts) <= 1
        assert not any(map(fleet.events, ["visit_skipped", "visit_revived", "passes_held"]))


def test_no_cell_rests_if_one_site_has_a_class_of_its_own(monkeypatch):
    def trained(learner, steps, original=StandInLearner._trained):
        return replace(original(learner, steps), classes=encode_shares(np.eye(2)[int(learner._site == 3)]))

    monkeypatch.setattr(StandInLearner, "_trained", trained)
    with shifting() as (fleet, _):
        until_visits(fleet, 4 * CELLS)
        assert order(fleet) == [*range(CELLS)] * 4


def test_a_cell_that_is_cut_off_in_its_shift_loses_no_visits():
    with shifting() as (fleet, trouble):
        until_visits(fleet, 12)
        heal = trouble.isolate(fleet.plan.cells[1])
        until_visits(fleet, 16)
        heal()
        assert steps(fleet) >= planned_passes(fleet.plan) and fleet.events("visit_skipped")
        assert Counter(order(fleet))[1] >= LAPS


def test_a_power_cut_with_old_disks_as_a_shift_ends_costs_no_steps_and_no_wait_for_a_round():
    with shifting() as (fleet, trouble):
        until_visits(fleet, 16)
        for site in range(4 * CELLS):
            fleet.timeline.after(30, trouble.crash(site, power_loss=True, disk="old" if site % 4 == 1 else "intact"))
        fleet.run_for(60)
        assert steps(fleet) >= planned_passes(fleet.plan)
        began_s = [event.time_s for event in fleet.events("visit")]
        assert max(b - a for a, b in pairwise(began_s)) < 5 * CELLS * fleet.plan.align.visits.visit_s


@pytest.mark.parametrize("seed", range(2))
def test_random_faults(monkeypatch, seed):
    draw = visit_faults.draw_setting

    def in_shifts(random, small):
        return replace(draw(random), sites=16 + seed % 5, duration_s=6 * HOUR_S, **IN_SHIFTS)

    monkeypatch.setattr(visit_faults, "draw_setting", in_shifts)
    outcome, history = visit_faults.run_seed(seed)
    assert not outcome.broken
    assert max(event.fields["number"] for event in history if event.name == "visit") > 1.3 * 4 * LAPS
