import asyncio
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec import Struct

from simulator.loop import Process, Timeline
from skerry.errors import RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.orders import Extend, Order, Pause
from skerry.net.transport import Unreachable
from skerry.ops import fetch, fetch_wait
from skerry.ops.orders import note_orders
from tests.ops.test_fetch_order import Summary
from tests.ops.test_pinning import pass_time  # noqa: F401
from tests.trainer.sites import PATIENCE_S


@pytest.mark.parametrize("down", [(), (0, 1)])
def test_a_run_that_another_observer_has_finished_is_not_waited_for(project, pass_time, down):  # noqa: F811
    project.set(duration="72 h")
    project.provision()
    bundle = Bundle.open(project.observer)
    pass_time(7200)

    async def ask(site, *_):
        if site in down:
            raise Unreachable
        return SimpleNamespace(sealed=True)

    observer = SimpleNamespace(plan=bundle.plan, ask=ask)
    asyncio.run(asyncio.wait_for(fetch_wait.await_merge(bundle, observer, print), PATIENCE_S))


class Status(Struct):
    model_digest: str | None
    average_digest: str | None = "a"
    outcome: str = "contributed"
    budget_bytes: int = 0


@pytest.fixture
def overdue(project, monkeypatch, tmp_path):
    """Runs `fetch --wait` on a simulated clock that begins at the deadline. The fleet seals after 1,000 s."""
    project.provision()
    bundle, timeline = Bundle.open(project.observer), Timeline()
    plan = bundle.plan

    def run(is_out, ends_as=Status("d")):  # noqa: B008
        async def ask(*_):
            if is_out("hello", timeline.now_s):
                raise Unreachable("no reply")
            return SimpleNamespace(sealed=timeline.now_s >= 1000)

        async def inspect(_, sites, retry_until=None):
            names = [plan.sites[site].name for site in sites]
            if is_out("summary", timeline.now_s):
                return {}, dict.fromkeys(names, "no reply")
            is_over = timeline.now_s >= 1000 and not is_out("finisher", timeline.now_s)
            silent = dict.fromkeys(names[2:] * is_out("half", timeline.now_s), "no reply")
            summary = Summary(ends_as if is_over else Status(None), 1)
            return {name: summary for name in names if name not in silent}, silent

        async def fetch_model(_, __, snapshots, *___):
            if is_out("pieces", timeline.now_s):
                raise fetch._CutOff("the sites served only 0 pieces")
            is_final = any(each.site.model_digest for each in snapshots.values())
            return SimpleNamespace(stage="final" if is_final else "average", model_digest="d", refused=None)

        observer = SimpleNamespace(plan=plan, ask=ask, inspect=inspect)
        monkeypatch.setattr(fetch, "observing", lambda *_, **__: nullcontext(observer))
        monkeypatch.setattr(fetch, "_fetch_model", fetch_model)
        monkeypatch.setattr(asyncio, "to_thread", lambda _: asyncio.sleep(0))  # this clock has no threads
        monkeypatch.setattr(fetch.FetchedFolder, "summaries", lambda _: {})
        monkeypatch.setattr(time, "time", lambda: plan.start_unix_s + plan.duration_s + 1 + timeline.now_s)
        waiting = Process(timeline).create_task(
            fetch.fetch(bundle, tmp_path / "out", audit=0, wait=True, progress=None)
        )
        timeline.run(100_000, waiting.done)
        return waiting.result().manifest.stage

    yield run
    timeline.close()


OUTAGES = {
    "at the start": lambda _, at_s: at_s < 25,
    "while the fleet aligns": lambda _, at_s: 100 < at_s < 200,
    "again and again": lambda _, at_s: at_s % 130 < 100,
    "of the hellos alone": lambda what, at_s: what == "hello" and 100 < at_s < 200,
    "of the summaries": lambda what, at_s: what == "summary" and at_s < 1200,
    "of the only site that has finished": lambda what, at_s: what == "finisher" and at_s < 2000,
}


@pytest.mark.parametrize("outage", OUTAGES)
def test_no_outage_that_passes_ends_the_wait(overdue, outage):
    assert overdue(OUTAGES[outage]) == "final"


@pytest.mark.parametrize("deeds", [[Pause(0, 1)], [Extend(50_000)]], ids=["pause", "extend"])
def test_nor_does_one_before_a_deadline_that_orders_have_moved(project, overdue, deeds):
    note_orders(Bundle.open(project.observer), [Order(deed, b"", b"") for deed in deeds])
    assert overdue(lambda _, at_s: at_s < 40_000) == "final"


def test_a_download_that_is_cut_off_goes_on(overdue):
    cuts = iter([True, True, False])
    assert overdue(lambda what, _: what == "pieces" and next(cuts)) == "final"


def test_a_download_waits_for_the_sites_that_the_others_need_in_order_to_serve_it(overdue):
    assert overdue(lambda what, at_s: what in ("half", "pieces") and at_s < 2000) == "final"


def test_it_waits_for_those_only_while_they_can_still_be_lingering(overdue):
    with pytest.raises(RunFailed, match="served only"):
        overdue(lambda what, _: what in ("half", "pieces"))


def test_the_wait_ends_once_all_sites_can_have_left(overdue):
    with pytest.raises(RunFailed, match="no site answered"):
        overdue(lambda _, at_s: at_s > 100)


def test_the_wait_ends_if_finished_sites_keep_serving_nothing(overdue):
    with pytest.raises(RunFailed, match="served only"):
        overdue(lambda what, _: what == "pieces")


def test_the_wait_ends_if_every_site_was_excluded(overdue):
    with pytest.raises(RunFailed, match="has a model"):
        overdue(lambda *_: False, ends_as=Status(None, None, "excluded"))
