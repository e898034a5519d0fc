"""Downloading a run's result.

The observer builds both models as a site does: the average from the cells' decisions, the finished sum and the initial
weights, and the final model from that and the sealed correction. So the same few bytes cross the links, shared among
all the sites that hold them, and the files come out identical. Before the seal it brings the average alone.
"""

import asyncio
import logging
import random
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import msgspec

from skerry.daemon.calling import Answers, Caller
from skerry.daemon.inspection import SUMMARY
from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import SETTINGS_FILE, Bundle
from skerry.fleet.units import format_duration, list_names
from skerry.formats.align import Candidate
from skerry.formats.chunks import chunks_series, entries_in, index_of, name_of, size_of
from skerry.formats.manifest import Manifest, Seal, average_manifest, final_manifest, is_sealed, total_weight
from skerry.formats.plan import Plan
from skerry.formats.series import DECISION_BYTES, DECISIONS, SEAL, copy_series, decode_decisions, totals_series
from skerry.ops.download import Downloader
from skerry.ops.fetch_wait import IF_ALL_LEFT, await_merge
from skerry.ops.observer import observing
from skerry.ops.orders import gather_orders
from skerry.storage.files import remove, write_atomically
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors import correction
from skerry.tensors.codec import Codec
from skerry.tensors.files import read_manifest, read_state, write_state
from skerry.tensors.scales import Scales, fold
from skerry.tensors.state import State, state_digest
from skerry.verify.fetched import FetchedFolder
from skerry.verify.models import open_model
from skerry.waiting import now

TRIES_FROM_ONE_PLACE = 4  # of a download, each just after a finished site has answered: it may be out of budget
LOOKS = 1 / 16, 1 / 8, 1 / 4, 1 / 2, 1  # when late sites are asked again, in grace periods
SEAL_BYTES = 2000  # a guess
NEEDS_SEED = (
    "%s: build_model() draws random values that are not in the model's state dict, and so not in its file. The file "
    "fits only a model that is built right after torch, numpy.random and random have been seeded with %d."
)

log = logging.getLogger(__name__)

Progress = Callable[[str, int], Callable[[], None]]  # takes what is pulled and how many pieces; gives a counter
Say = Callable[[str], None]  # tells the user what is waited for


@dataclass(frozen=True)
class Fetched:
    manifest: Manifest  # the average's, if no site has the final model yet
    summaries: dict[str, Snapshot]
    unreachable: dict[str, str]
    audit_pieces_missing: int


class _CutOff(RunFailed):
    """Its text says how far the download has come."""


async def fetch(
    bundle: Bundle, path: Path, *, audit: int, wait: bool, progress: Progress, say: Say = log.info
) -> Fetched:
    """Does only what is still missing from the folder, apart from the summaries, which it always asks for again.

    An earlier summary stands in for a silent site only if that had finished. With `wait`, it returns only with the
    final model.
    """
    plan, out = bundle.plan, FetchedFolder(path)
    manifest = fetched_before(out, plan)
    planned = cache(lambda: planned_weights(bundle))
    only_looks = bool(manifest and not (audit or _lacks_refused(manifest, out)))
    async with observing(bundle, only_looks=only_looks) as observer:
        if manifest:
            fresh, unreachable = await _summaries(observer, wait, say)
            _check_sites_hold(manifest, out, fresh)
            summaries = await _keep(bundle, observer, out, fresh)
            if _lacks_refused(manifest, out) and any(each.site.model_digest for each in fresh.values()):
                with suppress(_CutOff), _downloading(observer, out, progress) as downloader:
                    await _fetch_model(plan, out, fresh, downloader, planned)
        elif wait:
            say("Waiting for the merge to finish. `skerry status` shows how far the run is.")
            if not out.initial_path.exists():  # loading the task can take longer than finished sites stay
                try:
                    await asyncio.to_thread(planned)
                except BadInput as error:
                    log.warning("Mend this before the run ends, or `fetch` will fail: %s", error)
        stops = Counter[str]()
        while not manifest:
            fresh, unreachable = await (
                _await_model(bundle, observer, say) if wait else _summaries(observer, wait, say)
            )
            _check_one_model(fresh, unreachable, has_waited=wait)
            summaries = await _keep(bundle, observer, out, fresh)
            try:
                with _downloading(observer, out, progress) as downloader:
                    manifest = await _fetch_model(plan, out, fresh, downloader, planned)
            except _CutOff as where:
                pause_s = 2 ** stops[str(where)] * plan.link.patience_s
                stops[str(where)] += 1
                may_return = unreachable and pause_s < plan.merge.linger_s  # and serve it, or make up a quorum
                if not wait or (stops[str(where)] >= TRIES_FROM_ONE_PLACE and not may_return):
                    raise
                silent = f" No answer from {list_names(list(unreachable))}." if unreachable else ""
                say(f"The download was cut off.{silent} Trying again in {format_duration(pause_s)}.")
                await asyncio.sleep(pause_s)
        with _downloading(observer, out, progress) as downloader:
            missing = await _fetch_audit(plan, manifest, out, audit, downloader) if audit else 0
        if wait:  # last, since the sites that serve the model may leave meanwhile
            fresh = await _ask_again(
                observer, fresh, lambda each: each.score or each.evidence, len(fresh), "the scores", say
            )
            write_atomically(out.summaries_path, msgspec.json.encode(summaries := _renewed(summaries, fresh)))
            _check_sites_hold(manifest, out, fresh)
    if manifest.stage == "final" and not _lacks_refused(manifest, out):  # until then, the finished sum is needed
        remove(out.download_path.parent)
        remove(out.current_download_path.parent)
    return Fetched(manifest, summaries, unreachable, missing)


async def _summaries(observer: Caller, wait: bool, say: Say) -> Answers:
    fresh, unreachable = await observer.inspect(SUMMARY, range(len(observer.plan.sites)))
    if wait:
        most = len(fresh) // 2 + 1
        fresh = await _ask_again(observer, fresh, lambda each: each.site.model_digest, most, "the final model", say)
    return fresh, unreachable


async def _await_model(bundle: Bundle, observer: Caller, say: Say) -> Answers:
    """Summaries of which one has the final model, unless the run has ended with none."""
    while True:
        ended = await await_merge(bundle, observer, say)
        fresh, unreachable = await _summaries(observer, True, say)
        if any(each.site.model_digest for each in fresh.values()):
            return fresh, unreachable
        has_average = any(each.site.average_digest for each in fresh.values())
        if not has_average and ended in fresh and fresh[ended].site.outcome == "excluded":
            return fresh, unreachable
        await asyncio.sleep(bundle.plan.link.patience_s)  # that site has gone or restarted, or our link has dropped


async def _keep(
    bundle: Bundle, observer: Caller, out: FetchedFolder, fresh: dict[str, Snapshot]
) -> dict[str, Snapshot]:
    write_atomically(out.plan_path, msgspec.json.encode(bundle.plan))
    out.write_task(bundle.task_digest)
    if (record := await gather_orders(bundle, observer, fresh)).orders:
        write_atomically(out.orders_path, msgspec.json.encode(record))
    summaries = _renewed({name: kept for name, kept in out.summaries().items() if kept.site.model_digest}, fresh)
    write_atomically(out.summaries_path, msgspec.json.encode(summaries))
    return summaries


@contextmanager
def _downloading(
    observer: Caller, out: FetchedFolder, progress: Progress
) -> Iterator[Callable[[str, int], Downloader]]:
    with closing(SqliteDisk(out.download_path)) as disk:
        yield lambda what, pieces: Downloader(observer, disk, progress(what, pieces))


def _renewed(kept: dict[str, Snapshot], fresh: dict[str, Snapshot]) -> dict[str, Snapshot]:
    """A site may have no bytes to send its evidence a second time."""
    return kept | {
        name: msgspec.structs.replace(each, evidence=each.evidence or kept.get(name, each).evidence)
        for name, each in fresh.items()
    }


def fetched_before(out: FetchedFolder, plan: Plan) -> Manifest | None:
    """The final model's manifest, if that file is here and sound. No model but this run's is ever overwritten."""
    if (out.path / SETTINGS_FILE).exists():
        raise BadInput(f"--out: {out.path} is a bundle, which the next run's would replace; choose a new folder")
    if not out.plan_path.exists():
        if taken := [path.name for path in out.contents() if path.exists()]:
            raise BadInput(f"--out: {out.path} already holds {taken[0]}; choose a new folder")
    elif (other := out.plan()) != plan:
        raise BadInput(f'--out: {out.path} holds another run, "{other.name}"; choose a new folder')
    for path in filter(Path.exists, (out.final_path, out.average_path)):
        try:
            found = read_manifest(path)
        except BadInput:
            found = None
        if not found or found.plan != plan.digest:
            whose = f'the model of the run "{found.run}"' if found else "damaged, or no run's model"
            raise BadInput(f"--out: {path} is {whose}; move it away, or choose a new folder")
    models = {path: open_model(path, plan)[1] for path in (out.final_path, out.average_path) if path.exists()}
    final = models.get(out.final_path)
    return final.manifest if final and final.manifest.stage == "final" and all(models.values()) else None


async def _ask_again(
    observer: Caller,
    snapshots: dict[str, Snapshot],
    has: Callable[[Snapshot], object],
    enough: int,
    what: str,
    say: Say,
) -> dict[str, Snapshot]:
    """Sites finish a little apart, and then take a moment to score the model. They get a grace period.

    The looks count towards that period, since one takes long while sites come and go.
    """
    plan, began_at = observer.plan, now()
    for share in LOOKS:
        late = [i for i, site in enumerate(plan.everyone) if site.name in snapshots and not has(snapshots[site.name])]
        if len(snapshots) - len(late) >= enough or not late or now() >= began_at + plan.merge.grace_s:
            break
        if share == LOOKS[0]:
            longest = format_duration(plan.merge.grace_s + plan.link.patience_s)
            say(f"Waiting up to about {longest} for {what} at {list_names([plan.site(i).name for i in late])}.")
        await asyncio.sleep(max(0, began_at + share * plan.merge.grace_s - now()))
        snapshots = snapshots | (await observer.inspect(SUMMARY, late, began_at + plan.merge.grace_s))[0]
    return snapshots


async def _fetch_model(
    plan: Plan,
    out: FetchedFolder,
    snapshots: dict[str, Snapshot],
    downloader: Callable[[str, int], Downloader],
    planned: Callable[[], State],
) -> Manifest:
    sites = {index: snapshots[site.name].site for index, site in enumerate(plan.sites) if site.name in snapshots}
    by_room = sorted(sites, key=lambda index: sites[index].bytes_spent - sites[index].budget_bytes)
    finished = [index for index in by_room if sites[index].model_digest]
    sources = finished or [index for index in by_room if sites[index].average_digest]
    initial = await asyncio.to_thread(initial_weights, plan, out.initial_path, planned)

    async def whole(what: str, series: str, count: int, total_bytes: int, first: int = 0) -> list[bytes]:
        pieces = range(first, first + count)
        held = await downloader(what, count).get(series, pieces, total_bytes // max(1, count), sources)
        if len(held) < count:
            raise _CutOff(
                f"the sites served only {len(held)} of the {count} pieces of {what}. They may be cut off, out of "
                "budget, or restarted without most of their cell. Fetch again later to go on from here"
            )
        return [held[piece] for piece in pieces]

    def folded(state: State, held_digest: str | None) -> tuple[State, str, Scales]:
        raw, scales = fold(plan.layout, state)
        if (digest := state_digest(plan.layout.plain, raw)) != held_digest:
            raise RunFailed("the pieces do not add up to the model that the sites hold; fetch again, into a new folder")
        return raw, digest, scales

    cells = await whole("the manifest", DECISIONS, len(plan.cells), DECISION_BYTES * len(plan.sites))
    decisions = [decision for cell in cells for decision in decode_decisions(cell)]
    totals = await whole("the average", totals_series(decisions), plan.merge.pieces, plan.merge.total_bytes)
    average = Codec.of(plan).assemble(totals, total_weight(decisions), initial)
    holder, seal = sites[sources[0]], None
    state, digest, scales = folded(average, holder.average_digest or holder.model_digest)
    manifest = average_manifest(plan, decisions, digest, scales)
    write_state(out.average_path, plan.layout, state, manifest)
    if not finished:
        return manifest
    if is_sealed(plan, decisions):
        seal = msgspec.msgpack.decode((await whole("the seal", SEAL, 1, SEAL_BYTES))[0], type=Seal)

    async def chunks_of(what: str, candidate: Candidate) -> list[bytes]:
        series = chunks_series(candidate.digest)
        entries = entries_in((await whole(f"{what}'s index", series, 1, SEAL_BYTES))[0])
        chunks = await whole(what, series, len(entries), sum(map(size_of, entries)), first=1)
        if name_of(index_of(chunks)) != candidate.digest:
            raise RunFailed(f"{what}'s bytes are not those that were sealed; fetch again, into a new folder")
        return chunks

    if seal and seal.correction:
        chunks = await chunks_of("the correction", seal.correction)
        write_atomically(out.correction_path, msgspec.msgpack.encode(chunks))
        state, digest, _ = folded(correction.apply(average, chunks, plan.layout), holder.model_digest)
    elif seal and seal.keeps_parent:
        state, digest, _ = folded(initial, holder.model_digest)
    manifest = final_manifest(plan, manifest, seal, digest)
    write_state(out.final_path, plan.layout, state, manifest)
    if seal and seal.refused:
        with suppress(_CutOff):  # the final model is here, and the caller says that this one is not
            refused = correction.apply(average, await chunks_of("the refused correction", seal.refused), plan.layout)
            write_state(out.refused_path, plan.layout.plain, fold(plan.layout, refused)[0])
    return manifest


def _lacks_refused(manifest: Manifest, out: FetchedFolder) -> bool:
    return bool(manifest.refused) and not out.refused_path.exists()


def _check_sites_hold(final: Manifest, out: FetchedFolder, snapshots: dict[str, Snapshot]) -> None:
    if any(each.site.model_digest not in (None, final.model_digest) for each in snapshots.values()):
        _check_one_model(snapshots, {}, has_waited=True)
        raise RunFailed(f"{out.final_path} is not the model that the sites hold; fetch again, into a new folder")


def _check_one_model(snapshots: dict[str, Snapshot], unreachable: dict[str, str], *, has_waited: bool) -> None:
    digests = {snapshot.site.model_digest: name for name, snapshot in snapshots.items() if snapshot.site.model_digest}
    if len(digests) > 1:
        raise RunFailed(f"a promise is broken: {' and '.join(digests.values())} hold different final models")
    if not snapshots:
        name, reason = next(iter(unreachable.items()))
        raise RunFailed(f"no site answered ({name}: {reason}). {IF_ALL_LEFT}")
    if not digests and not any(snapshot.site.average_digest for snapshot in snapshots.values()):
        if has_waited:  # the merge has ended
            raise RunFailed(f"none of the {len(snapshots)} sites that answered has a model; `skerry status` says why")
        raise RunFailed(
            f"none of the {len(snapshots)} sites that answered has finished, or has the average; "
            "see `skerry status`, or add --wait"
        )


def initial_weights(plan: Plan, path: Path, planned: Callable[[], State]) -> State:
    with suppress(BadInput, KeyError):
        if state_digest(plan.layout, state := read_state(path)) == plan.initial_digest:
            return state
    write_state(path, plan.layout, state := planned())
    return state


def planned_weights(bundle: Bundle) -> State:
    """The weights that the run started from, built from the task."""
    from skerry.tasks.model import state_of
    from skerry.trainer.initial import needs_the_seed, planned_model, site_task

    state = state_of(planned_model(bundle, task := site_task(bundle)))
    if needs_the_seed(bundle, task, state):
        log.warning(NEEDS_SEED, task.name, bundle.plan.seed)
    return state


async def _fetch_audit(
    plan: Plan, manifest: Manifest, out: FetchedFolder, count: int, downloader: Callable[[str, int], Downloader]
) -> int:
    """Brings the same random pieces of every contribution. Returns how many of them no holder could serve."""
    chosen = out.audit()
    others = [piece for piece in range(plan.merge.pieces) if piece not in chosen]
    chosen += random.sample(others, max(0, min(count - len(chosen), len(others))))
    out.write_audit(chosen)
    site_of = {site.name: index for index, site in enumerate(plan.sites)}
    wanted = {
        contributor: [piece for piece in chosen if not out.piece_path(site_of[contributor.site], piece).exists()]
        for contributor in manifest.contributors
    }
    pulling = downloader("the audit", sum(map(len, wanted.values())))
    drafts = out.download_path.parent

    async def bring(site: int, digest: str, keepers: list[int], pieces: list[int]) -> int:
        piece_bytes = plan.merge.contribution_bytes // plan.merge.pieces
        held = await pulling.get(copy_series(site, bytes.fromhex(digest)), pieces, piece_bytes, [*keepers, site])
        for piece, content in held.items():
            await asyncio.to_thread(write_atomically, out.piece_path(site, piece), content, drafts=drafts)
        return len(pieces) - len(held)

    bringing = (
        bring(site_of[contributor.site], contributor.digest, [site_of[k] for k in contributor.keepers], pieces)
        for contributor, pieces in wanted.items()
    )
    return sum(await asyncio.gather(*bringing))
