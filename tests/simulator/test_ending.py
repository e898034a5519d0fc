"""No timer, count of tries or single site ends aligning without the passes that were made."""

from functools import partial

import pytest

from simulator import healing, scenario, weather
from simulator.broken import Broken
from simulator.checks import Checks
from simulator.desk import StandInDesk
from simulator.fleet import simulate
from simulator.healing import shipped_passes
from simulator.orders import give_order
from simulator.plans import HOUR_S, Setting, planned_passes
from simulator.visit_checks import mean_steps
from skerry.formats.align import GIVEN_UP, Outcome, TurnReport
from skerry.formats.messages import ORDERER, Finish
from skerry.merge.align.stage import Align
from skerry.merge.align.visits.course import NO_RESULT
from tests.simulator.telling import DAY_S, SEATINGS, run_to, status, story

KINDS = pytest.mark.parametrize(("whole", "cells"), [(True, 2), (False, 1), (False, 3)])


def fleet_of(whole, cells, size=4, **setting):
    passes = {"turns": "whole", "passes": 8, "parts": 3} if whole else {"passes": 32}
    return story(cells * size, cell_size=size, steps=4, coarse=True, duration_s=6 * HOUR_S, **passes | setting)


def make_passes(fleet, count):
    run_to(fleet, "aligning")
    while fleet.annals.most_passes < count:
        fleet.run_for(0.1)
        assert fleet.now_s < DAY_S


def order(fleet, site=0):
    give_order(fleet, site, fleet.cutoff_s, quick=True)


def shipped(fleet):
    assert fleet.finish(DAY_S)
    return shipped_passes(fleet)


def waits(fleet):
    return {each.what for machine in fleet.running() for each in status(fleet, machine.site).waiting}


@KINDS
@pytest.mark.parametrize("fault", ["fails", "hangs"])
def test_an_order_waits_by_name_for_a_trainer_to_write_the_passes(whole, cells, fault):
    with fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 5)
        heal = trouble.upset_trainers(range(4 * cells), fault)
        order(fleet)
        fleet.run_for(HOUR_S)
        assert "trainers that can write the result of the passes" in waits(fleet)
        heal()
        assert shipped(fleet) >= 5


@KINDS
def test_an_order_to_give_up_ends_a_run_whose_trainers_are_gone_for_good(whole, cells):
    with pytest.raises(Broken, match="none was judged"), fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 5)
        trouble.upset_trainers(range(4 * cells), "fails")
        order(fleet)
        fleet.run_for(600)
        give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert fleet.finish(600)
    manifest = fleet.finals[0].manifest
    assert (manifest.cut_short, manifest.is_unjudged, manifest.corrections) == (GIVEN_UP, True, ())


@KINDS
@pytest.mark.parametrize("fault", ["fails", "bad batches"])
@pytest.mark.parametrize("passes", [0, 5])
def test_the_passes_go_on_once_all_trainers_work_again(whole, cells, fault, passes):
    with fleet_of(whole, cells, spare_models=3) as (fleet, trouble):
        make_passes(fleet, passes)
        heal = trouble.upset_trainers(range(4 * cells), fault)
        fleet.run_for(600)
        assert "trainers that can go on with the passes" in waits(fleet)
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


@pytest.mark.parametrize("passes", [0, 3])
def test_a_site_tells_finish_at_once_that_its_whole_passes_lack_a_trainer(passes):
    def lacking():
        async def ask(machine):
            replies.append(await machine.incarnation.site._router.answer(ORDERER, Finish(None)))

        replies = []
        for machine in fleet.running():
            machine.incarnation.process.create_task(ask(machine))
        fleet.run_for(0.01)
        assert len(replies) == 8
        return {reply.lacks_trainer for reply in replies}

    with fleet_of(True, 2) as (fleet, trouble):
        if passes:
            make_passes(fleet, passes)
            assert lacking() == {False}
        else:
            run_to(fleet, "frozen")
        heal = trouble.upset_trainers(range(8), "fails")
        fleet.run_for(0.01)
        assert lacking() == {True}
        heal()
        assert shipped(fleet) >= 3


def test_a_cell_whose_trainers_are_gone_for_good_hands_its_turns_on():
    with fleet_of(False, 3) as (fleet, trouble):
        make_passes(fleet, 5)
        trouble.upset_trainers(fleet.plan.cells[0], "fails")
        run_to(fleet, "aligned")
        assert fleet.now_s < fleet.plan.duration_s
        assert shipped(fleet) > planned_passes(fleet.plan) / 2


@pytest.mark.parametrize("fault", ["fails", "hangs"])
@pytest.mark.parametrize("seat", range(4))
def test_any_one_site_with_a_trainer_writes_the_result(fault, seat):
    with fleet_of(True, 4) as (fleet, trouble):
        make_passes(fleet, 5)
        heal = trouble.upset_trainers(set(range(16)) - {fleet.plan.cells[3][seat]}, fault)
        order(fleet)
        assert fleet.run_until(lambda: fleet.events("aligned"), 120)
        heal()
        assert shipped(fleet) >= 5


def test_a_trainer_that_is_back_after_hours_writes_the_result_at_once():
    with fleet_of(True, 3) as (fleet, trouble):
        make_passes(fleet, 5)
        heals = [trouble.upset_trainers([site], "fails") for site in range(12)]
        order(fleet)
        fleet.run_for(10 * HOUR_S)
        heals[7]()
        assert fleet.run_until(lambda: fleet.events("aligned"), 300)
        for heal in heals:
            heal()
        assert shipped(fleet) >= 5


def test_an_order_in_a_split_keeps_the_whole_passes():
    with fleet_of(True, 2) as (fleet, trouble):
        make_passes(fleet, 6)
        heal = trouble.isolate(fleet.plan.cells[0])
        for cell in fleet.plan.cells:
            order(fleet, cell[0])
        fleet.run_for(3 * HOUR_S)
        assert "a majority of the cells" in waits(fleet)
        heal()
        assert shipped(fleet) >= 5


@pytest.mark.parametrize("whole", [True, False])
def test_an_order_to_a_cell_that_is_cut_off_from_the_start_drops_no_passes_of_the_others(whole):
    with fleet_of(whole, 3) as (fleet, trouble):
        run_to(fleet, "cutoff")
        revive = trouble.upset_trainers(first := fleet.plan.cells[0], "fails")
        assert fleet.run_until(lambda: len(fleet.events("aligning")) == 12, DAY_S)
        heal = trouble.isolate(first)
        fleet.run_for(1)
        for site in first:
            fleet.machines[site].incarnation.ask(lambda each: each.align.close())
        revive()
        make_passes(fleet, 12)
        heal()
        assert shipped(fleet) >= 11


@pytest.mark.parametrize(
    ("cells", "size", "dead"),
    [(2, 7, lambda cells: [*cells[0][:3], *cells[1][3:6]]), (7, 4, lambda cells: sum(cells[:3], ()))],
)
def test_any_live_site_of_another_cell_may_keep_the_result(cells, size, dead):
    with fleet_of(True, cells, size) as (fleet, trouble):
        make_passes(fleet, 8)
        starts = [trouble.crash(site, power_loss=True) for site in dead(fleet.plan.cells)]
        make_passes(fleet, 10)
        order(fleet, fleet.running()[0].site)
        assert fleet.run_until(lambda: fleet.events("visits_over"), 600)
        for start in starts:
            start()
        assert shipped(fleet) >= 9


def test_a_writer_that_was_away_goes_on_from_the_newest_views_and_claims_no_more():
    with fleet_of(True, 2, 9, passes=12, parts=1) as (fleet, trouble):
        make_passes(fleet, 3)
        heals = [trouble.pause(cell[-1]) for cell in fleet.plan.cells]
        make_passes(fleet, 16)
        others = [site for cell in fleet.plan.cells for site in cell[:-1]]
        revive = trouble.upset_trainers(others, "fails")
        fleet.run_for(60)
        for site in others:
            fleet.machines[site].piece_db.write(fleet.now_s, {"part-states#0": None})
        order(fleet)
        fleet.run_for(60)
        for heal in heals:
            heal()
        run_to(fleet, "aligned")
        revive()
        assert shipped(fleet) == mean_steps(fleet, fleet.finals[0].manifest) >= 13


@pytest.mark.parametrize("silent", [2, 4])
def test_a_silent_cell_does_not_hold_up_every_lap(silent):
    with fleet_of(True, 3, passes=24, rate_bytes_s=5e6, round_trip_s=0.01) as (fleet, trouble):
        make_passes(fleet, 2)
        began_s = fleet.now_s
        make_passes(fleet, 6)
        calm_s = (fleet.now_s - began_s) / 4
        heals = [trouble.pause(site) for site in fleet.plan.cells[1][:silent]]
        make_passes(fleet, 10)
        began_s = fleet.now_s
        make_passes(fleet, 20)
        assert fleet.now_s - began_s < 1.5 * 10 * calm_s
        for heal in heals:
            heal()
        assert shipped(fleet) >= planned_passes(fleet.plan)


def test_weights_that_most_of_a_cell_finds_not_finite_end_the_passes_and_say_so(monkeypatch):
    async def correction(*_):
        raise ValueError

    monkeypatch.setattr(StandInDesk, "correction", correction)
    with pytest.raises(Broken, match="none was judged"), fleet_of(True, 2) as (fleet, _):
        fleet.record(fleet.machines[0], "FAULT diverging")
    assert fleet.finals[0].manifest.cut_short == NO_RESULT


def test_a_site_whose_link_is_planned_to_be_slow_loses_no_step_and_judges():
    link = {"rate_bytes_s": 125_000, "round_trip_s": 0.6, "packet_overhead_bytes": 60, "duration_s": 3 * HOUR_S}
    setting = Setting(12, 5, budget_models=8, steps=4, passes=4, turns="whole", poor_sites=1, coarse=True, **link)
    with simulate(setting.plan(), 2, parts=6) as fleet:
        checks = Checks(fleet)
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        checks.safety(harmed=set())


def test_the_manifest_names_the_pass_that_a_closing_has_gone_back_to(monkeypatch):
    monkeypatch.setattr("simulator.aligner.TurnReport", partial(TurnReport, undone=20))
    with fleet_of(False, 1) as (fleet, _):
        assert (shipped(fleet), fleet.finals[0].manifest.corrections[0].passes) == (12, 32)


def test_a_site_that_was_only_in_the_passes_that_a_closing_has_undone_has_not_shaped_it(monkeypatch):
    monkeypatch.setattr("simulator.aligner.TurnReport", partial(TurnReport, undone=28))
    with fleet_of(False, 1, 5) as (fleet, trouble):
        run_to(fleet, "manifest")
        heal = trouble.upset_trainers([0], "bad batches")
        make_passes(fleet, 6)
        heal()
        assert shipped(fleet) == status(fleet, 1).align.best_pass == 4
        assert max(fleet.machines[1].incarnation.learner.heard) == 5
        assert "site-0" not in fleet.finals[0].manifest.corrections[0].shaped_by


def test_an_order_keeps_the_first_turn_of_a_cell_that_is_cut_off():
    with fleet_of(False, 3) as (fleet, trouble):
        make_passes(fleet, 5)
        fleet.timeline.after(600, trouble.isolate(fleet.plan.cells[0]))
        order(fleet, fleet.plan.cells[1][0])
        assert shipped(fleet) >= 5


def test_passes_that_learn_nothing_are_named_in_the_status_and_in_the_seal(monkeypatch):
    def told(desk, steering, original=StandInDesk.told):
        return original(desk, steering)._replace(is_idle=fleet.annals.most_passes >= 2)

    monkeypatch.setattr(StandInDesk, "told", told)
    with fleet_of(True, 2) as (fleet, _):
        make_passes(fleet, 6)
        assert status(fleet, 0).align.is_idle
        order(fleet, 0)
        assert shipped(fleet) and fleet.finals[0].manifest.is_idle


def test_every_site_reports_a_retreat_once(monkeypatch):
    def told(desk, steering, original=StandInDesk.told):
        return original(desk, steering)._replace(retreats=int(fleet.annals.most_passes >= 2))

    monkeypatch.setattr(StandInDesk, "told", told)
    with fleet_of(True, 2) as (fleet, _):
        make_passes(fleet, 6)
        assert status(fleet, 0).align.retreats == 1
        assert sorted(event.site for event in fleet.events("passes_retreated")) == list(range(8))


@KINDS
def test_the_checks_take_no_reason_for_passes_that_were_never_judged(monkeypatch, whole, cells):
    monkeypatch.setattr("skerry.merge.align.turns.steering.outcome_of", lambda *_: Outcome(cut_short="a reason"))
    with pytest.raises(Broken, match="none was judged"), fleet_of(whole, cells) as (fleet, _):
        fleet.record(fleet.machines[0], "FAULT planted")


@KINDS
def test_the_checks_notice_a_wait_without_a_name(monkeypatch, whole, cells):
    monkeypatch.setattr(Align, "waiting", lambda _: [])
    with pytest.raises(Broken, match="no site names a wait"), fleet_of(whole, cells) as (fleet, trouble):
        make_passes(fleet, 5)
        fleet.timeline.after(HOUR_S, trouble.upset_trainers(range(4 * cells), "fails"))


@pytest.mark.parametrize("whole", [True, False])
@pytest.mark.parametrize("seed", range(12))
def test_a_fault_that_heals_costs_no_passes(whole, seed):
    assert not healing.run_seed(seed, whole=whole)[0].broken


@SEATINGS
def test_a_holder_that_pauses_briefly_while_it_sends_a_large_state_loses_no_step(is_standing):
    with fleet_of(True, 2, parts=1, is_standing=is_standing) as (fleet, trouble):
        make_passes(fleet, 4)
        fleet.run_for(5)
        fleet.timeline.after(6, trouble.pause(fleet.events("visit_stepped")[-1].site))
        make_passes(fleet, 6)
        numbers = [event.fields["number"] for event in fleet.events("visit_stepped")]
        assert (sorted(set(numbers)) if is_standing else numbers) == [1, 2, 3, 4, 5, 6]  # a standby may repeat one


def test_an_owner_without_a_standby_that_pauses_briefly_is_not_replaced():
    with fleet_of(True, 2, parts=1, spare_models=3, is_standing=False) as (fleet, trouble):
        make_passes(fleet, 4)
        fleet.run_for(15)
        owner = next(event.site for event in reversed(fleet.events("visit")) if event.fields["owned"])
        fleet.timeline.after(12, trouble.pause(owner))
        make_passes(fleet, 6)
        assert len(fleet.events("visit_followed")) == 6


def test_a_long_outage_of_all_sites_loses_no_step():
    with fleet_of(True, 3, parts=1, spare_models=3) as (fleet, trouble):
        make_passes(fleet, 6)
        fleet.run_for(15)
        fleet.timeline.after(1200, healing.FAULTS["offline"](trouble, range(12)))
        fleet.run_for(1000)
        order(fleet)
        assert shipped(fleet) >= 6


def test_churn_leaves_a_short_run_most_of_its_whole_passes():
    assert not weather.run_seed(94000022, whole=True)[0].broken


def test_churn_leaves_a_model_of_one_part_most_of_its_whole_passes():
    assert not weather.run_seed(33001006, whole=True)[0].broken


def test_a_cell_that_is_skipped_and_comes_back_costs_no_sketched_passes():
    assert not healing.run_seed(110)[0].broken


def test_a_disk_that_was_full_in_a_handover_does_not_make_the_sites_link_slow():
    assert not healing.run_seed(33000423)[0].broken


def test_a_site_that_the_seal_overtakes_still_logs_the_end_of_the_passes():
    with fleet_of(True, 2) as (fleet, trouble):
        make_passes(fleet, planned_passes(fleet.plan) - 2)
        resume = trouble.pause(3)
        assert fleet.run_until(lambda: fleet.events("sealed"), DAY_S)
        resume()
        run_to(fleet, "finished", site=3)
        (event,) = fleet.events("aligned", 3)
        assert event.fields["passes"] >= shipped(fleet) > 0


def test_a_hand_over_goes_through_a_third_cell_if_two_cannot_reach_each_other():
    with fleet_of(False, 3, spare_models=3) as (fleet, trouble):
        while not any(event.fields["number"] == 1 for event in fleet.events("first_pass")):
            fleet.run_for(1)
        heal = trouble.isolate(fleet.topology.cells[1], fleet.topology.cells[2])
        fleet.run_until(lambda: any(event.fields["number"] == 3 for event in fleet.events("first_pass")), DAY_S)
        turns = {event.fields["number"]: event.fields["cells"] for event in fleet.events("turn")}
        assert not fleet.events("turn_skipped") and turns[2] == (2,)
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 3


@pytest.mark.parametrize(("whole", "cells"), [(True, 3), (False, 1), (False, 3)])
@pytest.mark.parametrize("is_writer_lost", [False, True])
def test_passes_outlast_the_rot_of_every_disk_that_has_their_result(whole, cells, is_writer_lost):
    with fleet_of(whole, cells, size=5) as (fleet, trouble):
        run_to(fleet, "aligned")
        for machine in fleet.machines:
            trouble.rot_pieces(machine.site, 1.0)
        if is_writer_lost:
            trouble.crash(fleet.events("result_written" if whole else "handed_over")[-1].site)()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1


def test_so_they_do_in_the_seed_that_showed_it():
    assert not scenario.run_seed(44002651, small=True)[0].broken
