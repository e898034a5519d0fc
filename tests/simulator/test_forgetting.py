"""What a restart can forget of the bytes that a site has sent. The story's checker holds that to the margin."""

import pytest

from simulator.checks import Checks
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting
from skerry.budget.meter import Purpose
from skerry.formats.status import Waiting
from tests.simulator.telling import DAY_S, contributors, run_to, status, story
from tests.simulator.test_running_low import spend


@pytest.mark.parametrize("sound_s", [0, 60])
def test_a_site_whose_disk_stays_full_through_restarts_answers_no_call_that_it_cannot_count(sound_s):
    with simulate(Setting(7, packet_overhead_bytes=60, linger_s=10 * DAY_S).plan(), seed=1) as fleet:
        checks, trouble = Checks(fleet), Trouble(fleet)
        fleet.run_for(sound_s)
        restart = trouble.crash(0)
        make_room = trouble.fill_disk(0)
        for _ in range(6):
            restart()
            fleet.run_for(HOUR_S)
            waiting = status(fleet, 0).waiting
            restart = trouble.crash(0)
        make_room()
        restart()
        assert fleet.finish(within_s=DAY_S)
        checks.safety(trouble.harmed)
        assert waiting == (Waiting("its own disk, to count what it sends", ()),)


def test_a_site_that_went_silent_on_a_full_disk_takes_part_once_there_is_room():
    with simulate(Setting(7, linger_s=10 * DAY_S).plan(), seed=1) as fleet:
        checks, trouble = Checks(fleet), Trouble(fleet)
        make_room = trouble.fill_disk(0)
        fleet.run_for(600)
        assert not fleet.network.sent_bytes[0].total()
        make_room()
        assert fleet.finish(within_s=DAY_S)
        checks.safety(trouble.harmed)
        assert len(fleet.finals[0].manifest.contributors) == 7


def test_a_large_budget_pays_for_many_wipes_of_a_spent_site_and_for_the_checks_that_it_has_forgotten():
    with simulate(Setting(4, budget_models=30).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.network.sent_bytes[0][Purpose.UPKEEP] += 8 * 3 * 6000  # eight runs of `doctor`, with three peers
        fleet.run_for(10)
        spend(fleet, 0, leaving_bytes=0)
        for _ in range(64):
            trouble.crash(0, disk="empty")()
            fleet.run_for(30)
        assert fleet.network.sent_bytes[0].total() <= fleet.plan.sites[0].budget_bytes


def test_a_site_that_has_spent_alignings_bytes_gets_no_new_overdraft_on_the_seals_at_each_restart():
    with story(4, passes=24, packet_overhead_bytes=60, round_trip_s=0.05) as (fleet, trouble):
        run_to(fleet, "averaged", site=0)
        fleet.run_for(3)
        incarnation = fleet.machines[0].incarnation
        amount = incarnation.site.account.ledger.bulk_room - fleet.plan.budget.seal_bytes
        fleet.network.sent_bytes[0][Purpose.UPKEEP] += amount
        incarnation.ask(lambda site: site.account.record(amount, Purpose.UPKEEP))
        fleet.run_for(1)
        for _ in range(5):
            trouble.crash(0)()
            fleet.run_for(12)
        assert contributors(fleet) == set(range(4))
