"""Which order a plain `finish` gives to a fleet that is aligning."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.formats.messages import FinishReply, Trade
from skerry.net.transport import Unreachable
from tests.ops.projects import skerry_json


def answer_with(monkeypatch, reply):
    """Returns the deeds that the sites are given."""
    deeds, held = [], {}

    async def ask(site, request, kind):
        answer = reply(site)
        if not isinstance(request, Trade):
            return replace(answer, since_start_s=answer.elapsed_s)
        deeds.extend(order.deed for order in request.orders)
        held.update({order.id: order for order in request.orders})
        return Trade(tuple(held), tuple(held.values()))

    monkeypatch.setattr("skerry.ops.orders.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    return deeds


@pytest.mark.parametrize("is_first", [True, False])
def test_only_the_runs_first_order_ends_aligning(project, monkeypatch, caplog, is_first):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s * (1 if is_first else 0.5)

    def reply(site):
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=True)

    orders = answer_with(monkeypatch, reply)
    assert skerry_json("finish", project.observer)["quick"] == is_first
    assert {order.quick for order in orders} == {is_first} and "--quick" in caplog.text


def test_repeating_an_order_that_came_too_late_to_move_the_cutoff_does_not_end_aligning(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=is_aligning)

    answer_with(monkeypatch, reply)
    for is_aligning in (False, True):
        assert not skerry_json("finish", project.observer)["quick"], is_aligning


def test_such_an_order_does_not_keep_a_later_one_from_ending_a_hold(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=is_holding, is_holding=is_holding, absent=(2,))

    orders = answer_with(monkeypatch, reply)
    for is_holding in (False, True):
        assert not skerry_json("finish", project.observer)["quick"]
        assert any(order.excused == (2,) for order in orders) == is_holding


@pytest.mark.parametrize("is_holding", [False, True])
def test_nor_does_repeating_it_from_another_copy_of_the_bundle_end_aligning(project, monkeypatch, tmp_path, is_holding):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        stage = {"aligning": is_holding or bool(orders), "is_holding": is_holding and not orders}
        return FinishReply(cutoff_s, cutoff_s + 1, **stage)

    orders = answer_with(monkeypatch, reply)
    for observer in (shutil.copytree(project.observer, tmp_path / "copy"), project.observer):
        assert not skerry_json("finish", observer)["quick"] and orders


@pytest.mark.parametrize("sign", ["named", "no quorum", "no trainers", "few trainers", "one holds"])
def test_a_first_order_does_not_end_passes_that_wait_for_sites(project, monkeypatch, sign):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        wait = {"is_stalled": sign == "named" and not site, "awaited": (1, 2) * (sign == "no quorum")}
        wait["lacks_trainer"] = sign == "no trainers" or (sign == "few trainers" and site > 1)
        is_holding = sign == "one holds" and not site
        return FinishReply(cutoff_s, cutoff_s + 1, True, is_holding=is_holding, absent=(0,), number=site == 0, **wait)

    orders = answer_with(monkeypatch, reply)
    assert not skerry_json("finish", project.observer)["quick"]
    assert {(order.quick, order.number, order.excused) for order in orders} == {
        (False, 2, (0,) * (sign == "one holds"))
    }


def test_a_site_that_only_the_observer_reaches_gets_no_sound_site_excused(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        if site == 3:
            raise Unreachable("no answer")
        seen = {"is_holding": True, "absent": (0,), "down": (0, 3)} if site else {"down": (1, 2, 3)}
        return FinishReply(cutoff_s, cutoff_s + 1, True, **seen)

    orders = answer_with(monkeypatch, reply)
    skerry_json("finish", project.observer)
    assert {order.excused for order in orders} == {(0, 3)}


def test_an_observer_that_reaches_only_some_sites_of_a_sound_cell_ends_the_passes(project, monkeypatch):
    project.provision()
    cutoff_s = project.bundle("north").plan.cutoff_s

    def reply(site):
        if site > 1:
            raise Unreachable("no answer")
        return FinishReply(cutoff_s, cutoff_s + 1, aligning=True)

    answer_with(monkeypatch, reply)
    assert skerry_json("finish", project.observer)["quick"]
