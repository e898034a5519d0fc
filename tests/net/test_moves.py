"""A site has a new address, which only its own bundle lists."""

import socket
from contextlib import suppress

import pytest

from skerry.formats.plan import OBSERVER
from skerry.net.addresses import AddressBook, Listing
from skerry.net.tls.greeting import Greeting
from skerry.net.transport import Unreachable
from skerry.storage.records import Record
from tests.net.harness import fleet_of, on_loop, until


async def stop(site, *peers):
    await site.transport.close()
    await until(lambda: not any(peer.connections for peer in peers))


@on_loop
async def test_a_move_outlives_a_restart_and_reaches_sites_that_the_mover_never_called(tmp_path):
    async with fleet_of(tmp_path, sites=3) as fleet:
        record = Record(tmp_path / "moves.json", "run")
        site = await fleet.start(0, addresses=AddressBook(fleet.addresses, 1, record))
        moved = await fleet.start(2, addresses=AddressBook([*fleet.addresses[:2], fleet.reserve()], 2))
        await moved.ask(0)
        await stop(site, moved)
        site = await fleet.start(0, addresses=AddressBook(fleet.addresses, 1, record))
        third = await fleet.start(1, addresses=AddressBook(fleet.addresses, 1))
        await third.ask(0)
        assert await third.ask(2) == await site.ask(2) == b"ping"


@pytest.mark.parametrize("there", ["nothing", "silence"])
@on_loop
async def test_the_bundles_address_is_still_tried_where_the_new_one_leads_nowhere(tmp_path, there):
    async with fleet_of(tmp_path, patience_s=4) as fleet:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            addresses = [fleet.addresses[0], silent.getsockname() if there == "silence" else fleet.reserve()]
            book = AddressBook(fleet.addresses, 1)
            book.hear(AddressBook(addresses, 2).to_tell(1))
            site, _ = await fleet.start(0, addresses=book), await fleet.start(1)
            assert book.to_try(1)[0] == addresses[1]
            assert await site.ask(1) == b"ping"
            assert book.to_try(1)[0] == fleet.addresses[1]


def test_the_latest_bundle_counts_in_whatever_order_they_are_heard_of():
    book = AddressBook([("listed", 1)], 2)
    for host, written_unix_s in ("older", 1), ("moved", 3), ("listed", 5), ("between", 4):
        book.hear(AddressBook([(host, 1)], written_unix_s).to_tell(0))
        assert book.to_try(0) == [("moved", 1)] * (host == "moved") + [("listed", 1)]


@pytest.mark.parametrize(("holder", "told"), [(1, {3}), (2, set()), (OBSERVER, set())])
@on_loop
async def test_a_listener_tells_only_moves_and_only_to_a_site_under_its_own_name(tmp_path, monkeypatch, holder, told):
    heard, check = [], Greeting.check
    monkeypatch.setattr(Greeting, "check", lambda own, body: heard.append(check(own, body)) or heard[-1])
    async with fleet_of(tmp_path, sites=4) as fleet:
        book = AddressBook(fleet.addresses, 1)
        book.hear({3: Listing(2, fleet.reserve())})
        await fleet.start(0, addresses=book)
        caller = await fleet.start(1, identity=fleet.identity(holder))
        with suppress(Unreachable):
            await caller.ask(0)
        await until(lambda: len(heard) >= 2)
        assert heard[1].addresses.keys() == told
