"""A rehearsal's progress on standard error: a live line on a terminal, and a plain one now and then elsewhere."""

import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, nullcontext

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table

from skerry.fleet.units import format_duration
from skerry.formats.orders import Terms
from skerry.formats.plan import Plan
from skerry.verify.record import FaultEntry

STAGES = ("starting", "training", "storing", "summing", "aligning", "sealing", "finished", "down")
_LIVE_EVERY_S, _PLAIN_EVERY_S = 0.2, 10.0
_MOST_FAULTS_SHOWN = 12
_VERBS = {
    "kill": ("is killed", "starts again"),
    "pause": ("is paused", "wakes"),
    "cut_off": ("is cut off", "is connected again"),
    "partition": ("is split from the other sides", "reaches the other sides again"),
    "full_disk": ("has a full disk", "has room on its disk again"),
    "slow": ("slows down", "is at full speed again"),
    "clock_offset": ("gets a wrong clock", "has the right time again"),
}


class Display:
    def __init__(self, screen: Console) -> None:
        self._screen = screen
        self._plan: Plan
        self._live = Live(
            console=screen, auto_refresh=False, transient=True, redirect_stdout=False, redirect_stderr=False
        )
        self._next_s = 0.0
        self._faults = self.passes = 0
        self.terms = Terms()

    @contextmanager
    def following(self, plan: Plan) -> Iterator[None]:
        self._plan = plan
        with self._live if self._screen.is_terminal else nullcontext():
            yield

    def say(self, message: str) -> None:
        self._screen.print(f"{self._elapsed_s():5.0f} s  {message}")

    def fault(self, entry: FaultEntry) -> None:
        if entry.action == "missed":
            return
        self._faults += 1
        if self._faults <= _MOST_FAULTS_SHOWN:
            disk = f" with an {entry.disk} disk" if entry.action == "end" and entry.disk != "intact" else ""
            self.say(f"{entry.site} {_VERBS[entry.kind][entry.action == 'end']}{disk}")
        elif self._faults == _MOST_FAULTS_SHOWN + 1:
            self.say("further faults are listed only in faults.jsonl")

    def show(self, stages: Iterable[str]) -> None:
        if time.monotonic() < self._next_s:
            return
        self._next_s = time.monotonic() + (_LIVE_EVERY_S if self._screen.is_terminal else _PLAIN_EVERY_S)
        counts = Counter(stages)
        sites = ", ".join(f"{counts[stage]} {stage}" for stage in STAGES if counts[stage])
        period, share = self._period(counts)
        period = f"paused by order, {period}" if self.terms.is_paused else period
        if self._screen.is_terminal:
            line = Table.grid(padding=(0, 2))
            line.add_row(f"{self._elapsed_s():5.0f} s", ProgressBar(1, share, width=24), period, sites)
            self._live.update(line, refresh=True)
        else:
            self.say(f"{period}: {sites}")

    def _period(self, counts: Counter[str]) -> tuple[str, float]:
        elapsed_s, cutoff_s = self.terms.elapsed_s(self._elapsed_s()), self._plan.cutoff_s
        if elapsed_s < 0:
            return "before the start", 0.0
        if elapsed_s < cutoff_s:
            return f"{format_duration(round(cutoff_s - elapsed_s))} to the cutoff", elapsed_s / cutoff_s
        done = sum(place * counts[stage] for place, stage in enumerate(STAGES[2:-1])) / (len(STAGES) - 4)
        return f"merging{f', pass {self.passes:,}' * bool(self.passes)}", done / max(1, counts.total() - counts["down"])

    def _elapsed_s(self) -> float:
        return time.time() - self._plan.start_unix_s
