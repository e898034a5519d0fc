"""`summary.json`: a rehearsal in figures."""

import statistics
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from skerry.budget.meter import MERGE_PURPOSES
from skerry.fleet.bundle import file_digest
from skerry.formats.manifest import Correction, Manifest
from skerry.formats.plan import Plan
from skerry.formats.score import Metric, headline
from skerry.formats.status import Waiting
from skerry.planning.forecast import forecast
from skerry.tensors.files import read_manifest
from skerry.verify.record import RECORD_VERSION, RunRecord, SiteRecord


class Range(Struct, frozen=True):
    least: int
    median: int
    most: int


class Summary(Struct, frozen=True, kw_only=True):
    version: int = RECORD_VERSION
    run: str
    seed: int
    sites: int
    cells: int
    finished: int
    lost: list[str]  # killed, paused or cut off for good
    unfinished: list[str]  # neither lost nor holding the final model
    waiting: list[Waiting]  # what those are waiting for
    contributors: int
    saved: int | None = None  # contributors that three peers acknowledged
    excluded: int
    distinct_final_models: int
    model_digest: str | None
    bits: float | None
    model_bytes: int
    budget_bytes: int  # the largest
    over_budget: list[str]
    max_bytes_sent: int  # the meter's upper bound over all restarts, or the kernel's count if that is more
    max_metered_bytes: int
    max_kernel_bytes: int | None
    max_kernel_bytes_both_ways: int | None = None
    bytes_by_purpose: dict[str, int]  # of the whole fleet; "unreported" is the most that killed nodes sent unrecorded
    merge_share_of_bytes: float
    T_s: float
    merge_window_s: float | None
    merge_window_T: float | None
    merge_floor_T: float  # for the passes that were made
    commit_window_T: float | None = None  # from the first frozen contribution
    commit_floor_T: float | None = None
    passes_planned: int = 0
    correction: Correction | None = None  # what aligning added at most sites
    overtime_s: float  # how long after the deadline the last site finished
    steps_planned: int | None
    steps: Range
    exchanges_planned: int
    exchanges: Range
    accuracy: float | None
    balanced_accuracy: float | None
    score: dict[str, Any]
    metric: Metric | None = None  # which of the scores is the headline
    skipped_rows: int = 0  # of all sites together, like the next two
    skipped_batches: int = 0
    rollbacks: int = 0
    peak_memory_bytes: int  # of all sites together, sampled
    peak_site_memory_bytes: int
    peak_site_sockets: int
    exit_statuses: dict[str, list[int]]  # of each start; minus the number of the signal, if one ended it

    @property
    def succeeded(self) -> bool:
        return self.distinct_final_models == 1 and not self.unfinished and not self.over_budget


@dataclass(frozen=True)
class Traffic:
    """One site's bytes over all of its incarnations."""

    metered_bytes: int
    kernel_bytes: int | None
    by_purpose: Counter[str]

    @property
    def sent_bytes(self) -> int:
        return max(self.metered_bytes, self.kernel_bytes or 0)


def traffic_of(site: SiteRecord) -> Traffic:
    """A node that was killed never gave its last figure, so it counts as having sent all that it was allowed to."""
    incarnations: list[dict[str, Any]] = []
    for event in site.named("started", "bytes"):
        if event["event"] == "started":
            incarnations.append({"spent": 0, "by_purpose": {}, "ceiling": 0})
        else:
            incarnations[-1] = event
    by_purpose = sum((Counter(last["by_purpose"]) for last in incarnations), Counter[str]())
    by_purpose["unreported"] = sum(
        max(0, last["ceiling"] - last["spent"]) for last in incarnations if not last.get("final")
    )
    return Traffic(by_purpose.total(), site.launch.kernel_bytes, by_purpose)


def spending(run: RunRecord) -> Iterator[tuple[str, int, int]]:
    """Each site's name with its bytes and their limit. Only the kernel counts what is received."""
    for planned, site in zip(run.plan.sites, run.sites, strict=True):
        yield site.name, traffic_of(site).sent_bytes, planned.budget_bytes
        if run.plan.link.billing == "both" and (both_ways_bytes := _both_ways_bytes(site)):
            yield site.name, both_ways_bytes, planned.billed_budget_bytes


def _both_ways_bytes(site: SiteRecord) -> int | None:
    received_bytes = site.launch.kernel_received_bytes
    return None if received_bytes is None else received_bytes + (site.launch.kernel_bytes or 0)


def merge_window_s(run: RunRecord, sites: list[SiteRecord]) -> float | None:
    """From the fleet's last training step until the last of these sites held the model.

    Steps that run past the cutoff do not shorten it. Of a site that finished twice, the first counts.
    """
    if (end_unix_s := _last_finish_unix_s(sites)) is None:
        return None
    cutoff_unix_s = run.plan.start_unix_s + run.plan.cutoff_s
    last_steps = [event["time"] for site in run.sites for event in site.named("trained")]
    window_s: float = end_unix_s - min(cutoff_unix_s, max(last_steps, default=cutoff_unix_s))
    return window_s


def commit_window_s(run: RunRecord, sites: list[SiteRecord]) -> float | None:
    """From the fleet's first frozen contribution until the last of these sites held the model."""
    freezes: list[float] = [event["time"] for site in run.sites for event in site.named("frozen")]
    end_unix_s = _last_finish_unix_s(sites)
    return end_unix_s - min(freezes) if end_unix_s and freezes else None


def merge_floor_s(plan: Plan, manifest: Manifest | None) -> float:
    """Aligning may stop before its planned passes, and the floor then falls with it."""
    if plan.align and manifest:
        passes = manifest.corrections[0].passes if manifest.corrections else 0
        plan = replace(plan, align=replace(plan.align, sums=replace(plan.align.sums, passes=passes)))
    return forecast(plan).floor_s


def _last_finish_unix_s(sites: list[SiteRecord]) -> float | None:
    return max((site.named("finished")[0]["time"] for site in sites if site.named("finished")), default=None)


def summarise(run: RunRecord, score: dict[str, Any], peak_memory_bytes: int) -> Summary:
    """`score` is that of the final model on the fleet's held-out rows."""
    plan, expected = run.plan, forecast(run.plan)
    manifest = read_manifest(run.finished[0].final_path) if run.finished else None
    survivors = [site for site in run.sites if not site.launch.lost]
    unfinished = [site for site in survivors if not site.final_path.is_file()]
    traffic = [traffic_of(site) for site in run.sites]
    by_purpose = sum((entry.by_purpose for entry in traffic), Counter[str]())
    merge_bytes = sum(by_purpose[purpose.name.lower()] for purpose in MERGE_PURPOSES)
    window_s = None if unfinished else merge_window_s(run, survivors)
    commit_s = None if unfinished else commit_window_s(run, survivors)
    saved_digests = {event["digest"] for site in run.sites for event in site.named("saved")}
    trainers = [site.snapshot.trainer for site in run.sites if site.snapshot]
    last_unix_s = max((event["time"] for site in survivors for event in site.named("finished")), default=0)
    return Summary(
        run=plan.name,
        seed=plan.seed,
        sites=len(plan.sites),
        cells=len(plan.cells),
        finished=len(run.finished),
        lost=[site.name for site in run.sites if site.launch.lost],
        unfinished=[site.name for site in unfinished],
        waiting=list({wait: None for site in unfinished if site.snapshot for wait in site.snapshot.site.waiting}),
        contributors=len(manifest.contributors) if manifest else 0,
        saved=sum(entry.digest in saved_digests for entry in manifest.contributors) if manifest else 0,
        excluded=len(manifest.excluded) if manifest else 0,
        distinct_final_models=len({file_digest(site.final_path) for site in run.finished}),
        model_digest=manifest.model_digest if manifest else None,
        bits=plan.merge.bits,
        model_bytes=plan.layout.model_bytes,
        budget_bytes=max(site.billed_budget_bytes for site in plan.sites),
        over_budget=list({name: None for name, spent, budget in spending(run) if spent > budget}),
        max_bytes_sent=max(entry.sent_bytes for entry in traffic),
        max_metered_bytes=max(entry.metered_bytes for entry in traffic),
        max_kernel_bytes=max((entry.kernel_bytes for entry in traffic if entry.kernel_bytes), default=None),
        max_kernel_bytes_both_ways=max(filter(None, map(_both_ways_bytes, run.sites)), default=None),
        bytes_by_purpose=dict(by_purpose),
        merge_share_of_bytes=merge_bytes / max(1, sum(entry.sent_bytes for entry in traffic)),
        T_s=expected.model_time_s,
        merge_window_s=window_s,
        merge_window_T=None if window_s is None else window_s / expected.model_time_s,
        merge_floor_T=merge_floor_s(plan, manifest) / expected.model_time_s,
        commit_window_T=None if commit_s is None else commit_s / expected.model_time_s,
        commit_floor_T=expected.commit_floor_s / expected.model_time_s,
        passes_planned=plan.align.sums.passes if plan.align else 0,
        correction=manifest.corrections[0] if manifest and manifest.corrections else None,
        overtime_s=max(0.0, last_unix_s - plan.start_unix_s - plan.duration_s),
        steps_planned=plan.training.steps,
        steps=_range([entry.steps for entry in manifest.contributors] if manifest else [t.steps for t in trainers]),
        exchanges_planned=plan.gossip.rounds,
        exchanges=_range([trainer.exchanges for trainer in trainers]),
        accuracy=score.get("accuracy"),
        balanced_accuracy=score.get("balanced_accuracy"),
        score=score,
        metric=headline(score, plan.training.metric),
        skipped_rows=sum(trainer.skipped_rows for trainer in trainers),
        skipped_batches=sum(trainer.skipped_batches for trainer in trainers),
        rollbacks=sum(trainer.rollbacks for trainer in trainers),
        peak_memory_bytes=peak_memory_bytes,
        peak_site_memory_bytes=max(site.launch.peak_memory_bytes for site in run.sites),
        peak_site_sockets=max(site.launch.peak_sockets for site in run.sites),
        exit_statuses={site.name: site.launch.exit_statuses for site in run.sites},
    )


def _range(counts: list[int]) -> Range:
    return Range(min(counts), statistics.median_low(counts), max(counts)) if counts else Range(0, 0, 0)
