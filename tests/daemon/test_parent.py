"""Neighbours pass on the model that a run starts from, as far as their budgets allow."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from simulator.plans import Setting
from skerry.daemon.parent import ParentModel
from skerry.fleet.bundle import file_digest
from skerry.merge.keeping.sender import billed_bytes

PART_BYTES = 1 << 20


@pytest.mark.parametrize("size_bytes", [1_540_000, PART_BYTES, 100])
@pytest.mark.parametrize("room_bytes", [800_000, 10**8])
def test_neighbours_that_cannot_spare_a_whole_part_send_the_parent_between_them(tmp_path, size_bytes, room_bytes):
    plan = Setting(4).plan()
    plan = replace(plan, merge=replace(plan.merge, batch_bytes=PART_BYTES))
    (original := tmp_path / "original").write_bytes(Random(0).randbytes(size_bytes))
    fetched, rooms = tmp_path / "fetched", [room_bytes] * 4

    async def try_ask(peer, request, *_):
        part = await site(peer).answer(0, request)
        rooms[peer] -= billed_bytes(plan, len(part or b""))
        return part

    def site(index):
        path = original if index else fetched
        bundle = SimpleNamespace(
            plan=plan,
            index=index,
            state_dir=tmp_path,
            salvaged_state_dir=None,
            settings=SimpleNamespace(parent=SimpleNamespace(digest=file_digest(original))),
            fetched_parent_path=fetched,
            find_parent=lambda: path if path.exists() else None,
        )
        meter = SimpleNamespace(affords=lambda amount, _, bulk: amount <= rooms[index])
        return ParentModel(bundle, SimpleNamespace(try_ask=try_ask), meter, Random(0), pytest.fail)

    (can_send := asyncio.Event()).set()
    asyncio.run(site(0).obtain(can_send))
    assert fetched.read_bytes() == original.read_bytes()
    assert min(rooms) >= 0
