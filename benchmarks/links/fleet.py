"""The least of a plan and a meter that a transport needs, for measuring and testing it alone."""

import multiprocessing
import os
import signal
from collections import Counter
from collections.abc import Callable

from skerry import linux
from skerry.budget.meter import OverBudget, Purpose
from skerry.formats.gossip import GossipPlan
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import BudgetPlan, LinkPlan, MergePlan, Plan, SitePlan, TrainingPlan

FORKS = multiprocessing.get_context("fork")


def fork(work: Callable[..., None], *arguments: object) -> multiprocessing.process.BaseProcess:
    """Run `work` in a process that dies with this one."""
    parent = os.getpid()

    def run() -> None:
        linux.follow_parent(parent, signal.SIGKILL)
        work(*arguments)

    (process := FORKS.Process(target=run, daemon=True)).start()
    return process


def bare_plan(sites: int, rate_bytes_s: float, link: LinkPlan) -> Plan:
    return Plan(
        name="links",
        seed=0,
        start_unix_s=0,
        cutoff_s=1,
        duration_s=2,
        sites=tuple(SitePlan(f"site-{index}", "", 10**12, rate_bytes_s, rate_bytes_s) for index in range(sites)),
        cells=(tuple(range(sites)),),
        layout=Layout((TensorSpec("weight", (1000, 1000), "float32"),)),
        initial_digest="0",
        parent=None,
        link=link,
        training=TrainingPlan(1, 1, 1),
        gossip=GossipPlan(),
        merge=MergePlan(None, sites, 0, 0, 2**20, 1, 1, 1, 1),
        budget=BudgetPlan(0, 0, 0, 0, 0),
    )


class Tally:
    """A meter that counts, with an optional cap on each purpose."""

    def __init__(self) -> None:
        self.spent: Counter[Purpose] = Counter()
        self.caps: dict[Purpose, int] = {}

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        if not self.affords(amount, purpose, bulk=bulk):
            raise OverBudget(purpose.name)
        self.record(amount, purpose)

    def record(self, amount: int, purpose: Purpose) -> None:
        self.spent[purpose] += amount

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        return purpose not in self.caps or self.spent[purpose] + amount <= self.caps[purpose]

    def spares(self, amount: int, purpose: Purpose) -> bool:
        return self.affords(amount, Purpose.GOSSIP, bulk=False)
