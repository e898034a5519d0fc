"""Paths that forget connections or drop large packets, made with nftables in a network namespace."""

import asyncio
import socket
import subprocess

import pytest
import uvloop

from skerry.budget.meter import Purpose
from skerry.errors import RunFailed
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import Network, Rates
from skerry.net.path_mtu import PathMtu
from skerry.net.sockets.kernel import retry_within
from tests.net.harness import fleet_of, until

PATIENCE_S = 5
LARGE = bytes(20_000)


def in_namespace(scenario):
    def conduct():
        Network([Rates(1e6, 1e6)], loss=0.01).enter(0)  # with loss, so that a machine without nft skips
        subprocess.run(["/sbin/ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
        uvloop.run(asyncio.wait_for(scenario(), 100))

    try:
        in_fork(lambda: Network([Rates(1e6, 1e6)], loss=0.01).sent_bytes())
    except RunFailed as error:
        pytest.skip(str(error))
    in_fork(conduct)


def drop(*matches):
    rules = "".join(f"{match} drop;" for match in matches)
    table = f"table inet path {{ chain in {{ type filter hook input priority 0; {rules} }}\n}}"
    subprocess.run(["/sbin/nft", "-f", "-"], input=table, text=True, check=True)


def forget(site):
    """Drop the packets of the site's present connections for ever."""
    ports = [(c.stream._sock.getsockname()[1], c.stream._sock.getpeername()[1]) for c in site.connections]
    drop(*(f"tcp sport {a} tcp dport {b}" for pair in ports for a, b in (pair, pair[::-1])))


def test_calls_and_held_answers_outlive_a_firewall_that_forgets_idle_connections(tmp_path):
    async def scenario():
        async with fleet_of(tmp_path, 4, patience_s=PATIENCE_S) as fleet:
            a, gossiper, asked, holder = await fleet.start_all()
            await asyncio.gather(a.ask(1), a.ask(2))
            held = asyncio.create_task(a.ask(3, b"hold", patience_s=60))
            await until(lambda: holder.holding)
            await asyncio.sleep(1.5)
            idle_bytes = a.meter.spent.total()
            await asyncio.sleep(PATIENCE_S)
            assert a.meter.spent.total() == idle_bytes
            forget(a)
            holder.release.set()
            calls = a.ask(1, LARGE, PATIENCE_S, purpose=Purpose.GOSSIP), a.ask(2, b"ping", PATIENCE_S), held
            assert await asyncio.gather(*calls) == [LARGE, b"ping", b"hold"]
            assert gossiper.callers == asked.callers == [0, 0]
            assert a.meter.spent[Purpose.GOSSIP] < 1.15 * len(LARGE)

    in_namespace(scenario)


@pytest.mark.parametrize("mtu", [1400, 1100])
def test_calls_get_through_a_path_that_drops_large_packets(tmp_path, mtu):
    async def scenario():
        drop(f"meta length > {mtu}")
        async with fleet_of(tmp_path, 4) as fleet:
            a, *_ = await fleet.start_all()
            assert await asyncio.gather(a.ask(1, LARGE), a.ask(2, LARGE)) == [LARGE, LARGE]
            assert await a.ask(3, LARGE) == LARGE
            assert {fields["peer"] for event, fields in a.events if event == "smaller_packets"} == {"site-1", "site-2"}

    in_namespace(scenario)


def test_an_answer_gets_through_a_path_that_drops_large_packets(tmp_path):
    async def scenario():
        drop("meta length > 1400")
        async with fleet_of(tmp_path) as fleet:
            a, _ = await fleet.start_all()
            assert await a.pull(1, len(LARGE)) == LARGE

    in_namespace(scenario)


def test_a_link_that_goes_down_twice_is_not_taken_for_a_path_that_drops_large_packets(tmp_path):
    async def scenario():
        async with fleet_of(tmp_path, patience_s=60) as fleet:
            a, _ = await fleet.start_all()
            await a.ask(1)
            (stuck,) = a.connections
            forget(a)
            asking = asyncio.create_task(a.ask(1, LARGE, 60))
            await until(lambda: any(each is not stuck for each in a.connections))
            drop("meta l4proto tcp")
            timeouts = stuck.stream.stall.timeouts
            await until(lambda: a.events or stuck.stream.stall.timeouts > timeouts + 1)
            subprocess.run(["/sbin/nft", "flush", "ruleset"], check=True)
            assert not [fields for event, fields in a.events if event == "smaller_packets"]
            assert await asking == LARGE

    in_namespace(scenario)


def test_a_connection_that_has_proved_its_path_outlives_a_short_outage_without_a_dial(tmp_path):
    with socket.socket() as sock:
        if not retry_within(sock, 1):
            pytest.skip("this kernel cannot bound its waits between retransmissions")

    async def scenario():
        async with fleet_of(tmp_path, patience_s=2 * PATIENCE_S) as fleet:
            a, _ = await fleet.start_all()
            await a.ask(1, LARGE)
            await asyncio.sleep(PATIENCE_S / 2)
            await a.ask(1)
            (kept,), dials = a.connections, dict(a.transport._dials)
            drop("meta l4proto tcp")
            asking = asyncio.create_task(a.ask(1, LARGE, 60))
            await until(lambda: kept.stream.is_quiet)
            await asyncio.sleep(1.5)
            subprocess.run(["/sbin/nft", "flush", "ruleset"], check=True)
            assert await asking == LARGE
            assert (a.connections, a.transport._dials) == ([kept], dials)

    in_namespace(scenario)


def test_one_narrow_path_does_not_shrink_the_others():
    paths = PathMtu()
    assert paths.next_to_try(1, 300) is None
    paths.learn(1, paths.next_to_try(1, 1448))
    assert (paths.mss_bytes(1), paths.mss_bytes(2)) == (1220, 1460)
    paths.learn(2, paths.next_to_try(2, 1208))
    assert [paths.mss_bytes(peer) for peer in (1, 2, 3)] == [1220, 960, 1220]
