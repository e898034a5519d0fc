"""The meter against the kernel's interface counters, in network namespaces."""

import asyncio
import os
import socket
from contextlib import suppress
from unittest.mock import Mock

import pytest
import uvloop

from benchmarks.links.fleet import Tally, bare_plan
from benchmarks.links.patterns import Trial, measure
from skerry.budget.meter import Purpose
from skerry.errors import RunFailed
from skerry.formats.plan import LinkPlan
from skerry.lab.rehearsal.forks import in_fork
from skerry.lab.rehearsal.namespaces import Network, Rates, address
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Authority, Identity
from skerry.net.transport import Parcel, Unreachable


@pytest.fixture(scope="module", autouse=True)
def namespaces():
    try:
        in_fork(lambda: Network([Rates(1e6, 1e6)], loss=0.01).sent_bytes())
    except RunFailed as error:
        pytest.skip(str(error))


@pytest.mark.parametrize(("loss", "granted"), [(0, True), (0.03, True), (0, False)])
def test_the_meter_is_just_above_the_counter(loss, granted):
    least, most = measure(Trial("sum", 500_000, loss=loss, link_s=3, peers=4, granted=granted)).meter_over_counter
    assert 1 <= least <= most <= 1.02


@pytest.mark.parametrize("silent", [False, True])
def test_failed_dials_are_counted(tmp_path, silent):
    async def dial():
        Authority(tmp_path).issue("site-0", tmp_path)
        plan, meter = bare_plan(2, 1e6, LinkPlan(0, 0, 1.5)), Tally()
        transport = TcpTransport(plan, 0, [(address(host), 7000) for host in (0, 1)], Identity.load(tmp_path), print)
        await transport.start(meter, None)
        for _ in range(3):
            with pytest.raises(Unreachable):
                await transport.call(1, Parcel(b"", Purpose.UPKEEP), patience_s=5)
        await transport.close()
        return meter.spent.total()

    def conduct():
        network = Network([Rates(1e6, 1e6)] * 2)
        if silent:
            network.set_dropping(1, "up", True)
            network.set_dropping(1, "down", True)

        def on_host():
            network.enter(0)
            return uvloop.run(dial())

        return in_fork(on_host), network.sent_bytes()[0]

    metered, counted = in_fork(conduct)
    assert 0 < counted <= metered <= 1.15 * counted


def test_the_resets_that_answer_a_flood_are_counted(tmp_path):
    def pour(network):
        network.enter(1)
        for _ in range(20):
            with suppress(OSError), socket.create_connection((address(0), 7000), 5) as stranger:
                stranger.sendall(bytes(2**20))
                stranger.recv(1)

    async def listen(network):
        Authority(tmp_path).issue("site-0", tmp_path)
        plan, meter = bare_plan(2, 1e6, LinkPlan(0, 0, 1.5)), Tally()
        transport = TcpTransport(plan, 0, [(address(host), 7000) for host in (0, 1)], Identity.load(tmp_path), Mock())
        await transport.start(meter, None)
        if not (stranger := os.fork()):
            pour(network)
            os._exit(0)
        await asyncio.to_thread(os.waitpid, stranger, 0)
        await transport.close()
        return meter.spent[Purpose.STRANGERS]

    def conduct():
        network = Network([Rates(1e6, 1e6)] * 2)

        def on_host():
            network.enter(0)
            return uvloop.run(listen(network))

        return in_fork(on_host), network.sent_bytes()[0]

    metered, counted = in_fork(conduct)
    assert 0 < counted <= metered
