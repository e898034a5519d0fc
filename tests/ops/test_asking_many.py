"""The observer must not call a live site silent because it was itself busy with a thousand others."""

import asyncio
import time
from types import SimpleNamespace

import msgspec

from skerry.daemon import calling
from skerry.daemon.inspection import STATUS
from skerry.formats.plan import OBSERVER
from skerry.net.transport import Unreachable


class BusyTransport:
    """A handshake has five steps of 4 ms each, on a clock that only work moves."""

    def __init__(self, dead):
        self.now_s, self._dead = time.monotonic(), dead

    async def call(self, site, request, *, patience_s, expect_bytes):
        due_s, steps = self.now_s + patience_s, 0
        while (steps := steps + 1) <= 5 or site in self._dead:
            await asyncio.sleep(0)
            self.now_s += 0.004
            if self.now_s > due_s:
                raise Unreachable("no reply")
        return msgspec.msgpack.encode(b"")


def test_status_hears_every_live_site_of_2000_and_gives_up_on_the_dead(monkeypatch):
    sites, transport = [SimpleNamespace(name=str(site)) for site in range(2000)], BusyTransport(dead={7, 1999})
    plan = SimpleNamespace(site=sites.__getitem__, link=SimpleNamespace(patience_s=3.3))
    monkeypatch.setattr(calling, "read_answer", bytes)
    monkeypatch.setattr(calling, "now", lambda: transport.now_s, raising=False)
    caller = calling.Caller(SimpleNamespace(plan=plan, index=OBSERVER), transport)
    answers, silent = asyncio.run(caller.inspect(STATUS, range(2000)))
    assert (len(answers), set(silent)) == (1998, {"7", "1999"})
