"""`skerry pause` and `skerry resume`. Every story also passes the checks of the promises."""

import pytest

from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.orders import give, pause, resume
from simulator.plans import HOUR_S, Setting, planned_passes
from skerry.cell.order_log import OrderLog
from skerry.formats.orders import Pause, Resume
from tests.simulator.telling import DAY_S, contributors, status, story

KINDS = {
    "sketched": {"cell_size": 5, "passes": 16},
    "whole": {"cell_size": 5, "turns": "whole", "passes": 8, "steps": 8, "duration_s": 3 * HOUR_S},
}


def sent_bytes(fleet):
    return sum(sent.total() for sent in fleet.network.sent_bytes)


def clocks_s(fleet):
    return [status(fleet, machine.site).elapsed_s for machine in fleet.running()]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("moment", ["caught_up", "cutoff", "stored", "averaged", "mid-passes", "aligned"])
def test_a_day_of_pause_sends_nothing_and_costs_nothing(kind, moment):
    with story(10, **KINDS[kind]) as (twin, _):
        pass
    with story(10, **KINDS[kind]) as (fleet, _):
        patience_s = fleet.plan.link.patience_s
        at_s = (twin.events("averaged")[0].time_s + twin.events("aligned")[0].time_s) / 2
        at_s = fleet.plan.cutoff_s if moment == "cutoff" else at_s if moment == "mid-passes" else None
        fleet.run_for(max(0, (at_s or twin.events(moment)[0].time_s) - patience_s - 0.5 - fleet.now_s))
        paused = pause(fleet, [3])
        fleet.run_for(20 * patience_s)
        before = sent_bytes(fleet), len(fleet.history), clocks_s(fleet)
        assert all(status(fleet, site).is_paused for site in range(10))
        fleet.run_for(DAY_S)
        assert (sent_bytes(fleet), len(fleet.history), pytest.approx(clocks_s(fleet), abs=0.01)) == before
        resume(fleet, [7], paused)
        assert contributors(fleet) == set(range(10))
        manifest = fleet.finals[0].manifest
        assert not manifest.cut_short and manifest.corrections[0].passes >= planned_passes(fleet.plan)
        late_s = fleet.terms.elapsed_s(fleet.events("finished")[-1].time_s) - twin.events("finished")[-1].time_s
        assert late_s < 4 * patience_s and sent_bytes(fleet) < 1.03 * sent_bytes(twin)


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
@pytest.mark.parametrize("back", ["in the pause", "after it"])
def test_a_site_that_missed_the_orders_comes_back_on_the_same_clock(disk, back):
    with story() as (fleet, trouble):
        fleet.run_for(100)
        start = trouble.crash(2, power_loss=True, disk=disk)
        paused = pause(fleet, [0])
        fleet.run_for(DAY_S)
        if back == "in the pause":
            start()
            fleet.run_for(HOUR_S)
            assert status(fleet, 2).is_paused
        resume(fleet, [5], paused)
        fleet.run_for(100)
        start()
        fleet.run_for(200)
        assert clocks_s(fleet) == pytest.approx([fleet.terms.elapsed_s(fleet.now_s)] * 8, abs=1)
        assert not fleet.events("frozen") and 2 in contributors(fleet)


def test_a_fleet_that_restarts_in_a_pause_without_one_site_resumes():
    with story() as (fleet, trouble):
        paused = pause(fleet, [0])
        fleet.run_for(HOUR_S)
        starts = [trouble.crash(site, power_loss=True) for site in range(8)]
        for start in starts[1:]:
            fleet.run_for(HOUR_S)
            start()
        fleet.run_for(HOUR_S)
        assert all(status(fleet, site).is_paused for site in range(1, 8)) and not fleet.events("frozen")
        resume(fleet, [4], paused)
        fleet.run_for(200)
        starts[0]()
        assert contributors(fleet) == set(range(8))


def test_a_site_that_is_cut_off_when_the_pause_ends_hears_of_that_later():
    with story() as (fleet, trouble):
        paused = pause(fleet, [0])
        fleet.run_for(HOUR_S)
        heal = trouble.isolate([6])
        resume(fleet, [0], paused)
        fleet.run_for(300)
        assert status(fleet, 6).is_paused and not status(fleet, 5).is_paused
        heal()
        assert 6 in contributors(fleet)


def test_a_site_that_never_hears_of_the_end_of_a_pause_gets_the_model_from_those_that_have_finished(monkeypatch):
    """Sites that have gone on to their next run hand out no orders."""
    with simulate(Setting(8, linger_s=10 * DAY_S).plan(), seed=1) as fleet:
        fleet.run_for(60)
        paused = pause(fleet, [0])
        fleet.run_for(HOUR_S)
        start = Trouble(fleet).crash(6)
        resume(fleet, [0], paused)
        assert fleet.run_until(lambda: len(fleet.events("finished")) == 7, DAY_S)
        monkeypatch.setattr(OrderLog, "beyond", lambda *_: ())
        start()
        assert fleet.run_until(lambda: fleet.events("finished", 6), HOUR_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="on waking, it passes the cutoff before it asks a peer")
def test_a_site_that_was_suspended_until_late_in_a_pause_trains_on_after_it():
    with story() as (fleet, trouble):
        fleet.run_for(100)
        wake = trouble.pause(2)
        paused = pause(fleet, [0])
        fleet.run_for(DAY_S)
        wake()
        fleet.run_for(HOUR_S)
        resume(fleet, [5], paused)
        fleet.run_for(100)
        assert [status(fleet, site).phase for site in (0, 2)] == ["training", "training"]


def test_orders_count_once_in_any_sequence():
    with story() as (fleet, trouble):
        first, other, second = Pause(0, 100), Pause(0, 130), Pause(1, 1000)
        fleet.run_for(2000 - fleet.now_s)
        deeds = [Resume(second, 1500), other, Resume(other, 600), first, Resume(first, 700), second]
        for site, deed in enumerate(deeds * 2):
            give(fleet, site % 8, deed)
            give(fleet, site % 8, Pause(2, 1600), forged=True)
            fleet.run_for(1)
        trouble.crash(1, disk="old")()
        fleet.run_for(200)
        assert clocks_s(fleet) == pytest.approx([fleet.now_s - 1000] * 8, abs=1)
