"""A write that a full disk has put off never lands on top of a later one. Virtual time fixes who wakes first."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from simulator.disk import Platter, SimulatedDisk
from simulator.loop import Process, Timeline
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Background, Backoff

LONG_S = 1000


def run(scenario, pauses_s):
    """`pauses_s` gives the pause of each loop of retries, in the order in which they begin."""
    timeline, platter, pauses_s = Timeline(), Platter(), iter(pauses_s)
    process = Process(timeline)
    context = SimpleNamespace(patience_s=10, emit=lambda *_, **__: None, tasks=Background())
    context.disk_backoff = lambda _: Backoff(next(pauses_s), Random(0), growth=1)
    store = PieceStore(context, SimulatedDisk(platter, process, lambda: 0.01, lambda _: None))
    task = process.create_task(scenario(store, platter))
    timeline.run(10 * LONG_S)
    task.result()
    timeline.close()
    assert not store.failure
    return platter


@pytest.mark.parametrize("is_dropped", [False, True])
def test_the_look_for_room_brings_no_old_piece_back(is_dropped):
    async def scenario(store, platter):
        platter.full = True
        old = asyncio.create_task(store.put("states", {0: b"old"}))
        await asyncio.sleep(0.1)
        platter.full = False
        await old
        await (store.drop("states") if is_dropped else store.put("states", {0: b"new"}))

    assert run(scenario, [1, 100, 1]).values == ({} if is_dropped else {"states#0": b"new"})


def test_room_is_found_although_the_write_was_cancelled():
    async def scenario(store, platter):
        platter.full = True
        old = asyncio.create_task(store.put("states", {0: b"old"}))
        await asyncio.sleep(0.1)
        old.cancel()
        await asyncio.sleep(50)
        assert store.failure
        platter.full = False

    assert run(scenario, [1, 1]).values == {}


@pytest.mark.parametrize("seed", range(30))
def test_each_piece_only_ever_gets_newer_and_ends_as_its_last_put(seed):
    random, last = Random(seed), {}

    async def scenario(store, platter):
        puts = []
        for serial in range(40):
            platter.full = random.random() < 0.5
            pieces = dict.fromkeys(random.sample(range(4), random.randint(1, 2)), bytes([serial]))
            last.update({f"bars#{piece}": value for piece, value in pieces.items()})
            puts.append(asyncio.create_task(store.put("bars", pieces)))
            await asyncio.sleep(random.choice([0, 0.005, 1, 5]))
        platter.full = False
        await asyncio.gather(*puts)

    platter = run(scenario, (random.uniform(0.1, 30) for _ in range(1000)))
    assert platter.values == last
    for key in last:
        written = [entries[key] for _, entries in platter.history if key in entries]
        assert written == sorted(written)
