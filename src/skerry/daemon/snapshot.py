"""`status.json`: all that a site says about itself at one moment."""

from collections import Counter
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from skerry.daemon.traits import Traits, by_traits
from skerry.formats.completing import completed, with_suspects
from skerry.formats.manifest import Manifest
from skerry.formats.messages import Readiness
from skerry.formats.plan import Plan
from skerry.formats.reporting import pooled_report, scorecard
from skerry.formats.score import Metric
from skerry.formats.scorecard import TOO_FEW_SITES, Scorecard, Suspect, WithheldScores, with_exclusions
from skerry.formats.setbacks import setbacks
from skerry.formats.status import SiteStatus
from skerry.formats.suspects import by_accuracy, by_errors, by_rollbacks
from skerry.formats.withheld import Withheld, pool
from skerry.storage.records import Record

SNAPSHOT_VERSION = 1
_RENAMED_STATE = b'"state":"catching_up"', b'"state":"fetching_model"'  # as 0.2 wrote it, and as it is now

TrainerState = Literal[
    "absent",  # not started yet
    "waiting",  # for the run's clock to start
    "fetching_model",  # from its peers, after a late start or a lost disk
    "training",
    "stalled",  # attached, but silent for far longer than a step takes
    "failed",
    "stopping",  # writing a checkpoint before it leaves
    "stopped",  # left before the cutoff
    "freezing",  # writing its last checkpoint
    "aligning",
    "done",
]


class TrainerStatus(Struct, frozen=True, kw_only=True):
    state: TrainerState = "absent"
    problem: str | None = None  # the last thing that went wrong, kept after training resumes
    warning: str | None = None  # set while the drift is too large, and names the remedy
    suspicion: str | None = None  # why the site has had to hold itself to its peers
    is_barred: bool | None = None  # from judging, if it remembers that passes have left it out
    steps: int = 0
    checkpoint_steps: int = 0
    step_s: float = 0.0  # how long the last step took
    loss: float | None = None
    accuracy: float | None = None  # of the site's own model on some held-out rows, when last measured
    score: float | None = None  # likewise, by the headline `metric`
    metric: Metric | None = None
    drift: float | None = None
    exchanges: int = 0
    rollbacks: int = 0
    skipped_batches: int = 0  # which are not among the steps
    skipped_rows: int = 0  # that could not be read, or that hold or give NaN; each counts once
    skip_cause: str | None = None  # of the first
    data_notes: tuple[str, ...] = ()  # which rows and files `read_rows` left out
    readiness: Readiness = "ready"  # once it has steps
    program: str = ""  # the digest of its main file, if it is a loop of the user's own

    @property
    def skips(self) -> str | None:
        if not (self.skipped_rows or self.skipped_batches):
            return None
        counts = {"row(s)": self.skipped_rows, "batch(es)": self.skipped_batches}
        skipped = " and ".join(f"{count:,} {what}" for what, count in counts.items() if count)
        return f"it has skipped {skipped}, such as {self.skip_cause}"


class Progress(Struct, frozen=True):
    elapsed_s: float
    steps: int
    loss: float | None
    drift: float | None
    accuracy: float | None = None  # of the site's own model, on a sample of its held-out rows
    score: float | None = None  # likewise, by the headline metric

    @property
    def headline(self) -> float | None:
        """Version 1 recorded only the accuracy."""
        return self.accuracy if self.score is None else self.score


class Snapshot(Struct, frozen=True, kw_only=True):
    version: int = SNAPSHOT_VERSION
    time: float  # Unix time of writing; an old one with `running` set means that the daemon was killed
    pid: int
    running: bool
    site: SiteStatus
    trainer: TrainerStatus
    history: tuple[Progress, ...]
    score: dict[str, Any] | None  # of the final model, on this site's own held-out rows
    milestones: dict[str, float] = {}  # when the merge's events first happened here, on the run's clock
    withheld: bytes = b""  # a run without a seal: the final model's sums on this site's withheld rows
    traits: bytes = b""  # see `Traits`
    evidence: bytes = b""  # see `formats.evidence`. The observer gets it only with a summary


def withheld_scores(plan: Plan, sealed: Manifest | None, snapshots: Iterable[Snapshot | None]) -> WithheldScores | None:
    """Those of the seal, or else those that the sites have reported of a final model without one."""
    names, reports = [site.name for site in plan.sites], [each for each in snapshots if each]
    known = (each.withheld for each in (sealed, *(report.site for report in reports)) if each and each.withheld)
    if (scores := next(known, None)) is None:
        scores = with_exclusions(pooled_report(_pooled(reports), plan.training, names), _excluded(sealed, reports))
        if scores and not speak_for_fleet(plan, sealed, {each.site.site for each in reports if each.withheld}):
            return msgspec.structs.replace(scores, beats_constant=None, trails_parent=None, unchecked=(TOO_FEW_SITES,))
    card = scorecard_of(plan, sealed, reports) if any(each.evidence for each in reports) else None
    return msgspec.structs.replace(scores, trails_parent=True) if scores and card and setbacks(card) else scores


def speak_for_fleet(plan: Plan, manifest: Manifest | None, sites: Collection[str]) -> bool:
    """Whether these have most of the weight. The best constant of a few sites is not the fleet's."""
    if not manifest:
        return 2 * len(sites) > len(plan.sites)
    return sum(each.weight if each.site in sites else -each.weight for each in manifest.contributors) > 0


def scorecard_of(plan: Plan, sealed: Manifest | None, snapshots: Iterable[Snapshot | None]) -> Scorecard | None:
    """Likewise, with the sites' own evidence and its suspects."""
    names, reports = [site.name for site in plan.sites], [each for each in snapshots if each]
    card = (sealed.scorecard if sealed else None) or scorecard(_pooled(reports), plan.training, names)
    card = completed(card, evidence := {each.site.site: each.evidence for each in reports}, names)
    card = with_exclusions(card, _excluded(sealed, reports))
    return card and with_suspects(card, suspects_of(reports, card), evidence)


def suspects_of(snapshots: Collection[Snapshot], card: Scorecard | None = None) -> tuple[Suspect, ...]:
    """Each site once, with the most direct evidence."""
    found = [Suspect(each.site.site, each.trainer.suspicion) for each in snapshots if each.trainer.suspicion]
    found += by_rollbacks({each.site.site: each.trainer.rollbacks for each in snapshots})
    found += by_traits({x.site.site: msgspec.msgpack.decode(x.traits, type=Traits) for x in snapshots if x.traits})
    found += (*by_errors(card), *by_accuracy(card)) if card else ()
    return tuple(sorted({each.site: each for each in reversed(found)}.values(), key=lambda each: each.site))


def other_programs(snapshots: Iterable[Snapshot]) -> dict[str, str]:
    """Warnings by site. Loops may differ on purpose, so only one that `files` lists is part of the task's version."""
    programs = {each.site.site: each.trainer.program for each in snapshots if each.trainer.program}
    usual = max(counts := Counter(programs.values()), key=counts.__getitem__, default="")
    example = next((site for site, program in programs.items() if program == usual), "")
    warning = (
        f"its own loop is another program than that of {example}, and may train for another task. "
        "To hold all sites to one loop, list it in `files` under [run]"
    )
    return {site: warning for site, program in programs.items() if program != usual}


def _excluded(sealed: Manifest | None, reports: Iterable[Snapshot]) -> set[str]:
    if sealed:
        return {each.site for each in sealed.excluded}
    return {each.site.site for each in reports if each.site.outcome == "excluded"}


def _pooled(snapshots: Iterable[Snapshot | None]) -> Withheld:
    return pool(msgspec.msgpack.decode(each.withheld, type=Withheld) for each in snapshots if each and each.withheld)


def read_snapshot(path: Path, stamp: str = "") -> Snapshot | None:
    """None if the site has never run, or if the file is torn. With a stamp, also if it is damaged or another's."""
    try:
        if stamp and Record(path, stamp).read() is None:
            return None
        return msgspec.json.decode(path.read_bytes().replace(*_RENAMED_STATE), type=Snapshot)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None


def write_snapshot(path: Path, snapshot: Snapshot, stamp: str = "") -> None:
    """Atomic but not synced: nothing depends on this file, and a thousand sites may share one disk."""
    scratch = path.with_suffix(".tmp")
    scratch.write_bytes(Record(path, stamp).encode(snapshot))
    scratch.replace(path)
