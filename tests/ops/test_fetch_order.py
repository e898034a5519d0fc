"""Finished sites leave, so `fetch --wait` brings the model before it waits for their scores."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

from msgspec import Struct

from skerry.ops import fetch
from tests.trainer.sites import still_fleet


class Status(Struct):
    model_digest: str | None


class Summary(Struct):
    site: Status
    score: int | None
    evidence: bytes = b""


def test_the_model_comes_once_most_sites_have_it_and_the_scores_afterwards(tmp_path, monkeypatch):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    names, looks, downloads = [site.name for site in bundle.plan.sites], [], []

    async def inspect(_, sites, retry_until=None):
        """With each look, two more sites have finished. The last one scores at the fourth."""
        looks.append(None)
        done = 2 * len(looks) - 1
        return {names[i]: Summary(Status("d" if i < done else None), 1 if 2 * i < done else None) for i in sites}, {}

    async def fetch_model(_, __, snapshots, ___):
        downloads.append((len(looks), sum(bool(each.site.model_digest) for each in snapshots.values())))
        return SimpleNamespace(stage="final", model_digest="d", refused=None)

    async def at_once(*_):
        pass

    observer = SimpleNamespace(plan=bundle.plan, inspect=inspect)
    monkeypatch.setattr(fetch, "observing", lambda *_, **__: nullcontext(observer))
    monkeypatch.setattr(fetch, "_fetch_model", fetch_model)
    monkeypatch.setattr(fetch, "await_merge", at_once)
    monkeypatch.setattr(asyncio, "sleep", at_once)
    fetched = asyncio.run(fetch.fetch(bundle, tmp_path / "out", audit=0, wait=True, progress=None))
    assert downloads == [(2, 3)]
    assert [each.score for each in fetched.summaries.values()] == [1] * 4

    earlier = {names[0]: Summary(Status("d"), None, b"counts")}
    monkeypatch.setattr(fetch.FetchedFolder, "summaries", lambda _: earlier)
    again = asyncio.run(fetch.fetch(bundle, tmp_path / "out", audit=0, wait=True, progress=None))
    assert again.summaries[names[0]] == Summary(Status("d"), 1, b"counts")  # which a site may send only once
