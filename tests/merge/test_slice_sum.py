"""A root's count of the sites that it has heard."""

import asyncio
from functools import partial
from types import SimpleNamespace

from skerry.fleet.cells import Topology
from skerry.formats.align_messages import Addend, SliceName, Total
from skerry.merge.align.turns.brisk_pass import Count, counted, lacks_in
from skerry.merge.align.turns.slice_sum import Round, SliceSum
from skerry.merge.align.turns.tree import Tree
from skerry.waiting import Signal

NAME = SliceName(0, 0, 0, b"")


def test_sites_in_a_sum_that_overlaps_another_count_for_the_majority_and_add_nothing():
    """Site 1 has sent through both 2 and 3. Of the seven members, only these and the root are up."""
    added = []

    async def add(name, addends, _):
        added[:] = addends
        return Addend(name, b"", *(sum((getattr(each, key) for each in addends), ()) for key in ("adders", "idle")))

    async def run():
        peers = SimpleNamespace(is_up=lambda site: site < 4, changed=Signal())
        context = SimpleNamespace(me=0, peers=peers, patience_s=1.0)
        shared = Round(context, None, add, lambda _: Total(b"", b"", 1), frozenset(range(7)), [])
        root = SliceSum(NAME, Tree(Topology((tuple(range(7)),)), (), (), 0, 0, 1, 6), shared)
        for sender, sites in ((0, (0,)), (1, (1,)), (2, (2, 1)), (3, (3, 1))):
            root.receive(sender, Addend(NAME, b"gradient", sites))
        running = asyncio.create_task(root.run(overdue_s=1e6))
        while not (root.total or root.lacks_quorum or running.done()):
            await asyncio.sleep(0)
        running.cancel()
        return root.total

    assert asyncio.run(run())
    assert [(each.adders, each.idle) for each in added] == [((2, 1), ()), ((0,), ()), ((), (3,))]


def test_sites_whose_reports_are_left_out_of_a_count_are_not_taken_to_hold_a_total():
    """Nobody has slice 0, so all would ask for it for ever. Site 3 has sent through both 1 and 2."""

    async def add(name, addends, _):
        return Addend(name, b"", (), sum((each.idle for each in addends), ()), lacks=lacks_in(addends))

    async def run():
        peers = SimpleNamespace(is_up=lambda _: True, changed=Signal())
        context = SimpleNamespace(me=0, peers=peers, patience_s=1.0)
        shared = Round(context, None, add, partial(counted, b""), frozenset(range(9)), [])
        root = Count(NAME, Tree(Topology((tuple(range(9)),)), (), (), 0, 0, 1, 8), shared)
        root.begin()
        root.receive(1, Addend(NAME, b"", (), (1, 3, 4), lacks={0: 3, 1: 1}))
        root.receive(2, Addend(NAME, b"", (), (2, 3, 5), lacks={0: 3}))
        return await root.run(overdue_s=1e6)

    assert asyncio.run(run()).missing == (0,)
