"""Starts sites, strikes them on schedule, follows their events, and ends them. One thread, because it forks."""

import itertools
import sched
import signal
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from skerry.errors import BAD_INPUT_STATUS, EXCLUDED_STATUS, BadInput, RunFailed
from skerry.formats.plan import Plan
from skerry.ops.provision import site_folder
from skerry.rehearsal.actor import Actor
from skerry.rehearsal.faults import Strike
from skerry.rehearsal.links import Links
from skerry.rehearsal.progress import Display
from skerry.verify.record import FAULTS_FILE, FaultEntry

TICK_S, TICK_A_SITE_S = 0.02, 0.0001
MEASURING_SHARE = 0.03  # of one core
STOP_WAIT_S = 30.0
LEAST_STALL_S = 10.0
TOLERATED_LATENESS = 0.1  # of the sites, by as much of the training time
_SCORED = {"scored", "score_failed"}
_MILESTONES = {"caught_up", "frozen", "holding", "stored", "decided", "saved", "manifest", "finished"}


class LateStart(RunFailed):
    """The machine was so busy that the run's clock left the sites behind."""


@dataclass(frozen=True)
class Cast:
    """Which sites run on this machine, and how."""

    folder: Path
    plan: Plan
    sites: Sequence[int]
    strikes: Sequence[Strike] = ()
    own_trainer_processes: bool = False
    start_gap_s: float = 0.1
    must_be_punctual: bool = False  # raises `LateStart` otherwise


class Conductor:
    def __init__(self, cast: Cast, links: Links, display: Display) -> None:
        self._cast, self._plan, self._links, self._display = cast, cast.plan, links, display
        self._actors = {
            site: Actor(site, site_folder(cast.folder, cast.plan.sites[site].name), links, cast.own_trainer_processes)
            for site in cast.sites
        }
        self._to_measure = itertools.cycle(self._actors.values())
        self._agenda = sched.scheduler(time.time, lambda _: None)
        self._unstruck = [strike for strike in cast.strikes if strike.site in self._actors]
        self._struck: set[int] = set()
        self._awaited: dict[tuple[int, str], list[Strike]] = {}
        self._last_progress_unix_s = self._measure_at_s = 0.0
        self._peak_memory_bytes = 0
        self._dismissed = False

    def run(self, provision: Callable[[], Plan]) -> int:
        """Returns the most memory that the sites held together, in bytes.

        All sites are forked asleep, since a thousand forks take a minute or two, and far longer among busy sites.
        Only then does `provision` write their bundles and fix the start.
        """
        signal.signal(signal.SIGTERM, self._note_dismissal)
        (self._cast.folder / FAULTS_FILE).touch()
        try:
            for actor in self._actors.values():
                self._pause(0)
                actor.start()
            self._plan = provision()
            with self._display.following(self._plan):
                self._schedule()
                self._agenda.run(blocking=False)  # faults from before the launch
                self._wake()
                while not self._over():
                    self._pause(max(TICK_S, TICK_A_SITE_S * len(self._actors)))
                    self._tick()
                self._wind_down()
        finally:
            self._close()
        return self._peak_memory_bytes

    def _note_dismissal(self, *_: object) -> None:
        """Python would swallow an exception from here if the signal came during a fork."""
        self._dismissed = True

    def _pause(self, pause_s: float) -> None:
        if self._dismissed:
            sys.exit(1)
        time.sleep(pause_s)

    def _schedule(self) -> None:
        start_unix_s = self._plan.start_unix_s
        if self._cast.must_be_punctual:
            self._agenda.enterabs(start_unix_s + TOLERATED_LATENESS * self._plan.cutoff_s, 0, self._take_roll)
        for strike in self._unstruck:
            if strike.event:
                self._awaited.setdefault((strike.site, strike.event), []).append(strike)
            elif strike.delay_s < self._plan.duration_s:
                self._agenda.enterabs(start_unix_s + strike.delay_s, 0, self._begin, (strike,))
            if strike.fault.disk == "old":
                copy_s = (self._plan.cutoff_s if strike.event else min(self._plan.cutoff_s, strike.delay_s)) / 2
                self._agenda.enterabs(start_unix_s + copy_s, 0, self._actors[strike.site].keep_old_disk)

    def _wake(self) -> None:
        """Cell by cell, so that a site soon finds its quorum."""
        in_order = [site for cell in self._plan.cells for site in cell if site in self._actors]
        for place, site in enumerate(in_order):
            self._links.conditions[site].wake_at_s = time.monotonic() + place * self._cast.start_gap_s

    def _tick(self) -> None:
        for actor in self._actors.values():
            status = actor.poll()
            self._follow(actor)
            if status == BAD_INPUT_STATUS:
                raise BadInput(f"{actor.name}: {actor.last_words()}")
            if status not in (None, 0, EXCLUDED_STATUS):
                self._display.say(f"{actor.name} ended with status {status}: {actor.last_words()}")
        self._agenda.run(blocking=False)
        if time.monotonic() >= self._measure_at_s:
            began_cpu_s = time.process_time()
            self._measure([next(self._to_measure)])
            self._measure_at_s = time.monotonic() + (time.process_time() - began_cpu_s) / MEASURING_SHARE
        self._show()

    def _measure(self, actors: Iterable[Actor]) -> None:
        for actor in actors:
            actor.measure()
        memory_bytes = sum(actor.memory_bytes for actor in self._actors.values())
        self._peak_memory_bytes = max(self._peak_memory_bytes, memory_bytes)

    def _follow(self, actor: Actor) -> None:
        for event in actor.new_events():
            if event["event"] in _MILESTONES:
                self._last_progress_unix_s = time.time()
            for strike in self._awaited.pop((actor.index, event["event"]), ()):
                self._agenda.enterabs(event["time"] + strike.delay_s, 0, self._begin, (strike,))

    def _take_roll(self) -> None:
        """Once faults have begun, they may be why a site has not met its cell."""
        needed = {"trainer"} if self._struck else {"trainer", "caught_up"}
        spared = [actor for site, actor in self._actors.items() if site not in self._struck]
        late = [actor for actor in spared if not (actor.gone or needed <= actor.seen or "trainer_failed" in actor.seen)]
        if len(late) > TOLERATED_LATENESS * len(spared):
            raise LateStart

    def _begin(self, strike: Strike) -> None:
        self._actors[strike.site].begin(strike)
        self._unstruck.remove(strike)
        self._struck.add(strike.site)
        self._log(strike, "begin")
        self._last_progress_unix_s = time.time()  # no events were read meanwhile, and many kills in a row take long
        if strike.lasts_s is not None:
            self._agenda.enter(strike.lasts_s, 0, self._end, (strike,))

    def _end(self, strike: Strike) -> None:
        self._follow(self._actors[strike.site])  # so that the last life's events do not count for the next
        self._log(strike, "end")
        self._actors[strike.site].end(strike)
        self._last_progress_unix_s = time.time()

    def _log(self, strike: Strike, action: Literal["begin", "end", "missed"]) -> None:
        fault = strike.fault
        entry = FaultEntry(time.time(), self._actors[strike.site].name, fault.kind, action, fault.disk, fault.silent)
        with (self._cast.folder / FAULTS_FILE).open("ab") as log:
            log.write(msgspec.json.encode(entry) + b"\n")
        self._display.fault(entry)

    def _over(self) -> bool:
        """Past the deadline a merge is given up only once it stalls, so that a busy machine does not fail it."""
        plan, actors = self._plan, self._actors.values()
        if all(actor.gone for actor in actors) and not any(actor.stage == "finished" for actor in actors):
            return True
        if not self._agenda.empty():
            return False
        others_may_need_ours = len(actors) < len(plan.sites)  # for as long as they linger
        if all(actor.gone or (actor.stage == "finished" and not others_may_need_ours) for actor in actors):
            return True
        stall_s = LEAST_STALL_S + plan.link.patience_s + plan.merge.grace_s + 2 * plan.merge.store_s
        return time.time() > max(plan.start_unix_s + plan.duration_s, self._last_progress_unix_s + stall_s)

    def _wind_down(self) -> None:
        actors = self._actors.values()
        self._measure(actors)
        self._wait_for(lambda actor: actor.lost or actor.stage != "finished" or bool(actor.seen & _SCORED))
        for actor in actors:
            actor.ask_to_stop()
        self._wait_for(lambda actor: False)

    def _wait_for(self, ready: Callable[[Actor], bool]) -> None:
        """Until every site is ready or has ended, or none has got there for a while."""
        waited_for = list(self._actors.values())
        give_up_s = time.monotonic() + STOP_WAIT_S
        while waited_for and time.monotonic() < give_up_s:
            self._pause(TICK_S)
            for actor in waited_for:
                actor.poll()
                self._follow(actor)
            if (left := [actor for actor in waited_for if actor.running and not ready(actor)]) != waited_for:
                waited_for, give_up_s = left, time.monotonic() + STOP_WAIT_S

    def _close(self) -> None:
        for actor in self._actors.values():
            actor.doom()
        for actor in self._actors.values():
            actor.close()
        billed_bytes = self._links.billed_bytes()
        for actor in self._actors.values():
            actor.record(billed_bytes[actor.index] if billed_bytes else None)
        for strike in self._unstruck:
            self._log(strike, "missed")

    def _show(self) -> None:
        self._display.show(actor.stage for actor in self._actors.values())
