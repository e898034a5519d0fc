import asyncio
import dataclasses
import random
import socket
from contextlib import suppress

import pytest
from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.errors import BadInput
from skerry.formats.plan import OBSERVER
from skerry.net import connector
from skerry.net.frames import MOST_BODY_BYTES, Frame, Kind, pack_sizes
from skerry.net.tls import greeting
from skerry.net.tls.identity import OBSERVER_NAME, Authority, Identity
from skerry.net.transport import Unreachable
from tests.net.harness import fleet_of, on_loop, until

STRANGERS_CAP = 5000


def reasons(site):
    return " ".join(fields["reason"] for event, fields in site.events if event == "refused")


async def knock(address, data):
    """What a stranger gets back, or None if the kernel does not answer at all."""
    try:
        reader, writer = await asyncio.wait_for(asyncio.open_connection(*address), 0.5)
    except TimeoutError:
        return None
    try:
        writer.write(data)
        return await reader.read(1000)
    except ConnectionError:
        return b""
    finally:
        writer.transport.abort()


@pytest.mark.parametrize(
    ("change", "cause"), [({"seed": 1}, "another plan"), ({"initial_digest": "1"}, "another model")]
)
@on_loop
async def test_both_ends_name_a_mismatch_once(tmp_path, change, cause):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start(0), await fleet.start(1, plan=replace(fleet.plan, **change))
        for _ in range(3):
            with pytest.raises(Unreachable, match=f"site-1: it has {cause}.*provision"):
                await a.ask(1)
        await until(lambda: b.events)
        assert cause in reasons(a) and cause in reasons(b)
        assert len(a.events) == 1
        assert not b.callers


@on_loop
async def test_another_wire_version_is_named(tmp_path, monkeypatch):
    async with fleet_of(tmp_path) as fleet:
        a = await fleet.start(0)
        monkeypatch.setattr(greeting, "WIRE_VERSION", 99)
        await fleet.start(1)
        with pytest.raises(Unreachable, match="wire version 99"):
            await a.ask(1)


@pytest.mark.parametrize("has_our_knock", [False, True])
@on_loop
async def test_another_fleets_certificate_is_refused_both_ways(tmp_path, has_our_knock):
    async with fleet_of(tmp_path) as fleet:
        ours, foreign = fleet.identity(1), fleet.identity(1, Authority(tmp_path / "foreign"))
        if has_our_knock:
            foreign = dataclasses.replace(foreign, knock_key=ours.knock_key)
        a, b = await fleet.start(0), await fleet.start(1, identity=foreign)
        for site, peer in (a, 1), (b, 0):
            with pytest.raises(Unreachable, match="another fleet"):
                await site.ask(peer)
        assert not a.callers and not b.callers


@on_loop
async def test_a_foreign_certificate_is_refused_even_if_its_holder_trusts_us(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        a, ours = await fleet.start(0), fleet.identity(1)
        fleet.identity(1, Authority(tmp_path / "foreign"))
        ours.dialling.load_cert_chain(tmp_path / "identity" / "key.pem")
        b = await fleet.start(1, identity=ours)
        with pytest.raises(Unreachable):
            await b.ask(0)
        await until(lambda: "another fleet" in reasons(a))
        assert not a.callers
        assert a.meter.spent.total() == a.meter.spent[Purpose.STRANGERS]


@pytest.mark.parametrize("holder", [2, OBSERVER])
@on_loop
async def test_nobody_can_take_anothers_name(tmp_path, holder):
    async with fleet_of(tmp_path, sites=3) as fleet:
        a, impostor = await fleet.start(0), await fleet.start(1, identity=fleet.identity(holder))
        with pytest.raises(Unreachable, match="answers at its address"):
            await a.ask(1)
        with pytest.raises(Unreachable):
            await impostor.ask(0)
        await until(lambda: "its certificate is that of" in reasons(a))
        assert not a.callers and not impostor.callers


@on_loop
async def test_a_replaced_key_stops_working_and_that_is_remembered(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        before = {"identity": fleet.identity(0), "generations_path": tmp_path / "state" / "generations.json"}
        a, old = await fleet.start(0, **before), await fleet.start(1)
        await old.ask(0)
        fleet.authority.replace("site-1")
        new = await fleet.start(1, addresses=[fleet.addresses[0], fleet.reserve()])
        await new.ask(0)
        await until(lambda: not old.connections)
        for options in before, {}:  # after a restart with the old bundle, and with a new one
            await a.transport.close()
            a = await fleet.start(0, **options)
            await until(lambda: not new.connections)
            with pytest.raises(Unreachable, match="this site's key was retired"):
                await old.ask(0)
            with pytest.raises(Unreachable, match="its key was retired"):
                await a.ask(1)
            await new.ask(0)


@on_loop
async def test_strangers_use_up_only_their_allowance_and_keep_no_peer_out(tmp_path):
    rng = random.Random(0)
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        a.meter.caps[Purpose.STRANGERS] = STRANGERS_CAP
        while (reply := await knock(fleet.addresses[0], rng.randbytes(rng.choice([20, 500, 50_000])))) is not None:
            assert len(reply) <= 7
        await until(lambda: not a.transport._connector._unproven)
        assert await knock(fleet.addresses[0], b"GET / HTTP/1.0\r\n\r\n") is None
        assert a.meter.spent.total() == a.meter.spent[Purpose.STRANGERS] <= STRANGERS_CAP
        assert await b.ask(0) == b"ping"
        assert len(a.events) == 1


@on_loop
async def test_a_flood_of_strangers_spares_connections_and_dials(tmp_path):
    async with fleet_of(tmp_path, sites=3) as fleet:
        a, b, _ = await fleet.start_all()
        await b.ask(0)
        a.meter.caps[Purpose.STRANGERS] = STRANGERS_CAP
        answered = 0
        with suppress(TimeoutError):  # the one visitor that fits in the queue waits in vain
            while await asyncio.wait_for(knock(fleet.addresses[0], bytes(500)), 3) is not None:
                answered += 1
        await until(lambda: not a.transport._connector._unproven)
        assert answered
        assert [await knock(fleet.addresses[0], bytes(500)) for _ in range(3)] == [None] * 3
        assert a.meter.spent[Purpose.STRANGERS] <= STRANGERS_CAP
        assert await b.ask(0) == await a.ask(2) == b"ping"


@on_loop
async def test_a_stolen_bundle_is_blocked_once_the_allowance_is_gone(tmp_path):
    async with fleet_of(tmp_path, sites=3) as fleet:
        a, thief = await fleet.start(0), await fleet.start(1, identity=fleet.identity(2))
        a.meter.caps[Purpose.STRANGERS] = STRANGERS_CAP
        for _ in range(12):
            with pytest.raises(Unreachable):
                await thief.ask(0, patience_s=0.2)
        assert a.meter.spent.total() < STRANGERS_CAP + 2000


@on_loop
async def test_those_who_only_wait_are_turned_out(tmp_path, monkeypatch):
    monkeypatch.setattr(connector, "_MOST_UNPROVEN", 5)
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        idlers = [socket.create_connection(fleet.addresses[0]) for _ in range(20)]
        assert await b.ask(0) == b"ping"
        assert len(a.transport._connector._unproven) <= 5
        for idler in idlers:
            idler.close()


def endless(kind):
    return [Frame(kind, Purpose.SUM, 1, bytes(MOST_BODY_BYTES), more=True).encode()] * 1000


@pytest.mark.parametrize(
    "chunks",
    [
        [b"\x0f" + bytes(6)],
        [b"\x01\0\0\0\1\xff\xff"],
        [Frame(Kind.GREETING, Purpose.UPKEEP).encode()],
        [Frame(Kind.GRANT, Purpose.SUM, 1, b"short").encode()],
        [Frame(Kind.OFFER, Purpose.SUM, 1, pack_sizes(2**60, 1000)).encode()],
        [Frame(Kind.OFFER, Purpose.SUM, 1, pack_sizes(1000, 0)).encode()],
        [Frame(Kind.REQUEST, Purpose.SUM, 7, b"hold").encode()] * 2,
        [Frame(Kind.REQUEST, Purpose.SUM, number, b"hold").encode() for number in range(5000)],
        endless(Kind.REQUEST),
        endless(Kind.ANSWER),
    ],
    ids=["kind", "length", "greeting", "grant", "offer", "parts", "number", "calls", "request", "answer"],
)
@on_loop
async def test_a_peer_that_breaks_the_format_loses_its_connection_only(tmp_path, chunks):
    async with fleet_of(tmp_path) as fleet:
        a, b = await fleet.start_all()
        call = asyncio.create_task(a.ask(1, b"hold"))
        await until(lambda: b.holding)
        b.connections[0].stream._gathered += chunks
        b.connections[0].stream.flush()
        with pytest.raises(Unreachable, match="site-1: it sent"):
            await call
        await until(lambda: not a.holding and not b.connections)
        assert "it sent" in reasons(a)
        assert await b.ask(0) == b"ping"


def test_identities_are_private_and_outlive_a_provisioning(tmp_path):
    for folder in "first", "second":
        Authority(tmp_path / "authority").issue("Skjærgård 7", tmp_path / folder)
    assert (tmp_path / "first/key.pem").read_bytes() == (tmp_path / "second/key.pem").read_bytes()
    assert Identity.load(tmp_path / "first").name == "Skjærgård 7"
    assert not any(path.stat().st_mode & 0o077 for path in tmp_path.rglob("*"))


@pytest.mark.parametrize("name", ["key.pem", "fleet.json"])
def test_a_damaged_identity_is_bad_input(tmp_path, name):
    Authority(tmp_path / "authority").issue("site", tmp_path)
    (tmp_path / name).write_bytes((tmp_path / name).read_bytes()[:80])
    with pytest.raises(BadInput, match="copy the bundle"):
        Identity.load(tmp_path)


@pytest.mark.parametrize("damage", [b"", b'{"site-1":', b'{"site-\xff":2}'])
@on_loop
async def test_a_site_whose_record_of_replaced_keys_went_bad_learns_them_again(tmp_path, damage):
    async with fleet_of(tmp_path) as fleet:
        (path := tmp_path / "generations.json").write_bytes(damage)
        a, old = await fleet.start(0, generations_path=path), await fleet.start(1)
        assert a.events == [("disk_damaged", {"set_aside": "generations.json.corrupt"})]
        fleet.authority.replace("site-1")
        new = await fleet.start(1, addresses=[fleet.addresses[0], fleet.reserve()])
        await new.ask(0)
        with pytest.raises(Unreachable, match="this site's key was retired"):
            await old.ask(0)


@pytest.mark.parametrize("replaced", [3, OBSERVER])
@on_loop
async def test_a_retirement_reaches_sites_that_never_met_the_new_key_or_lost_their_disk(tmp_path, replaced):
    async with fleet_of(tmp_path, sites=4) as fleet:
        bundles = [fleet.identity(index) for index in range(3)]
        near, middle, far, old = [await fleet.start(index) for index in (0, 1, 2, replaced)]
        for caller, peer in ((near, 1), (middle, 2), (old, 2)):
            await caller.ask(peer)
        fleet.authority.replace(OBSERVER_NAME if replaced == OBSERVER else "site-3")
        await (await fleet.start(replaced, listen=False)).ask(0)
        await until(lambda: not old.connections)
        await far.transport.close()
        far = await fleet.start(2, identity=bundles[2])
        await far.ask(1)
        with pytest.raises(Unreachable, match="this site's key was retired"):
            await old.ask(2)


@on_loop
async def test_a_flipped_bit_in_the_record_of_replaced_keys_retires_nobody(tmp_path):
    async with fleet_of(tmp_path) as fleet:
        options = {"identity": fleet.identity(0), "generations_path": (path := tmp_path / "generations.json")}
        fleet.authority.replace("site-1")
        a, new = await fleet.start(0, **options), await fleet.start(1)
        await new.ask(0)
        await a.transport.close()
        path.write_bytes(path.read_bytes().replace(b'"site-1":2', b'"site-1":6'))
        await until(lambda: not new.connections)
        await fleet.start(0, **options)
        await new.ask(0)
