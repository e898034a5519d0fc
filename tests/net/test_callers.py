"""No caller can spend the merge's bytes, and none can shut another out."""

import asyncio
import socket

import pytest

from skerry.budget.meter import Purpose
from skerry.formats.messages import ORDERER
from skerry.formats.plan import OBSERVER
from skerry.net.sockets.pauses import KNOCK_BYTES, LEAST_LOOKS, LEAST_VISITS, VISIT_BYTES, Pauses
from skerry.net.transport import Unreachable
from tests.net.harness import Site, fleet_of, on_loop, until
from tests.net.test_refusals import STRANGERS_CAP


def plain_dial(sock, address, _):
    sock.connect_ex(address)
    return 0


async def visit(fleet, index, **options):
    """Whether a new process gets an answer. A dropped SYN shows only as silence."""
    identity = fleet.identity(OBSERVER if index == ORDERER else index)
    visitor = await fleet.start(index, identity=identity, **options)
    call = asyncio.ensure_future(visitor.ask(0))
    is_paused = fleet.started[0].transport._connector._pauses.in_force(0)
    done, _ = await asyncio.wait([call], timeout=1.5 if is_paused else None)
    call.cancel()
    await visitor.transport.close()
    return bool(done) and call.exception() is None


@on_loop
async def test_looks_past_the_allowance_cost_next_to_nothing_and_shut_nobody_out(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        a.meter.caps = {Purpose.OBSERVER: 0, Purpose.STRANGERS: STRANGERS_CAP}
        assert not await visit(fleet, OBSERVER, only_looks=True)
        await until(lambda: not a.transport._connector._unproven)
        spent_bytes = a.meter.spent.total()
        assert not await visit(fleet, OBSERVER, only_looks=True)
        assert a.meter.spent.total() == spent_bytes and not a.meter.spent[Purpose.STRANGERS]
        assert await b.ask(0) == b"ping"
        orderer = await fleet.start(ORDERER, identity=fleet.identity(OBSERVER))
        assert await orderer.ask(0) == b"ping"
        del a.meter.caps[Purpose.OBSERVER]  # as when the site finishes
        a.transport._connector.listener.review()
        assert await visit(fleet, OBSERVER, only_looks=True)


@pytest.mark.parametrize(
    ("options", "visits"),
    [({"listen": False, "only_looks": True}, LEAST_LOOKS), ({}, LEAST_VISITS + 1)],
    ids=["doctor", "crash loop"],
)
@on_loop
async def test_a_caller_that_keeps_coming_must_pause_once_no_bytes_are_spare(tmp_path, monkeypatch, options, visits):
    monkeypatch.setattr("skerry.net.sockets.pauses.SHARE", 1e-12)
    async with fleet_of(tmp_path, sites=3) as fleet:
        a = await fleet.start(0)
        assert all([await visit(fleet, 1, **options) for _ in range(2 * visits)])
        a.meter.caps[Purpose.GOSSIP] = 0
        answered = 0
        while await visit(fleet, 1, **options):
            answered += 1
            assert answered <= visits
        other = await fleet.start(1 if options else 2)  # the doctor's own node, or another site
        assert await other.ask(0) == await a.ask(1 if options else 2) == b"ping"


def test_no_pause_lasts_longer_than_the_budget_needs():
    meter = Site().meter
    meter.caps[Purpose.OBSERVER] = 0
    pauses = Pauses(meter, 10**9, patience_s=15, duration_s=72 * 3600, now_s=0)
    for _ in range(100):
        pauses.note_refusal(("192.0.2.1", OBSERVER), Purpose.OBSERVER, 0)
    assert pauses.in_force(200) and not pauses.in_force(300)


@pytest.mark.parametrize("has_fast_open", [True, False])
@on_loop
async def test_peers_get_in_on_a_budget_that_pays_for_no_stranger(tmp_path, monkeypatch, has_fast_open):
    if not has_fast_open:
        monkeypatch.setattr("skerry.net.sockets.metered_socket.dial", plain_dial)
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        a.meter.caps[Purpose.STRANGERS] = VISIT_BYTES - 1
        a.transport._connector.listener.review()
        with socket.socket() as stranger, pytest.raises(TimeoutError):
            stranger.bind(("127.0.0.2", 0))
            stranger.settimeout(0.3)
            stranger.connect(fleet.addresses[0])
        assert await b.ask(0) == b"ping"
        assert not a.meter.spent[Purpose.STRANGERS]


@on_loop
async def test_port_checks_that_queue_up_while_the_node_stands_still_stay_within_the_allowance(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        a.meter.caps[Purpose.STRANGERS] = STRANGERS_CAP
        a.transport._connector.listener.review()
        for _ in range(30):
            with socket.socket() as check:
                check.bind(("127.0.0.2", 0))
                check.settimeout(0.02)
                check.connect_ex(fleet.addresses[0])
        await until(lambda: a.meter.spent[Purpose.STRANGERS] and not a.transport._connector._unproven)
        assert await b.ask(0) == b"ping"
        assert a.meter.spent[Purpose.STRANGERS] <= STRANGERS_CAP


@on_loop
async def test_an_order_gets_in_while_looks_must_pause_on_a_path_without_fast_open(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.net.sockets.metered_socket.dial", plain_dial)
    async with fleet_of(tmp_path) as fleet:
        a = await fleet.start(0)
        a.meter.caps[Purpose.OBSERVER] = 0
        await visit(fleet, OBSERVER, only_looks=True)
        await until(lambda: not a.transport._connector._unproven)
        assert await visit(fleet, ORDERER)


@on_loop
async def test_looks_without_fast_open_are_turned_away_cheaply_and_only_so_often(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.net.sockets.metered_socket.dial", plain_dial)
    monkeypatch.setattr("skerry.net.sockets.pauses.SHARE", 1e-12)
    async with fleet_of(tmp_path) as fleet:
        a = await fleet.start(0)
        a.meter.caps[Purpose.OBSERVER] = 0
        connector, costs = a.transport._connector, []
        await visit(fleet, OBSERVER, only_looks=True)
        await until(lambda: not connector._unproven)
        paused = connector._pauses.in_force(0)
        monkeypatch.setattr(connector._pauses, "in_force", lambda _: paused)
        for _ in range(LEAST_VISITS + 1):
            before_bytes = a.meter.spent.total()
            assert not await visit(fleet, OBSERVER, only_looks=True)
            await until(lambda: not connector._unproven)
            costs.append(a.meter.spent.total() - before_bytes)
        assert all(0 < cost <= KNOCK_BYTES for cost in costs[:-1]) and not costs[-1], costs
        assert not a.meter.spent[Purpose.STRANGERS]


@pytest.mark.parametrize("only_looks", [False, True])
@on_loop
async def test_a_retired_keys_pause_does_not_shut_out_the_key_that_replaced_it(tmp_path, only_looks):
    async with fleet_of(tmp_path) as fleet:
        retired = fleet.identity(OBSERVER)
        fleet.authority.replace(retired.name)
        site = await fleet.start(0)
        site.meter.caps = {Purpose.STRANGERS: 0}
        old = await fleet.start(OBSERVER, identity=retired, only_looks=only_looks)
        with pytest.raises(Unreachable, match="retired"):
            await old.ask(0)
        await until(lambda: site.transport._connector._pauses.in_force(0))
        assert await visit(fleet, OBSERVER, only_looks=only_looks)


@on_loop
async def test_a_site_can_call_back_a_peer_that_has_moved(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        addresses = [fleet.addresses[0], fleet.reserve()]
        site, moved = await fleet.start(0), await fleet.start(1, addresses=addresses)
        await moved.ask(0)
        await moved.transport.close()
        await until(lambda: not site.connections)
        await fleet.start(1, addresses=addresses)
        assert await site.ask(1) == b"ping"
