"""The order in which a downlink grants its peers' answers."""

import asyncio
from itertools import groupby

from skerry.formats.messages import Urgency
from skerry.net.flow.downlink import Downlink, Inflow

SITE, PART_BYTES, ANSWER_BYTES = 2, 3000, 27_000


def order_of_grants(answers, urgency=Urgency.ADDING, stalled=()):
    """Each answer is a peer and a size. Runs of grants to one answer are given once, by its place in `answers`."""
    granted = []

    async def run():
        downlink = Downlink(200_000, 0.1, SITE)

        def deliver(flow):
            downlink.received(flow, flow.owed_bytes)
            if not flow.ungranted_bytes:
                downlink.remove(flow)

        def offer(place, peer, size_bytes):
            def grant(_):
                granted.append(place)
                if peer not in stalled:
                    asyncio.get_running_loop().call_soon(deliver, flow)

            flow = Inflow(peer, urgency, size_bytes, PART_BYTES, PART_BYTES, grant)
            downlink.add(flow)
            return flow

        flows = [offer(place, *answer) for place, answer in enumerate(answers)]
        async with asyncio.timeout(30):
            while any(flow.ungranted_bytes for flow in flows if flow.peer not in stalled):
                await asyncio.sleep(0.01)

    asyncio.run(run())
    return [place for place, _ in groupby(granted)]


def test_peers_are_served_one_by_one_from_the_sites_own_place():
    assert order_of_grants([(peer, ANSWER_BYTES) for peer in (0, 1, 3, 4)]) == [2, 3, 0, 1]


def test_every_first_answer_comes_before_any_second_even_if_that_is_a_little_smaller():
    answers = [(peer, ANSWER_BYTES - less) for peer in (3, 4) for less in (0, 5)]
    assert order_of_grants(answers) == [0, 2, 1, 3]


def test_a_stalled_peer_holds_up_nobody():
    assert order_of_grants([(peer, ANSWER_BYTES) for peer in (3, 4, 0)], stalled=[3])[:3] == [0, 1, 2]


def test_a_keeper_takes_its_sources_in_turns():
    assert order_of_grants([(peer, ANSWER_BYTES) for peer in (0, 3)], Urgency.KEEPING) == [0, 1] * 3
