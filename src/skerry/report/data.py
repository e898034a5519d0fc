"""What the report tells, gathered from a rehearsal's folder or from what `fetch` downloaded."""

from collections import Counter
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from skerry.daemon.snapshot import Snapshot
from skerry.errors import BadInput
from skerry.formats.documents import read_json
from skerry.formats.plan import Plan, SitePlan
from skerry.formats.score import Metric, headline, pooled_scores
from skerry.formats.status import as_ordered
from skerry.verify import record
from skerry.verify.fetched import FetchedFolder
from skerry.verify.record import RunRecord, is_rehearsal
from skerry.verify.summary import Summary, passes_made
from skerry.verify.traffic import traffic_of
from skerry.verify.verdict import Verdict
from skerry.verify.verify import verify


@dataclass(frozen=True)
class Fault:
    elapsed_s: float
    kind: str


@dataclass(frozen=True)
class SiteData:
    plan: SitePlan
    snapshot: Snapshot | None  # None if the site never reported
    sent_bytes: int
    bytes_by_purpose: dict[str, int]
    faults: list[Fault] = field(default_factory=list)

    @property
    def milestones(self) -> dict[str, float]:
        return self.snapshot.milestones if self.snapshot else {}

    @property
    def score(self) -> dict[str, Any]:
        return (self.snapshot and self.snapshot.score) or {}


@dataclass(frozen=True)
class RunData:
    plan: Plan
    verdict: Verdict
    sites: list[SiteData]
    summary: Summary | None = None  # only a rehearsal that ended has one, and only a rehearsal has a baseline
    baseline: dict[str, Any] = field(default_factory=dict)  # its scores

    @property
    def window_s(self) -> float | None:
        if self.summary:
            return self.summary.merge_window_s
        finishes = [site.milestones["finished"] for site in self.sites if "finished" in site.milestones]
        return max(finishes) - self.plan.cutoff_s if finishes else None

    @property
    def bytes_by_purpose(self) -> Counter[str]:
        return sum((Counter(site.bytes_by_purpose) for site in self.sites), Counter[str]())

    @cached_property
    def metric(self) -> Metric | None:
        scores = (self.summary.score if self.summary else {}, *(site.score for site in self.sites))
        so_far = (site.snapshot.trainer.metric for site in self.sites if site.snapshot)
        return headline(next(filter(None, scores), None), self.plan.training.metric) or next(filter(None, so_far), None)

    def score(self, name: str) -> float | None:
        """On the fleet's held-out rows in a rehearsal. Otherwise on the sites' own, all taken together."""
        scores = self.summary.score if self.summary else {}
        return Metric.named(name).of(pooled_scores([site.score for site in self.sites if site.score]) | scores)

    @property
    def passes(self) -> int:
        return passes_made(self.verdict.manifest, (site.snapshot.site for site in self.sites if site.snapshot))


def read_run(folder: Path) -> RunData:
    if (fetched := FetchedFolder(folder)).summaries_path.is_file():
        return _fetched(fetched)
    if is_rehearsal(folder):
        return _rehearsal(folder)
    raise BadInput(f"{folder} is not a run's folder. Give the folder that `skerry local` or `skerry fetch` wrote.")


def _rehearsal(folder: Path) -> RunData:
    run = RunRecord(folder)
    sites = []
    for planned, site in zip(run.plan.sites, run.sites, strict=True):
        traffic = traffic_of(site)
        faults = [
            Fault(fault.time - run.plan.start_unix_s, fault.kind)
            for fault in run.faults
            if fault.site == site.name and fault.action == "begin"
        ]
        sites.append(
            SiteData(run.terms.applied(planned), site.snapshot, traffic.sent_bytes, dict(traffic.by_purpose), faults)
        )
    summary = read_json(path, Summary) if (path := folder / record.SUMMARY_FILE).is_file() else None
    return RunData(run.plan, verify(folder), sites, summary, record.scores_in(run.document(record.BASELINE_FILE)))


def _fetched(folder: FetchedFolder) -> RunData:
    plan, snapshots = folder.plan(), folder.summaries()
    sites = [
        SiteData(site, snapshot, snapshot.site.bytes_spent, snapshot.site.bytes_by_purpose)
        if (snapshot := snapshots.get(site.name))
        else SiteData(site, None, 0, {})
        for site in map(folder.terms().applied, plan.sites)
    ]
    return RunData(as_ordered(plan, (snapshot.site for snapshot in snapshots.values())), verify(folder.path), sites)
