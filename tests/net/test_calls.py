import asyncio
import errno
import random
import socket
import time

import pytest

from skerry.budget.meter import OverBudget, Purpose
from skerry.errors import RunFailed
from skerry.formats.messages import Urgency
from skerry.formats.plan import OBSERVER
from skerry.net import tcp
from skerry.net.flow import pacing
from skerry.net.sockets import listener
from skerry.net.transport import Parcel, Unreachable
from tests.net.harness import fleet_of, on_loop, until


@on_loop
async def test_both_ends_call_over_one_connection(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        assert await a.ask(1, b"from a") == b"from a"
        assert await b.ask(0, b"") == b""
        assert (a.callers, b.callers) == ([1], [0])
        assert len(a.connections) == len(b.connections) == 1


@pytest.mark.parametrize("expect_bytes", [0, 10**9])
@on_loop
async def test_concurrent_payloads_of_all_sizes_arrive_whole(tmp_path, expect_bytes):
    rng = random.Random(0)
    async with fleet_of(tmp_path) as fleet:
        sites = await fleet.start_all()
        await sites[0].ask(1)
        part = sites[0].connections[0].stream.part_bytes
        payloads = [rng.randbytes(n) for n in (0, 1, 999, 1001, part - 1, part, part + 1, 3 * part, 4_000_000)]
        calls = [sites[me].ask(1 - me, payload, expect_bytes=expect_bytes) for me in (0, 1) for payload in payloads]
        assert await asyncio.gather(*calls) == payloads * 2


@on_loop
async def test_a_refusal_reaches_the_caller_and_spares_the_connection(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, _ = await fleet.start_all()
        with pytest.raises(Unreachable, match="site-1: not today"):
            await a.ask(1, b"refuse")
        assert len(a.connections) == 1


@on_loop
async def test_an_absent_peer_is_unreachable_and_the_dial_is_charged(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a = await fleet.start(0)
        with pytest.raises(Unreachable, match="site-1: Connection refused"):
            await a.ask(1)
        assert a.meter.spent[Purpose.UPKEEP] >= 60


@on_loop
async def test_cancelling_or_timing_out_stops_the_peers_handler(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        call = asyncio.create_task(a.ask(1, b"hold"))
        await until(lambda: b.holding)
        call.cancel()
        await until(lambda: not b.holding)
        with pytest.raises(Unreachable, match="sent nothing"):
            await a.ask(1, b"hold", patience_s=0.2)
        await until(lambda: a.connections[0].is_idle and b.connections[0].is_idle)


@on_loop
async def test_a_held_answer_costs_nothing_while_it_waits(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        call = asyncio.create_task(a.ask(1, b"hold", patience_s=3600))
        await until(lambda: b.holding and not a.transport._link_state._timer and not b.transport._link_state._timer)
        spent = a.meter.spent.total(), b.meter.spent.total()
        await asyncio.sleep(1)
        for site in a, b:
            site.connections[0].stream.read_counters()
        assert (a.meter.spent.total(), b.meter.spent.total()) == spent
        b.release.set()
        assert await call == b"hold"


@on_loop
async def test_simultaneous_dials_lose_no_call_and_leave_one_connection(tmp_path):
    async with fleet_of(tmp_path, sites=5) as fleet:
        sites = await fleet.start_all()
        pairs = [(site, peer) for me, site in enumerate(sites) for peer in range(5) if peer != me]
        held = [asyncio.create_task(site.ask(peer, b"hold")) for site, peer in pairs]
        await until(lambda: all(site.holding == 4 for site in sites))
        for site in sites:
            site.release.set()
        while any(len(site.connections) > 4 for site in sites):
            await asyncio.gather(*(site.ask(peer) for site, peer in pairs))
        assert await asyncio.gather(*held) == [b"hold"] * 20


@on_loop
async def test_a_peers_new_process_fails_the_calls_to_its_silent_old_one(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, old = await fleet.start(0), await fleet.start(1, emulated=True)
        call = asyncio.create_task(a.ask(1, b"hold", patience_s=3600))
        await until(lambda: old.holding)
        old.faults.cut_off = True
        new = await fleet.start(1, addresses=[fleet.addresses[0], fleet.reserve()])
        await new.ask(0)
        with pytest.raises(Unreachable, match="restarted"):
            await call
        await a.ask(1)
        assert new.callers == [0]


@on_loop
async def test_two_live_copies_are_both_answered_without_redialling(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, first = await fleet.start_all()
        second = await fleet.start(1, addresses=[fleet.addresses[0], fleet.reserve()])
        for copy in (first, second) * 3:
            await copy.ask(0)
        assert len(a.connections) == 2
        await second.transport.close()
        await until(lambda: len(a.connections) == 1)
        await a.ask(1)
        assert first.callers == [0]


@on_loop
async def test_visitors_are_answered_but_displace_nobody(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        call = asyncio.create_task(a.ask(1, b"hold"))
        await until(lambda: b.holding)
        doctor, observer = await fleet.start(1, listen=False), await fleet.start(OBSERVER, listen=False)
        await doctor.ask(0), await doctor.ask(1), await observer.ask(0)
        assert a.callers == [1, OBSERVER]
        assert a.meter.spent[Purpose.OBSERVER] > 500
        await a.ask(1)
        b.release.set()
        assert await call == b"hold"
        assert doctor.callers == []


@on_loop
async def test_idle_connections_make_room_and_busy_ones_stay(tmp_path, monkeypatch):
    monkeypatch.setattr(tcp, "_MOST_CONNECTIONS", 3)
    async with fleet_of(tmp_path, sites=7) as fleet:
        a, b, *_ = await fleet.start_all()
        call = asyncio.create_task(a.ask(1, b"hold"))
        for peer in (1, 2, 3, 4, 5, 6, 2):
            await a.ask(peer)
        await until(lambda: len(a.connections) == 3)
        b.release.set()
        assert await call == b"hold"


@on_loop
async def test_a_port_in_use_is_named(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        await fleet.start(0)
        with pytest.raises(RunFailed, match=r"Cannot listen on 127\.0\.0\.1"):
            await fleet.start(0)


@on_loop
async def test_our_meter_stops_a_request_and_the_peers_an_answer(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        a.meter.caps[Purpose.GOSSIP] = b.meter.caps[Purpose.SUM] = 50_000
        with pytest.raises(OverBudget):
            await a.ask(1, bytes(100_000), purpose=Purpose.GOSSIP)
        with pytest.raises(Unreachable, match="budget"):
            await a.pull(1, 100_000)
        assert await a.ask(1) == b"ping"
        await until(lambda: b.connections[0].is_idle)


@on_loop
async def test_a_site_with_no_budget_goes_silent(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        await a.ask(1)
        b.meter.caps[Purpose.UPKEEP] = 0
        await until(lambda: not a.connections)
        spent = b.meter.spent.total()
        with pytest.raises(Unreachable, match="no reply"):
            await a.ask(1, patience_s=0.5)
        assert b.meter.spent.total() == spent


@on_loop
async def test_bulk_is_paced_and_shared_and_control_overtakes_it(tmp_path):
    async with fleet_of(tmp_path, sites=3, rate_bytes_s=200_000) as fleet:
        a, b, _ = await fleet.start_all()
        await a.ask(2), await b.ask(2)
        start_s = time.monotonic()
        large = [asyncio.create_task(a.ask(2, b"size 100000")) for _ in range(3)]
        await asyncio.sleep(0.3)
        await a.ask(2)
        await b.ask(2, b"size 20000")
        assert not any(call.done() for call in large)
        await asyncio.gather(*large)
        assert time.monotonic() - start_s > 320_000 / 200_000 - pacing._BURST_S


@on_loop
async def test_many_answers_together_keep_to_the_downlinks_rate(tmp_path):
    async with fleet_of(tmp_path, sites=9, rate_bytes_s=200_000) as fleet:
        a, *_ = await fleet.start_all()
        start_s = time.monotonic()
        await asyncio.gather(*(a.pull(peer, 60_000) for peer in range(1, 9)))
        assert time.monotonic() - start_s > 8 * 60_000 / 200_000 - 0.6


@pytest.mark.parametrize("shared", ["uplink", "downlink"])
@on_loop
async def test_an_urgent_answer_has_the_link_and_the_one_that_waits_is_not_given_up(tmp_path, shared):
    async with fleet_of(tmp_path, sites=3, rate_bytes_s=100_000, patience_s=4) as fleet:
        sites = await fleet.start_all()

        def pull(other, size_bytes, urgency):
            caller, peer = (other, 0) if shared == "uplink" else (0, other)
            return asyncio.create_task(sites[caller].pull(peer, size_bytes, urgency=urgency, patience_s=4))

        urgent = pull(1, 700_000, Urgency.ADDING)
        await until(lambda: any(site.meter.spent[Purpose.SUM] > 50_000 for site in sites))
        idle = pull(2, 300_000, Urgency.RESTORING)
        await urgent
        assert not idle.done()  # with an even share, it would have ended first
        assert await idle == bytes(300_000)


@on_loop
async def test_a_listener_without_descriptors_rests_and_then_lets_the_dialler_in(tmp_path, monkeypatch):
    attempts = []

    def fail(_):
        attempts.append(time.monotonic())
        raise OSError(errno.EMFILE, "Too many open files")

    async with fleet_of(tmp_path) as fleet:
        a, _ = await fleet.start_all()
        with monkeypatch.context() as patch:
            patch.setattr(socket.socket, "accept", fail)
            call = asyncio.create_task(a.ask(1))
            await until(lambda: len(attempts) >= 2)
        assert attempts[1] - attempts[0] > listener._REST_S / 2
        assert await call == b"ping"


@on_loop
async def test_a_peer_that_falls_silent_mid_answer_holds_up_no_other(tmp_path):
    async with fleet_of(tmp_path, sites=3, rate_bytes_s=200_000, patience_s=8) as fleet:
        a, b, _ = await fleet.start_all(emulated=True)
        stuck = asyncio.create_task(a.pull(1, 2_000_000, patience_s=3600))
        await until(lambda: b.meter.spent[Purpose.SUM] > 20_000)
        b.faults.cut_off = True
        await asyncio.sleep(1)
        await a.pull(2, 100_000)
        assert not stuck.done()
        with pytest.raises(Unreachable, match="sent nothing for 8 s"):
            await stuck


@on_loop
async def test_an_emulated_link_delays_and_cuts(tmp_path):
    async with fleet_of(tmp_path, round_trip_s=0.1) as fleet:
        a, b = await fleet.start_all(emulated=True)
        await a.ask(1)
        start_s = time.monotonic()
        await a.ask(1)
        assert time.monotonic() - start_s > 0.09
        b.faults.cut_off = True
        for site, peer in (a, 1), (b, 0):
            with pytest.raises(Unreachable, match="sent nothing"):
                await site.ask(peer, patience_s=0.3)
        assert (a.callers, b.callers) == ([], [0, 0])
        b.faults.cut_off = False
        assert await a.ask(1) == b"ping"


@on_loop
async def test_a_slow_link_is_noticed_by_its_own_site_only(tmp_path):
    async with fleet_of(tmp_path, sites=5, rate_bytes_s=100_000, patience_s=2) as fleet:
        slow, *others = sites = await fleet.start_all(emulated=True)
        slow.faults.speed = 0.25
        pulls = [
            asyncio.create_task(site.pull(peer, 3_000_000))
            for me, site in enumerate(sites)
            for peer in range(5)
            if peer != me
        ]
        await until(slow.transport.is_slow)
        await asyncio.sleep(1)
        assert not any(site.transport.is_slow() for site in others)
        for pull in pulls:
            pull.cancel()
        await asyncio.gather(*pulls, return_exceptions=True)


@on_loop
async def test_a_large_call_right_behind_the_greeting_is_welcome(tmp_path):
    async with fleet_of(tmp_path, round_trip_s=0.2) as fleet:
        a, b = await fleet.start_all(emulated=True)
        first = asyncio.create_task(a.ask(1))
        await until(lambda: b.connections)
        assert await b.ask(0, bytes(50_000)) == bytes(50_000)
        assert await first == b"ping"


@on_loop
async def test_a_call_that_breaks_leaves_the_start_of_its_answer(tmp_path):
    async with fleet_of(tmp_path, rate_bytes_s=200_000) as fleet:
        a, b = await fleet.start_all()
        request, arrived = Parcel(b"size 10000000", Purpose.SUM), bytearray()
        call = asyncio.create_task(a.transport.call(1, request, patience_s=30, expect_bytes=10**7, arrived=arrived))
        await until(lambda: arrived)
        b.connections[0].close("cut")
        with pytest.raises(Unreachable):
            await call
        assert 0 < len(arrived) < 10**7


@on_loop
async def test_dials_that_cross_cost_little_more_than_one_handshake(tmp_path):
    async def upkeep_bytes(*pairs):
        async with fleet_of(tmp_path, round_trip_s=0.1) as fleet:
            sites = await fleet.start_all(emulated=True)
            await asyncio.gather(*(sites[me].ask(peer) for me, peer in pairs))
            await asyncio.sleep(0.5)
            assert [len(site.connections) for site in sites] == [1, 1]
            return sum(site.meter.spent[Purpose.UPKEEP] for site in sites)

    assert await upkeep_bytes((0, 1), (1, 0)) < 1.5 * await upkeep_bytes((0, 1))
