"""A long downlink: first the division alone, against senders on virtual time, and then over sockets."""

import asyncio
import math
import sched
from types import SimpleNamespace

import pytest

from skerry.budget.meter import Purpose
from skerry.formats.messages import Urgency
from skerry.net.flow import pacing, shares
from skerry.net.flow.inflow import Inflow
from skerry.net.transport import Unreachable
from tests.net.harness import fleet_of, on_loop, until

RATE_BYTES_S, ROUND_TRIP_S, PART_BYTES, STEP_S = 250_000, 1.2, 2900, 0.05


class Clock:
    """Stands in for both the event loop and the time."""

    def __init__(self):
        self.now_s = 1000.0
        self._due = sched.scheduler(self.monotonic, lambda _: None)

    def monotonic(self):
        return self.now_s

    def call_later(self, delay_s, work, *arguments):
        self._due.enter(delay_s, 0, work, arguments)

    def call_soon(self, work, *arguments):
        self.call_later(0, work, *arguments)

    def step(self):
        self._due.run(blocking=False)
        self.now_s += STEP_S + 1e-9
        self._due.run(blocking=False)


class Sender:
    """Hears of grants and paces after a round trip, and then sends as fast as they and its own limit allow."""

    def __init__(self, downlink, limit_bytes_s=math.inf):
        self.downlink, self.limit_bytes_s = downlink, limit_bytes_s
        self.pace_bytes_s = self.rate_bytes_s = self.paces_told = 0
        self.granted = {}

    def offer(self, size_bytes, urgency=Urgency.KEEPING):
        def grant(granted_bytes):
            shares.time.call_later(ROUND_TRIP_S, self.granted.__setitem__, flow, granted_bytes)

        flow = Inflow(id(self), urgency, size_bytes, PART_BYTES, PART_BYTES, grant, self.set_pace)
        self.downlink.add(flow)
        return self

    def set_pace(self, rate_bytes_s):
        self.paces_told += 1
        shares.time.call_later(ROUND_TRIP_S, setattr, self, "pace_bytes_s", rate_bytes_s)

    def step(self):
        allowed_bytes = left_bytes = round(STEP_S * min(self.pace_bytes_s, self.limit_bytes_s))
        for flow in sorted(self.granted, key=lambda flow: flow.urgency):
            size_bytes = min(left_bytes, self.granted[flow] - (flow.granted_bytes - flow.owed_bytes))
            self.downlink.received(flow, size_bytes)
            left_bytes -= size_bytes
            if not flow.owed_bytes and not flow.ungranted_bytes:
                del self.granted[flow]
                self.downlink.remove(flow)
        self.rate_bytes_s = (allowed_bytes - left_bytes) / STEP_S


def shares_used(senders, duration_s):
    """Of the link, at each step."""
    used = []
    for _ in range(round(duration_s / STEP_S)):
        shares.time.step()
        for sender in senders:
            sender.step()
        used.append(sum(sender.rate_bytes_s for sender in senders) / RATE_BYTES_S)
    return used


@pytest.fixture
def downlink(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(shares, "asyncio", SimpleNamespace(get_running_loop=lambda: clock))
    monkeypatch.setattr(shares, "time", clock)
    monkeypatch.setattr(pacing, "time", clock)
    return shares.Shares(RATE_BYTES_S, ROUND_TRIP_S)


@pytest.mark.parametrize("count", [1, 3, 32])
def test_senders_fill_the_link_without_overrunning_it_and_are_then_left_alone(downlink, count):
    senders = [Sender(downlink).offer(10**9) for _ in range(count)]
    used = shares_used(senders, 30)
    assert 0.97 < min(used[round(2 * ROUND_TRIP_S / STEP_S) :]) <= max(used) < 1
    assert [sender.paces_told for sender in senders] == [1] * count


def test_what_a_busy_sender_leaves_goes_to_the_others_until_it_recovers(downlink):
    busy, *_ = senders = [Sender(downlink, limit).offer(10**9) for limit in (10_000, math.inf, math.inf)]
    assert (shares_used(senders, 20))[-1] > 0.94
    busy.limit_bytes_s = math.inf
    assert max(shares_used(senders, 40)) < 1
    assert busy.rate_bytes_s > 0.29 * RATE_BYTES_S


def test_an_urgent_sender_takes_the_link_and_hands_it_back_without_a_gap(downlink):
    senders = [Sender(downlink).offer(10**9, Urgency.SPREADING) for _ in range(4)]
    shares_used(senders, 10)
    senders[0].offer(2_000_000)
    used = shares_used(senders, 5)
    assert senders[0].rate_bytes_s > 0.95 * RATE_BYTES_S
    used += shares_used(senders, 60)
    assert 0.95 < sum(used) / len(used) < max(used) < 1.01


def test_a_small_urgent_answer_at_the_end_of_another_does_not_starve_the_next(downlink):
    for late_s in range(30):
        sender, other = Sender(downlink).offer(200_000, Urgency.SPREADING), Sender(downlink).offer(2_000_000)
        shares_used([sender, other], late_s / 3)
        sender.offer(5000)
        shares_used([sender, other], 1)
        sender.offer(1_000_000)
        shares_used([sender, other], 18)
        assert not downlink._peers()


def long_fleet(folder, **options):
    assert pacing.is_long(RATE_BYTES_S, 0.4)
    return fleet_of(folder, sites=3, rate_bytes_s=RATE_BYTES_S, round_trip_s=0.4, **options)


@on_loop
async def test_senders_keep_to_their_paces(tmp_path):
    async with long_fleet(tmp_path) as fleet:
        a, *_ = await fleet.start_all(emulated=True)
        await asyncio.gather(a.ask(1), a.ask(2))
        start_s = asyncio.get_running_loop().time()
        assert await asyncio.gather(a.pull(1, 400_000), a.pull(2, 400_000)) == [bytes(400_000)] * 2
        assert asyncio.get_running_loop().time() - start_s > 800_000 / RATE_BYTES_S


@on_loop
async def test_an_answer_with_hardly_any_pace_is_not_given_up(tmp_path):
    async with long_fleet(tmp_path, patience_s=4) as fleet:
        a, _, c = await fleet.start_all(emulated=True)
        idle = asyncio.create_task(a.pull(2, 1_000_000, urgency=Urgency.RESTORING, patience_s=4))
        await until(lambda: c.meter.spent[Purpose.SUM] > 20_000)
        await a.pull(1, 1_800_000, urgency=Urgency.ADDING)
        assert not idle.done()
        assert await idle == bytes(1_000_000)


@on_loop
async def test_a_silent_senders_share_goes_to_another(tmp_path):
    async with long_fleet(tmp_path, patience_s=12) as fleet:
        a, b, _ = await fleet.start_all(emulated=True)
        stuck = asyncio.create_task(a.pull(1, 2_000_000))
        await until(lambda: b.meter.spent[Purpose.SUM] > 20_000)
        b.faults.cut_off = True
        await a.pull(2, 500_000, urgency=Urgency.RESTORING)
        assert not stuck.done()
        with pytest.raises(Unreachable, match="sent nothing"):
            await stuck


@pytest.mark.parametrize(("round_trip_s", "tightens"), [(0.1, False), (ROUND_TRIP_S, True)])
def test_after_losses_only_a_long_link_stops_making_up_for_lost_time(downlink, round_trip_s, tightens):
    uplink = pacing.Uplink(RATE_BYTES_S, round_trip_s)
    uplink.note_losses()
    uplink.shared.debit(9 * 1500)
    assert (uplink.shared.delay_s() > 0) == tightens
