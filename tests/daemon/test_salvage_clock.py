"""Which clock a real site follows when it starts after its cutoff, before any trainer has reported."""

import asyncio
import time
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from skerry.daemon.daemon import Daemon
from skerry.fleet.bundle import Bundle
from skerry.waiting import now
from tests.trainer.sites import running_fleet

BEHIND_S = 40


@pytest.mark.parametrize(("salvages", "error_s"), [("stuck", 0), (None, BEHIND_S)])
def test_only_a_site_that_could_still_train_waits_for_the_slowest_clock(tmp_path, salvages, error_s):
    bundle = running_fleet(tmp_path, 4, training_s=5, steps=5, start_in_s=2)[0].bundle
    bundle = Bundle(bundle.path, replace(bundle.settings, salvages=salvages), bundle.plan)

    async def follow():
        with bundle.occupy(), ExitStack() as stack:
            clock = Daemon(bundle, stack, lambda: time.time() + 10, None).site.clock
            right_s = clock.wall_clock() - now()
            clock.set([right_s, right_s, right_s - BEHIND_S])
            return clock.error_s()

    assert asyncio.run(follow()) == pytest.approx(error_s, abs=5)
