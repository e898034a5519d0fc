"""Bringing a run's result ashore.

The observer builds the final model as a site does: from the cells' decisions, the finished sum and the initial
weights. So the same few bytes cross the links, shared among all finished sites, and the file comes out identical.
"""

import asyncio
import random
import shutil
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec

from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest, Record, build_manifest
from skerry.formats.plan import Plan
from skerry.formats.shelf import DECISIONS, copy_series, decode_decisions, totals_series
from skerry.node.inspection import SUMMARY
from skerry.node.snapshot import Snapshot
from skerry.ops.download import Downloader
from skerry.ops.observer import Caller, observing
from skerry.report.record import (
    AUDIT_FILE,
    AUDIT_FOLDER,
    FINAL_FILE,
    INITIAL_FILE,
    PLAN_FILE,
    SUMMARIES_FILE,
    Audit,
    audit_path,
    read_json,
)
from skerry.storage.files import write_atomically
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors.codec import Codec
from skerry.tensors.files import read_manifest, read_state, write_state
from skerry.tensors.state import State, state_digest

PARTIAL_DIR = "partial"
DECISION_BYTES = 60

Progress = Callable[[str, int], Callable[[], None]]  # takes what is pulled and how many pieces; gives a counter


@dataclass(frozen=True)
class Fetched:
    manifest: Manifest
    summaries: dict[str, Snapshot]
    unreachable: dict[str, str]
    audit_pieces_missing: int


async def fetch(bundle: Bundle, out: Path, *, audit: int, wait: bool, progress: Progress) -> Fetched:
    """Does only what is still missing from `out`, apart from the summaries, which it always asks for again."""
    async with observing(bundle) as observer:
        _claim(out, bundle.plan)
        if wait:
            await _await_merge(observer)
        fresh, unreachable = await _gather_summaries(observer, wait)
        summaries = _update_summaries(out, fresh)
        with closing(SqliteDisk(out / PARTIAL_DIR / "pieces.db")) as disk:

            def downloader(what: str, pieces: int) -> Downloader:
                return Downloader(observer, disk, progress(what, pieces))

            manifest = read_manifest(out / FINAL_FILE) if (out / FINAL_FILE).exists() else None
            manifest = manifest or await _fetch_model(bundle, out, fresh, unreachable, downloader)
            missing = await _fetch_audit(bundle.plan, manifest, out, audit, downloader) if audit else 0
    shutil.rmtree(out / PARTIAL_DIR)
    return Fetched(manifest, summaries, unreachable, missing)


def _claim(out: Path, plan: Plan) -> None:
    if (out / PLAN_FILE).exists():
        if (other := read_json(out / PLAN_FILE, Plan)) != plan:
            raise BadInput(f'--out: {out} holds another run, "{other.name}"; choose a new folder')
    elif (out / FINAL_FILE).exists():
        raise BadInput(f"--out: {out} already holds a {FINAL_FILE}; choose a new folder")
    write_atomically(out / PLAN_FILE, msgspec.json.encode(plan))


async def _await_merge(observer: Caller) -> None:
    """Sleeps until the cutoff, and then asks one site at a time, ever less often."""
    plan = observer.plan
    await asyncio.sleep(plan.start_unix_s + plan.cutoff_s - time.time())
    pause_s, longest_s = max(1.0, plan.merge.store_s / 4), max(1.0, plan.merge.linger_s / 8)
    while True:
        answers, _ = await observer.survey(SUMMARY, [random.randrange(len(plan.sites))])
        if any(snapshot.site.model_digest for snapshot in answers.values()):
            return
        await asyncio.sleep(min(pause_s, longest_s))
        pause_s *= 1.2


async def _gather_summaries(observer: Caller, wait: bool) -> tuple[dict[str, Snapshot], dict[str, str]]:
    """Sites finish a little apart, and then take a moment to score the model. `wait` gives them a grace period."""
    plan = observer.plan
    snapshots, unreachable = await observer.survey(SUMMARY, range(len(plan.sites)))
    for share in (1 / 16, 1 / 16, 1 / 8, 1 / 4, 1 / 2) if wait else ():
        late = [i for i, site in enumerate(plan.sites) if site.name in snapshots and not snapshots[site.name].score]
        if late:
            await asyncio.sleep(share * plan.merge.grace_s)
            snapshots |= (await observer.survey(SUMMARY, late))[0]
    return snapshots, unreachable


def _update_summaries(out: Path, fresh: dict[str, Snapshot]) -> dict[str, Snapshot]:
    path = out / SUMMARIES_FILE
    summaries = (read_json(path, dict[str, Snapshot]) if path.exists() else {}) | fresh
    write_atomically(path, msgspec.json.encode(summaries))
    return summaries


async def _fetch_model(
    bundle: Bundle,
    out: Path,
    snapshots: dict[str, Snapshot],
    unreachable: dict[str, str],
    downloader: Callable[[str, int], Downloader],
) -> Manifest:
    plan = bundle.plan
    digest, sources = _finished_sites(plan, snapshots, unreachable)
    initial = await asyncio.to_thread(_initial_weights, bundle, out / INITIAL_FILE)

    async def whole(what: str, series: str, count: int, total_bytes: int) -> list[bytes]:
        held = await downloader(what, count).get(series, range(count), total_bytes // count, sources)
        if len(held) < count:
            raise RunFailed(
                f"got {len(held)} of the {count} pieces of {what} before the sites stopped answering or ran out of "
                "budget. Run the same command again, and it goes on from there"
            )
        return [held[piece] for piece in range(count)]

    cells = await whole("the manifest", DECISIONS, len(plan.cells), DECISION_BYTES * len(plan.sites))
    decisions = [decision for cell in cells for decision in decode_decisions(cell)]
    totals = await whole("the model", totals_series(decisions), plan.merge.pieces, plan.merge.total_bytes)
    total_weight = sum(decision.weight for decision in decisions if isinstance(decision, Record))
    state = Codec(plan.layout, plan.merge.bits, plan.merge.pieces).assemble(totals, total_weight, initial)
    if state_digest(plan.layout, state) != digest:
        raise RunFailed(f"the pieces do not add up to the model that the sites hold; delete {out} and fetch again")
    manifest = build_manifest(plan, decisions, digest)
    write_state(out / FINAL_FILE, plan.layout, state, manifest)
    return manifest


def _finished_sites(plan: Plan, snapshots: dict[str, Snapshot], unreachable: dict[str, str]) -> tuple[str, list[int]]:
    """The final model's digest, and the sites that hold it, those with the most budget left first."""
    finished = {name: snapshot.site for name, snapshot in snapshots.items() if snapshot.site.model_digest}
    digests = {str(site.model_digest): name for name, site in finished.items()}
    if len(digests) > 1:
        raise RunFailed(f"a promise is broken: {' and '.join(digests.values())} hold different final models")
    if not snapshots:
        name, reason = next(iter(unreachable.items()))
        raise RunFailed(
            f"no site answered ({name}: {reason}). A finished site stops after lingering; "
            "start `skerry node` again on most sites of one cell, and they serve the result again"
        )
    if not finished:
        raise RunFailed(
            f"none of the {len(snapshots)} sites that answered has finished; see `skerry status`, or add --wait"
        )
    left_bytes = {
        index: finished[site.name].budget_bytes - finished[site.name].bytes_spent
        for index, site in enumerate(plan.sites)
        if site.name in finished
    }
    return next(iter(digests)), sorted(left_bytes, key=left_bytes.__getitem__, reverse=True)


def _initial_weights(bundle: Bundle, path: Path) -> State:
    if path.exists():
        return read_state(path)
    from skerry.tasks.loading import load_task  # imports torch
    from skerry.tasks.model import state_of
    from skerry.training.initial import planned_model

    state = state_of(planned_model(bundle, load_task(bundle.task)))
    write_state(path, bundle.plan.layout, state)
    return state


async def _fetch_audit(
    plan: Plan, manifest: Manifest, out: Path, count: int, downloader: Callable[[str, int], Downloader]
) -> int:
    """Brings the same random pieces of every contribution. Returns how many of them no holder could serve."""
    chosen = read_json(out / AUDIT_FILE, Audit).pieces if (out / AUDIT_FILE).exists() else []
    others = [piece for piece in range(plan.merge.pieces) if piece not in chosen]
    chosen += random.sample(others, max(0, min(count - len(chosen), len(others))))
    write_atomically(out / AUDIT_FILE, msgspec.json.encode(Audit(chosen)))
    folder = out / AUDIT_FOLDER
    index_of = {site.name: index for index, site in enumerate(plan.sites)}
    wanted = {
        contributor: [piece for piece in chosen if not audit_path(folder, index_of[contributor.site], piece).exists()]
        for contributor in manifest.contributors
    }
    pulling = downloader("the audit", sum(map(len, wanted.values())))

    async def bring(site: int, digest: str, keepers: list[int], pieces: list[int]) -> int:
        piece_bytes = plan.merge.contribution_bytes // plan.merge.pieces
        held = await pulling.get(copy_series(site, bytes.fromhex(digest)), pieces, piece_bytes, [*keepers, site])
        for piece, content in held.items():
            await asyncio.to_thread(write_atomically, audit_path(folder, site, piece), content)
        return len(pieces) - len(held)

    bringing = (
        bring(index_of[contributor.site], contributor.digest, [index_of[k] for k in contributor.keepers], pieces)
        for contributor, pieces in wanted.items()
    )
    return sum(await asyncio.gather(*bringing))
