"""Completes the seal's short scorecard with the evidence that sites have sent the observer."""

import math
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, reduce
from operator import add
from statistics import mode

import msgspec
from msgspec.structs import asdict, replace

from skerry.formats import evidence, intervals
from skerry.formats.deflated import inflate
from skerry.formats.evidence import Counts, Evidence, Packed
from skerry.formats.reporting import LEAST_CLASS_ROWS, short, worst_first
from skerry.formats.scorecard import RECALL, Bounds, Figure, Line, Scorecard, Suspect, Unjudged
from skerry.formats.setbacks import is_site_behind, with_alarms


def completed(sealed: Scorecard | None, reports: Mapping[str, bytes], names: Sequence[str]) -> Scorecard | None:
    """The seal's line stays for a site that has not reported, and for a class that such sites have most rows of."""
    if not (told := {name: each for name in names if (each := _read(reports.get(name, b"")))}):
        return sealed
    metric = sealed.site_metric if sealed and sealed.sites else mode(each.metric for each in told.values())
    if metric.name == "rmse":  # a site whose targets never vary may have taken them for flags
        told = {name: each for name, each in told.items() if not each.counts} or told
    sealed = sealed or Scorecard(
        site_metric=metric, classes=(), sites=(), unjudged=Unjudged(), sites_beside_parent=0, sites_behind_parent=0
    )
    sites = {each.name: each for each in sealed.sites}
    sites |= {name: replace(each.line, name=name) for name, each in told.items() if each.line and each.metric == metric}
    silent, (classes, few) = tuple(name for name in names if name not in sites), _classes(sealed, told.values())
    unjudged = replace(sealed.unjudged, sites=silent, site_count=len(silent))
    with_rows = {each.name for each in classes if each.rows}
    behind = sum(is_site_behind(metric, each, each.parent_lead) for each in sites.values())
    return Scorecard(
        site_metric=metric,
        classes=worst_first(classes, RECALL),
        sites=worst_first(sites.values(), metric),
        unjudged=unjudged if few is None else replace(unjudged, classes=few, class_count=len(few), lineless=0),
        rowless=tuple(each for each in (sealed.rowless if sealed.classes else few or ()) if each not in with_rows),
        made=sealed.made,
        sites_beside_parent=max(sealed.sites_beside_parent, sum(each.parent is not None for each in sites.values())),
        sites_behind_parent=max(sealed.sites_behind_parent, behind),
        left_out=max(0, sealed.left_out + len(sealed.classes) + len(sealed.sites) - len(classes) - len(sites)),
        labels=mode(each.labels for each in told.values()),
        uncounted=tuple(name for name in sites if classes and (name not in told or told[name].lacks_room)),
    )


def with_suspects(card: Scorecard, suspects: tuple[Suspect, ...], reports: Mapping[str, bytes]) -> Scorecard:
    sound = sorted(reports.keys() - {each.site for each in suspects})
    others = completed(None, reports, sound) if suspects else None
    return replace(card, suspects=suspects, without_suspects=others.classes if others else ())


@lru_cache(maxsize=4096)
def _read(report: bytes) -> Evidence | None:
    with suppress(msgspec.DecodeError, UnicodeDecodeError, zlib.error):
        told = msgspec.msgpack.decode(report, type=Evidence)
        sizes = [4 * each.classes * (evidence.SUMS + 2 * len(evidence.MODELS) * each.bins) for each in told.counts]
        return told if sizes == [len(inflate(each.planes)) for each in told.counts] else None
    return None


def _classes(sealed: Scorecard, told: Iterable[Evidence]) -> tuple[list[Line], tuple[str, ...] | None]:
    """With the names of those that have too few rows, if any site sent counts."""
    if not (parts := tuple(part for each in told for part in each.counts)):
        return list(sealed.classes), None
    width = mode(part.classes for part in parts)
    lines = {each.name: each for each in _class_lines(tuple(part for part in parts if part.classes == width))}
    single = (each for each in sealed.classes if each.name.isdecimal())
    lines |= {x.name: x for x in single if x.name not in lines or x.rows > 2 * lines[x.name].rows}
    names = map(str, range(width))
    return list(lines.values()), tuple(x for x in names if x not in lines or lines[x].rows < LEAST_CLASS_ROWS)


@lru_cache(maxsize=2)  # a command asks several times, and 1,500 classes at 600 sites take seconds
def _class_lines(parts: tuple[Packed, ...]) -> list[Line]:
    totals: dict[bool, Counts] = {}
    for counts in map(Counts.unpacked, parts):
        totals[counts.has_parent] = totals[counts.has_parent] + counts if counts.has_parent in totals else counts
    whole = reduce(add, totals.values())
    return [
        _Class(whole, number).line(_Class(totals[True], number) if True in totals else None)
        for number in whole.sums[evidence.ROWS].nonzero()[0].tolist()
    ]


class _Class:
    """One class's figures. Models go by their places in `evidence.MODELS`."""

    def __init__(self, counts: Counts, number: int) -> None:
        self._name, self._sums, self._ranks = str(number), counts.sums[:, number].tolist(), counts.ranks[:, :, number]
        self.rows, self.others = self._sums[evidence.ROWS], self._sums[evidence.OTHERS]
        self._weight = self._sums[evidence.WEIGHT] / (self.rows or 1)

    def line(self, family: "_Class | None") -> Line:
        """`family` has the rows that scored the parent too."""

        def figure(of: Callable[[_Class, int], float | None], span: intervals.Interval, *counted: int) -> Figure:
            rows, some = (round(sum(each._sums[place] for place in counted)) for each in (self, family or self))
            final, average, parent = map(short, (of(self, 0), of(self, 1), of(family, 2) if family else None))
            paired = short(of(family, 0)) if family and some < rows else None
            low, high = map(short, span)
            return Figure(rows, final, average, parent, low, high, paired, None if paired is None else some)

        recall = figure(_Class._recall, intervals.of_share(self._recall(0) or 0, self.rows), evidence.ROWS)
        fields = {name: value for name, value in asdict(recall).items() if name != "bounds"}
        line = Line(self._name, **fields, parent_lead=family._lead(2) if family else None)
        if self.others:
            span = intervals.of_share(self._alarms(0) or 0, self.others)
            line = replace(line, false_alarms=figure(_Class._alarms, span, evidence.OTHERS))
            line = with_alarms(line, family._alarms(0), family._alarms(2)) if family else line
        if self._area(0) is not None:
            span = intervals.of_pr_auc(self._ranks[0, 0], self._ranks[0, 1], self._weight)
            area = figure(_Class._area, span, evidence.ROWS, evidence.OTHERS)
            parent = family._bounds(2) if family and area.parent is not None else None
            paired = family._bounds(0) if family and area.paired is not None else None
            line = replace(line, pr_auc=replace(area, bounds=Bounds(self._bounds(0), self._bounds(1), parent, paired)))
        return replace(line, average_lead=self._lead(1))

    def _recall(self, model: int) -> float | None:
        return 100 * self._sums[evidence.FOUND + model] / self.rows if self.rows else None

    def _lead(self, model: int) -> float | None:
        more = self._sums[evidence.FOUND + model] - self._sums[evidence.FOUND]
        return round(more / math.sqrt(self._sums[evidence.CHANGED + model] or 1), 1) if self.rows else None

    def _alarms(self, model: int) -> float | None:
        return 100 * self._sums[evidence.ALARMS + model] / self._sums[evidence.OTHERS_WEIGHT] if self.others else None

    def _bounds(self, model: int) -> intervals.Interval:
        return intervals.pr_auc_bounds(self._ranks[model, 0], self._ranks[model, 1], self._weight)

    def _area(self, model: int) -> float | None:
        own, others = self._ranks[model]
        return float(intervals.pr_auc(own, others, self._weight)) if own.any() and others.any() else None
