"""A rehearsal's folder: where its files are, and what they say happened at each site."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from skerry.daemon.event_log import read_events
from skerry.daemon.snapshot import Snapshot, read_snapshot
from skerry.fleet.bundle import AVERAGE_FILE, EVENTS_FILE, FINAL_FILE, PLAN_FILE, SITES_DIR, STATUS_FILE
from skerry.fleet.state_owner import STATE_DIR
from skerry.formats.documents import read_json
from skerry.formats.migration import read_plan
from skerry.formats.orders import Terms
from skerry.formats.score import IN_POINTS
from skerry.verify.orders import rehearsed_terms

RECORD_VERSION = 1
MARKER_FILE = "rehearsal.json"
INITIAL_FILE = "initial.safetensors"
FAULTS_FILE = "faults.jsonl"
SUMMARY_FILE = "summary.json"
BASELINE_FILE = "baseline.json"
LAUNCH_FILE = "launch.json"

Event = dict[str, Any]


class Launch(Struct, kw_only=True):
    """What the launcher saw of one site from the outside."""

    version: int = RECORD_VERSION
    exit_statuses: list[int] = []  # one for each start; minus the number of the signal, if one ended it
    lost: bool = False  # killed, paused or cut off for good
    kernel_bytes: int | None = None  # billed bytes by the interface's counters, on kernel links
    kernel_received_bytes: int | None = None
    peak_memory_bytes: int = 0
    peak_sockets: int = 0


class FaultEntry(Struct, frozen=True, omit_defaults=True):
    """A line of `faults.jsonl`."""

    time: float
    site: str
    kind: str
    action: Literal["begin", "end", "missed"]  # missed: its moment never came
    disk: str = "intact"
    silent: bool = False


def write_json(path: Path, content: object) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(msgspec.json.format(msgspec.json.encode(content)) + b"\n")


@dataclass(frozen=True)
class SiteRecord:
    index: int
    name: str
    folder: Path

    @property
    def average_path(self) -> Path:
        return self.folder / AVERAGE_FILE

    @property
    def final_path(self) -> Path:
        return self.folder / FINAL_FILE

    @cached_property
    def events(self) -> list[Event]:
        return list(read_events(self.folder / EVENTS_FILE))

    @cached_property
    def launch(self) -> Launch:
        path = self.folder / LAUNCH_FILE
        return read_json(path, Launch) if path.exists() else Launch()

    @cached_property
    def snapshot(self) -> Snapshot | None:
        return read_snapshot(self.folder / STATUS_FILE)

    @property
    def log_is_gone(self) -> bool:
        """With its machine. A survivor that has its disk is not excused from having a log, nor the other way round."""
        return not self.events and (self.launch.lost or not self._has_state)

    @property
    def disk_is_gone(self) -> bool:
        return not self._has_state and (self.launch.lost or not self.events)

    @property
    def _has_state(self) -> bool:
        return (self.folder / STATE_DIR).is_dir()

    def named(self, *names: str) -> list[Event]:
        return [event for event in self.events if event["event"] in names]


def scores_in(document: dict[str, Any]) -> dict[str, Any]:
    """A baseline of format version 1 has only the two accuracies."""
    accuracies = {name: document[name] for name in IN_POINTS if document.get(name) is not None}
    return {**document.get("score", {}), **accuracies}


def is_rehearsal(folder: Path) -> bool:
    return (folder / SITES_DIR).is_dir() and (folder / PLAN_FILE).is_file()


class RunRecord:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.plan = read_plan(folder / PLAN_FILE)
        self.everyone = [SiteRecord(n, s.name, folder / SITES_DIR / s.name) for n, s in enumerate(self.plan.everyone)]
        self.sites, self.associates = self.everyone[: len(self.plan.sites)], self.everyone[len(self.plan.sites) :]

    @cached_property
    def terms(self) -> Terms:
        return rehearsed_terms(self.folder, self.plan)

    @cached_property
    def finished(self) -> list[SiteRecord]:
        return [site for site in self.sites if site.final_path.is_file()]

    @cached_property
    def unlogged(self) -> list[str]:
        return [site.name for site in self.sites if not site.events]

    def document(self, name: str) -> dict[str, Any]:
        """The summary or the baseline, in any version. Empty if the folder has none."""
        return read_json(self.folder / name, dict[str, Any]) if (self.folder / name).is_file() else {}

    @cached_property
    def faults(self) -> list[FaultEntry]:
        path = self.folder / FAULTS_FILE
        return msgspec.json.Decoder(FaultEntry).decode_lines(path.read_bytes()) if path.exists() else []
