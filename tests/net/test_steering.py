"""The kernel tells IPv6 callers apart by their whole addresses."""

import select
import socket
from contextlib import ExitStack

import pytest

from skerry.net.sockets.steering import Door, sorting, steer

pytestmark = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")

TOKEN = bytes(range(101, 109))
LOOKALIKES = ["fd00:5::1", "0:0:5::1", "::5:0:1", "::2", "0.0.0.1", "8000:0:8000::1"]


def door_of(caller, paused=(), known=()):
    with ExitStack() as stack:
        doors, port = [], 0
        for _ in Door:
            server = socket.create_server(("::", port), family=socket.AF_INET6, reuse_port=True, dualstack_ipv6=True)
            doors.append(stack.enter_context(server))
            port = server.getsockname()[1]
        steer(doors[0], sorting(TOKEN, paused, known, Door.OTHERS))
        stack.enter_context(socket.create_connection((caller, port)))
        (ready,), _, _ = select.select(doors, [], [])
        return Door(doors.index(ready))


@pytest.mark.parametrize("caller", ["::1", "127.0.0.1"])
def test_only_the_very_address_of_a_neighbour_gets_the_fleets_door(caller):
    others = [*LOOKALIKES, "fd00::7f00:1"]
    assert door_of(caller, known=others) is Door.OTHERS
    assert door_of(caller, known=[*others, caller]) is Door.FLEET


@pytest.mark.parametrize("claim", [None, 3])
def test_a_pause_keeps_out_no_other_address(claim):
    assert door_of("::1", paused=[(host, claim) for host in LOOKALIKES]) is Door.OTHERS
    assert door_of("::1", paused=[("::1", claim)]) is Door.NOWHERE
