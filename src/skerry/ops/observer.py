"""The observer, which asks sites questions without taking part in the run."""

import math
import multiprocessing
import os
import time
from collections import ChainMap
from collections.abc import AsyncIterator, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import uvloop

from skerry import linux
from skerry.daemon.calling import HUNG_UP, Answers, Caller, calling
from skerry.daemon.inspection import STATUS
from skerry.daemon.router import ONLY_ORDERS
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.messages import ORDERER, Inspect
from skerry.formats.plan import OBSERVER
from skerry.net.tcp import Unmetered
from skerry.net.tls.greeting import OTHER_RUN
from skerry.ops.hang_ups import HangUps

SITES_A_SHARE = 128


@asynccontextmanager
async def observing(bundle: Bundle, *, ordering: bool = False, only_looks: bool = False) -> AsyncIterator[Caller]:
    """The observer has no budget of its own. Each site meters and caps what it sends in answer."""
    if bundle.index != OBSERVER:
        raise BadInput(f'{bundle.path} is the bundle of the site "{bundle.name}"; use the observer\'s bundle')
    linux.raise_file_limit()  # one socket for each site
    async with calling(bundle, Unmetered(), index=ORDERER if ordering else OBSERVER, only_looks=only_looks) as caller:
        yield caller


def inspect_fleet(bundle: Bundle, question: Inspect) -> Answers:
    hang_ups = HangUps(bundle, time.time())
    spared = {site.name: HUNG_UP for site in bundle.plan.sites if hang_ups.spares(site)}
    sites = [index for index, site in enumerate(bundle.plan.sites) if site.name not in spared]
    snapshots, unreachable = inspect_sites(bundle, question, sites)
    hang_ups.note(snapshots, [name for name, reason in unreachable.items() if reason == HUNG_UP])
    return snapshots, unreachable | spared


def inspect_associates(bundle: Bundle, members: Iterable[Snapshot]) -> dict[str, Snapshot]:
    """Those that have not left with the result."""
    delivered = {name for each in members for name in each.site.delivered}
    asked = [index for index, site in enumerate(bundle.plan.everyone) if site.role and site.name not in delivered]
    return inspect_sites(bundle, STATUS, asked)[0] if asked else {}


def inspect_sites(bundle: Bundle, question: Inspect, sites: list[int]) -> Answers:
    """A thousand handshakes take seconds of one core, so a large fleet is shared out among processes."""
    count = min(math.ceil(len(sites) / SITES_A_SHARE), len(os.sched_getaffinity(0)))
    shares = [sites[first::count] for first in range(count)]
    inspect = partial(_inspect_share, bundle.path, question)
    if len(shares) <= 1:
        return inspect(sites)
    with ProcessPoolExecutor(len(shares), multiprocessing.get_context("fork")) as pool:
        snapshots, unreachable = zip(*pool.map(inspect, shares), strict=True)
    answers, reasons = ChainMap(*snapshots), ChainMap(*unreachable)
    names = [bundle.plan.site(site).name for site in sites]
    return {n: answers[n] for n in names if n in answers}, {n: reasons[n] for n in names if n in reasons}


def sites_by_plan(bundle: Bundle, sites: Sequence[int]) -> tuple[list[str], list[str]]:
    """Those that answer under the bundle's plan, and those that have another. The rest are silent.

    It calls as `finish` does, which a spent allowance does not keep out. Only a site of this plan hears the question.
    """

    async def ask() -> Answers:
        async with observing(bundle, ordering=True) as observer:
            return await observer.inspect(STATUS, sites)

    _, reasons = uvloop.run(ask())
    running = [name for name, reason in reasons.items() if ONLY_ORDERS in reason]
    return running, [name for name, reason in reasons.items() if OTHER_RUN in reason]


def _inspect_share(bundle_path: Path, question: Inspect, sites: Sequence[int]) -> Answers:
    async def inspect() -> Answers:
        async with observing(Bundle.open(bundle_path), only_looks=True) as observer:
            return await observer.inspect(question, sites)

    return uvloop.run(inspect())
