"""Faults between an owner's word that its step is near, with which the baton goes on, and that step."""

import asyncio

from simulator.desk import StandInDesk, _steering
from simulator.orders import give_order
from simulator.plans import HOUR_S, planned_passes
from simulator.visit_checks import mean_steps, sealed_states
from tests.simulator.telling import DAY_S, SEATINGS, run_to, story


def visiting(cells, cell_size, **setting):
    setting = {"turns": "whole", "passes": 4, "steps": 4, "coarse": True, "duration_s": 12 * HOUR_S, **setting}
    return story(cells * cell_size, cell_size=cell_size, parameters=4_000_000, **setting)


def run_to_visit(fleet, number):
    history = fleet.history
    assert fleet.run_until(lambda: history[-1].name == "visit" and history[-1].fields["number"] == number, DAY_S)


def hang_steps(monkeypatch, visit, parts, *, once=True):
    async def total(desk, part, gradients, steering, original=StandInDesk.total):
        if _steering(steering).visits == visit and part in parts and not (once and part in hung):
            hung.setdefault(part, desk._site)
            await asyncio.Future()
        return await original(desk, part, gradients, steering)

    hung = {}
    monkeypatch.setattr(StandInDesk, "total", total)
    return hung


def steps_by_part(fleet):
    assert fleet.finish(DAY_S)
    return [state.steps for state in sealed_states(fleet, fleet.finals[0].manifest)]


def test_a_baton_that_comes_straight_back_from_an_idle_cell_cancels_no_step():
    with visiting(2, 5, parts=5, round_trip_s=0.05) as (fleet, trouble):
        run_to_visit(fleet, 1)
        for site in fleet.plan.cells[1]:
            trouble.break_trainer(site)
            trouble.crash(site)()
        run_to(fleet, "visits_over")
        (states,) = fleet.annals.corrections.values()
        assert min(state.gradients for state in states) >= 5 * planned_passes(fleet.plan)


def test_an_owner_that_restarts_before_the_first_step_of_all_loses_only_that(monkeypatch):
    hung = hang_steps(monkeypatch, 1, [0])
    with visiting(2, 5, parts=5) as (fleet, trouble):
        run_to_visit(fleet, 2)
        assert fleet.run_until(lambda: hung, DAY_S)
        trouble.crash(hung[0])()
        steps = steps_by_part(fleet)
        assert steps[0] == max(steps) - 1


def test_only_one_visit_waits_for_a_step_that_hangs(monkeypatch):
    hung = hang_steps(monkeypatch, 3, [4])
    with visiting(5, 5, parts=5, passes=2) as (fleet, trouble):
        trouble.slow_arithmetic(0, 1)  # so that the checks know of a fault
        steps = steps_by_part(fleet)
        assert hung and min(steps) >= max(steps) - 2


@SEATINGS
def test_steps_that_were_promised_and_never_made_are_not_stated(monkeypatch, is_standing):
    hung = hang_steps(monkeypatch, 2, range(5), once=not is_standing)  # or the standby would make them
    with visiting(2, 5, parts=5, is_standing=is_standing) as (fleet, trouble):
        run_to_visit(fleet, 2)
        for site in range(10):
            give_order(fleet, site, fleet.cutoff_s, quick=True)
        run_to_visit(fleet, 3)
        fleet.run_for(30)
        for site in set(hung.values()):
            trouble.crash(site)()
        assert fleet.finish(DAY_S)
        manifest = fleet.finals[0].manifest
        assert manifest.corrections[0].passes == mean_steps(fleet, manifest) == 1
        sent = [{event.site for event in fleet.events("visit_sent") if event.fields["number"] == n} for n in (1, 2)]
        least = 3 if is_standing else 4  # that have the average by the first roll call
        assert sent[1] and sent[0] <= set(fleet.plan.cells[0]) and len(sent[0]) >= least
        called_s = fleet.events("visit_offered")[0].time_s
        ready = {event.site for event in fleet.events("averaged") if event.time_s < called_s}
        assert ready & set(fleet.plan.cells[0]) <= sent[0]
        assert set(manifest.corrections[0].shaped_by) == {f"site-{site}" for site in sent[0]}
