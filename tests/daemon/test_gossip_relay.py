"""Four relays wired back to back, with stand-ins for their trainers."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from skerry.daemon.gossip_relay import MOST_FOLLOWING, GossipRelay
from skerry.errors import BadInput
from skerry.formats.gossip import GossipPlan
from skerry.formats.plan import BudgetPlan
from skerry.net.transport import Unreachable
from skerry.planning.gossip import partner

ROUNDS = 24
PLAN = SimpleNamespace(cells=((0, 1, 2, 3),), seed=1, cutoff_s=100.0, gossip=GossipPlan("sketch", ROUNDS, 1000, 2000))
PLAN.sites, PLAN.budget = [SimpleNamespace(budget_bytes=10**6)] * 4, BudgetPlan(0, 0, 0, 0, 0)
PLAN.site = PLAN.sites.__getitem__


class Site:
    """A relay's trainer, peers, clock and meter in one. Its clock leaps to each round, and never to the cutoff."""

    patience_s, cutoff_s, task = 1.0, PLAN.cutoff_s, ""

    def __init__(self, index, fleet):
        self.index, self.fleet = index, fleet
        self.gossips = self.has_trained = self.up = self.has_budget = self.answers = True
        self.parts_missing = 0
        self.now_s = 0.0
        self.open, self.done, self.asked = Counter(), [], []
        self.relay = GossipRelay(PLAN, index, self, self, self, self, Random(index))

    @property
    def behind(self):
        return self.parts_missing > 0

    async def say(self, exchange, round, heard, *, opening):
        await asyncio.sleep(0)
        self.open[exchange] += 1
        if heard == b"part":
            self.parts_missing -= 1
            return None
        if heard in (b"third", b"fourth"):
            self.done.append(round)
        replies = {b"first": b"second", b"second": b"third", b"third": b"fourth", b"help": b"part"}
        return replies.get(heard) if heard else b"help" if self.behind else b"first"

    def drop(self, exchange):
        self.open.pop(exchange, None)

    def is_up(self, peer):
        return self.fleet[peer].up

    async def ask(self, peer, message, *_, **__):
        self.asked.append((peer, message.payload))
        if not self.fleet[peer].answers:
            raise Unreachable
        return await self.fleet[peer].relay.follow(self.index, message)

    def elapsed_s(self):
        return self.now_s

    async def until_cutoff(self):
        await self.until(PLAN.cutoff_s)

    async def until(self, elapsed_s):
        await (asyncio.Event().wait() if elapsed_s >= PLAN.cutoff_s else asyncio.sleep(0))

    def affords(self, *_, **__):
        return self.has_budget


def run(**traits_of_site_0):
    fleet = []
    fleet.extend(Site(index, fleet) for index in range(4))
    vars(fleet[0]).update(traits_of_site_0)

    async def everyone():
        await asyncio.gather(*(site.relay.run() for site in fleet if site.up and site.answers))

    asyncio.run(everyone())
    return fleet


def rounds_without_site_0(site):
    return [round for round in range(ROUNDS) if partner(PLAN, round, site.index) != 0]


def test_overdue_rounds_all_run_and_leave_nothing_open():
    for site in run():
        assert sorted(site.done) == list(range(ROUNDS))
        assert not site.open


def test_a_partner_that_is_down_costs_nothing():
    for site in run(up=False)[1:]:
        assert sorted(site.done) == rounds_without_site_0(site)
        assert all(peer != 0 for peer, _ in site.asked)


def test_a_failed_exchange_is_dropped_and_never_retried():
    for site in run(answers=False)[1:]:
        assert sorted(site.done) == rounds_without_site_0(site)
        assert sum(peer == 0 for peer, _ in site.asked) <= ROUNDS - len(site.done)
        assert not site.open


def test_a_site_without_budget_neither_leads_nor_follows():
    poor, *others = run(has_budget=False)
    assert (poor.asked, poor.done) == ([], [])
    assert all(sorted(site.done) == rounds_without_site_0(site) for site in others)


def test_trainers_with_different_tasks_exchange_nothing():
    mended, *others = run(task="mended")
    assert mended.asked and not mended.done
    assert all(sorted(site.done) == rounds_without_site_0(site) for site in others)


def test_a_restarted_site_does_not_lead_the_rounds_that_are_past():
    assert run(now_s=PLAN.cutoff_s - 1)[0].asked == []


def test_a_site_that_is_behind_spreads_its_catching_up_over_its_neighbours():
    fleet = run(parts_missing=9)
    assert Counter(peer for peer, said in fleet[0].asked if said == b"help") == {1: 3, 2: 3, 3: 3}
    assert all(len(site.open) <= MOST_FOLLOWING for site in fleet)


def test_a_key_that_is_refused_in_a_round_ends_the_relay_as_bad_input():
    async def ask(*_, **__):
        raise BadInput("this key is retired")

    with pytest.raises(BadInput, match="retired"):
        run(ask=ask)
