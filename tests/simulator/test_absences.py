"""Aligning with sites that are away, come back late, or cannot reach some of the others."""

from unittest import mock

import pytest

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.merge.align.turns.attendance import Attendance
from tests.simulator.telling import contributors, run_to, status
from tests.simulator.turns import (
    aligning,
    duration_s,
    has_all_passes,
    heard,
    log_of,
    run_to_pass,
    run_to_turn,
    run_until_absent,
    sealed,
)


def run_to_closing(fleet, passes=0):
    def begun():
        return any(len(each.fields["cells"]) > 1 for each in fleet.events("turn", 0))

    assert fleet.run_until(begun, within_s=HOUR_S)
    run_to_pass(fleet, passes)


@pytest.mark.parametrize("fault", ["cut", "power"])
def test_a_cell_that_is_back_in_the_middle_of_the_closing_takes_its_last_passes(fault):
    with aligning(12, cell_size=4, passes=256) as (fleet, trouble):
        run_to_turn(fleet, 0)
        dark = fleet.topology.cells[2]
        heals = [trouble.isolate(dark)] if fault == "cut" else [trouble.crash(site, power_loss=True) for site in dark]
        run_to_closing(fleet, passes=3)
        for heal in heals:
            heal()
        assert len(sealed(fleet).shaped_by) == heard(fleet, 0)[-1] == 12


def test_a_dark_cell_that_reaches_only_one_of_the_others_does_not_hold_up_the_closing():
    def closing_s(*, is_half_back):
        with aligning(12, cell_size=4, passes=256, parameters=100_000, budget_models=12) as (fleet, trouble):
            run_to_turn(fleet, 0)
            first, second, dark = fleet.topology.cells
            heals = [trouble.isolate(dark, first), trouble.isolate(dark, second)]
            run_to_closing(fleet)
            began_s = fleet.now_s
            if is_half_back:
                heals.pop(0)()
            run_to(fleet, "aligned", site=0)
            took_s = fleet.now_s - began_s
            for heal in heals:
                heal()
        return took_s

    assert closing_s(is_half_back=True) < 1.25 * closing_s(is_half_back=False)


def test_cells_that_come_back_without_bytes_do_not_cut_the_closing_short():
    with aligning(20, cell_size=4, passes=128) as (fleet, trouble):
        run_to_turn(fleet, 0)
        heal = trouble.isolate(dark := [*fleet.topology.cells[3], *fleet.topology.cells[4]])
        run_to_closing(fleet)
        for machine in (fleet.machines[site] for site in dark):
            account = machine.incarnation.site.account
            spent_bytes = account.ledger.align_room - fleet.plan.align.pass_bytes
            machine.incarnation.ask(lambda site, spent=spent_bytes: site.account.record(spent, Purpose.UPKEEP))
            fleet.record(machine, "FAULT lost bytes")
        heal()
        assert sealed(fleet)
        assert fleet.events("turn_over", 0)[-1].fields["passes"] == fleet.events("turn", 0)[-1].fields["passes"]


def test_the_closing_needs_no_majority_of_sites_that_counts_a_dark_cell():
    with aligning(12, cell_size=4) as (fleet, trouble):
        run_to_turn(fleet, 0)
        first, second, dark = fleet.topology.cells
        for site in dark:
            trouble.crash(site, power_loss=True)
        run_to_closing(fleet, passes=1)
        trouble.crash(first[-1])
        trouble.crash(second[-1])
        assert sealed(fleet) and heard(fleet, 0)[-1] == 6


@pytest.mark.parametrize("absent", [0, 3])
@pytest.mark.parametrize("passes", [3, 4])
def test_the_passes_go_round_a_site_that_reaches_nobody_in_the_other_cell(absent, passes):
    with aligning(8, cell_size=4, width=2) as (fleet, trouble):
        others, (site, *fellows) = fleet.plan.cells
        run_to_pass(fleet, passes)
        with mock.patch.object(Attendance, "_asks_to_return", lambda _: False):  # as after several absences
            for count, fellow in enumerate(fellows[:absent], 1):
                heal = trouble.isolate([fellow])
                run_until_absent(fleet, fellows[:count])
                heal()
                fleet.run_for(1)
        trouble.isolate([site], others)
        assert has_all_passes(fleet)


def test_a_root_does_not_wait_for_sites_whose_addends_have_come_by_another_way():
    with aligning(12, cell_size=4) as (fleet, trouble):
        run_to_closing(fleet)
        trouble.isolate([fleet.plan.cells[2][0]], fleet.plan.cells[0])
        assert has_all_passes(fleet)
        assert not fleet.events("turn_skipped")


def test_a_majority_that_needs_its_slow_member_goes_at_the_pace_of_that_member():
    with aligning(4, rate_bytes_s=250_000) as (fleet, trouble):
        trouble.slow_down(1, 0.25)
        run_to(fleet, "averaged", site=3)
        trouble.crash(3)
        run_to_pass(fleet, 10)
        began_s = fleet.now_s
        assert log_of(fleet, 0).end.slow == {1}
        run_to_pass(fleet, 26)
        assert (fleet.now_s - began_s) / 16 < 4 * fleet.plan.align.closing_pass_s


def test_a_turn_that_waits_for_trainers_names_their_sites():
    with aligning(8) as (fleet, trouble):
        run_to_pass(fleet, 3)
        for site in range(3, 8):
            fleet.machines[site].trainer_start_s = 150
            trouble.crash(site)()
        fleet.run_for(120)
        waits = status(fleet, 0).waiting
        assert waits and all("site-3" in wait.sites and "site-1" not in wait.sites for wait in waits)


def test_a_second_wait_for_sites_that_the_average_has_left_out_does_not_make_the_run_late():
    with aligning(7, duration_s=600) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate([4, 5, 6])
        run_to(fleet, "aligned")
        heal()
        assert contributors(fleet) == {0, 1, 2, 3}
        assert duration_s(fleet) < fleet.plan.align.duration_s


@pytest.mark.parametrize("is_stalled", [False, True])
def test_of_two_copies_of_a_site_in_a_turn_one_soon_stops(is_stalled):
    """A stalled turn asks for no bytes, and so takes no poll that would show a copy."""
    with aligning(8, cell_size=4, width=2) as (fleet, trouble):
        run_to_pass(fleet, 3)
        heals = [trouble.isolate(fleet.plan.cells[1])] if is_stalled else []
        fleet.run_for(4 * is_stalled)
        heals.append(trouble.clone(0, "intact"))
        has_stopped = fleet.run_until(lambda: fleet.events("failed"), within_s=4 * fleet.plan.link.patience_s)
        for heal in heals:
            heal()
        assert has_stopped and "another copy" in fleet.events("failed")[0].fields["cause"]
