"""Turns the sites' pooled sums into what a user reads."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.scorecard import FEW, RECALL, Conflict, Line, Scorecard, SiteScore, Unjudged, WithheldScores
from skerry.formats.setbacks import (
    CLASS_POINTS,
    has_fallen,
    is_behind_parent,
    is_borne_out,
    is_held_back,
    is_site_behind,
    setbacks,
    with_alarms,
)
from skerry.formats.tally import Floats
from skerry.formats.withheld import LACKS, Scored, SiteError, Withheld

LEAST_CLASS_ROWS = 16  # with fewer, a recall is unsure by 25 points either way


def pooled_report(sums: Withheld, training: TrainingPlan, names: Sequence[str]) -> WithheldScores | None:
    """`names` are those of the plan's sites. None if no site had rows enough for a score."""
    card, chosen, heldout = scorecard(sums, training, names), training.metric, sums.heldout
    shown = sums if sums.final else heldout
    if not (card and shown and shown.final):
        return None
    metric, tally, family = shown.headline(chosen), shown.reweighted(shown.final), shown.beside_parent
    own = shown.final.tally
    beats = own.beats_constant(shown.rows, shown.effective_rows, shown.class_rows) if own else None
    trails = [_trails_parent(each.beside_parent, chosen) for each in (sums, heldout) if each]
    is_own = bool(chosen and (shown.own_weight or metric != chosen))  # the outputs may then mean something else
    trails += [True] * bool(setbacks(card))
    if (is_own and not beats) or (beats and shown.stands_in):
        beats = None
    final, average = (shown.scores(each, chosen) for each in (shown.final, shown.average))
    return WithheldScores(
        metric=metric.name,
        final=metric.of(final),
        average=metric.of(average),
        constant=metric.of(tally.constant().scores()) if tally and not shown.own_weight else None,
        parent=metric.of(family.scores(family.parent, chosen)) if family else None,
        final_loss=Metric.named("loss").of(final),
        average_loss=Metric.named("loss").of(average),
        rows=shown.rows,
        sampled_rows=shown.sampled_rows,
        sites=sums.sites,
        reweighted=shown.wanted is not None,
        beats_constant=beats,
        trails_parent=max((each for each in trails if each is not None), default=None),
        worst=tuple(SiteScore(each.name, each.rows, card.site_metric.name, each.final) for each in card.sites[:FEW]),
        weakest_classes=card.classes[:FEW],
        unjudged=card.unjudged.first(FEW),
        heldout=_heldout_line(heldout, chosen) if heldout else None,
        paired=_paired(shown, chosen),
        unchecked=tuple(unchecked(sums, names)),
        skipped_rows=sums.skipped_rows,
        conflicts=conflicts(sums, chosen)[:FEW],
    )


def conflicts(sums: Withheld, chosen: Metric | None) -> tuple[Conflict, ...]:
    """Kept rows and this month's both train. So a model that gives up either has met rows which it cannot reconcile."""
    months = [some for each in sums.months if (some := each.beside_parent)]
    if len(months) < 2:
        return ()
    recent, earlier = months
    found, metric = list[Conflict](), earlier.headline(chosen)

    def scores(rows: Withheld) -> tuple[float | None, float | None]:
        return short(metric.of(rows.scores(rows.final, chosen))), short(metric.of(rows.scores(rows.parent, chosen)))

    if _trails_parent(earlier, chosen) and not _trails_parent(recent, chosen):
        found.append(Conflict(metric.name, "", scores(earlier), scores(recent)))
    lines = list(zip(_class_lines(recent), _class_lines(earlier), strict=False))
    for new, old in (pair for pair in lines if pair[1].name):
        if has_fallen(old, len(lines)) and (new.parent or 0) - (new.final or 0) > 2 * CLASS_POINTS:
            continue  # the parent has reconciled the months better, so the model is simply worse
        trained = [_trained_line(each, old.name) for each in sums.months]
        is_shown = has_fallen(old, len(lines)) or is_held_back(new, old, len(lines))
        if is_shown or is_borne_out((new, old), trained, len(lines)):
            found.append(Conflict(RECALL.name, old.name, (old.final, old.parent), (new.final, new.parent)))
    return tuple(found)


def _trained_line(sums: Withheld, name: str) -> Line:
    """Those rows are counted by their groups: see `learning.kept`."""
    if sums.trained and sums.tally and name.isdecimal():
        group, (final, _, parent) = (1 + int(name)) * (2 if sums.tally.kind == "flags" else 1), sums.trained
        if group < len(final.rows) and (rows := final.rows[group]):
            return Line(name, rows, 100 * final.found[group] / rows, None, 100 * parent.found[group] / rows)
    return Line(name, 0, None, None, None)


def _only_trained(sums: Withheld, name: str) -> Line | None:
    """This month's rows of a class, or else the kept ones."""
    return next((line for each in (sums, *sums.months[1:]) if (line := _trained_line(each, name)).rows), None)


def unchecked(sums: Withheld, names: Sequence[str]) -> Iterator[str]:
    """What sites could not check, in words."""
    found = {words: {each.site for each in sums.gaps if each.lack == lack} for lack, words in LACKS.items()}
    found["took the targets for another kind than the other sites: set training.loss"] = sums.of_another_kind
    if sums.months and 2 * sums.months[0].weight > sums.weight:
        del found[LACKS["months"]]
    for words, indexes in found.items():
        if sites := sorted(names[each] for each in indexes):
            more = f" and {len(sites) - FEW:,} more" * (len(sites) > FEW)
            yield f"{', '.join(sites[:FEW])}{more} {words}"


def scorecard(sums: Withheld, training: TrainingPlan, names: Sequence[str]) -> Scorecard | None:
    """A class is scored on withheld and held-out rows together. A site is scored on the latter, if it has them."""
    chosen, heldout = training.metric, sums.heldout
    if not (sums.final or heldout or sums.vote.rows):
        return None
    both = replace(sums, heldout=None) + (heldout or Withheld())
    metric, errors = site_metric(both, chosen), {each.site: each for each in both.by_site}
    lines = [site_line(names[site], each, metric) for site, each in errors.items() if training.hides(each.rows)]
    sites = worst_first(filter(None, lines), metric)
    classes = [each for each in _class_lines(both) if each.name]
    scored = {each.name for each in sites}
    few = tuple(each.name for each in classes if each.rows < LEAST_CLASS_ROWS or both.stands_in)
    silent = tuple(name for name in names if name and name not in scored)
    unknown = chosen.name if chosen and both.headline(chosen) != chosen else None
    lineless = max(both.widths) - sum(each.name.isdecimal() for each in classes) if both.widths else 0
    return Scorecard(
        site_metric=metric,
        classes=worst_first((each for each in classes if each.rows), RECALL),
        sites=sites,
        unjudged=Unjudged(few, silent, len(few), len(silent), unknown, lineless),
        sites_beside_parent=sum(each.parent is not None for each in sites),
        sites_behind_parent=sum(is_site_behind(metric, each, each.parent_lead) for each in sites),
        rowless=tuple(each.name for each in classes if not each.rows),
        trained=tuple(filter(None, (_only_trained(sums, each.name) for each in classes if not each.rows))),
    )


def worst_first(lines: Iterable[Line], metric: Metric) -> tuple[Line, ...]:
    return tuple(sorted(lines, key=lambda each: -math.inf if each.final is None else metric.merit(each.final)))


def _trails_parent(sums: Withheld | None, chosen: Metric | None) -> bool | None:
    if not sums or (parent := (metric := sums.headline(chosen)).of(sums.scores(sums.parent, chosen))) is None:
        return None
    lead = -sums.lead_over(sums.parent, metric, is_own=bool(sums.own_weight))
    trails = is_behind_parent(metric, metric.of(sums.scores(sums.final, chosen)), parent, lead.standard_errors)
    return None if trails and chosen and metric != chosen else trails


def _heldout_line(sums: Withheld, chosen: Metric | None) -> Line:
    metric, family = sums.headline(chosen), sums.beside_parent
    final, average = (metric.of(sums.scores(each, chosen)) for each in (sums.final, sums.average))
    parent = metric.of(family.scores(family.parent, chosen)) if family else None
    return Line(metric.name, sums.rows, final, average, parent, paired=_paired(sums, chosen))


def _paired(sums: Withheld, chosen: Metric | None) -> float | None:
    return sums.headline(chosen).of(some.scores(some.final, chosen)) if (some := sums.with_parent) else None


def site_metric(sums: Withheld, chosen: Metric | None) -> Metric:
    """An R² of one site's rows would say more of the site than of the model."""
    if any(each.headline for each in sums.by_site):
        return sums.headline(chosen)
    tally = sums.final.tally if sums.final else None
    return Metric.named("loss" if tally is None else "rmse" if tally.kind == "quantities" else "accuracy")


def site_line(name: str, site: SiteError, metric: Metric) -> Line | None:
    """None if the site could not compute the metric, as a PR-AUC without a fault among its rows."""
    errors = site.error, site.average_error, site.parent_error
    if site.headline:
        scores = list(site.headline)
    elif metric.name in ("loss", "rmse", "accuracy"):
        scores = [None if each is None else _as_score(each, metric) for each in errors]
    else:
        return None
    lead = round(site.parent_leads[0], 1) if site.parent_leads else None
    constant = math.sqrt(site.constant_error) if site.constant_error is not None and metric.name == "rmse" else None
    final, average, parent = map(short, scores)
    return Line(name, site.rows, final, average, parent, lead, short(constant))


def _as_score(error: float, metric: Metric) -> float:
    return error if metric.name == "loss" else math.sqrt(error) if metric.name == "rmse" else 100 * (1 - error)


def _class_lines(sums: Withheld) -> Iterator[Line]:
    if not (sums.class_rows and sums.final and sums.average):
        return
    family, width = sums.beside_parent or Withheld(), len(sums.line_rows)
    models = sums.final, sums.average, family.final, family.parent
    final, average, paired, parent = (_Found.of(each, width, is_weighted=not sums.final.hits) for each in models)
    leads = (parent.rows - paired.rows) / np.sqrt(np.where(parent.changes > 0, parent.changes, 1))
    for n, (name, count) in enumerate(zip(sums.column_names, sums.line_rows, strict=True)):
        ours, before, beside, theirs = (short(each.recalls[n]) for each in (final, average, paired, parent))
        line = Line(name, round(count), ours, before, theirs, paired=beside if sums.with_parent else None)
        line = line if theirs is None else replace(line, parent_lead=short(leads[n].round(1)))
        yield with_alarms(line, short(paired.alarms[n]), short(parent.alarms[n]))


class _Found(NamedTuple):
    """By one model, of each class. Recalls and false alarms are in percent, and NaN without rows."""

    rows: Floats
    recalls: Floats
    alarms: Floats
    changes: Floats

    @staticmethod
    def of(model: Scored | None, width: int, *, is_weighted: bool) -> "_Found":
        lines: Sequence[Sequence[float]] = [()] * 4
        if model and model.hits and not is_weighted:
            lines = astuple(model.hits)
        elif model and model.tally:
            lines = model.tally.sums[1], model.tally.sums[0], (), model.changes.sums[0] if model.changes else ()
        rows, found, alarms, changes = (np.array([*each, *[0.0] * width][:width]) for each in lines)
        own, others = (np.where(each > 0, each, np.nan) for each in (rows, rows.sum() - rows))
        return _Found(found, 100 * found / own, 100 * alarms / others, changes)


def short(value: float | None) -> float | None:
    """Four digits keep the seal small."""
    return float(f"{value:.4g}") if value is not None and math.isfinite(value) else None
