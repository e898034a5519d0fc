"""Neighbours pass on the model that a run starts from, as far as their budgets allow."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from simulator.plans import Setting
from skerry.budget.meter import Purpose
from skerry.daemon.inspection import PULSE, pulse
from skerry.daemon.parent import ParentModel
from skerry.fleet.bundle import file_digest
from skerry.merge.keeping.sender import billed_bytes

PART_BYTES = 1 << 20


def pass_round(
    folder, size_bytes, holders, gossip_bytes, align_bytes=0, sites=4, part_bytes=PART_BYTES, averaged=(), **link
):
    """Which sites have the parent in the end, and what each has left of gossip's bytes."""
    plan = Setting(sites).plan()
    linked = tuple(replace(site, **link) for site in plan.sites)
    plan = replace(plan, sites=linked, merge=replace(plan.merge, batch_bytes=part_bytes))
    content, rooms = Random(0).randbytes(size_bytes), [gossip_bytes] * sites
    paths = [folder / str(index) for index in range(sites)]
    for holder in holders:
        paths[holder].write_bytes(content)

    def give_up(problem):
        raise LookupError(problem)

    def site(index):
        async def try_ask(peer, request, *_):
            if request == PULSE:
                return pulse(parent=await models[peer].stock(index))
            part = await models[peer].answer(index, request)
            if isinstance(part, bytes):
                await asyncio.sleep(0.002)
                rooms[peer] -= billed_bytes(plan, len(part))
            return part

        def affords(amount, purpose, bulk):
            return amount <= rooms[index] + (purpose is not Purpose.GOSSIP) * align_bytes

        bundle = SimpleNamespace(
            plan=plan,
            index=index,
            state_dir=folder,
            salvaged_state_dir=None,
            holds_earlier_run=False,
            settings=SimpleNamespace(
                parent=SimpleNamespace(digest=file_digest(paths[holders[0]]), size_bytes=size_bytes)
            ),
            fetched_parent_path=paths[index],
            find_parent=lambda: paths[index] if paths[index].exists() else None,
        )
        peers, meter = SimpleNamespace(try_ask=try_ask, directory=plan.sites), SimpleNamespace(affords=affords)
        return ParentModel(bundle, peers, meter, Random(index), give_up, asyncio.Event(), lambda peer: peer in averaged)

    async def all_at_once():
        (can_send := asyncio.Event()).set()
        ends = await asyncio.gather(*(model.obtain(can_send) for model in models), return_exceptions=True)
        assert all(isinstance(end, LookupError | None) for end in ends)

    models = list(map(site, range(sites)))
    asyncio.run(all_at_once())
    return [path.exists() and path.read_bytes() == content for path in paths], rooms


@pytest.mark.parametrize("size_bytes", [1_540_000, PART_BYTES, 100])
@pytest.mark.parametrize("room_bytes", [800_000, 10**8])
def test_neighbours_that_cannot_spare_a_whole_part_send_the_parent_between_them(tmp_path, size_bytes, room_bytes):
    has_it, rooms = pass_round(tmp_path, size_bytes, [1, 2, 3], room_bytes)
    assert all(has_it) and min(rooms) >= 0


def test_one_holder_that_can_pay_for_one_copy_is_enough_for_five_askers(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.daemon.parent.FIRST_RETRY_S", 0.01)
    has_it, rooms = pass_round(
        tmp_path, 865_000, [0], 1_100_000, sites=6, part_bytes=100_000, up_bytes_s=1e9, down_bytes_s=1e9
    )
    assert all(has_it) and min(rooms) >= 0


def test_the_parent_takes_none_of_alignings_bytes(tmp_path):
    _, rooms = pass_round(tmp_path, 865_000, [1, 2, 3], 100_000, align_bytes=10**7)
    assert min(rooms) >= 0


@pytest.mark.parametrize("averaged", [[0, 2, 3], [2, 3]])
def test_only_a_site_that_is_in_the_average_and_so_awaited_gets_it_out_of_those(tmp_path, averaged):
    has_it, _ = pass_round(tmp_path, 865_000, [2, 3], 0, align_bytes=10**7, averaged=averaged)
    assert has_it[:2] == [0 in averaged, False]


def test_a_download_that_cannot_end_is_not_begun(tmp_path):
    has_it, rooms = pass_round(tmp_path, 865_000, [1, 2, 3], 280_000)
    assert not has_it[0] and set(rooms) == {280_000}
