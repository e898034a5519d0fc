"""For how long a site expects its trainer."""

import asyncio
from types import SimpleNamespace

import pytest

from skerry.merge.align.dialogue import Offer
from skerry.merge.align.turns.log import Log
from skerry.merge.align.turns.trainer_port import MOST_BEGINNINGS, TrainerPort, Work

STARTING_S = 100


def port_at(clock, *, is_attached):
    trainer = SimpleNamespace(may_align=is_attached, is_trainer_starting=False, is_trainer_lost=False)
    port = TrainerPort(0, None, trainer, STARTING_S)
    port.awake_s = lambda: clock.now_s
    return port


@pytest.mark.parametrize(("passes", "is_awaited"), [(7, False), (8, True)])
def test_a_trainer_that_has_often_begun_again_is_awaited_once_it_gets_further_than_ever(passes, is_awaited):
    clock = SimpleNamespace(now_s=0)
    port, log = port_at(clock, is_attached=True), Log(None, 1, frozenset([0]), frozenset())
    port.give(Work(1, None, log, (b"", b""), bool, beginnings=MOST_BEGINNINGS + 1, furthest=7))
    clock.now_s = 100 * STARTING_S
    asyncio.run(port.exchange(Offer(1, passes)))
    assert port.may_come() == is_awaited


def test_an_unseen_trainer_is_expected_for_a_bounded_time():
    clock = SimpleNamespace(now_s=0)
    port = port_at(clock, is_attached=False)
    port.give(None)
    port.expect(10 * STARTING_S)
    clock.now_s = 9 * STARTING_S
    assert port.may_come()
    clock.now_s = 11 * STARTING_S
    assert not port.may_come()
