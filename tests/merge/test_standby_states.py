"""An owner's and a standby's states, with steps that only append their totals."""

import asyncio

import pytest

from skerry.formats.visit_messages import Fetch, Wanted
from skerry.merge.align.visits.states import DRIFTING_STEPS, TOTALS_KEPT, Dated, States, Step

BULK = bytes(1000)


class Site:
    """It stands in for its own store, desk and calls. `quirk` is what its processor adds to a step."""

    def __init__(self, peer=None, quirk=b""):
        self.states, self._peer, self._quirk, self.received = States(self, self, self), peer, quirk, []

    async def get(self, series, pieces):
        return {}

    async def step(self, part, state, total):
        return (state or BULK) + total + self._quirk

    async def fetch(self, site, request, size_bytes, away_s):
        found = await self._peer.states.answer(request)
        self.received.append(sum(map(len, found or ())))
        return found

    async def held(self):
        return (await self.states.get([0]))[0]

    async def make_step(self, number, total):
        _, before = await self.held()
        after = before.stepped(await self.step(0, before.message, total), total, [number], is_finishing=False)
        self.states.put(0, Dated(number, after), [Step(before.lineage, total)])

    async def copy_step(self, number):
        return await self.states.copy(0, Fetch(Wanted.STEP, number, which=(0,)), 0)


@pytest.mark.parametrize("missed", range(TOTALS_KEPT + 2))
def test_a_standby_is_sent_only_totals_unless_it_has_missed_more_than_are_kept(missed):
    async def scenario():
        standby = Site(owner := Site())
        for number in range(1, 4 + missed):
            await owner.make_step(number, b"%d" % number)
            if number in (1, 2, 3 + missed):
                assert await standby.copy_step(number)
        assert await standby.held() == await owner.held()
        assert (standby.received[-1] > len(BULK)) == (missed >= TOTALS_KEPT)
        assert not await standby.copy_step(4 + missed)

    asyncio.run(scenario())


def test_a_rival_state_gives_way_to_the_next_step():
    async def scenario():
        standby = Site(owner := Site())
        await owner.make_step(1, b"one")
        await standby.make_step(1, b"other")
        await owner.make_step(2, b"two")
        assert await standby.copy_step(2)
        assert await standby.held() == await owner.held()

    asyncio.run(scenario())


def test_a_step_that_a_later_visit_has_overtaken_replaces_nothing():
    async def scenario():
        standby, may_step = Site(owner := Site()), asyncio.Event()

        async def step(*given):
            await may_step.wait()
            return await owner.step(*given)

        standby.step = step
        late = asyncio.create_task(standby.make_step(1, b"other"))
        await asyncio.sleep(0)
        for number in range(1, TOTALS_KEPT + 2):
            await owner.make_step(number, b"+")
        assert await standby.copy_step(TOTALS_KEPT + 1)
        may_step.set()
        await late
        assert await standby.held() == await owner.held()

    asyncio.run(scenario())


def test_a_standby_whose_processor_rounds_otherwise_drifts_for_only_so_many_steps():
    async def scenario():
        standby = Site(owner := Site(), quirk=b"!")
        for number in range(1, 3 * DRIFTING_STEPS):
            await owner.make_step(number, b"+")
            await standby.copy_step(number)
            assert (await standby.held()).state.message.count(b"!") <= DRIFTING_STEPS
        assert sum(size > len(BULK) for size in standby.received) == 2

    asyncio.run(scenario())
