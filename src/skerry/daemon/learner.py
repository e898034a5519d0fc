"""The merge's view of a real site: it contributes a checkpoint, and the fleet's models go into the bundle."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from statistics import median_low

from skerry.daemon.checkpoints import WRITE_FAILED, Checkpoint, Checkpoints
from skerry.daemon.desk import SiteDesk
from skerry.daemon.folder import StateFolder
from skerry.daemon.inspection import noted_ranges
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import ACTIVE, WRITING, TrainerServer
from skerry.daemon.workers import in_process
from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, Bundle, file_digest
from skerry.formats.events import Emit
from skerry.formats.lineage import Form
from skerry.formats.manifest import STILL_TO_ALIGN, Flaw, Manifest
from skerry.formats.migration import read_plan
from skerry.formats.plan import SitePlan
from skerry.formats.ranges import UNSUITED
from skerry.formats.status import Waiting
from skerry.formats.traces import Meeting
from skerry.formats.withheld import Withheld
from skerry.merge.average.decide import UNREACHABLE
from skerry.merge.learner import Gossiped, NothingToContribute, Trained
from skerry.merge.seal.verdict import UNCOVERED
from skerry.storage.patience import FIRST_PAUSE_S, LONGEST_PAUSE_S, patiently_in_thread
from skerry.tensors.files import read_manifest, write_state
from skerry.tensors.state import State
from skerry.waiting import now

BEHIND = "it started late or lost its disk, and had not caught up at the cutoff"
INITIAL_POLL_S = 0.5
FIRST_DERIVING_S, LONGEST_DERIVING_S = 2.0, 300.0  # pauses before attempts


class FolderLearner:
    def __init__(self, bundle: Bundle, trainer: TrainerServer, emit: Emit) -> None:
        self._bundle, self._trainer = bundle, trainer
        self._folder = StateFolder(bundle.state_dir)
        self._average_digest, self._emit = "", emit
        self.waiting: dict[str, Waiting] = {}  # for its own disk, by what it reads
        trained = StateFolder(bundle.salvaged_state_dir or bundle.state_dir)
        # A site that had finished aligning in a run of format 2 contributes the model with its correction.
        self._checkpoints = [
            Checkpoints(folder, emit, bundle.trained_stamp) for folder in (trained.corrected, trained.checkpoints)
        ]

    @property
    def may_align(self) -> bool:
        return self._trainer.attached and self._trainer.status.state in (*ACTIVE, *WRITING, "stalled")

    @property
    def is_trainer_starting(self) -> bool:
        return self._trainer.has_process and not self._trainer.attached

    @property
    def is_trainer_working(self) -> bool:
        return self._trainer.attached and self._trainer.status.state in ACTIVE

    @property
    def is_trainer_lost(self) -> bool:
        return self._trainer.is_lost

    async def freeze(self) -> Trained:
        """A healthy trainer stops by itself at the cutoff, and writes one last checkpoint. Any other has older ones."""
        trainer, merge = self._trainer, self._bundle.plan.merge
        stepping = {*ACTIVE, "stalled"} - {"aligning"}
        await trainer.wait_for(lambda: trainer.status.state not in stepping, min(trainer.patience_s, merge.grace_s / 2))
        await trainer.wait_for(lambda: trainer.status.state not in WRITING, merge.store_deadline_s / 2)
        checkpoint = await self._last_checkpoint()
        if checkpoint is None and trainer.status.problem == (reason := self._bundle.plan.training.too_few_rows):
            raise NothingToContribute(reason)
        if checkpoint is None or not (checkpoint.label.steps or self._bundle.plan.training.is_skipped):
            why = _why_untrained(trainer.status)
            ranges = await asyncio.to_thread(noted_ranges, self._bundle) if why == UNSUITED else None
            raise NothingToContribute(
                f"it had no checkpoint at the cutoff: {why}", ranges.refused_rows if ranges else 0
            )
        label = checkpoint.label
        if label.refused not in (None, label.doubted):
            raise NothingToContribute(label.refused)
        if label.behind and not label.refused:  # a refusal marks it as behind too
            return replace(self._trained(checkpoint), flaw=Flaw.BEHIND, doubt=BEHIND)
        if label.doubted:
            return replace(self._trained(checkpoint), flaw=Flaw.UNJUDGED, doubt=label.doubted)
        return self._trained(checkpoint)

    async def checkpoint(self, steps: int) -> Trained | None:
        with suppress(NothingToContribute):
            if (last := await self._last_checkpoint()) and last.label.steps == steps:
                return self._trained(last)
        return None

    async def gossiped(self, share: float) -> Gossiped:
        stuck, sites = self._bundle.settings.stuck, len(self._bundle.plan.sites)
        gone = dict(enumerate(await self._left_out(), sites))
        with suppress(OSError):
            last = await asyncio.to_thread(self._read_last, gives_up=True)
            if last := last or await patiently_in_thread(lambda: self._read_last(gives_up=False)):
                label, share = last.label, min(share, last.label.progress or 1)
                met = {peer: Meeting(round(each / share**2), share) for peer, each in label.met.items()} | label.peers
                met = {stuck.index_now(peer, sites): each for peer, each in met.items()} if stuck else met
                return Gossiped(met, share if label.age is None else label.age, gone)
        return Gossiped(gone=gone)

    async def inherited(self) -> dict[int, int]:
        listed, names = dict[str, int](), [site.name for site in (*self._bundle.plan.sites, *await self._left_out())]
        with suppress(OSError, BadInput):
            path = await patiently_in_thread(self._bundle.readable_parent)
            if manifest := await patiently_in_thread(lambda: read_manifest(path)) if path else None:
                listed = weights_in(manifest, names)
        return {index: listed[name] for index, name in enumerate(names) if name in listed}

    async def _left_out(self) -> list[SitePlan]:
        """The sites of the stuck run that a salvage goes without, if this site has kept that run's plan."""
        stuck, folder = self._bundle.settings.stuck, self._bundle.salvaged_state_dir
        with suppress(OSError, BadInput):
            if stuck and folder:
                plan = await patiently_in_thread(lambda: read_plan(folder / PLAN_FILE))
                return [plan.sites[index] for index in stuck.gone if plan.digest == stuck.plan]
        return []

    async def _last_checkpoint(self) -> Checkpoint | None:
        """Waits for a read error to pass. In time to be stored, an older checkpoint is better than none."""
        merge, began_s, pause_s = self._bundle.plan.merge, now(), FIRST_PAUSE_S
        try:
            while now() < began_s + merge.store_deadline_s:
                try:
                    return await asyncio.to_thread(self._read_last, gives_up=False)
                except OSError as error:
                    if "checkpoint" not in self.waiting:
                        self._emit("disk_error", cause=str(error))
                    self.waiting["checkpoint"] = Waiting(f"its own disk ({error})", ())
                if now() > began_s + merge.grace_s / 4:
                    with suppress(OSError):
                        if older := await asyncio.to_thread(self._read_last, gives_up=True):
                            return older
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, LONGEST_PAUSE_S, merge.grace_s / 8)
        finally:
            self.waiting.pop("checkpoint", None)
        raise NothingToContribute("its disk failed whenever it read its checkpoints")

    def _read_last(self, *, gives_up: bool) -> Checkpoint | None:
        return next(filter(None, (each.last(weights_only=True, gives_up=gives_up) for each in self._checkpoints)), None)

    async def initial(self) -> State:
        """Only the task can derive them. A site's first trainer does, and none may follow if they then go bad."""
        folder, what = self._folder, "its initial weights, which it derives from its task"
        derives_at_s, pause_s = now() + FIRST_DERIVING_S, FIRST_DERIVING_S
        try:
            while (state := await asyncio.to_thread(folder.initial_weights, self._bundle.plan)) is None:
                self.waiting.setdefault("initial", Waiting(what, ()))
                if now() >= derives_at_s and (folder.initial.exists() or folder.joined.exists()):
                    if failure := await in_process("initial", self._bundle):
                        self.waiting["initial"] = Waiting(f"{what} ({failure.problem})", ())
                    pause_s = min(2 * pause_s, LONGEST_DERIVING_S)
                    derives_at_s = now() + pause_s
                else:
                    await asyncio.sleep(INITIAL_POLL_S)
        finally:
            self.waiting.pop("initial", None)
        return state

    async def share_average(self, state: State) -> None:
        await asyncio.to_thread(write_state, self._folder.average, self._bundle.plan.layout, state)
        self._average_digest = await asyncio.to_thread(file_digest, self._folder.average)

    async def is_average_sound(self) -> bool:
        try:
            return await asyncio.to_thread(file_digest, self._folder.average) == self._average_digest
        except OSError:
            return False

    def desk(self) -> SiteDesk:
        return SiteDesk(self._bundle.plan, self._folder, self._trainer, lambda: self._average_digest)

    async def new_refusal(self, rows: int) -> int:
        trainer = self._trainer
        while True:
            state = trainer.status.state
            if (ranges := await asyncio.to_thread(noted_ranges, self._bundle)) and ranges.refused_rows != rows:
                return ranges.refused_rows
            await trainer.wait_for(lambda: trainer.status.state != state, None)  # noqa: B023

    async def new_bar(self, is_barred: bool) -> bool:
        await self._trainer.wait_for(lambda: self._trainer.status.is_barred == (not is_barred), None)
        return not is_barred

    async def score(self, correction: list[bytes] | None, *, adjusts: bool) -> Withheld | None:
        return await self._trainer.score(correction, adjusts=adjusts)

    async def publish(self, state: State, manifest: Manifest) -> None:
        path = self._bundle.final_path if manifest.stage == "final" else self._bundle.average_path
        await asyncio.to_thread(write_state, path, self._bundle.plan.layout, state, manifest)

    def _trained(self, checkpoint: Checkpoint) -> Trained:
        label, plan = checkpoint.label, self._bundle.plan
        correction = label.correction or (STILL_TO_ALIGN if plan.version == 2 and plan.align else None)
        return Trained(
            checkpoint.weights,
            label.weight,
            label.steps,
            label.typical_weight,
            correction,
            label.classes,
            label.left_out,
            unmoved=label.unmoved,
            task=label.task,
            earlier_steps=label.earlier_steps,
            training=label.training,
        )


def weights_in(manifest: Manifest, roster: Iterable[str] = ()) -> dict[str, int]:
    """Of the sites that have shaped a model. One that only shaped its correction counts as a typical site.

    Before `absent` was recorded, nothing showed whose gossip had reached the others. So any site of the roster counts.
    """
    listed = {entry.site: entry.weight for entry in manifest.contributors}
    gone = {site for each in manifest.corrections for site in each.shaped_by} - listed.keys()
    if manifest.absent is None and manifest.cut_short == UNCOVERED:
        gone |= {entry.site for entry in manifest.excluded if entry.reason == UNREACHABLE}
    if manifest.absent is None and manifest.form == Form() and not manifest.scorecard:  # of 0.8.0 or earlier
        gone |= {*roster} - {*listed, *(entry.site for entry in manifest.excluded if entry.reason != UNREACHABLE)}
    absent, typical = manifest.absent or {}, median_low(listed.values())
    return listed | absent | {site: max(typical, absent.get(site, 0)) for site in gone}


def _why_untrained(trainer: TrainerStatus) -> str:
    """In our own words, because the manifest goes to every site and an exception's text may quote a row."""
    if (trainer.problem or "").startswith(UNSUITED):
        return UNSUITED
    if trainer.state in ("failed", "stalled"):
        return f"its trainer had {trainer.state}"
    if WRITE_FAILED in (trainer.problem or ""):
        return "its disk could not take one"
    return "its weights were never sound" if trainer.rollbacks else "it started late or lost its disk"
