"""Where a site or a whole fleet stands, worked out from the sites' snapshots."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import msgspec

from skerry.daemon.snapshot import Progress, Snapshot, other_programs, read_snapshot, suspects_of, withheld_scores
from skerry.fleet.bundle import Bundle
from skerry.formats.align import AlignStatus
from skerry.formats.plan import Plan
from skerry.formats.scorecard import Suspect, WithheldScores
from skerry.formats.status import as_ordered
from skerry.formats.task_version import task_problem
from skerry.ops.progress import SoFar, so_far

TREND_POINTS = 8
WRONG_CLOCK_S = 30.0


@dataclass(frozen=True)
class Need:
    """Something that sites are waiting for."""

    what: str
    sites: list[str]  # unreachable, and able to supply it
    waiting_sites: int
    waiting_at: list[str]  # the names of the waiting sites


@dataclass(frozen=True)
class Trend:
    """The fleet in the period that ends at `elapsed_s`."""

    elapsed_s: float
    median_loss: float | None
    worst_loss: float | None
    median_drift: float | None
    worst_drift: float | None
    median_accuracy: float | None  # of the sites' own models
    median_score: float | None  # likewise, by the headline metric


@dataclass(frozen=True)
class Overview:
    run: str
    elapsed_s: float | None  # on the run's clock; None if no site answered
    overdue: bool
    phases: dict[str, int]
    waiting: list[Need]
    excluded: dict[str, str | None]
    problems: dict[str, list[str]]
    trend: list[Trend]
    unreachable: dict[str, str]
    sites: Mapping[str, Snapshot]
    align: AlignStatus | None  # by the site that is furthest along
    cut_short: str | None
    withheld: WithheldScores | None
    no_gain: bool
    keeps_parent: bool
    suspects: tuple[Suspect, ...] = ()
    so_far: SoFar | None = None  # until some site has the final model
    associates: Mapping[str, str] = field(default_factory=dict)  # their phases


def overview_of(plan: Plan, heard: Mapping[str, Snapshot], unreachable: dict[str, str], task: str = "") -> Overview:
    """`task` is the digest in the observer's bundle. An associate that has left is known by its hosts' word."""
    associates = {site.name: "no_answer" for site in plan.everyone if site.role}
    snapshots = {name: each for name, each in heard.items() if name not in associates}
    sites = [snapshot.site for snapshot in snapshots.values()]
    associates |= {name: each.site.phase for name, each in heard.items() if name in associates}
    associates |= {name: "finished" for site in sites for name in site.delivered if name in associates}
    currents = ((name, each.site.current) for name, each in heard.items())
    found = {name: problems(snapshot, task) for name, snapshot in snapshots.items()}
    for name, warning in other_programs(snapshots.values()).items():
        found[name].append(warning)
    return Overview(
        run=plan.name,
        elapsed_s=statistics.median(site.elapsed_s for site in sites) if sites else None,
        overdue=any(is_overdue(plan, snapshot) for snapshot in snapshots.values()),
        phases=dict(Counter(site.phase for site in sites).most_common()),
        waiting=needs(snapshots.values()),
        excluded={site.site: site.reason for site in sites if site.outcome == "excluded"},
        problems={name: each for name, each in found.items() if each},
        trend=_trend([point for snapshot in snapshots.values() for point in snapshot.history if point.steps]),
        unreachable={name: reason for name, reason in unreachable.items() if name not in associates},
        sites=snapshots,
        align=max((s.align for s in sites if s.align), key=lambda each: (each.passes, not each.cells), default=None),
        cut_short=next((s.cut_short for s in [s for s in sites if s.model_digest] or sites if s.cut_short), None),
        withheld=withheld_scores(plan, None, snapshots.values()),
        no_gain=any(site.no_gain for site in sites),
        keeps_parent=any(site.keeps_parent for site in sites),
        suspects=suspects_of(snapshots.values()),
        so_far=None if any(s.model_digest for s in sites) else so_far(plan, currents),
        associates=associates,
    )


def own_snapshot(bundle: Bundle) -> Snapshot | None:
    """None until the site has started this run. A node that was killed could not write that it had stopped."""
    snapshot = None if bundle.holds_earlier_run else read_snapshot(bundle.status_path)
    return snapshot and msgspec.structs.replace(snapshot, running=bundle.is_occupied)


def is_overdue(plan: Plan, snapshot: Snapshot) -> bool:
    return snapshot.site.phase != "finished" and snapshot.site.elapsed_s > as_ordered(plan, [snapshot.site]).duration_s


def needs(snapshots: Iterable[Snapshot]) -> list[Need]:
    waiters: dict[tuple[str, tuple[str, ...]], list[str]] = defaultdict(list)
    for snapshot in snapshots:
        for waiting in snapshot.site.waiting:
            waiters[waiting.what, tuple(sorted(waiting.sites))].append(snapshot.site.site)
    found = [Need(what, list(sites), len(names), names) for (what, sites), names in waiters.items()]
    return sorted(found, key=lambda need: -need.waiting_sites)


def problems(snapshot: Snapshot, provisioned: str = "") -> list[str]:
    site, trainer = snapshot.site, snapshot.trainer
    found = [each for each in (trainer.warning, trainer.skips) if each]
    if stale := task_problem(site.task, site.run_task):
        found.append(stale)
    elif site.task and provisioned not in ("", site.task):
        found.append(f"it has version {site.task} of the task, and this bundle has {provisioned}")
    if trainer.problem:
        found.append(trainer.problem)
    elif not stale and site.phase == "training" and trainer.state in ("absent", "stalled", "failed", "stopped"):
        found.append(f"its trainer is {trainer.state}")
    if abs(site.clock_error_s) > WRONG_CLOCK_S:
        found.append(f"its clock is {site.clock_error_s:+.0f} s off its cell's")
    return found


def _trend(points: list[Progress]) -> list[Trend]:
    last_s = max((point.elapsed_s for point in points), default=0.0)
    if last_s <= 0:
        return []
    periods: dict[int, list[Progress]] = defaultdict(list)
    for point in points:
        periods[min(TREND_POINTS - 1, int(TREND_POINTS * point.elapsed_s / last_s))].append(point)
    return [
        Trend(
            max(point.elapsed_s for point in period),
            *_median_and_worst(point.loss for point in period),
            *_median_and_worst(point.drift for point in period),
            _median_and_worst(point.accuracy for point in period)[0],
            _median_and_worst(point.headline for point in period)[0],
        )
        for _, period in sorted(periods.items())
    ]


def _median_and_worst(values: Iterable[float | None]) -> tuple[float | None, float | None]:
    known = [value for value in values if value is not None]
    return (statistics.median(known), max(known)) if known else (None, None)
