"""One site's answer that cannot be read costs only that site's row."""

import asyncio
import zlib
from types import SimpleNamespace

import msgspec
import pytest

from skerry.daemon import calling, inspection
from skerry.formats import deflated
from skerry.formats.plan import OBSERVER


class Snapshot(msgspec.Struct):
    traits: bytes = b""
    withheld: bytes = b""
    evidence: bytes = b""


def packed(value):
    return zlib.compress(msgspec.msgpack.encode(value))


UNREADABLE = {
    "not packed": b"hello",
    "cut short": packed(Snapshot())[:-3],
    "another form": packed([1, 2]),
    "too large": packed(Snapshot(evidence=bytes(5000))),
    "traits": packed(Snapshot(traits=b"\xc1")),
    "sums": packed(Snapshot(withheld=b"\x01")),
}


@pytest.mark.parametrize("kind", UNREADABLE)
def test_the_other_sites_answers_are_kept(monkeypatch, kind):
    async def call(site, *_, **__):
        return msgspec.msgpack.encode(UNREADABLE[kind] if site else packed(Snapshot()))

    monkeypatch.setattr(inspection, "Snapshot", Snapshot)
    monkeypatch.setattr(deflated, "MOST_BYTES", 4096)
    plan = SimpleNamespace(site=lambda index: SimpleNamespace(name="ab"[index]), link=SimpleNamespace(patience_s=9))
    caller = calling.Caller(SimpleNamespace(plan=plan, index=OBSERVER), SimpleNamespace(call=call))
    snapshots, silent = asyncio.run(caller.inspect(inspection.STATUS, [0, 1]))
    assert snapshots == {"a": Snapshot()} and "cannot be read" in silent["b"]
