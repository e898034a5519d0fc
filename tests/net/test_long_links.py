"""A long link: senders spread what they are granted, and nobody waits for a silent one."""

import asyncio

import pytest

from skerry.budget.meter import Purpose
from skerry.formats.messages import Urgency
from skerry.net.flow import pacing
from skerry.net.packets import is_long
from skerry.net.transport import Unreachable
from tests.net.harness import fleet_of, on_loop, until

RATE_BYTES_S, ROUND_TRIP_S = 250_000, 1.2


def long_fleet(folder, **options):
    assert is_long(RATE_BYTES_S, 0.4)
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
async def test_a_sender_spreads_one_grant_over_a_round_trip(tmp_path):
    async with long_fleet(tmp_path) as fleet:
        a, b, _ = await fleet.start_all(emulated=True)
        pull = asyncio.create_task(a.ask(1, b"size 14000", expect_bytes=1_000_000))
        await until(lambda: b.connections and b.connections[0].stream._pace)
        assert b.connections[0].stream._pace.rate_bytes_s == pytest.approx(14_000 / 0.4)
        assert await pull == bytes(14_000)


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
def test_after_losses_only_a_long_link_stops_making_up_for_lost_time(monkeypatch, round_trip_s, tightens):
    monkeypatch.setattr(pacing.time, "monotonic", lambda: 1000.0)
    uplink = pacing.Uplink(RATE_BYTES_S, round_trip_s)
    uplink.note_losses()
    uplink.shared.debit(9 * 1500)
    assert (uplink.shared.delay_s() > 0) == tightens
