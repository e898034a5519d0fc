"""A root's count of the sites that it has heard."""

import asyncio
from types import SimpleNamespace

from skerry.fleet.cells import Topology
from skerry.formats.align_messages import Addend, SliceName, Total
from skerry.merge.align.slice_sum import Round, SliceSum
from skerry.merge.align.tree import Tree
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
