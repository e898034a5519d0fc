"""IPv6 and host names."""

import socket

import pytest

from skerry.budget.meter import Purpose
from skerry.errors import BadInput
from skerry.net.sockets import kernel
from skerry.net.transport import Unreachable
from tests.net.harness import fleet_of, on_loop

pytestmark = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")


def name_resolves_to(monkeypatch, host):
    """Only for the dialler: the listener's own view of its name must not matter."""

    async def look_up(self, name, port, **options):
        assert name == "site.invalid"
        return socket.getaddrinfo(host, port, **options)

    monkeypatch.setattr("uvloop.Loop.getaddrinfo", look_up)


def move(fleet, host):
    fleet.addresses = [(host, port) for _, port in fleet.addresses]


@pytest.mark.parametrize(("host", "resolved"), [("::1", None), ("site.invalid", "::1"), ("site.invalid", "127.0.0.1")])
@on_loop
async def test_peers_get_through_the_token_filter_that_blocks_a_thief(tmp_path, monkeypatch, host, resolved):
    name_resolves_to(monkeypatch, resolved)
    async with fleet_of(tmp_path, sites=3) as fleet:
        move(fleet, host)
        a, b = await fleet.start(0), await fleet.start(1)
        a.meter.caps[Purpose.STRANGERS] = 0
        a.transport._connector.listener.review()
        assert len(await b.pull(0, 100_000)) == 100_000
        assert a.connections[0].stream.meter.cost(1) == (53 if resolved == "127.0.0.1" else 73)

        thief = await fleet.start(2, identity=fleet.identity(1))
        for cause in ("site-0", "no reply"):
            with pytest.raises(Unreachable, match=cause):
                await thief.ask(0, patience_s=2)


@on_loop
async def test_a_failed_look_up_is_charged(tmp_path, monkeypatch):
    async def look_up(*arguments, **options):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr("uvloop.Loop.getaddrinfo", look_up)
    async with fleet_of(tmp_path) as fleet:
        site = await fleet.start(0, addresses=[fleet.addresses[0], ("site.invalid", 7400)])
        with pytest.raises(Unreachable, match="site-1: Name or service not known"):
            await site.ask(1)
        assert site.meter.spent[Purpose.UPKEEP] > 0


def test_a_kernel_with_fewer_counters_is_refused(monkeypatch):
    monkeypatch.setattr(socket.socket, "getsockopt", lambda *_: bytes(192))
    with pytest.raises(BadInput, match=r"Linux 5\.4"):
        kernel.require_counters()
