"""Patience follows measured delays, and dials in vain have a limit."""

import asyncio
import socket
import struct
import time

import pytest

from benchmarks.links.fleet import bare_plan
from skerry.budget.meter import Purpose
from skerry.formats.plan import LinkPlan
from skerry.net.patience import Patience, Redials, retry_bytes
from skerry.net.sockets.steering import PREAMBLE
from skerry.net.transport import Unreachable
from tests.net.harness import fleet_of, on_loop, until

ME, PLANNED_S = 0, 3.0


class Clock:
    now_s = 1000.0

    def __call__(self):
        return self.now_s


def among(peers):
    patience = Patience(PLANNED_S, ME, clock := Clock())
    for peer in range(1, peers + 1):
        patience.note(peer, 0.1)
    return patience, clock


def test_one_slow_peer_is_waited_for_and_the_others_are_not():
    patience, _ = among(20)
    patience.note(1, 2.5)
    assert (patience.with_s(1), patience.with_s(2), patience.usual_s) == (7.5, PLANNED_S, PLANNED_S)


def test_a_lag_of_our_own_adds_to_a_slow_peers_delay():
    patience, _ = among(20)
    patience.note(1, 2.5)
    patience.note_lag(2)
    assert (patience.with_s(1), patience.with_s(2)) == (13.5, 6)


def test_many_slow_peers_or_a_lag_of_our_own_count_for_all():
    crowded, lagging = among(20)[0], among(20)[0]
    for peer in range(1, 7):
        crowded.note(peer, 2)
    lagging.note_lag(2)
    assert crowded.with_s(20) == lagging.with_s(20) == 6


def test_one_long_pause_counts_for_little_and_is_soon_forgotten():
    patience, clock = among(20)
    for _ in range(30):  # all the calls that were under way
        patience.note_lag(3600)
    assert patience.usual_s == 3 * PLANNED_S
    clock.now_s += 20 * PLANNED_S
    assert patience.usual_s == PLANNED_S


def test_lasting_delays_are_followed_however_long():
    patience, clock = among(20)
    for _ in range(12):
        clock.now_s += 101
        patience.note(1, 100)
    assert patience.with_s(1) == 300


def test_a_month_of_dialling_in_vain_costs_little_more_than_the_allowance():
    plan, spent_bytes = bare_plan(4, 1e6, LinkPlan(0.1, 0, PLANNED_S)), 0
    redials = Redials(plan)
    for now_s in range(0, 30 * 86400, 10):
        if redials.may_dial(1, now_s):
            redials.note_in_vain(1, 300, now_s)
            spent_bytes += 300
    assert retry_bytes(plan) < spent_bytes < retry_bytes(plan) + 25 * 300
    assert redials.may_dial(2, now_s) and not redials.may_dial(1, now_s)
    redials.note_connected(1, now_s)
    redials.note_in_vain(1, 300, now_s := now_s + 1)
    assert not redials.may_dial(1, now_s + 86400)
    redials.note_connected(1, now_s)
    redials.note_in_vain(1, 300, now_s := now_s + 3600)
    assert redials.may_dial(1, now_s + 60)


@on_loop
async def test_a_call_waits_as_long_as_answers_have_lately_taken(tmp_path):
    async with fleet_of(tmp_path, patience_s=0.2) as fleet:
        a, b = await fleet.start_all()
        await a.ask(1)
        for _ in range(4):
            a.transport.patience.note(1, 10)
            await asyncio.sleep(0)
        held = asyncio.create_task(a.ask(1, b"hold", patience_s=0.2))
        await asyncio.sleep(0.3)
        b.release.set()
        assert await held == b"hold"


@on_loop
async def test_a_stalled_event_loop_gives_up_no_dial(tmp_path):
    async with fleet_of(tmp_path, patience_s=0.1) as fleet:
        a, b = await fleet.start_all()
        call = asyncio.create_task(a.ask(1))
        await until(lambda: a.meter.spent.total())
        time.sleep(0.5)
        assert await call == b"ping"
        assert not b.meter.spent[Purpose.STRANGERS]


@on_loop
async def test_a_dialler_that_hangs_up_is_a_stranger_only_once_that_has_cost_too_much(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a = await fleet.start(0)

        async def hang_up():
            with socket.create_connection(fleet.addresses[0]) as sock:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                before_bytes = a.meter.spent[Purpose.UPKEEP]
                sock.sendall(PREAMBLE.pack(a.transport._handshakes.token, 1))
                await until(lambda: a.meter.spent[Purpose.UPKEEP] > before_bytes)
            await until(lambda: not a.transport._connector._unproven)

        await hang_up()
        assert not a.meter.spent[Purpose.STRANGERS]
        while not a.meter.spent[Purpose.STRANGERS]:
            await hang_up()
        assert 0.9 * retry_bytes(fleet.plan) < a.meter.spent[Purpose.UPKEEP] <= retry_bytes(fleet.plan)


@on_loop
async def test_few_sites_that_are_no_neighbours_are_dialled_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.net.tcp._MOST_DETOURS", 2)
    monkeypatch.setattr("skerry.net.tcp.Topology.neighbours", lambda *_: [1])
    async with fleet_of(tmp_path, sites=6) as fleet:
        for silent in fleet.reserved[1:]:
            silent.listen()
        a = await fleet.start(0)
        calls = [asyncio.create_task(a.ask(peer)) for peer in (2, 3, 4, 5, 1)]
        await asyncio.sleep(0.1)
        assert set(a.transport._dials) == {1, 2, 3}
        for silent in fleet.reserved[1:]:
            silent.close()
        for call in calls:
            with pytest.raises(Unreachable):
                await call
