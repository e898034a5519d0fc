"""`summary.json`: a rehearsal in figures."""

import statistics
from collections import Counter
from collections.abc import Iterable
from typing import Any

from msgspec import Struct

from skerry.budget.meter import MERGE_PURPOSES
from skerry.daemon.snapshot import scorecard_of, withheld_scores
from skerry.fleet.bundle import file_digest
from skerry.formats.manifest import Correction, Manifest
from skerry.formats.plan import Plan
from skerry.formats.score import Metric, headline
from skerry.formats.scorecard import Scorecard, WithheldScores
from skerry.formats.status import SiteStatus, Waiting
from skerry.planning.forecast import forecast
from skerry.tensors.files import read_manifest
from skerry.verify.record import RECORD_VERSION, RunRecord, SiteRecord
from skerry.verify.traffic import kernel_bytes_both_ways, spending, traffic_of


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
    exclusions: dict[str, str] = {}  # why each was
    data_notes: dict[str, list[str]] = {}  # what sites remarked on in their rows
    distinct_final_models: int
    model_digest: str | None
    bits: float | None
    model_bytes: int
    budget_bytes: int  # the largest. This and `max_bytes_sent` leave unmetered sites out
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
    commit_window_T: float | None = None  # from the first frozen contribution until every survivor held the average
    commit_floor_T: float | None = None
    passes_planned: int = 0  # of all turns together
    passes: int = 0
    correction: Correction | None = None  # the sealed one
    cut_short: str | None = None  # what ended aligning early
    is_falling: bool = False  # the loss still fell when aligning ended
    is_idle: bool = False  # whole passes learned nothing
    keeps_parent: bool = False
    withheld: WithheldScores | None = None
    scorecard: Scorecard | None = None
    average_score: dict[str, Any] = {}  # as `score` is the final model's, on the fleet's held-out rows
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


def merge_window_s(run: RunRecord, sites: list[SiteRecord]) -> float | None:
    """From the fleet's last training step until the last of these sites held the model.

    Steps that run past the cutoff do not shorten it. Of a site that finished twice, the first counts.
    """
    if (end_unix_s := _last_unix_s(sites, "finished")) is None:
        return None
    cutoff_unix_s = run.plan.start_unix_s + run.terms.since_start_s(run.plan.cutoff_s)
    last_steps = [event["time"] for site in run.sites for event in site.named("trained")]
    window_s: float = end_unix_s - min(cutoff_unix_s, max(last_steps, default=cutoff_unix_s))
    return window_s


def commit_window_s(run: RunRecord, sites: list[SiteRecord]) -> float | None:
    """From the fleet's first frozen contribution until the last of these sites held the average."""
    freezes: list[float] = [event["time"] for site in run.sites for event in site.named("frozen")]
    end_unix_s = _last_unix_s(sites, "averaged", "finished")
    return end_unix_s - min(freezes) if end_unix_s and freezes else None


def merge_floor_s(plan: Plan, passes: int) -> float:
    """What links and round trips allow. Aligning may stop before its planned passes, and the floor falls with it."""
    expected = forecast(plan)
    share = min(1, passes / plan.align.passes(len(plan.cells))) if plan.align else 0
    return expected.commit_floor_s + share * (expected.floor_s - expected.commit_floor_s)


def passes_made(manifest: Manifest | None, statuses: Iterable[SiteStatus]) -> int:
    """Whether or not their correction was sealed."""
    sealed = (each.passes for each in manifest.corrections) if manifest else ()
    return max((*sealed, *(status.align.passes for status in statuses if status.align)), default=0)


def _last_unix_s(sites: list[SiteRecord], *events: str) -> float | None:
    return max((site.named(*events)[0]["time"] for site in sites if site.named(*events)), default=None)


def summarise(run: RunRecord, score: dict[str, Any], average_score: dict[str, Any], peak_memory_bytes: int) -> Summary:
    """The scores are those of the final model and of the average on the fleet's held-out rows."""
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
    capped = [entry for entry, site in zip(traffic, plan.sites, strict=True) if not site.is_unmetered]
    passes = passes_made(manifest, (site.snapshot.site for site in run.sites if site.snapshot))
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
        exclusions={entry.site: entry.reason for entry in manifest.excluded} if manifest else {},
        data_notes={
            s.name: list(s.snapshot.trainer.data_notes)
            for s in run.sites
            if s.snapshot and s.snapshot.trainer.data_notes
        },
        distinct_final_models=len({file_digest(site.final_path) for site in run.finished}),
        model_digest=manifest.model_digest if manifest else None,
        bits=plan.merge.bits,
        model_bytes=plan.layout.model_bytes,
        budget_bytes=max(run.terms.billed_bytes(site) for site in plan.sites if not site.is_unmetered),
        over_budget=list({name: None for name, spent, budget in spending(run) if spent > budget}),
        max_bytes_sent=max(entry.sent_bytes for entry in capped),
        max_metered_bytes=max(entry.metered_bytes for entry in traffic),
        max_kernel_bytes=max((entry.kernel_bytes for entry in traffic if entry.kernel_bytes), default=None),
        max_kernel_bytes_both_ways=max(filter(None, map(kernel_bytes_both_ways, run.sites)), default=None),
        bytes_by_purpose=dict(by_purpose),
        merge_share_of_bytes=merge_bytes / max(1, sum(entry.sent_bytes for entry in traffic)),
        T_s=expected.model_time_s,
        merge_window_s=window_s,
        merge_window_T=None if window_s is None else window_s / expected.model_time_s,
        merge_floor_T=merge_floor_s(plan, passes) / expected.model_time_s,
        commit_window_T=None if commit_s is None else commit_s / expected.model_time_s,
        commit_floor_T=expected.commit_floor_s / expected.model_time_s,
        passes_planned=plan.align.passes(len(plan.cells)) if plan.align else 0,
        passes=passes,
        cut_short=manifest.cut_short if manifest else None,
        is_falling=bool(manifest and manifest.is_falling),
        is_idle=bool(manifest and manifest.is_idle),
        keeps_parent=bool(manifest and manifest.keeps_parent),
        withheld=withheld_scores(plan, manifest, (site.snapshot for site in run.sites)),
        scorecard=scorecard_of(plan, manifest, (site.snapshot for site in run.sites)),
        average_score=average_score,
        correction=manifest.corrections[0] if manifest and manifest.corrections else None,
        overtime_s=max(0.0, run.terms.elapsed_s(last_unix_s - plan.start_unix_s) - plan.duration_s - run.terms.by_s),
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
