"""One site as the launcher sees it: its process, its events, and the faults that act on it now.

Faults may overlap, so nothing is done or undone for a single one. After each change the site's process, link and
clock are set to what all of its active faults together call for.
"""

import shutil
import signal
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import torch._dynamo  # noqa: F401 (optimizers import it, and the forks should share it)

from skerry.daemon.daemon import run_daemon
from skerry.daemon.event_log import parse_events
from skerry.daemon.snapshot import read_snapshot
from skerry.daemon.supervisor import run_site
from skerry.fleet.bundle import AVERAGE_FILE, EVENTS_FILE, FINAL_FILE, SITE_MODEL_FILE, STATUS_FILE, Bundle
from skerry.fleet.state_owner import STATE_DIR
from skerry.lab.rehearsal.faults import Fault, Injection
from skerry.lab.rehearsal.links import Links
from skerry.lab.rehearsal.loop import ENDED, Loop
from skerry.lab.rehearsal.process import SiteProcess
from skerry.storage.files import remove
from skerry.trainer.jobs import run_job
from skerry.verify.record import LAUNCH_FILE, Event, Launch, write_json

LOG_FILE = "output.log"
_DISK = (STATE_DIR, STATUS_FILE, AVERAGE_FILE, FINAL_FILE, SITE_MODEL_FILE)  # events.jsonl is the record, and stays
_POLL_S = 0.5
OLD_STATE = "old-state"
_DISABLING = ("kill", "pause", "cut_off")
_STAGE_AFTER = {
    "sealing": "sealing",
    "averaged": "aligning",
    "saved": "summing",
    "excluded": "summing",
    "frozen": "storing",
    "caught_up": "training",
}


class RehearsedSite:
    def __init__(self, index: int, folder: Path, links: Links, own_trainer_process: bool, loop: Loop | None) -> None:
        self.index, self.folder, self.name = index, folder, folder.name
        self.launch = Launch()
        self.seen: set[str] = set()  # the kinds of event so far
        self.memory_bytes = 0
        self._links, self._own_trainer_process = links, own_trainer_process
        self._loop = loop
        self._injections: list[Injection] = []
        self._process: SiteProcess | None = None
        self._holds_model = False
        self._events_read_bytes = 0

    @property
    def running(self) -> bool:
        return self._process is not None and not self._under("kill")

    @property
    def lost(self) -> bool:
        for_good = {injection.fault.kind for injection in self._injections if injection.lasts_s is None}
        return not for_good.isdisjoint((*_DISABLING, "full_disk"))

    @property
    def gone(self) -> bool:
        """Lost, or ended by itself."""
        return self.lost or (self._process is None and not self._under("kill"))

    @property
    def awaits_room(self) -> bool:
        return bool(self._under("full_disk")) and not self.lost

    @property
    def stage(self) -> str:
        if self._holds_model:
            return "finished"
        ended = self._process is None and self.launch.exit_statuses
        if ended or any(injection.fault.kind in _DISABLING for injection in self._injections):
            return "down"
        return next((stage for event, stage in _STAGE_AFTER.items() if event in self.seen), "starting")

    def progress(self) -> tuple[int, int]:
        """What goes on between two events: the pieces of the average, and the passes."""
        site = snapshot.site if (snapshot := read_snapshot(self.folder / STATUS_FILE)) else None
        return (site.pieces_held, site.align.passes if site.align else 0) if site else (0, 0)

    def start(self) -> None:
        """Start an incarnation, unless a fault keeps the site down. It sleeps until its conditions say to wake."""
        if self._process is None and not self._under("kill"):
            self.folder.mkdir(parents=True, exist_ok=True)
            self._process = SiteProcess(partial(self._links.enter, self.index), self._run, self.folder / LOG_FILE)
            self._apply_faults()

    def begin(self, injection: Injection) -> None:
        self._injections.append(injection)
        self._apply_faults()
        # A silent death is a freeze until the site comes back, because a dead process's kernel would send resets.
        if injection.fault.kind == "kill" and not injection.fault.silent:
            self._reap()

    def end(self, injection: Injection) -> None:
        self._injections.remove(injection)
        if injection.fault.kind == "kill":
            self._reap()
            self._swap_disk(injection.fault.disk)
            self.start()
        elif injection.fault.kind == "full_disk" and self._process:
            self._process.set_disk_full(bool(self._under("full_disk")))
        elif injection.fault.kind == "full_disk" and self.launch.exit_statuses[-1:] == [1]:
            self.start()  # as its systemd unit would
        self._apply_faults()

    def keep_old_disk(self) -> None:
        """Copy the disk as a crash would leave it, for a later fault to put back."""
        if self._process:
            self._process.stop()
        if (self.folder / STATE_DIR).exists():
            shutil.rmtree(self.folder / OLD_STATE, ignore_errors=True)
            shutil.copytree(self.folder / STATE_DIR, self.folder / OLD_STATE, ignore=shutil.ignore_patterns("*.sock"))
        self._apply_faults()

    def new_events(self) -> Iterator[Event]:
        path = self.folder / EVENTS_FILE
        if not path.exists() or path.stat().st_size <= self._events_read_bytes:
            return
        with path.open("rb") as file:
            file.seek(self._events_read_bytes)
            lines = [line for line in file if line.endswith(b"\n")]
        self._events_read_bytes += sum(map(len, lines))
        for event in parse_events(lines):
            self.seen.add(event["event"])
            self._holds_model |= event["event"] == "finished"
            yield event

    def poll(self) -> int | None:
        """The exit status, once, if the site has just ended by itself."""
        if self._process is None or not self._process.has_ended():
            return None
        self._reap()
        return self.launch.exit_statuses[-1]

    def measure(self) -> None:
        self.memory_bytes, sockets = self._process.footprint() if self._process else (0, 0)
        self.launch.peak_memory_bytes = max(self.launch.peak_memory_bytes, self.memory_bytes)
        self.launch.peak_sockets = max(self.launch.peak_sockets, sockets)

    def ask_to_stop(self) -> None:
        if self._under("kill") or self._under("pause"):
            self._reap()
        elif self._process:
            self._process.terminate()

    def kill_without_waiting(self) -> None:
        """On a crowded machine, waiting for each site in turn would take minutes."""
        if self._process:
            self._process.send(signal.SIGKILL)

    def close(self) -> None:
        self._reap()
        self.launch.lost = self.lost

    def record(self, kernel_bytes: tuple[int, int] | None) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        self.launch.kernel_bytes, self.launch.kernel_received_bytes = kernel_bytes or (None, None)
        write_json(self.folder / LAUNCH_FILE, self.launch)

    def last_output(self, lines: int = 1) -> str:
        return "\n".join((self.folder / LOG_FILE).read_text(errors="replace").strip().splitlines()[-lines:])

    def _run(self) -> int:
        conditions = self._links.conditions[self.index]
        while (sleep_s := conditions.wake_at_s - time.monotonic()) > 0:
            time.sleep(min(sleep_s, _POLL_S))
        bundle = Bundle.open(self.folder)
        link = self._links.emulated(self.index, bundle.addresses)

        def wall_clock() -> float:
            return time.time() + float(conditions.clock_offset_s)

        if self._loop is not None and bundle.has_rows:
            return run_daemon(bundle, self._loop.run_beside, wall_clock, link)
        return run_site(bundle, None if self._own_trainer_process else run_job, wall_clock, link, waits_for_data=False)

    def _under(self, kind: str) -> list[Fault]:
        return [injection.fault for injection in self._injections if injection.fault.kind == kind]

    def _apply_faults(self) -> None:
        silent = any(fault.silent for fault in self._under("kill"))
        self._links.set(
            self.index,
            speed=min((fault.speed for fault in self._under("slow")), default=1.0),
            up_is_cut=silent or bool(self._under("cut_off")),
            down_is_cut=silent or any(not fault.one_way for fault in self._under("cut_off")),
        )
        self._links.conditions[self.index].clock_offset_s = sum(fault.offset for fault in self._under("clock_offset"))
        if self._process:
            self._process.send(signal.SIGSTOP if silent or self._under("pause") else signal.SIGCONT)
            if self._under("full_disk"):
                self._process.set_disk_full(True)

    def _reap(self) -> None:
        if self._process:
            self.launch.exit_statuses.append(self._process.kill())
            self._process = None

    def _swap_disk(self, disk: str) -> None:
        if disk == "intact":
            return
        for name in _DISK:
            remove(self.folder / name)
        if disk == "old" and (self.folder / OLD_STATE).exists():
            shutil.copytree(self.folder / OLD_STATE, self.folder / STATE_DIR)
        self._holds_model = False
        self.seen -= {*_STAGE_AFTER, "finished", "scored", ENDED} - {"caught_up"}
