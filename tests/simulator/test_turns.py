"""Hard cases between turns: dark cells, lost hand-overs, splits and power cuts."""

from unittest import mock

import pytest

from simulator.orders import give_order
from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.formats.align import GIVEN_UP
from skerry.formats.chunks import CHUNKS_PREFIX
from skerry.merge.align.holding import REBOOT_S
from skerry.merge.align.turns.log import LOGS_PREFIX
from skerry.merge.align.turns.steering import ORDERED, SHORT_OF_BYTES
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import contributors, run_to, status
from tests.simulator.turns import (
    align_of,
    aligning,
    has_all_passes,
    heard,
    planned_passes,
    run_to_pass,
    run_to_turn,
    sealed,
)


def in_turns(cells=3, members=5, **setting):
    return aligning(cells * members, cell_size=members, **setting)


def loses_at_most(fleet, turns):
    return sealed(fleet).passes >= planned_passes(fleet) - turns * fleet.plan.align.sums.turn_passes - 3


def test_an_idle_cell_sends_next_to_nothing_and_knows_how_far_the_fleet_is():
    with in_turns(4) as (fleet, _):
        members = run_to_turn(fleet, 1)
        idle = fleet.topology.cells[3]
        run_to_pass(fleet, 1, members[0])
        before = [fleet.network.sent_bytes[site].total() for site in idle]
        run_to_turn(fleet, 2)
        fleet.run_for(1)
        assert all(
            fleet.network.sent_bytes[site].total() - sent < 2000 for site, sent in zip(idle, before, strict=True)
        )
        seen = status(fleet, idle[0])
        assert (seen.align.turn, seen.align.cells, seen.waiting) == (2, (2,), ())
        assert seen.align.passes == 2 * fleet.plan.align.sums.turn_passes
        assert 0 < seen.align.left_s < fleet.plan.align.expected_s


def test_a_site_sends_one_hand_over_a_turn_and_keeps_no_old_ones():
    with in_turns() as (fleet, _):
        assert has_all_passes(fleet, but=0)
        sums = fleet.plan.align.sums
        assert sums.laps > 1
        for machine, sent in zip(fleet.machines, fleet.network.sent_bytes, strict=True):
            assert sent[Purpose.HANDOVER] < 1.1 * (sums.laps + 1) * sums.handover_bytes
            series = {key.partition("#")[0] for key in machine.piece_db.values}
            assert sum(name.startswith(LOGS_PREFIX) for name in series) == 1
            # The closing's model and state, the best earlier model, the site's own last one, and the sealed one.
            assert sum(name.startswith(CHUNKS_PREFIX) for name in series) <= 5


@pytest.mark.parametrize("maker_dies", [False, True])
def test_members_whose_processors_all_round_differently_patch_a_few_chunks(maker_dies):
    with mock.patch("simulator.aligner.quirk_of", lambda site: site + 1), in_turns() as (fleet, trouble):
        run_to_turn(fleet, 1)
        if maker_dies:
            baton = align_of(fleet, fleet.events("turn")[-1].site).batons.current
            trouble.crash(baton.handover.model.maker, power_loss=True)
        assert loses_at_most(fleet, int(maker_dies))
        sums = fleet.plan.align.sums
        sent = [each[Purpose.HANDOVER] + each[Purpose.SEAL] for each in fleet.network.sent_bytes]
        assert sum(sent) / len(sent) < 1.2 * (sums.laps + 1 + maker_dies) * sums.handover_bytes


def test_the_best_earlier_model_is_kept_for_the_seal():
    with in_turns() as (fleet, _):
        turning = 2.5 * fleet.plan.align.sums.turn_passes
        fleet.loss = lambda passes: 1 / (1 + passes) if passes < turning else 2
        assert sealed(fleet).best_pass == 2 * fleet.plan.align.sums.turn_passes


@pytest.mark.parametrize("dark", [False, True])
def test_turns_of_two_cells(dark):
    with in_turns(6, 4, width=2) as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        run_to_pass(fleet, 3, members[0])
        for site in members if dark else ():
            trouble.crash(site, power_loss=True)
        assert loses_at_most(fleet, dark * fleet.plan.align.sums.laps)
        assert heard(fleet, 0)[0] == 8
        assert len(sealed(fleet).shaped_by) == 24 - 4 * dark


@pytest.mark.parametrize("silently", [False, True])
def test_a_site_whose_source_is_dead_gets_the_hand_over_from_its_own_cell(silently):
    with in_turns() as (fleet, trouble):
        source = run_to_turn(fleet, 0)[2]
        run_to_pass(fleet, 2, source)
        trouble.crash(source, power_loss=silently)
        assert has_all_passes(fleet)
        assert 5 in heard(fleet, fleet.topology.cells[1][2])[: fleet.plan.align.sums.turn_passes]


@pytest.mark.parametrize("when", ["before its turn", "in its turn", "as it hands over"])
def test_a_cell_that_is_lost_for_good_is_skipped(when):
    with in_turns() as (fleet, trouble):
        lost = fleet.topology.cells[1]
        run_to_turn(fleet, 0 if when == "before its turn" else 1 if when == "in its turn" else 2)
        if when != "as it hands over":
            run_to_pass(fleet, 3, 0 if when == "before its turn" else lost[0])
        for site in lost:
            trouble.crash(site, power_loss=True)
        assert loses_at_most(fleet, fleet.plan.align.sums.laps)
        assert not {f"site-{site}" for site in lost} & set(sealed(fleet).shaped_by)
        assert fleet.finals[0].manifest.cut_short in ("a cell was dark", "a hand-over was lost")


def test_cells_with_bytes_to_spare_make_the_passes_of_one_that_is_lost():
    with in_turns(spare_models=3, duration_s=4 * HOUR_S) as (fleet, trouble):
        lost = run_to_turn(fleet, 1)
        for site in lost:
            trouble.crash(site, power_loss=True)
        assert sealed(fleet).passes >= planned_passes(fleet) - 3
        assert fleet.finals[0].manifest.cut_short == "a cell was dark"


def test_a_dark_cell_is_named_though_the_closing_then_stops_gaining():
    exchange = TrainerPort.exchange

    async def futile(port, offer):
        offer.done = bool(port._work and port._work.turn.is_closing and offer.passes >= 2)
        return await exchange(port, offer)

    with mock.patch.object(TrainerPort, "exchange", futile), in_turns() as (fleet, trouble):
        for site in run_to_turn(fleet, 1):
            trouble.crash(site, power_loss=True)
        assert sealed(fleet).passes < 0.9 * planned_passes(fleet)
        assert fleet.events("turn_over")[-1].fields["passes"] < fleet.plan.align.sums.closing_passes
        assert fleet.finals[0].manifest.cut_short == "a cell was dark"


def test_a_closing_that_stops_gaining_does_not_blame_the_bytes_for_passes_that_nobody_wants():
    exchange = TrainerPort.exchange

    async def futile(port, offer):
        if offer.passes >= 8:
            offer.done, offer.addends = True, None
        return await exchange(port, offer)

    with mock.patch.object(TrainerPort, "exchange", futile), aligning(4) as (fleet, _):
        fleet.loss = lambda passes: 1.1
        run_to_pass(fleet, 2)
        for machine in fleet.machines:
            spent_bytes = machine.incarnation.site.account.ledger.align_room - 20 * fleet.plan.align.pass_bytes
            machine.incarnation.ask(lambda site, spent=spent_bytes: site.account.record(spent, Purpose.UPKEEP))
            fleet.record(machine, "FAULT lost bytes")
        contributors(fleet)
        assert fleet.events("turn_over")[-1].fields["passes"] == 8
        assert fleet.finals[0].manifest.cut_short is None


def test_a_cell_that_misses_its_last_turn_takes_it_before_the_closing():
    with in_turns(4) as (fleet, trouble):
        last_lap = fleet.plan.align.sums.turns(4) - 4
        run_to_turn(fleet, last_lap - 1)
        heal = trouble.isolate(fleet.topology.cells[1])
        run_to(fleet, "turn_skipped")
        heal()
        assert has_all_passes(fleet)
        assert [event.fields["cells"] for event in fleet.events("turn", fleet.topology.cells[0][0])][-1] == (0, 1, 2, 3)
        assert fleet.events("turn", fleet.topology.cells[1][0])[-2].fields["number"] == last_lap + 3


@pytest.mark.parametrize("fault", ["power", "cut"])
def test_a_dark_cell_is_included_again_when_it_is_back(fault):
    with in_turns() as (fleet, trouble):
        dark = run_to_turn(fleet, 1)
        run_to_pass(fleet, 3, dark[0])
        heals = [trouble.isolate(dark)] if fault == "cut" else [trouble.crash(site, power_loss=True) for site in dark]
        run_to(fleet, "turn", fleet.topology.cells[2][0])
        for heal in heals:
            heal()
        assert loses_at_most(fleet, 1)
        assert len(sealed(fleet).shaped_by) == 15


def test_one_of_few_cells_is_waited_for_through_a_short_outage():
    with in_turns() as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        run_to_pass(fleet, 3, members[0])
        heal = trouble.isolate(members)
        fleet.run_for(120)
        assert all(status(fleet, site).waiting for site in fleet.topology.cells[2])
        heal()
        assert has_all_passes(fleet, but=0)


def test_a_cell_that_is_cut_off_in_the_closing_holds_nobody_up():
    with in_turns(4) as (fleet, trouble):
        run_to_turn(fleet, fleet.plan.align.sums.turns(4))
        run_to_pass(fleet, 1)
        heal = trouble.isolate(fleet.topology.cells[2])
        assert fleet.run_until(lambda: fleet.events("sealed"), within_s=600)
        heal()
        assert has_all_passes(fleet)
        assert not fleet.events("turn_skipped")


@pytest.mark.parametrize("halves", ["of each cell", "of the cells"])
def test_a_long_split_in_halves_costs_time_and_no_turn(halves):
    with in_turns(4, 4) as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        run_to_pass(fleet, 3, members[0])
        cells = fleet.topology.cells
        heal = trouble.isolate(
            [*cells[0], *cells[1]] if halves == "of the cells" else [s for c in cells for s in c[:2]]
        )
        fleet.run_for(HOUR_S)
        assert all(status(fleet, site).waiting for site in range(16))
        assert not fleet.events("turn_skipped")
        heal()
        assert has_all_passes(fleet)


@pytest.mark.parametrize("passes", [0, 3])
def test_a_power_cut_of_all_costs_time_and_no_turn(passes):
    with in_turns() as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        fleet.run_for(2)
        run_to_pass(fleet, passes, members[0])
        restarts = [trouble.crash(site, power_loss=True) for site in range(15)]
        fleet.run_for(HOUR_S)
        for site, restart in enumerate(restarts):
            fleet.machines[site].trainer_start_s = 30
            restart()
        assert has_all_passes(fleet)
        assert not fleet.events("turn_skipped")


@pytest.mark.parametrize("spent", ["the next cell", "the working cell", "all"])
def test_cells_without_bytes_do_not_stall_the_fleet(spent):
    with in_turns() as (fleet, _):
        members = run_to_turn(fleet, 1)
        run_to_pass(fleet, 3, members[0])
        began_s = fleet.now_s
        for site in {"the next cell": fleet.topology.cells[2], "the working cell": members, "all": range(15)}[spent]:
            machine = fleet.machines[site]
            machine.incarnation.ask(lambda site: site.account.record(site.account.ledger.align_room, Purpose.UPKEEP))
            fleet.record(machine, "FAULT lost bytes")
        turn_passes = fleet.plan.align.sums.turn_passes
        assert sealed(fleet).passes >= (turn_passes if spent == "all" else 3 * turn_passes)
        assert fleet.finals[0].manifest.cut_short == SHORT_OF_BYTES
        assert fleet.events("sealing")[0].time_s - began_s < (30 if spent == "all" else fleet.plan.align.expected_s)


def test_a_cell_that_cannot_pay_for_its_hand_over_costs_one_turn():
    with in_turns() as (fleet, _):
        members = run_to_turn(fleet, 1)
        run_to_turn(fleet, 2)
        for machine in (fleet.machines[site] for site in members):
            machine.incarnation.ask(lambda site: site.account.record(site.account.ledger.align_room, Purpose.UPKEEP))
            fleet.record(machine, "FAULT lost bytes")
        assert sealed(fleet).passes >= 2 * fleet.plan.align.sums.laps * fleet.plan.align.sums.turn_passes
        assert fleet.events("turn_skipped")


def test_a_member_with_an_empty_disk_finds_its_way_back_into_the_turn():
    with in_turns(passes=128) as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        run_to_pass(fleet, 1, members[0])
        trouble.crash(members[1], disk="empty")()
        run_to(fleet, "turn_over", members[0])
        assert fleet.events("turn", members[1])[-1].fields["number"] == 1
        assert len(fleet.events("turn", members[1])) == 2
        assert has_all_passes(fleet)


@pytest.mark.parametrize(
    ("when", "gives_up"),
    [
        ("in a hand-over", False),
        ("in a turn", False),
        ("while the cell is dark", False),
        ("while the cell is dark", True),
    ],
)
def test_an_order_closes_aligning_with_the_last_model(when, gives_up):
    with in_turns() as (fleet, trouble):
        members, turn_passes = run_to_turn(fleet, 1), fleet.plan.align.sums.turn_passes
        run_to_pass(fleet, 0 if when == "in a hand-over" else 3, members[0])
        for site in members if when == "while the cell is dark" else ():
            trouble.crash(site, power_loss=True)
        began_s = fleet.now_s
        give_order(fleet, 0, fleet.plan.cutoff_s, quick=True, gives_up=gives_up)
        assert sealed(fleet).passes - turn_passes in ((3, 4, 5) if when == "in a turn" else (0,))
        assert fleet.finals[0].manifest.cut_short == (GIVEN_UP if gives_up else ORDERED)
        patiences = 10 if when == "while the cell is dark" else 1
        began_s += REBOOT_S * (when == "while the cell is dark" and not gives_up)  # it may come back with its passes
        assert fleet.events("aligned")[0].time_s - began_s < patiences * fleet.plan.link.patience_s


@pytest.mark.parametrize(
    ("leaves", "returns", "ships"), [("early", False, False), ("early", True, True), ("last", False, True)]
)
def test_a_small_gain_does_not_ship_while_a_site_that_missed_the_passes_has_not_scored_it(leaves, returns, ships):
    with aligning(4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        run_to_pass(fleet, 2 if leaves == "early" else planned_passes(fleet) - 2)
        heal = trouble.isolate([3])
        run_to(fleet, "proposing")
        fleet.run_for(fleet.plan.merge.grace_s / 2 if returns else HOUR_S)
        heal()
        contributors(fleet)
        manifest = fleet.finals[0].manifest
        assert (bool(manifest.corrections), manifest.cut_short) == (ships, None if ships else UNCOVERED)


def test_a_cell_that_is_back_as_the_closing_begins_takes_part_in_it():
    with in_turns() as (fleet, trouble):
        run_to_turn(fleet, 0)
        heal = trouble.isolate(dark := fleet.topology.cells[2])
        assert fleet.run_until(lambda: any(len(each.fields["cells"]) > 1 for each in fleet.events("turn")), HOUR_S)
        heal()
        shapers = sealed(fleet).shaped_by
    assert f"site-{dark[0]}" in shapers
