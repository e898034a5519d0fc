"""Downloading a run's result.

The observer builds the final model as a site does: from the cells' decisions, the finished sum and the initial
weights. So the same few bytes cross the links, shared among all finished sites, and the file comes out identical.
"""

import asyncio
import random
import shutil
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from skerry.daemon.inspection import SUMMARY
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest, build_manifest, total_weight
from skerry.formats.messages import Hello, Standing
from skerry.formats.plan import Plan
from skerry.formats.series import DECISION_BYTES, DECISIONS, copy_series, decode_decisions, totals_series
from skerry.net.transport import Unreachable
from skerry.ops.download import Downloader
from skerry.ops.finish import ordered_cutoff_s
from skerry.ops.observer import Answers, Caller, observing
from skerry.storage.files import write_atomically
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors.codec import Codec
from skerry.tensors.files import read_manifest, read_state, write_state
from skerry.tensors.scales import fold
from skerry.tensors.state import State, state_digest
from skerry.verify.fetched import FetchedFolder

ORDER_POLL_S = 1.0  # `skerry finish` may be run while `fetch --wait` is waiting

Progress = Callable[[str, int], Callable[[], None]]  # takes what is pulled and how many pieces; gives a counter


@dataclass(frozen=True)
class Fetched:
    manifest: Manifest
    summaries: dict[str, Snapshot]
    unreachable: dict[str, str]
    audit_pieces_missing: int


async def fetch(bundle: Bundle, path: Path, *, audit: int, wait: bool, progress: Progress) -> Fetched:
    """Does only what is still missing from the folder, apart from the summaries, which it always asks for again."""
    plan, out = bundle.plan, FetchedFolder(path)
    manifest = _fetched_before(out, plan)
    async with observing(bundle) as observer:
        if wait and not manifest:
            await _await_merge(bundle, observer)
        fresh, unreachable = await _gather_summaries(observer, wait)
        if not manifest:
            _check_one_model(fresh, unreachable)
        write_atomically(out.plan_path, msgspec.json.encode(plan))
        summaries = out.summaries() | fresh
        write_atomically(out.summaries_path, msgspec.json.encode(summaries))
        with closing(SqliteDisk(out.download_path)) as disk:

            def downloader(what: str, pieces: int) -> Downloader:
                return Downloader(observer, disk, progress(what, pieces))

            manifest = manifest or await _fetch_model(bundle, out, fresh, downloader)
            missing = await _fetch_audit(plan, manifest, out, audit, downloader) if audit else 0
    shutil.rmtree(out.download_path.parent)
    return Fetched(manifest, summaries, unreachable, missing)


def _fetched_before(out: FetchedFolder, plan: Plan) -> Manifest | None:
    if not out.plan_path.exists():
        if taken := [path.name for path in out.contents() if path.exists()]:
            raise BadInput(f"--out: {out.path} already holds {taken[0]}; choose a new folder")
    elif (other := out.plan()) != plan:
        raise BadInput(f'--out: {out.path} holds another run, "{other.name}"; choose a new folder')
    return read_manifest(out.final_path) if out.final_path.exists() else None


async def _await_merge(bundle: Bundle, observer: Caller) -> None:
    """From the cutoff on, asks one site at a time, ever less often. Past the deadline, gives up if all are gone."""
    plan, everyone = observer.plan, range(len(observer.plan.sites))

    async def has_finished(site: int) -> bool | None:
        with suppress(Unreachable):
            return (await observer.ask(site, Hello(Standing()), Standing)).finished
        return None

    while (left_s := plan.start_unix_s + ordered_cutoff_s(bundle) - time.time()) > 0:
        await asyncio.sleep(min(left_s, ORDER_POLL_S))
    pause_s, longest_s = max(1.0, plan.merge.store_s / 4), max(1.0, plan.merge.linger_s / 8)
    while not (answer := await has_finished(random.choice(everyone))):
        if answer is None and time.time() > plan.start_unix_s + plan.duration_s:
            answers = await asyncio.gather(*map(has_finished, everyone))
            if True in answers or False not in answers:
                return
        await asyncio.sleep(min(pause_s, longest_s))
        pause_s *= 1.2


async def _gather_summaries(observer: Caller, wait: bool) -> Answers:
    """Sites finish a little apart, and then take a moment to score the model. `wait` gives them a grace period."""
    plan = observer.plan
    snapshots, unreachable = await observer.inspect(SUMMARY, range(len(plan.sites)))
    for share in (1 / 16, 1 / 16, 1 / 8, 1 / 4, 1 / 2) if wait else ():
        late = [i for i, site in enumerate(plan.sites) if site.name in snapshots and not snapshots[site.name].score]
        if late:
            await asyncio.sleep(share * plan.merge.grace_s)
            snapshots |= (await observer.inspect(SUMMARY, late))[0]
    return snapshots, unreachable


async def _fetch_model(
    bundle: Bundle, out: FetchedFolder, snapshots: dict[str, Snapshot], downloader: Callable[[str, int], Downloader]
) -> Manifest:
    plan = bundle.plan
    sites = {index: snapshots[site.name].site for index, site in enumerate(plan.sites) if site.name in snapshots}
    finished = {index: site for index, site in sites.items() if site.model_digest}
    sources = sorted(finished, key=lambda index: finished[index].bytes_spent - finished[index].budget_bytes)
    initial = await asyncio.to_thread(_initial_weights, bundle, out.initial_path)

    async def whole(what: str, series: str, count: int, total_bytes: int) -> list[bytes]:
        held = await downloader(what, count).get(series, range(count), total_bytes // count, sources)
        if len(held) < count:
            raise RunFailed(
                f"the sites served only {len(held)} of the {count} pieces of {what}. They may be cut off, out of "
                "budget, or restarted without most of their cell. Fetch again later to go on from here"
            )
        return [held[piece] for piece in range(count)]

    cells = await whole("the manifest", DECISIONS, len(plan.cells), DECISION_BYTES * len(plan.sites))
    decisions = [decision for cell in cells for decision in decode_decisions(cell)]
    totals = await whole("the model", totals_series(decisions), plan.merge.pieces, plan.merge.total_bytes)
    average = Codec.of(plan).assemble(totals, total_weight(decisions), initial)
    state, scales = fold(plan.layout, average)
    if (digest := state_digest(plan.layout.plain, state)) != finished[sources[0]].model_digest:
        raise RunFailed("the pieces do not add up to the model that the sites hold; fetch again, into a new folder")
    manifest = build_manifest(plan, decisions, digest, scales)
    write_state(out.final_path, plan.layout, state, manifest)
    return manifest


def _check_one_model(snapshots: dict[str, Snapshot], unreachable: dict[str, str]) -> None:
    digests = {snapshot.site.model_digest: name for name, snapshot in snapshots.items() if snapshot.site.model_digest}
    if len(digests) > 1:
        raise RunFailed(f"a promise is broken: {' and '.join(digests.values())} hold different final models")
    if not snapshots:
        name, reason = next(iter(unreachable.items()))
        raise RunFailed(
            f"no site answered ({name}: {reason}). If they have finished and stopped lingering, "
            "start `skerry node` again on some of them, and they serve the result again"
        )
    if not digests:
        raise RunFailed(
            f"none of the {len(snapshots)} sites that answered has finished; see `skerry status`, or add --wait"
        )


def _initial_weights(bundle: Bundle, path: Path) -> State:
    if path.exists():
        return read_state(path)
    state = planned_weights(bundle)
    write_state(path, bundle.plan.layout, state)
    return state


def planned_weights(bundle: Bundle) -> State:
    """The weights that the run started from, built from the task."""
    from skerry.tasks.model import state_of
    from skerry.trainer.initial import planned_model, site_task

    return state_of(planned_model(bundle, site_task(bundle)))


async def _fetch_audit(
    plan: Plan, manifest: Manifest, out: FetchedFolder, count: int, downloader: Callable[[str, int], Downloader]
) -> int:
    """Brings the same random pieces of every contribution. Returns how many of them no holder could serve."""
    chosen = out.audit()
    others = [piece for piece in range(plan.merge.pieces) if piece not in chosen]
    chosen += random.sample(others, max(0, min(count - len(chosen), len(others))))
    out.write_audit(chosen)
    index_of = {site.name: index for index, site in enumerate(plan.sites)}
    wanted = {
        contributor: [piece for piece in chosen if not out.piece_path(index_of[contributor.site], piece).exists()]
        for contributor in manifest.contributors
    }
    pulling = downloader("the audit", sum(map(len, wanted.values())))

    async def bring(site: int, digest: str, keepers: list[int], pieces: list[int]) -> int:
        piece_bytes = plan.merge.contribution_bytes // plan.merge.pieces
        held = await pulling.get(copy_series(site, bytes.fromhex(digest)), pieces, piece_bytes, [*keepers, site])
        for piece, content in held.items():
            await asyncio.to_thread(write_atomically, out.piece_path(site, piece), content)
        return len(pieces) - len(held)

    bringing = (
        bring(index_of[contributor.site], contributor.digest, [index_of[k] for k in contributor.keepers], pieces)
        for contributor, pieces in wanted.items()
    )
    return sum(await asyncio.gather(*bringing))
