"""The passes wait for absent sites that matter, for as long as they would still end by the deadline."""

from dataclasses import replace

import numpy as np
import pytest

from simulator.desk import StandInDesk
from simulator.healing import FAULTS, run_seed
from simulator.orders import give_order
from simulator.plans import planned_passes
from simulator.stand_ins import StandInLearner, weight_of
from skerry.formats.class_shares import encode_shares
from skerry.formats.traces import Meeting
from skerry.merge.align.dialogue import Totals
from skerry.merge.align.holding import PACED
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.merge.learner import Gossiped
from tests.simulator.telling import DAY_S, contributors, run_to
from tests.simulator.test_ending import KINDS, fleet_of, make_passes, shipped, waits

HELD = "absent sites, before the passes go on"


def heaviest(fleet):
    return max(fleet.plan.cells[0], key=weight_of)


def hold(fleet):
    while HELD not in waits(fleet):
        fleet.run_for(5)
        assert not fleet.events("aligned")
    return fleet.annals.most_passes


@pytest.fixture
def own_classes(monkeypatch):
    def trained(learner, steps, original=StandInLearner._trained):
        return replace(original(learner, steps), classes=encode_shares(np.eye(16)[learner._site]))

    monkeypatch.setattr(StandInLearner, "_trained", trained)


@KINDS
@pytest.mark.parametrize("fault", ["offline", "power", "trainers fail"])
def test_a_heavy_site_that_is_away_for_minutes_misses_few_passes(whole, cells, fault):
    with fleet_of(whole, cells, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heal = FAULTS[fault](trouble, [heaviest(fleet)])
        fleet.run_for(400)
        assert HELD in waits(fleet) and fleet.annals.most_passes <= 7
        heal()
        fleet.run_for(300)
        assert HELD not in waits(fleet)
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


@KINDS
def test_the_wait_for_a_dead_site_costs_neither_passes_nor_the_deadline(whole, cells):
    with fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 2)
        trouble.crash(heaviest(fleet), power_loss=True)
        hold(fleet)
        run_to(fleet, "aligned")
        assert fleet.now_s < fleet.plan.duration_s
        assert fleet.events("aligned")[0].fields["passes"] >= planned_passes(fleet.plan) - 1


@KINDS
def test_a_quick_order_ends_the_wait_so_that_giving_up_afterwards_keeps_the_passes(own_classes, whole, cells):
    with fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 2)
        trouble.crash(min(fleet.plan.cells[0], key=weight_of), power_loss=True)
        passes = hold(fleet)
        fleet.run_for(20)
        give_order(fleet, fleet.running()[0].site, fleet.cutoff_s, quick=True)
        fleet.run_for(110)
        assert HELD not in waits(fleet)
        give_order(fleet, fleet.running()[0].site, fleet.cutoff_s, quick=True, gives_up=True)
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        assert fleet.events("aligned")[0].fields["passes"] >= passes


@KINDS
@pytest.mark.parametrize("held_s", [20, 100])
def test_an_order_that_is_not_quick_lets_the_passes_go_on(own_classes, whole, cells, held_s):
    with fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 2)
        trouble.crash(heaviest(fleet), power_loss=True)
        passes = hold(fleet)
        fleet.run_for(held_s)
        give_order(fleet, fleet.running()[0].site, fleet.cutoff_s, excused=(heaviest(fleet),))
        fleet.run_for(110)
        assert fleet.annals.most_passes > passes + 2
        run_to(fleet, "aligned")
        assert not fleet.events("aligned")[0].fields["cut_short"]


@KINDS
def test_a_light_site_with_a_class_of_its_own_gets_a_short_wait_where_no_time_is_spare(own_classes, whole, cells):
    with fleet_of(whole, cells) as (fleet, trouble):
        give_order(fleet, 0, 1000)
        make_passes(fleet, 2)
        trouble.crash(min(fleet.plan.cells[0], key=weight_of), power_loss=True)
        passes = hold(fleet)
        fleet.run_for(150)
        assert fleet.annals.most_passes <= passes + 1
        fleet.run_for(250)
        assert fleet.annals.most_passes > passes + 2
        assert fleet.run_until(lambda: fleet.events("aligned"), DAY_S)


def test_the_first_trainer_that_is_back_near_the_deadline_does_not_make_the_passes_alone():
    with fleet_of(True, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        first, others = (trouble.upset_trainers(sites, "fails") for sites in ([0], range(1, 8)))
        fleet.run_for(fleet.plan.duration_s - fleet.now_s - 100)
        first()
        make_passes(fleet, passes := fleet.annals.most_passes + 1)
        fleet.run_for(150)
        assert fleet.annals.most_passes == passes
        others()


@pytest.mark.parametrize(("whole", "cells"), [(True, 2), (False, 1)])
def test_a_site_whose_trainer_takes_no_part_is_not_waited_for(monkeypatch, own_classes, whole, cells):
    def exchange(port, offer, original=TrainerPort.exchange):
        offer.addends = offer.addends if port._site else None
        return original(port, offer)

    monkeypatch.setattr(TrainerPort, "exchange", exchange)
    monkeypatch.setattr(StandInDesk, "reading", lambda desk, old=StandInDesk.reading: old(desk) if desk._site else None)
    with fleet_of(whole, cells) as (fleet, _):
        fleet.record(fleet.machines[0], "FAULT takes no part")
        run_to(fleet, "aligned")
        assert fleet.now_s - fleet.events("aligning")[0].time_s < 2 * fleet.plan.align.expected_s


def test_whole_passes_wait_for_a_heavy_site_whose_batches_fail_for_a_while():
    with fleet_of(True, 2) as (fleet, trouble):
        make_passes(fleet, 2)
        fleet.timeline.after(401, trouble.upset_trainers([heaviest(fleet)], "bad batches"))
        fleet.run_for(400)
        assert fleet.annals.most_passes <= 7 and HELD in waits(fleet)
        fleet.run_for(300)
        assert HELD not in waits(fleet)
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


def test_a_slow_link_with_a_class_of_its_own_is_in_every_sketched_pass(own_classes):
    with fleet_of(False, 1) as (fleet, trouble):
        make_passes(fleet, 4)
        trouble.slow_down(1, 0.3)
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1
        assert fleet.annals.passes_of(1) >= fleet.annals.most_passes - 1


def test_one_broken_link_neither_holds_whole_passes_nor_keeps_its_ends_out(own_classes):
    with fleet_of(True, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 1)
        ends = fleet.plan.cells[0][:2]
        heal = trouble.isolate(ends[:1], ends[1:])
        run_to(fleet, "aligned")
        assert fleet.now_s - fleet.events("aligning")[0].time_s < 4 * fleet.plan.align.expected_s
        assert min(len(fleet.events("visit", site)) for site in ends) >= fleet.annals.most_passes / 2 - 1
        heal()


@KINDS
def test_the_passes_wait_for_a_site_whose_disk_is_too_full_for_the_average(own_classes, whole, cells):
    with fleet_of(whole, cells, spare_models=1) as (fleet, trouble):
        run_to(fleet, "saved", site=1)
        heal = trouble.fill_disk(1)
        passes = hold(fleet)
        fleet.run_for(400)
        assert fleet.annals.most_passes <= passes + 1
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


@KINDS
def test_trainers_are_told_which_classes_the_passes_go_on_without(monkeypatch, own_classes, whole, cells):
    async def gradients(desk, *arguments, original=StandInDesk.gradients):
        told.append(arguments[-1])
        return await original(desk, *arguments)

    async def exchange(port, offer, original=TrainerPort.exchange):
        order = await original(port, offer)
        told.extend([order.present] if isinstance(order, Totals) and order.wanted else [])
        return order

    told = []
    monkeypatch.setattr(StandInDesk, "gradients", gradients)
    monkeypatch.setattr(TrainerPort, "exchange", exchange)
    with fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 2)
        assert set(told) == {()}
        trouble.crash(site := heaviest(fleet), power_loss=True)
        run_to(fleet, "aligned")
        assert told[-1] == ((site, 0.0),)


@KINDS
@pytest.mark.parametrize("returns", [True, False])
def test_spare_time_goes_to_an_excluded_site_with_a_class_of_its_own(monkeypatch, own_classes, whole, cells, returns):
    async def gossiped(learner, share):
        return Gossiped({1: Meeting(weight_of(1), 1, encode_shares(np.eye(16)[1]))})

    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    with fleet_of(whole, cells, spare_models=1) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s - 10)
        heal = trouble.go_offline(1)
        passes = hold(fleet)
        fleet.run_for(200)
        assert fleet.annals.most_passes <= passes + 1
        if returns:
            heal()
        run_to(fleet, "aligned")
        assert fleet.now_s < fleet.plan.duration_s and (fleet.annals.passes_of(1) > 3) == returns
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1 and 1 not in contributors(fleet)


def test_the_wait_for_a_baton_that_a_power_cut_has_dropped_is_named():
    with fleet_of(True, 2) as (fleet, trouble):
        make_passes(fleet, 3)
        fleet.run_for(5)
        for start in [trouble.crash(site, power_loss=True) for site in range(8)]:
            start()
        fleet.run_for(45)
        assert not fleet.events("visit_revived")
        while not fleet.events("visit_revived"):  # which comes at a random time
            assert waits(fleet) == {"the passes to come to its cell, for the first time since it started"}
            fleet.run_for(5)
        make_passes(fleet, 8)
        assert not waits(fleet)


@pytest.mark.parametrize("fault", ["full disk", 0.2, 0.03])
def test_whole_passes_step_with_a_slow_member_that_has_a_class_of_its_own(own_classes, fault):
    with fleet_of(True, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        site = fleet.plan.cells[0][1]
        trouble.slow_arithmetic(site, 1.5)
        heal = trouble.fill_disk(site) if fault == "full disk" else trouble.slow_down(site, fault)
        run_to(fleet, "aligned")
        assert fleet.annals.most_passes >= planned_passes(fleet.plan) - 1
        assert fleet.annals.passes_of(site) >= fleet.annals.most_passes / 2 - 3
        heal()


def test_a_slow_member_that_sets_the_pace_of_whole_passes_is_named_and_can_be_excused(own_classes):
    with fleet_of(True, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heal = trouble.slow_down(site := fleet.plan.cells[0][1], 0.1)
        while PACED not in waits(fleet):
            fleet.run_for(5)
            assert not fleet.events("aligned")
        for _ in range(20):  # about a lap
            fleet.run_for(4)
            assert PACED in waits(fleet)
        give_order(fleet, 0, fleet.cutoff_s, excused=(site,))
        began_s, passes = fleet.now_s, fleet.annals.passes_of(site)
        run_to(fleet, "aligned")
        assert fleet.now_s - began_s < 2 * fleet.plan.align.expected_s and fleet.annals.passes_of(site) <= passes + 1
        assert fleet.annals.passes_of(site) < 5
        heal()


def test_whole_passes_wait_for_a_site_that_reaches_only_one_mate(own_classes):
    with fleet_of(True, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        site, _, *others = fleet.plan.cells[0]
        heal = trouble.isolate([site], others)
        fleet.run_for(400)
        assert HELD in waits(fleet) and fleet.annals.most_passes <= 7
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


@pytest.mark.parametrize(("offline", "is_held"), [(0, True), (0.2, False)])
def test_the_passes_do_not_wait_for_the_share_that_the_plan_expects_to_be_offline(offline, is_held):
    with fleet_of(True, 2, offline=offline) as (fleet, trouble):
        make_passes(fleet, 2)
        trouble.crash(heaviest(fleet), power_loss=True)
        run_to(fleet, "aligned")
        assert bool(fleet.events("passes_held")) == is_held


def test_an_absence_that_spans_two_turns_is_noticed_once():
    assert not run_seed(45000413)[0].broken


@pytest.mark.parametrize(("leaves_at", "misses", "is_held"), [(0, 0.2, False), (0, 0.4, True), (0.6, 0.3, True)])
def test_early_passes_go_on_without_a_region_to_keep_the_spare_time(leaves_at, misses, is_held):
    with fleet_of(True, 4, passes=16, shift_cells=2, spare_models=3) as (fleet, trouble):
        planned = planned_passes(fleet.plan)
        make_passes(fleet, leaves_at * planned)
        heal = FAULTS["offline"](trouble, [max(cell, key=weight_of) for cell in fleet.plan.cells])
        while not fleet.events("passes_held") and fleet.annals.most_passes < (leaves_at + misses) * planned:
            fleet.run_for(5)
        assert bool(fleet.events("passes_held")) == is_held
        heal()
        assert shipped(fleet) >= planned
