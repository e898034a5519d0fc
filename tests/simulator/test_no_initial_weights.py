"""A site that cannot get the model that the run starts from has no average either, and so can judge nothing."""

import asyncio

from simulator.stand_ins import StandInLearner
from skerry.formats.status import Waiting
from skerry.merge.merge import Merge
from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from tests.simulator.given import sealing
from tests.simulator.telling import run_to


def test_the_seal_waits_for_it_no_longer_than_for_a_site_that_is_down(monkeypatch):
    initial, waiting = StandInLearner.initial, Merge.waiting

    copied = asyncio.Event()

    async def once_copied(learner):
        if learner._site == 3:
            await copied.wait()
        return await initial(learner)

    async def inherited(_):
        return dict.fromkeys(range(4), 1000)

    def as_the_daemon_says(merge):
        return [Waiting("its initial weights", ())] if merge._context.me == 3 else waiting(merge)

    monkeypatch.setattr(StandInLearner, "initial", once_copied)
    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    monkeypatch.setattr(Merge, "waiting", as_the_daemon_says)
    with sealing(4, 4, duration_s=900) as (fleet, trouble):
        fleet.loss, fleet.aligning_s = lambda passes: 0.9, lambda site: 60
        restart = trouble.crash(3)
        run_to(fleet, "averaged")
        restart()
        run_to(fleet, "sealed")
        overdue_s = fleet.now_s - fleet.plan.duration_s
        copied.set()
    assert overdue_s < LEAST_TRAINERS_S / 4
