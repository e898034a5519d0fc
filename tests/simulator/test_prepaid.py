"""What a finished site sets aside, so that it can serve the result alone."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting
from simulator.stand_ins import SizeOnlyCodec, StandInLearner
from skerry.budget.meter import Purpose
from tests.simulator.telling import DAY_S, run_to, status, story
from tests.simulator.test_running_low import SMALL


def test_once_the_fleet_has_left_any_one_site_can_serve_both_files_of_a_small_model():
    with story(4, passes=None, linger_s=600, **SMALL) as (fleet, _):
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 4, within_s=DAY_S)
        assert fleet.finals[0].manifest.corrections
        assert all(
            fleet.events("prepaid", site)[-1].fields["bytes"] >= fleet.plan.budget.seal_bytes for site in range(4)
        )


class UnevenCodec(SizeOnlyCodec):
    """Its finished sum is larger than planned by as much as uneven weights can add."""

    def add_sums(self, piece, sums, total_weight):
        return bytes(round(self._total_bytes + self.sizes.uneven_bytes() / self.pieces))


def test_aligning_leaves_a_lone_site_the_bytes_for_a_sum_that_uneven_weights_have_made_larger():
    plan = Setting(5, passes=16, precision=4.0, linger_s=10 * DAY_S).plan()
    plan = replace(plan, budget=replace(plan.budget, observer_bytes=20_000))
    with simulate(plan, seed=1, codec_type=UnevenCodec) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(10)
        return_late = trouble.crash(4)
        run_to(fleet, "sealing", site=0)
        ledger = fleet.machines[0].incarnation.site.account.ledger
        ledger.charge(ledger.align_room, Purpose.PASSES)
        run_to(fleet, "prepaid", site=0)
        for site in 1, 2, 3:
            trouble.crash(site)
        return_late()
        assert fleet.run_until(lambda: fleet.events("finished", 4), within_s=HOUR_S)


def test_a_site_that_finishes_half_a_minute_after_its_cell_can_serve_the_result_alone(monkeypatch):
    async def late(learner, state, manifest, publish=StandInLearner.publish):
        await asyncio.sleep(30 if learner._site == 0 else 0)
        await publish(learner, state, manifest)

    monkeypatch.setattr(StandInLearner, "publish", late)
    with story(4, passes=None, linger_s=600, **SMALL) as (fleet, _):
        run_to(fleet, "exited", site=0)
        assert fleet.events("prepaid", 0)[-1].fields["bytes"] >= fleet.plan.budget.seal_bytes


@pytest.mark.parametrize("server", [1, 4])
def test_a_site_that_finished_without_a_quorum_serves_a_latecomer(server):
    with simulate(Setting(6, linger_s=10 * DAY_S, passes=None).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(10)
        start_late, start_later = trouble.crash(4), trouble.crash(5)
        run_to(fleet, "prepaid", site=0)
        fleet.run_for(60)
        for site in range(1, 4):
            trouble.crash(site)
        start_late()
        run_to(fleet, "finished", site=4)
        for site in (0, 4):
            trouble.crash(site)
        fleet.start(fleet.machines[server])
        start_later()
        fleet.run_for(DAY_S)
        assert status(fleet, 5).model_digest


def test_what_it_served_alone_is_counted_even_if_it_then_loses_its_disk():
    with simulate(Setting(6, linger_s=10 * DAY_S, **SMALL).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(60)
        start_late, start_later = trouble.crash(4), trouble.crash(5)
        run_to(fleet, "prepaid", site=0)
        starts = [trouble.crash(site) for site in range(1, 4)]
        start_late()
        run_to(fleet, "finished", site=4)
        starts.append(trouble.crash(0))
        start_later()
        run_to(fleet, "finished", site=5)
        for start in (trouble.crash(4, disk="empty"), *starts):
            start()
        fleet.run_for(HOUR_S)
        assert status(fleet, 4).bytes_spent >= fleet.network.sent_bytes[4].total()
