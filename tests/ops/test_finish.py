"""Which order a plain `finish` gives to a fleet that is aligning."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from skerry.formats.messages import FinishReply
from skerry.net.transport import Unreachable
from tests.ops.projects import skerry_json


@pytest.mark.parametrize("is_first", [True, False])
def test_only_the_runs_first_order_ends_aligning(project, monkeypatch, caplog, is_first):
    project.provision()
    cutoff_s, orders = project.bundle("north").plan.cutoff_s * (1 if is_first else 0.5), []

    async def ask(site, request, kind):
        orders.extend(filter(None, [request.order]))
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=True)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    assert skerry_json("finish", project.observer)["quick"] == is_first
    assert {order.quick for order in orders} == {is_first} and "--quick" in caplog.text


def test_repeating_an_order_that_came_too_late_to_move_the_cutoff_does_not_end_aligning(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    async def ask(site, request, kind):
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=is_aligning)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    for is_aligning in (False, True):
        assert not skerry_json("finish", project.observer)["quick"], is_aligning


def test_such_an_order_does_not_keep_a_later_one_from_ending_a_hold(project, monkeypatch):
    project.provision()
    cutoff_s, orders = project.bundle("north").plan.cutoff_s, []

    async def ask(site, request, kind):
        orders.extend(filter(None, [request.order]))
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=is_holding, is_holding=is_holding, absent=(2,))

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    for is_holding in (False, True):
        assert not skerry_json("finish", project.observer)["quick"]
        assert any(order.excused == (2,) for order in orders) == is_holding


@pytest.mark.parametrize("is_holding", [False, True])
def test_nor_does_repeating_it_from_another_copy_of_the_bundle_end_aligning(project, monkeypatch, tmp_path, is_holding):
    project.provision()
    cutoff_s, orders = project.bundle("north").plan.cutoff_s, []

    async def ask(site, request, kind):
        orders.extend(filter(None, [request.order]))
        stage = {"aligning": is_holding or bool(orders), "is_holding": is_holding and not orders}
        return FinishReply(cutoff_s, cutoff_s + 1, has_order=bool(orders), **stage)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    for observer in (shutil.copytree(project.observer, tmp_path / "copy"), project.observer):
        assert not skerry_json("finish", observer)["quick"] and orders


@pytest.mark.parametrize("sign", ["named", "no quorum", "no trainers", "few trainers", "one holds"])
def test_a_first_order_does_not_end_passes_that_wait_for_sites(project, monkeypatch, sign):
    project.provision()
    cutoff_s, orders = project.bundle("north").plan.cutoff_s, []

    async def ask(site, request, kind):
        orders.extend(filter(None, [request.order]))
        wait = {"is_stalled": sign == "named" and not site, "awaited": (1, 2) * (sign == "no quorum")}
        wait["lacks_trainer"] = sign == "no trainers" or (sign == "few trainers" and site > 1)
        is_holding = sign == "one holds" and not site
        return FinishReply(cutoff_s, cutoff_s + 1, True, is_holding=is_holding, absent=(0,), number=site == 0, **wait)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    assert not skerry_json("finish", project.observer)["quick"]
    assert {(order.quick, order.number, order.excused) for order in orders} == {
        (False, 2, (0,) * (sign == "one holds"))
    }


def test_a_site_that_only_the_observer_reaches_gets_no_sound_site_excused(project, monkeypatch):
    project.provision()
    cutoff_s, orders = project.bundle("north").plan.cutoff_s, []

    async def ask(site, request, kind):
        if site == 3:
            raise Unreachable("no answer")
        orders.extend(filter(None, [request.order]))
        seen = {"is_holding": True, "absent": (0,), "down": (0, 3)} if site else {"down": (1, 2, 3)}
        return FinishReply(cutoff_s, cutoff_s + 1, True, **seen)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    skerry_json("finish", project.observer)
    assert {order.excused for order in orders} == {(0, 3)}


def test_an_observer_that_reaches_only_some_sites_of_a_sound_cell_ends_the_passes(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    async def ask(site, request, kind):
        if site > 1:
            raise Unreachable("no answer")
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=True)

    monkeypatch.setattr("skerry.ops.finish.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    assert skerry_json("finish", project.observer)["quick"]
