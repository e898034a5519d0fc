"""Finished sites leave, so `fetch --wait` loads the task beforehand, and waits for their scores only afterwards."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec import Struct

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.ops import fetch
from tests.trainer.sites import still_fleet


class Status(Struct):
    model_digest: str | None
    bytes_spent: int = 0
    budget_bytes: int = 0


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

    async def fetch_model(_, __, snapshots, *___):
        downloads.append((len(looks), sum(bool(each.site.model_digest) for each in snapshots.values())))
        return SimpleNamespace(stage="final", model_digest="d", refused=None)

    async def at_once(*_):
        pass

    observer = SimpleNamespace(plan=bundle.plan, inspect=inspect)
    monkeypatch.setattr(fetch, "observing", lambda *_, **__: nullcontext(observer))
    monkeypatch.setattr(fetch, "_fetch_model", fetch_model)
    monkeypatch.setattr(fetch, "planned_weights", lambda _: {})
    monkeypatch.setattr(fetch, "await_merge", at_once)
    monkeypatch.setattr(asyncio, "sleep", at_once)
    fetched = asyncio.run(fetch.fetch(bundle, tmp_path / "out", audit=0, wait=True, progress=None))
    assert downloads == [(2, 3)]
    assert [each.score for each in fetched.summaries.values()] == [1] * 4

    earlier = {names[0]: Summary(Status("d"), None, b"counts")}
    monkeypatch.setattr(fetch.FetchedFolder, "summaries", lambda _: earlier)
    again = asyncio.run(fetch.fetch(bundle, tmp_path / "out", audit=0, wait=True, progress=None))
    assert again.summaries[names[0]] == Summary(Status("d"), 1, b"counts")  # which a site may send only once


class Pulled(Exception):
    pass


@pytest.mark.parametrize("is_mended_late", [False, True])
def test_the_task_is_loaded_before_the_wait_and_not_while_the_sites_linger(
    project, monkeypatch, caplog, is_mended_late
):
    project.provision()
    bundle, out, steps = Bundle.open(project.observer), project.folder / "result", []
    planned_weights = fetch.planned_weights

    def load(bundle):
        steps.append("load")
        if is_mended_late and "wait" not in steps:
            raise BadInput("no copy of the parent")
        return planned_weights(bundle)

    async def await_merge(*_):
        steps.append("wait")
        assert not out.exists()  # so the run can still be provisioned again

    async def inspect(*_):
        return {site.name: Summary(Status("d"), 1) for site in bundle.plan.sites}, {}

    async def ask(*_, **__):
        raise Pulled

    observer = SimpleNamespace(plan=bundle.plan, inspect=inspect, ask=ask)
    monkeypatch.setattr(fetch, "observing", lambda *_, **__: nullcontext(observer))
    monkeypatch.setattr(fetch, "planned_weights", load)
    monkeypatch.setattr(fetch, "await_merge", await_merge)
    with pytest.raises(Pulled):
        asyncio.run(fetch.fetch(bundle, out, audit=0, wait=True, progress=lambda *_: None))
    assert steps == ["load", "wait"] + ["load"] * is_mended_late
    assert ("no copy of the parent" in caplog.text) is is_mended_late
    assert (out / "initial.safetensors").exists()
