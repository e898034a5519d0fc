"""What a run says of its final model: the pooled scores, those of each class and each site, and what nobody judged.

These are stored in manifests, whose checksums must hold. So a field may be added only with a default.
"""

import zlib
from collections.abc import Container
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.deflated import inflate
from skerry.formats.score import Metric

FEW = 5  # lines or names that are always kept
RECALL, FALSE_ALARMS, PR_AUC = Metric("recall", "higher"), Metric("false_alarms", "lower"), Metric("pr_auc", "higher")
ROUGH_POINTS = 5.0  # an estimate that can be further off is shown and compared only by its bounds
TOO_FEW_SITES = "these scores are not the fleet's, since sites with half of the weight or more have sent none"

Span = tuple[float, float]


class Bounds(Struct, frozen=True, omit_defaults=True):
    """For each estimate in a figure, the least and the most that the exact score of the same rows can be."""

    final: Span | None = None
    average: Span | None = None
    parent: Span | None = None
    paired: Span | None = None


class Figure(Struct, frozen=True, omit_defaults=True):
    """A further score of a class, in percent. Its fields are those of a `Line`."""

    rows: int
    final: float | None
    average: float | None
    parent: float | None
    low: float | None
    high: float | None
    paired: float | None = None
    paired_rows: int | None = None
    bounds: Bounds | None = None


class Line(Struct, frozen=True, omit_defaults=True):
    """Three models on the same rows. The fields from `paired_rows` to `pr_auc` are in no seal."""

    name: str
    rows: int
    final: float | None
    average: float | None
    parent: float | None
    parent_lead: float | None = None  # over the final model, in standard errors
    constant: float | None = None  # the error of the site's own mean, where targets are quantities
    paired: float | None = None  # the final model's score on the parent's rows, if not all of these have scored that
    paired_rows: int | None = None
    average_lead: float | None = None
    low: float | None = None  # the final model's score is between these two, 19 times in 20
    high: float | None = None
    false_alarms: Figure | None = None  # the share of the other classes' rows that are taken for this one
    pr_auc: Figure | None = None
    was_default: bool = False  # see `formats.setbacks.with_alarms`

    @property
    def beside_parent(self) -> float | None:
        return self.final if self.paired is None else self.paired


def rough(scores: Line | Figure, model: str) -> Span | None:
    """The bounds of that model's score, if they must stand in its place."""
    span: Span | None = getattr(scores.bounds, model) if isinstance(scores, Figure) and scores.bounds else None
    return span if span and max(abs(each - getattr(scores, model)) for each in span) > ROUGH_POINTS else None


class Unjudged(Struct, frozen=True):
    """What had too few rows for a score, or gave none. A list may be shorter than its count."""

    classes: tuple[str, ...] = ()
    sites: tuple[str, ...] = ()
    class_count: int = 0
    site_count: int = 0
    metric: str | None = None  # the plan's headline, if no site could compute it
    lineless: int = 0  # classes or flags that have no line of their own in the seal
    excluded: tuple[str, ...] = ()  # those of `sites` that were excluded from the average

    def first(self, most: int) -> "Unjudged":
        return replace(self, classes=self.classes[:most], sites=self.sites[:most])


class Suspect(Struct, frozen=True):
    site: str
    reason: str


class Scorecard(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Classes are scored by their recall. Both lists begin with the worst."""

    site_metric: Metric
    classes: tuple[Line, ...]
    sites: tuple[Line, ...]
    unjudged: Unjudged
    sites_beside_parent: int  # that have scored the parent too, whether or not they are listed
    sites_behind_parent: int  # of those, where the final model is clearly worse
    left_out: int = 0  # lines that the seal had no bytes for
    suspects: tuple[Suspect, ...] | None = None  # a manifest has none: they come from the sites' own reports
    labels: tuple[str, ...] = ()  # the task's names for the classes 0, 1 and so on
    uncounted: tuple[str, ...] = ()  # sites that have a score, but whose counts for each class have not come
    without_suspects: tuple[Line, ...] = ()  # the classes again, since a site with wrong labels spoils their figures
    rowless: tuple[str, ...] = ()  # all classes of which no site had a row to judge by. It is never cut short
    made: tuple[Line, ...] = ()  # up to 0.13.0: classes without rows, on rows that were made from the parent
    trained: tuple[Line, ...] = ()  # the `rowless` classes that have trained in this run, on some of those very rows

    def label(self, name: str) -> str:
        """Of a class, for people. It keeps the output's number, since a task may number anew what it has read."""
        label = self.labels[int(name)] if name.isdecimal() and int(name) < len(self.labels) else name
        return name if label == name else f"{name} {label}"

    @property
    def of_sound_sites(self) -> "Scorecard":
        """Only the classes `without_suspects`."""
        return replace(self, classes=self.without_suspects, sites=(), without_suspects=(), sites_behind_parent=0)

    def first(self, most: int) -> "Scorecard":
        """So many of the worst, and as many of those that the parent leads most clearly."""

        def kept(lines: tuple[Line, ...]) -> tuple[Line, ...]:
            behind = sorted(
                (each for each in lines if (each.parent_lead or 0) > 0), key=lambda x: -(x.parent_lead or 0)
            )
            chosen = {*lines[:most], *behind[:most]}
            return tuple(each for each in lines if each in chosen)

        classes, sites = kept(self.classes), kept(self.sites)
        left_out = self.left_out + len(self.classes) + len(self.sites) - len(classes) - len(sites)
        return replace(
            self,
            classes=classes,
            sites=sites,
            unjudged=self.unjudged.first(most),
            made=self.made[:most],
            left_out=left_out,
        )

    def packed(self, most_bytes: int) -> bytes:
        """For the seal, which every vote carries."""
        most = max(len(self.classes) + self.unjudged.class_count, len(self.sites) + self.unjudged.site_count)
        while len(packed := zlib.compress(msgspec.json.encode(self.first(most)))) > most_bytes and most > FEW:
            most = max(FEW, 3 * most // 4)
        return packed

    @staticmethod
    def unpacked(packed: bytes) -> "Scorecard | None":
        return msgspec.json.decode(inflate(packed), type=Scorecard) if packed else None


class SiteScore(Struct, frozen=True):
    site: str
    rows: int
    metric: str
    score: float | None


class Conflict(Struct, frozen=True):
    """A score in which the final model serves either the rows that sites have kept or this month's, but not both."""

    metric: str
    name: str  # of the class, if that is a recall
    earlier: tuple[float | None, float | None]  # the final model's and the parent's
    recent: tuple[float | None, float | None]


class WithheldScores(Struct, frozen=True, kw_only=True):
    """The short form, which `status` carries too. `metric` is the headline, or the usual score if no site had that."""

    metric: str
    final: float | None
    average: float | None
    constant: float | None  # the best prediction that is the same for every row of the fleet
    parent: float | None = None
    final_loss: float | None
    average_loss: float | None
    rows: int
    sampled_rows: int  # of those, the rows that sites may also have trained on
    sites: int
    beats_constant: bool | None  # None if these rows cannot tell
    trails_parent: bool | None = None
    worst: tuple[SiteScore, ...] = ()
    reweighted: bool = False  # classes count as they do in the sites' held-out rows
    weakest_classes: tuple[Line, ...] = ()
    unjudged: Unjudged = Unjudged()  # with the first few names
    heldout: Line | None = None  # on the rows of `site_heldout`, and named after its metric
    is_gain_clear: bool | None = None  # beyond chance. None if no correction was sealed
    paired: float | None = None  # as in a `Line`
    unchecked: tuple[str, ...] = ()  # what some sites could not read or compute, with their names
    skipped_rows: int = 0  # that failed for the average too, and are in no score
    conflicts: tuple[Conflict, ...] = ()
    undecided: str = ""  # why another of the seal's models may be far better than the final one

    @property
    def is_of_use(self) -> bool:
        return self.beats_constant is not False and not (self.trails_parent or self.conflicts or self.undecided)


_Scores = TypeVar("_Scores", Scorecard, WithheldScores)


def with_exclusions(scores: _Scores | None, excluded: Container[str]) -> _Scores | None:
    if scores is None:
        return None
    names = tuple(each for each in scores.unjudged.sites if each in excluded)
    return replace(scores, unjudged=replace(scores.unjudged, excluded=names))
