"""`fetch` among 600 sites, on a simulated clock."""

import asyncio
import os
import random
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from simulator.loop import Process, Timeline
from skerry.daemon import calling
from skerry.formats.manifest import Contributor
from skerry.formats.plan import OBSERVER
from skerry.net.transport import Unreachable
from skerry.ops import fetch
from skerry.verify.fetched import FetchedFolder

SITES = [SimpleNamespace(name=f"site-{index}") for index in range(600)]
PATIENCE_S, GRACE_S = 12, 30


async def call(site, parcel, patience_s, expect_bytes):
    """5% of the sites have died since they first answered, and 15% are offline at any time."""
    spell = (asyncio.get_running_loop().time() + site) // 60
    if site % 20 == 0 or random.Random(f"{site} {spell}").random() < 0.15:
        await asyncio.sleep(patience_s)
        raise Unreachable("no reply")
    await asyncio.sleep(2)
    return msgspec.msgpack.encode(b"")


@pytest.mark.parametrize("score", [None, 1])
def test_the_wait_for_scores_says_for_whom_and_ends_with_one_look_after_the_grace_period(monkeypatch, score):
    monkeypatch.setattr(calling, "read_answer", lambda _: score)
    link, merge = SimpleNamespace(patience_s=PATIENCE_S), SimpleNamespace(grace_s=GRACE_S)
    plan = SimpleNamespace(sites=SITES, everyone=SITES, site=SITES.__getitem__, link=link, merge=merge)
    bundle = SimpleNamespace(plan=plan, index=OBSERVER)
    observer, timeline, said = calling.Caller(bundle, SimpleNamespace(call=call)), Timeline(), []
    unscored = {site.name: None for site in SITES}
    waiting = Process(timeline).create_task(fetch._ask_again(observer, unscored, bool, 600, "the scores", said.append))
    timeline.run(3600, waiting.done)
    assert timeline.now_s < GRACE_S + PATIENCE_S + 600 / calling.AT_A_TIME * calling.TURN_S
    assert [*waiting.result().values()].count(score) > 480
    assert len(said) == 1 and "42 s for the scores at site-0, site-1" in said[0]
    timeline.close()


def test_an_audit_does_not_list_the_pieces_that_it_has_for_each_new_one(tmp_path, monkeypatch):
    async def get(series, pieces, *_):
        return dict.fromkeys(pieces, b"piece")

    out, listed = FetchedFolder(tmp_path), []
    out.download_path.parent.mkdir()
    for name in "scandir", "listdir":
        real = getattr(os, name)
        monkeypatch.setattr(os, name, lambda path, real=real: listed.append(Path(path)) or real(path))
    plan = SimpleNamespace(sites=SITES, merge=SimpleNamespace(pieces=8, contribution_bytes=40))
    manifest = SimpleNamespace(contributors=[Contributor(site.name, 1, 1, "00", ()) for site in SITES[:10]])
    missing = asyncio.run(fetch._fetch_audit(plan, manifest, out, 2, lambda *_: SimpleNamespace(get=get)))
    monkeypatch.undo()
    folder = out.piece_path(0, 0).parent
    assert (missing, len([*folder.iterdir()])) == (0, 20) and listed.count(folder) <= 1
