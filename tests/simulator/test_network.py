"""The simulated links, which every other result of the simulator leans on."""

import pytest

from simulator.loop import Process, Timeline
from simulator.network import Link


def test_a_crawling_sender_takes_only_its_own_share_of_a_downlink():
    link = Link(up_bytes_s=1000, down_bytes_s=1000)
    assert link.receive(now_s=0, left_s=100, size_bytes=1000, bulk=True) == 100
    assert link.receive(now_s=0, left_s=1, size_bytes=1000, bulk=True) == pytest.approx(2)


def test_many_senders_cannot_beat_a_downlink():
    link = Link(up_bytes_s=1000, down_bytes_s=1000)
    assert max(link.receive(now_s=0, left_s=1, size_bytes=1000, bulk=True) for _ in range(5)) == pytest.approx(5)


@pytest.mark.parametrize(
    ("burst_s", "expected"), [(0, ["first", "task", "second"]), (0.1, ["first", "second", "task"])]
)
def test_in_a_burst_all_messages_are_handled_before_the_task_that_the_first_wakes(burst_s, expected):
    timeline, order = Timeline(), []
    timeline.burst_s = burst_s
    process = Process(timeline)
    arrival = process.create_future()

    async def wait():
        await arrival
        order.append("task")

    process.create_task(wait())
    process.at(1.02, order.append, "second")
    process.at(1.01, lambda: (order.append("first"), arrival.set_result(None)))
    timeline.run(until_s=2)
    timeline.close()
    assert order == expected
