"""Downloading the passes' newest model while they go on. The sites that have it each send a share."""

import asyncio
import shutil
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skerry.daemon.calling import Caller
from skerry.daemon.current import BITS, current_codec
from skerry.daemon.inspection import readable
from skerry.daemon.rounded_model import assembled
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_bytes
from skerry.formats.current import CURRENT_PREFIX, Current, Offered, current_series, recent_passes
from skerry.formats.manifest import Correction, Decision, average_manifest
from skerry.formats.messages import Inspect, Pieces, Pull
from skerry.formats.plan import Plan
from skerry.formats.series import DECISION_BYTES, DECISIONS, decode_decisions
from skerry.merge.keeping.sender import billed_bytes
from skerry.net.tls.greeting import OTHER_RUN
from skerry.net.transport import Unreachable
from skerry.ops.download import Downloader
from skerry.ops.fetch import Progress, Say, fetched_before, initial_weights, planned_weights
from skerry.ops.observer import observing
from skerry.ops.progress import SoFar, so_far
from skerry.storage.disk import Disk
from skerry.storage.files import write_atomically
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors.files import write_state
from skerry.tensors.scales import fold
from skerry.tensors.state import state_digest
from skerry.verify.fetched import FetchedFolder

TRIES = 4
AMPLE_SHARE, ALL_SHARE = (
    0.25,
    0.85,
)  # of the holders' room, that more than `GOOD_BITS` may take, and that fewer may
GOOD_BITS = 5.0
SEALED = "the run has been sealed, so there is no model so far. Fetch without --current, for the final model"
_BEGUN_KEY = "begun"


@dataclass(frozen=True)
class FetchedCurrent:
    model: Path
    passes: int
    newest_passes: int  # that any site has told of
    bits: float
    scores: SoFar | None  # before it was rounded
    sealed: bool = False


class _Choice(msgspec.Struct):
    current: Current
    bits: float
    done: float = 0.0  # the share of its pieces that has come


async def fetch_current(bundle: Bundle, path: Path, progress: Progress, say: Say) -> FetchedCurrent:
    """A download that was cut off goes on, if its sites still have that model. Otherwise it takes the newest."""
    plan, out = bundle.plan, FetchedFolder(path)
    if not plan.align:
        raise BadInput("--current: this run makes no passes, since it has align = false. Try --snapshot")
    if fetched_before(out, plan):
        raise RunFailed(f"the run has been sealed, and its final model is {out.final_path}")
    async with observing(bundle) as observer:
        sites: Sequence[int] = range(len(plan.sites))
        if not out.initial_path.exists():  # before the task is loaded, and anything is written
            sites = [*await _offers(observer, sites, "?")]
        write_atomically(out.plan_path, msgspec.json.encode(plan))
        initial = await asyncio.to_thread(initial_weights, plan, out.initial_path, lambda: planned_weights(bundle))
        with closing(SqliteDisk(out.current_download_path)) as disk:
            choice, offers, pieces, decisions = await _download(observer, sites, disk, progress, say)
    current, codec = choice.current, current_codec(plan, choice.bits)
    raw, scales = fold(plan.layout, assembled(codec, pieces, initial))
    manifest = average_manifest(plan, decisions, state_digest(plan.layout.plain, raw), scales)
    made = Correction(current.name, current.passes, current.passes, None, None)
    draft = out.current_download_path.with_name(out.current_path.name)  # where a kill leaves nothing for good
    write_state(draft, plan.layout, raw, replace(manifest, stage="current", corrections=(made,)).sealed())
    draft.replace(out.current_path)
    shutil.rmtree(out.current_download_path.parent)
    scores = so_far(plan, ((plan.sites[site].name, offers[site].current) for site in _holders(offers, current)))
    newest = max(each.newest_passes for each in offers.values())
    return FetchedCurrent(out.current_path, current.passes, newest, choice.bits, scores)


async def _download(
    observer: Caller, sites: Sequence[int], disk: Disk, progress: Progress, say: Say
) -> tuple[_Choice, dict[int, Offered], list[bytes], list[Decision]]:
    plan, (stored,), fruitless = observer.plan, await disk.get([_BEGUN_KEY]), set[int]()
    choice = msgspec.msgpack.decode(stored, type=_Choice) if stored else None
    for _ in range(TRIES):
        offers = await _offers(observer, sites, choice.current.name if choice else "")
        if not (choice and _can_go_on(plan, choice, offers, fruitless)):
            offers = await _offers(observer, [*offers], "") if choice else offers
            choice = _choose(plan, {site: each for site, each in offers.items() if site not in fruitless} or offers)
            await disk.put({_BEGUN_KEY: msgspec.msgpack.encode(choice)})
        sites, count = [*offers], current_codec(plan, choice.bits).pieces
        series, holders = current_series(choice.current.name, choice.bits), _holders(offers, choice.current)
        pulling = Downloader(observer, disk, progress("the model so far", count + len(plan.cells)))
        sources = await _ready(observer, holders, series, say)
        held = await pulling.get(series, range(count), _cost(plan, choice.bits) // count, sources)
        if len(held) == count:
            others = sorted((x for x in offers if offers[x].current), key=lambda site: -offers[site].room_bytes)
            cells = await pulling.get(DECISIONS, range(len(plan.cells)), DECISION_BYTES * len(plan.cells[0]), others)
            if len(cells) == len(plan.cells):
                decisions = [each for cell in sorted(cells) for each in decode_decisions(cells[cell])]
                return choice, offers, [held[piece] for piece in range(count)], decisions
        fruitless |= {*holders} if len(held) / count <= choice.done else set()
        choice.done = len(held) / count
        await disk.put({_BEGUN_KEY: msgspec.msgpack.encode(choice)})
        say(f"The download stopped at {choice.done:.0%}. Asking the sites again.")
    raise RunFailed("the download was cut off. Run the same command again, and it goes on from here")


def _can_go_on(plan: Plan, choice: _Choice, offers: Mapping[int, Offered], fruitless: set[int]) -> bool:
    room_bytes = sum(offers[site].room_bytes for site in _holders(offers, choice.current) if site not in fruitless)
    return room_bytes > (1 - choice.done) * _cost(plan, choice.bits)


async def _offers(observer: Caller, sites: Sequence[int], begun: str) -> dict[int, Offered]:
    """Raises unless some site has a model to offer."""
    reasons = []

    async def ask(site: int) -> Offered | None:
        try:
            answer = await observer.ask_among_many(site, Inspect(CURRENT_PREFIX + begun))
            with readable():
                return msgspec.msgpack.decode(answer, type=Offered)
        except Unreachable as error:
            reasons.append(f"{observer.plan.sites[site].name}: {error}")
            return None

    offers = {site: each for site, each in zip(sites, await asyncio.gather(*map(ask, sites)), strict=True) if each}
    phases = Counter(each.phase for each in offers.values())
    if not offers:
        if other_run := next((reason for reason in reasons if OTHER_RUN in reason), None):
            raise BadInput(f"the sites are in another run ({other_run}). Use that run's observer")
        raise RunFailed(f"no site answered ({reasons[0]}). Once they do, run the same command again")
    if phases["finished"]:
        raise RunFailed(SEALED)
    if not any(each.current for each in offers.values()):
        stages = ", ".join(f"{count:,} {phase.replace('_', ' ')}" for phase, count in phases.most_common())
        other = "--snapshot brings one site's own model"
        other = "Without --current, `fetch` brings the average" if phases["aligning"] or phases["sealing"] else other
        raise RunFailed(f"no site that answered has a model of the passes yet ({stages}). {other}")
    return offers


def _holders(offers: Mapping[int, Offered], model: Current) -> list[int]:
    return [site for site, each in offers.items() if each.current and each.current.name == model.name]


def _choose(plan: Plan, offers: Mapping[int, Offered]) -> _Choice:
    """The newest model whose holders can pay for it. One that is nearly as new wins if they have far more room."""
    models, rooms = {}, defaultdict[str, int](int)
    for each in offers.values():
        if each.current:
            models[each.current.name] = each.current
            rooms[each.current.name] += each.room_bytes
    costs = {bits: _cost(plan, bits) / (AMPLE_SHARE if bits > GOOD_BITS else ALL_SHARE) for bits in BITS}
    choices = [_Choice(each, bits) for name, each in models.items() for bits in BITS if costs[bits] <= rooms[name]]
    if not choices:
        raise RunFailed(
            f"too little is left of the observer's allowance: the model takes {format_bytes(int(costs[BITS[0]]))} or "
            f"more, and the sites that have it can spare {format_bytes(max(rooms.values(), default=0))}. "
            "`status` still shows its score, and the final model has bytes of its own"
        )
    since = max(each.current.passes for each in choices) - recent_passes(plan)
    recent = [each for each in choices if each.current.passes >= since]
    most_bytes = max(rooms[each.current.name] for each in recent)
    shared = (each for each in recent if 2 * rooms[each.current.name] > most_bytes)
    return max(shared, key=lambda each: (min(each.bits, GOOD_BITS), each.current.passes, each.bits))


def _cost(plan: Plan, bits: float) -> int:
    return int(billed_bytes(plan, current_codec(plan, bits).sizes.contribution_bytes))


async def _ready(observer: Caller, holders: Sequence[int], series: str, say: Say) -> list[int]:
    """Those that have rounded the model, which takes a while if it is large."""
    reasons = []

    async def is_ready(site: int) -> bool:
        try:
            while (await observer.ask(site, Pull(series, [], 0), Pieces)).coming:
                pass
        except Unreachable as error:
            reasons.append(f"{observer.plan.sites[site].name}: {error}")
            return False
        return True

    ready = [site for site, it_is in zip(holders, await asyncio.gather(*map(is_ready, holders)), strict=True) if it_is]
    if reasons and not ready:
        say(f"No site can send that model ({reasons[0]}).")
    return ready
