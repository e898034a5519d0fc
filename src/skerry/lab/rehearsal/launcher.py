"""Starts sites, injects faults on schedule, follows their events, and ends them. One thread, because it forks."""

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

from skerry import linux
from skerry.daemon.site_model import LONGEST_TUNING_S
from skerry.errors import BAD_INPUT_STATUS, EXCLUDED_STATUS, BadInput, RunFailed
from skerry.fleet.cells import KEEPERS, majority
from skerry.formats.plan import Plan
from skerry.lab.rehearsal.faults import EVENTS, Injection, Sides
from skerry.lab.rehearsal.links import Links
from skerry.lab.rehearsal.loop import ENDED, Loop
from skerry.lab.rehearsal.process import end_orphans
from skerry.lab.rehearsal.progress import Display
from skerry.lab.rehearsal.site import LOG_FILE, RehearsedSite
from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from skerry.ops.provision import site_folder
from skerry.verify.orders import rehearsed_terms
from skerry.verify.record import FAULTS_FILE, Event, FaultEntry

TICK_S, TICK_A_SITE_S = 0.02, 0.0001
MEASURING_SHARE = 0.03  # of one core
STOP_WAIT_S = 30.0
LEAST_STALL_S = 10.0
# Handing large blocks straight back to the kernel saves 7 to 10 MB a site, but costs 5% of the time. So it is on only
# in fleets this large, where memory binds. See journal/rehearsal-launcher.md.
FRUGAL_SITES, FRUGAL_BYTES = 200, 1_000_000
LOOK_EVERY_S, LOOK_A_SITE_S = 2.0, 0.01  # at the sites' progress
TOLERATED_LATENESS = 0.1  # of the sites, by as much of the training time
LOOP_LINES = 12  # of a failed program's output
_SCORED = {"scored", "score_failed"}
_MILESTONES = {*EVENTS, "unpaused"} - {"started", "checkpoint"}


class LateStart(RunFailed):
    """The machine was so busy that the run's clock left the sites behind."""


@dataclass(frozen=True)
class Setup:
    """Which sites run on this machine, and how."""

    folder: Path
    plan: Plan
    sites: Sequence[int]
    injections: Sequence[Injection] = ()
    own_trainer_processes: bool = False
    start_gap_s: float = 0.1
    must_be_punctual: bool = False  # raises `LateStart` otherwise
    loop: Loop | None = None  # trains in place of the task


class Launcher:
    def __init__(self, setup: Setup, links: Links, display: Display) -> None:
        self._setup, self._plan, self._links, self._display = setup, setup.plan, links, display
        self._sites = {
            index: RehearsedSite(
                index,
                site_folder(setup.folder, setup.plan.site(index).name),
                links,
                setup.own_trainer_processes,
                setup.loop,
            )
            for index in setup.sites
        }
        self._to_measure = itertools.cycle(self._sites.values())
        self._agenda = sched.scheduler(time.time, lambda _: None)
        self._pending = [injection for injection in setup.injections if injection.site in self._sites]
        self._affected: set[int] = set()
        self._awaited: dict[tuple[int | None, str], list[Injection]] = {}  # by site and event; None is any site
        self._partitioned: list[Injection] = []
        self._partitions: set[Sides] = set()  # that the links have been told of
        self._longest_fault_s = max((injection.lasts_s or 0 for injection in setup.injections), default=0)
        self._least_speed = min((i.fault.speed for i in setup.injections if i.fault.kind == "slow"), default=1.0)
        self._last_progress_unix_s = self._measure_at_s = self._look_at_s = 0.0
        self._progress: list[tuple[int, int]] = []
        self._peak_memory_bytes = 0
        self._terminated = self._told_of_failure = False

    def run(self, provision: Callable[[], Plan]) -> int:
        """Returns the most memory that the sites held together, in bytes.

        All sites are forked asleep, since a thousand forks take a minute or two, and far longer among busy sites.
        Only then does `provision` write their bundles and fix the start.
        """
        signal.signal(signal.SIGTERM, self._note_sigterm)
        linux.adopt_orphans()
        if len(self._sites) > FRUGAL_SITES:  # which the sites inherit
            linux.keep_little_freed_memory(FRUGAL_BYTES)
        (self._setup.folder / FAULTS_FILE).touch()
        try:
            for site in self._sites.values():
                self._pause(0)
                site.start()
            self._plan = provision()
            with self._display.following(self._plan):
                self._schedule()
                self._run_agenda()  # faults from before the launch
                self._wake()
                while not self._over():
                    self._pause(max(TICK_S, TICK_A_SITE_S * len(self._sites)))
                    self._tick()
                self._wind_down()
        finally:
            self._close()
        return self._peak_memory_bytes

    def _note_sigterm(self, *_: object) -> None:
        """Python would swallow an exception from here if the signal came during a fork."""
        self._terminated = True

    def _pause(self, pause_s: float) -> None:
        if self._terminated:
            sys.exit(1)
        time.sleep(pause_s)

    def _schedule(self) -> None:
        start_unix_s = self._plan.start_unix_s
        if self._setup.must_be_punctual:
            self._agenda.enterabs(start_unix_s + TOLERATED_LATENESS * self._plan.cutoff_s, 0, self._check_start)
        for injection in self._pending:
            if injection.event:
                index = None if injection.sides else injection.site
                self._awaited.setdefault((index, injection.event), []).append(injection)
            else:
                self._agenda.enterabs(start_unix_s + injection.delay_s, 0, self._begin, (injection,))
            if injection.fault.disk == "old":
                copy_s = (self._plan.cutoff_s if injection.event else min(self._plan.cutoff_s, injection.delay_s)) / 2
                self._agenda.enterabs(start_unix_s + copy_s, 0, self._sites[injection.site].keep_old_disk)

    def _wake(self) -> None:
        """Cell by cell, so that a site soon finds its quorum."""
        cells = *self._plan.cells, range(len(self._plan.sites), len(self._plan.everyone))
        in_order = [index for cell in cells for index in cell if index in self._sites]
        for place, index in enumerate(in_order):
            self._links.conditions[index].wake_at_s = time.monotonic() + place * self._setup.start_gap_s

    def _tick(self) -> None:
        for site in self._sites.values():
            status = site.poll()
            self._follow(site)
            if status == BAD_INPUT_STATUS:
                raise BadInput(f"{site.name}: {site.last_output(LOOP_LINES if self._setup.loop else 1)}")
            if status not in (None, 0, EXCLUDED_STATUS):
                self._display.say(f"{site.name} ended with status {status}: {site.last_output()}")
        self._run_agenda()
        if time.monotonic() >= self._measure_at_s:
            began_cpu_s = time.process_time()
            self._measure([next(self._to_measure)])
            self._measure_at_s = time.monotonic() + (time.process_time() - began_cpu_s) / MEASURING_SHARE
        if time.monotonic() >= self._look_at_s:
            self._look_at_s = time.monotonic() + max(LOOK_EVERY_S, LOOK_A_SITE_S * len(self._sites))
            self._look_for_progress()
            self._display.terms = rehearsed_terms(self._setup.folder, self._plan)
        self._display.show(site.stage for site in self._sites.values())

    def _look_for_progress(self) -> None:
        progress = [
            site.progress() if "frozen" in site.seen or "excluded" in site.seen else (0, 0)
            for site in self._sites.values()
        ]
        if progress != self._progress:
            self._progress, self._last_progress_unix_s = progress, time.time()
            self._display.passes = max(passes for _, passes in progress)

    def _run_agenda(self) -> None:
        self._agenda.run(blocking=False)
        if (partitions := {injection.sides for injection in self._partitioned}) != self._partitions:
            self._partitions = partitions
            self._links.set_partitions(partitions)

    def _measure(self, sites: Iterable[RehearsedSite]) -> None:
        for site in sites:
            site.measure()
        memory_bytes = sum(site.memory_bytes for site in self._sites.values())
        self._peak_memory_bytes = max(self._peak_memory_bytes, memory_bytes)

    def _follow(self, site: RehearsedSite) -> None:
        for event in site.new_events():
            if event["event"] in _MILESTONES:
                self._last_progress_unix_s = time.time()
            self._tell_of_failure(site, event)
            for index in (site.index, None):
                for injection in self._awaited.pop((index, event["event"]), ()):
                    self._agenda.enterabs(event["time"] + injection.delay_s, 0, self._begin, (injection,))

    def _tell_of_failure(self, site: RehearsedSite, event: Event) -> None:
        """Only of the first, since all sites run the same code."""
        failed = event["event"] == "trainer_failed" or (event["event"] == ENDED and event["status"])
        if failed and not self._told_of_failure and site.index not in self._affected:
            self._told_of_failure = True
            problem = event.get("problem") or f"--loop ended with status {event['status']}"
            self._display.say(f"Training failed at {site.name}: {problem}. See {site.folder / LOG_FILE}.")

    def _check_start(self) -> None:
        """Once faults have begun, they may be why a site has not met its cell."""
        needed = {"trainer"} if self._affected else {"trainer", "caught_up"}
        spared = [site for index, site in self._sites.items() if index not in self._affected]
        spared = [site for site in spared if site.index < len(self._plan.sites)]
        late = [site for site in spared if not (site.gone or needed <= site.seen or "trainer_failed" in site.seen)]
        if len(late) > TOLERATED_LATENESS * len(spared):
            raise LateStart

    def _begin(self, injection: Injection) -> None:
        self._sites[injection.site].begin(injection)
        self._pending.remove(injection)
        if injection.sides:
            self._partitioned.append(injection)
        self._affected.add(injection.site)
        self._log(injection, "begin")
        self._note_fault(injection)  # no events were read meanwhile, and many kills in a row take long
        if injection.lasts_s is not None:
            self._agenda.enter(injection.lasts_s, 0, self._end, (injection,))

    def _end(self, injection: Injection) -> None:
        self._follow(self._sites[injection.site])  # so that the last incarnation's events do not count for the next
        self._log(injection, "end")
        self._sites[injection.site].end(injection)
        if injection.sides:
            self._partitioned.remove(injection)
        self._note_fault(injection)
        if again := injection.next():
            self._pending.append(again)
            self._agenda.enter(again.delay_s, 0, self._begin, (again,))

    def _note_fault(self, injection: Injection) -> None:
        """One that recurs for ever must not keep a stalled run going."""
        if injection.gap_s is None:
            self._last_progress_unix_s = time.time()

    def _log(self, injection: Injection, action: Literal["begin", "end", "missed"]) -> None:
        fault = injection.fault
        entry = FaultEntry(time.time(), self._sites[injection.site].name, fault.kind, action, fault.disk, fault.silent)
        with (self._setup.folder / FAULTS_FILE).open("ab") as log:
            log.write(msgspec.json.encode(entry) + b"\n")
        self._display.fault(entry)

    def _over(self) -> bool:
        """Past the deadline a merge is given up only once it stalls, so that a busy machine does not fail it."""
        plan, sites = self._plan, self._sites.values()
        if all(site.gone for site in sites) and not any(site.stage == "finished" for site in sites):
            return not any(site.awaits_room for site in sites)
        if any(not (entry.argument and entry.argument[0].gap_s) for entry in self._agenda.queue):
            return False
        others_may_need_ours = len(sites) < len(plan.sites)  # for as long as they linger
        if all(site.gone or (site.stage == "finished" and not others_may_need_ours) for site in sites):
            return True
        if time.time() <= max(plan.start_unix_s + plan.duration_s, self._last_progress_unix_s + self._stall_s()):
            return False
        terms = rehearsed_terms(self._setup.folder, plan)
        return not terms.is_paused and terms.elapsed_s(time.time() - plan.start_unix_s) > plan.duration_s + terms.by_s

    def _stall_s(self) -> float:
        """The longest that a merge which will finish can go without an event, a piece or a pass."""
        plan, gone = self._plan, {index for index, site in self._sites.items() if site.gone}
        stall_s = LEAST_STALL_S + plan.link.patience_s + plan.merge.grace_s + 2 * plan.merge.store_s / self._least_speed
        broken_cells = sum(len(set(cell) - gone) < majority(len(cell)) for cell in plan.cells)
        if plan.align and (unsealed := {i for i, site in self._sites.items() if site.stage in ("aligning", "sealing")}):
            stall_s += plan.align.duration_s + 2 * plan.align.handover_s / self._least_speed
            has_quorum = len(plan.cells) - broken_cells >= majority(len(plan.cells)) and not self._partitioned
            if has_quorum and unsealed - gone:
                stall_s += LEAST_TRAINERS_S  # the fleet may wait so long for trainers, and then seals
        if broken_cells:
            return stall_s  # no timeout mends that
        # Retries slow down while a fault lasts, so the first one after it can come as late again.
        return stall_s + max(plan.merge.store_deadline_s, 2 * plan.merge.grace_s) + self._longest_fault_s

    def _wind_down(self) -> None:
        sites = self._sites.values()
        self._measure(sites)
        last_events = {ENDED} if self._setup.loop else _SCORED
        self._wait_for(lambda site: site.lost or site.stage != "finished" or bool(site.seen & last_events))
        if self._plan.training.personalise:
            self._wait_for(lambda s: s.lost or s.stage != "finished" or "personalised" in s.seen, LONGEST_TUNING_S)
        self._wait_for(self._is_saved_if_it_can_be, STOP_WAIT_S + self._plan.merge.store_s)
        for site in sites:
            site.ask_to_stop()
        self._wait_for(lambda site: False)

    def _is_saved_if_it_can_be(self, site: RehearsedSite) -> bool:
        """A keeper that stands in for a failed one may get its copy only after the merge."""
        members = next((cell for cell in self._plan.cells if site.index in cell), ())
        running = sum(member not in self._sites or self._sites[member].running for member in members)
        return site.lost or site.stage != "finished" or running <= KEEPERS or bool(site.seen & {"saved", "excluded"})

    def _wait_for(self, ready: Callable[[RehearsedSite], bool], wait_s: float = STOP_WAIT_S) -> None:
        """Until every site is ready or has ended, or none has got there for a while."""
        waited_for = list(self._sites.values())
        give_up_s = time.monotonic() + wait_s
        while waited_for and time.monotonic() < give_up_s:
            self._pause(TICK_S)
            for site in waited_for:
                site.poll()
                self._follow(site)
            if (left := [site for site in waited_for if site.running and not ready(site)]) != waited_for:
                waited_for, give_up_s = left, time.monotonic() + wait_s

    def _close(self) -> None:
        for site in self._sites.values():
            site.kill_without_waiting()
        for site in self._sites.values():
            site.close()
        end_orphans()
        billed_bytes = self._links.billed_bytes()
        for site in self._sites.values():
            site.record(billed_bytes[site.index] if billed_bytes else None)
        for injection in self._pending:
            if injection.gap_s is None:
                self._log(injection, "missed")
