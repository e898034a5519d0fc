"""Keeps a site's status and history current, at little cost: a thousand sites may share one machine."""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec

from skerry.daemon.event_log import EventLog
from skerry.daemon.folder import StateFolder
from skerry.daemon.snapshot import Progress, Snapshot, TrainerStatus, read_snapshot, write_snapshot
from skerry.fleet.bundle import Bundle
from skerry.formats.status import SiteStatus
from skerry.storage.patience import pauses
from skerry.storage.records import Record

REFRESH_S = 4.0
SOONEST_REFRESH_S = 0.5  # after an event
HISTORY_POINTS = 48
MILESTONES = ("frozen", "saved", "excluded", "manifest", "averaged", "aligned", "sealing", "sealed", "finished")


class StatusWriter:
    latest: Snapshot  # a few seconds old at most, and safe to read from any thread

    def __init__(self, bundle: Bundle, log: EventLog, elapsed_s: Callable[[], float]) -> None:
        self._bundle, self._log, self._elapsed_s = bundle, log, elapsed_s
        self._folder = StateFolder(bundle.state_dir)
        earlier = read_snapshot(bundle.status_path, bundle.stamp)
        self.earlier_trainer = earlier.trainer if earlier else TrainerStatus()
        self.earlier_current_bytes = earlier.site.current_bytes if earlier else 0
        self._history = list(earlier.history) if earlier else []
        self._milestones = dict(earlier.milestones) if earlier else {}
        self._score: dict[str, Any] | None = None
        self._scored, self._withheld = False, dict[str, str]()
        self._news, self._patience = asyncio.Event(), pauses()

    def emit(self, event: str, /, **fields: object) -> None:
        """Call it on the event loop."""
        self._log.emit(event, **fields)
        if event in MILESTONES:
            self._milestones.setdefault(event, self._elapsed_s())
        self._news.set()

    def note_progress(self, trainer: TrainerStatus) -> None:
        elapsed_s, point_s = self._elapsed_s(), self._bundle.plan.cutoff_s / HISTORY_POINTS
        last_s = self._history[-1].elapsed_s if self._history else 0.0
        if trainer.state == "training" and elapsed_s // point_s > last_s // point_s:
            measures = trainer.loss, trainer.drift, trainer.accuracy, trainer.score
            self._history.append(Progress(elapsed_s, trainer.steps, *measures))
            self._log.emit("progress", **msgspec.structs.asdict(self._history[-1]), exchanges=trainer.exchanges)

    def look_for_score(self) -> None:
        if self._scored or not self._folder.score.exists():
            return
        try:
            score = Record(self._folder.score, self._bundle.stamp).read()
            withheld = Record(self._folder.withheld, self._bundle.stamp).read()
        except OSError:
            if next(self._patience, None):
                return
            score = withheld = None
        if score is None or (withheld is None and self._folder.withheld.exists()):
            for path in (self._folder.withheld, self._folder.score):  # the trainer scores the model again
                with suppress(OSError):
                    path.unlink()
            return
        self._score, self._withheld = score or None, withheld or {}
        self._scored = True
        self.emit("scored", score=self._score)

    def renew(self, site: SiteStatus, trainer: TrainerStatus, *, running: bool) -> Snapshot:
        self.latest = Snapshot(
            time=time.time(),
            pid=os.getpid(),
            running=running,
            site=site,
            trainer=trainer,
            history=tuple(self._history),
            milestones=dict(self._milestones),
            score=self._score,
            withheld=bytes.fromhex(self._withheld.get("sums", "")),
            traits=bytes.fromhex(self._withheld.get("traits", "")),
            evidence=bytes.fromhex(self._withheld.get("evidence", "")),
        )
        return self.latest

    async def keep_current(self, renew: Callable[[], Snapshot]) -> None:
        while True:
            renew()
            self._news.clear()
            await asyncio.to_thread(self.post)
            await asyncio.sleep(SOONEST_REFRESH_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._news.wait(), REFRESH_S)

    def post(self) -> None:
        with suppress(OSError):  # a full disk must not stop a site from serving what it holds
            write_snapshot(self._bundle.status_path, self.latest, self._bundle.stamp)
