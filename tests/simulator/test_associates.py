"""Sites that only receive or relay, and sites that are admitted to a live run."""

import msgspec
import pytest

from simulator import associates, orders
from simulator.plans import HOUR_S, planned_passes
from skerry.budget.meter import Purpose
from skerry.formats.orders import Extend
from tests.simulator.telling import DAY_S, run_to, status, story

SKETCHED = {"sites": 6, "passes": 32, "steps": 4}
TURNS = {"sites": 12, "cell_size": 4, "passes": 24, "steps": 4}
WHOLE = {"sites": 12, "cell_size": 4, "passes": 8, "steps": 4, "turns": "whole", "duration_s": 3 * HOUR_S, "parts": 3}
PASSES = pytest.mark.parametrize("setting", [SKETCHED, TURNS, WHOLE], ids=["one cell", "turns", "whole"])


def sent_bytes(fleet, site):
    return fleet.network.sent_bytes[site].total()


@pytest.mark.parametrize("setting", [SKETCHED, WHOLE], ids=["one cell", "whole"])
def test_sites_that_are_admitted_to_a_paused_run_obey_its_orders(setting):
    with story(admitted=("receives", "receives"), **setting) as (fleet, _):
        run_to(fleet, "averaged")
        paused = orders.pause(fleet, [0])
        orders.give(fleet, 1, Extend(HOUR_S, 2 * fleet.plan.sites[0].budget_bytes))
        fleet.run_for(300)
        for machine in fleet.machines[-2:]:
            fleet.start(machine)
        fleet.run_for(600)
        assert all(status(fleet, each.site).is_paused for each in fleet.machines)
        orders.resume(fleet, [2], paused)
        fleet.run_for(60)
        orders.check_orders(fleet)
    assert all(machine.final for machine in fleet.machines[-2:])


@pytest.mark.parametrize("gone", ["hosts", "members"])
def test_a_receiver_hears_that_a_pause_is_over_though_its_hosts_have_died(gone):
    with story(15, cell_size=5, passes=16, steps=4, roles=("receives",)) as (fleet, trouble):
        assert fleet.run_until(lambda: len(fleet.events("averaged")) >= 15, DAY_S)
        paused = orders.pause(fleet, [0])
        fleet.run_for(300)
        assert status(fleet, 15).is_paused
        dead = getattr(fleet.topology, gone)(15)
        restarts = [trouble.crash(site, power_loss=True) for site in dead]
        orders.resume(fleet, [next(site for site in range(15) if site not in dead)], paused)
        fleet.run_for(60)
        assert not status(fleet, 15).is_paused
        for restart in restarts:
            restart()


def test_an_admission_reaches_every_site_through_a_split_and_lost_disks():
    with story(admitted=("receives",), **TURNS) as (fleet, trouble):
        heal = trouble.isolate(fleet.plan.cells[2])
        fleet.start(fleet.machines[12])
        run_to(fleet, "caught_up", 12)
        fleet.run_for(60)
        trouble.crash(12)
        for cell in fleet.plan.cells[:2]:
            trouble.crash(cell[0], disk="empty")()
        assert not any(12 in fleet.machines[site].incarnation.site.peers.directory for site in fleet.plan.cells[2])
        heal()
        run_to(fleet, "cutoff")
        assert all(list(each.incarnation.site.peers.directory) == list(range(13)) for each in fleet.machines[:12])


def test_a_site_whose_admission_is_forged_gets_nothing(monkeypatch):
    with story(admitted=("receives",), **SKETCHED) as (fleet, trouble):
        plan, (order,) = fleet.bundle_of(6)
        monkeypatch.setattr(
            fleet, "bundle_of", lambda _: (plan, (msgspec.structs.replace(order, signature=b"forged"),))
        )
        fleet.start(fleet.machines[6])
        run_to(fleet, "finished")
        fleet.run_for(HOUR_S)
        assert not fleet.events("manifest", 6) and not fleet.events("admitted")
        trouble.die(6)


def test_the_plan_pays_for_five_times_as_many_receivers_as_members_and_they_spend_little():
    with story(roles=("receives",) * 30, budget_models=8, **SKETCHED | {"passes": None}) as (fleet, _):
        pass
    assert all(machine.final for machine in fleet.machines) and not fleet.finals[0].manifest.cut_short
    assert max(sent_bytes(fleet, site) for site in range(6, 36)) < 0.01 * fleet.plan.sites[0].budget_bytes


def test_passes_leave_bytes_for_receivers_that_were_admitted():
    with story(admitted=("receives",) * 6, **SKETCHED) as (fleet, _):
        ledger = fleet.machines[0].incarnation.site.account.ledger
        before_bytes = ledger.align_room
        for machine in fleet.machines[6:]:
            fleet.start(machine)
        fleet.run_for(60)
        assert ledger.align_room < before_bytes - 2 * fleet.plan.merge.total_bytes


@PASSES
def test_nobody_waits_for_a_receiver_but_its_hosts_stay_until_it_has_come(setting):
    with story(roles=("receives", "relays"), linger_s=None, **setting) as (fleet, trouble):
        receiver = setting["sites"]
        restart = trouble.crash(receiver, power_loss=True)
        trouble.die(receiver + 1)
        run_to(fleet, "finished")
        assert fleet.now_s < fleet.plan.duration_s and not fleet.finals[0].manifest.cut_short
        fleet.run_for(2 * DAY_S)
        assert {each.site for each in fleet.running()} == {*fleet.topology.hosts(receiver)}
        assert not any(status(fleet, each.site).waiting for each in fleet.running())
        restart()
        fleet.run_for(HOUR_S)
        assert fleet.machines[receiver].final and not fleet.running()
    associates.check_associates(fleet)


def test_a_receiver_whose_whole_cell_is_gone_gets_the_model_from_another():
    with story(roles=("receives",), **TURNS) as (fleet, trouble):
        restart = trouble.crash(12)
        assert fleet.finish(DAY_S)
        for member in fleet.topology.members(12):
            trouble.die(member)
        restart()
    assert fleet.machines[12].final


@pytest.mark.parametrize("how", ["roles", "admitted"])
def test_a_relay_passes_on_the_changes_of_whole_passes(how):
    def members_bytes(**more):
        with story(is_standing=True, **WHOLE | {"sites": 24, "cell_size": 8}, **more) as (fleet, _):
            for machine in fleet.machines[24:]:
                fleet.start(machine)
        return sum(each[Purpose.PASSES] for each in fleet.network.sent_bytes[:24]) / fleet.annals.most_passes

    assert members_bytes(**{how: ("relays",)}) < 0.8 * members_bytes()


def test_a_plan_with_a_relay_promises_no_more_passes_than_the_owners_can_pay_for():
    small = {"parameters": 40_000, "budget_models": 10, "rate_bytes_s": 1e6, "round_trip_s": 0.02, "duration_s": 1200}
    with story(8, cell_size=4, turns="whole", passes=None, steps=4, parts=3, roles=("relays",), **small) as (fleet, _):
        assert fleet.plan.align.visits.hub_share
    assert fleet.annals.most_passes >= 0.9 * planned_passes(fleet.plan)


def test_no_pass_waits_for_a_relay_whose_link_has_all_but_stopped():
    setting = WHOLE | {"sites": 16, "cell_size": 8, "parameters": 8_000_000, "duration_s": 12 * HOUR_S, "passes": 3}
    with story(is_standing=True, roles=("relays",), **setting) as (fleet, trouble):
        run_to(fleet, "visit_stepped")
        heal = trouble.slow_down(16, 0.01)
        run_to(fleet, "sealing")
        heal()
    associates.check_associates(fleet)


@pytest.mark.parametrize("whole", [False, True], ids=["sketched", "whole"])
@pytest.mark.parametrize("group", range(2))
def test_every_promise_holds_with_associates(whole, group):
    outcomes = [associates.run_seed(seed, whole=whole)[0] for seed in range(group, 16, 2)]
    assert not [f"seed {outcome.seed}: {outcome.broken}" for outcome in outcomes if outcome.broken]
