"""What a run came to, in the words that `status`, `local`, `verify` and the report share."""

from collections.abc import Iterable, Iterator

from skerry.fleet.units import list_names
from skerry.formats.align import AlignStatus
from skerry.formats.manifest import Correction, Manifest
from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.scorecard import Line, Unjudged, WithheldScores

Row = tuple[str, str]
NO_GAIN = "no correction showed a gain over it on withheld rows"


def describe_losses(aligned: AlignStatus | Correction) -> str:
    if aligned.loss_before is None or aligned.loss_after is None:
        return "no loss on withheld rows"
    return f"the loss on withheld rows went from {aligned.loss_before:.3g} to {aligned.loss_after:.3g}"


def describe_withheld(scores: WithheldScores) -> str:
    metric = Metric.named(scores.metric)
    beside = _beside(metric, {"the average": scores.average, "a constant": scores.constant}, scores)
    rows = f"{scores.rows:,} withheld rows"
    if scores.sampled_rows:
        rows = f"{scores.rows:,} rows, of which {scores.sampled_rows:,} may also have trained"
    rows += ", with classes weighted as in the held-out ones" * scores.reweighted
    return f"{metric.words} {metric.format(scores.final) or 'unknown'} on {rows}; {beside}"


def describe_parent(scores: WithheldScores) -> str:
    line = scores.heldout if scores.parent is None and scores.heldout else scores
    metric, final = Metric.named(scores.metric), line.final if line.paired is None else line.paired
    return f"{metric.words} {metric.format(final) or 'unknown'} against {metric.format(line.parent)}"


def _beside(metric: Metric, others: dict[str, float | None], scores: WithheldScores | Line) -> str:
    parent = "the parent"
    if scores.paired is not None:
        parent += f" on some of the rows, where this model has {metric.format(scores.paired)}"
    values = others | {parent: scores.parent}
    return ", ".join(f"{metric.format(value)} for {name}" for name, value in values.items() if value is not None)


def budget_would_help(is_falling: bool, cut_short: str | None, scores: WithheldScores | None) -> bool:
    """Not for a model that is already within the promised 2 points of a perfect score."""
    has_room = not (scores and scores.metric in IN_POINTS and (scores.final or 0) > 98)
    return is_falling and has_room and not cut_short


def notes_on_keeping(manifest: Manifest) -> list[str]:
    """Why the seal kept the average, if nothing had cut aligning short."""
    return [f"The final model is the average: {NO_GAIN}."] if manifest.has_no_gain else []


def grouped(label: str, reasons: Iterable[tuple[str, str | None]], most: int | None) -> Iterator[Row]:
    """One row for each reason, with the sites that it holds for."""
    groups: dict[str | None, list[str]] = {}
    for name, reason in reasons:
        groups.setdefault(reason, []).append(name)
    for reason, names in list(groups.items())[:most]:
        yield label, f"{list_names(names, most)}: {reason}"
    if most and len(groups) > most:
        yield label, f"and {len(groups) - most:,} more"


def seal_rows(scores: WithheldScores | None, cut_short: str | None) -> Iterator[Row]:
    if cut_short:
        yield "Cut short", f"aligning ended early: {cut_short}"
    if scores:
        yield "Withheld", describe_withheld(scores)
    if scores and (line := scores.heldout):
        yield "Held out", _describe_heldout(line)
    if scores and scores.weakest_classes:
        classes = (f"{each.name}: {each.final or 0:.1f}% ({each.rows:,} rows)" for each in scores.weakest_classes)
        yield "Worst classes", f"by recall, {', '.join(classes)}"
    if scores and scores.worst:
        metric = Metric.named(scores.worst[0].metric)
        sites = (f"{each.site} {metric.format(each.score) or 'no score'} ({each.rows:,} rows)" for each in scores.worst)
        yield "Worst sites", f"by {metric.words}: {', '.join(sites)}"
    yield from doubts(scores) if scores else ()
    if scores and scores.beats_constant is False:
        yield "Problem", "the final model is no better than a constant prediction"
    if scores and scores.trails_parent:
        yield "Problem", "the final model is clearly worse than the one that it started from"


def doubts(scores: WithheldScores) -> Iterator[Row]:
    """What the headline does not show."""
    if unjudged := list(_describe_unjudged(scores.unjudged)):
        yield "Not judged", "; ".join(unjudged)
    if 2 * scores.sampled_rows > scores.rows:
        yield "Unsure", "the scores may flatter the model, since most of their rows may have trained"
    if scores.is_gain_clear is False:
        yield "Unsure", "these rows cannot show that the correction is better than the average"
    if missed := [f"{each.name} ({each.rows:,} rows)" for each in scores.weakest_classes if each.final == 0]:
        yield "Warning", f"the final model found no row of class {', '.join(missed)}"


def _describe_heldout(line: Line) -> str:
    metric = Metric.named(line.name)
    beside = _beside(metric, {"the average": line.average}, line)
    return f"{metric.words} {metric.format(line.final) or 'unknown'} on {line.rows:,} rows of site_heldout(); {beside}"


def _describe_unjudged(unjudged: Unjudged) -> Iterator[str]:
    def some(names: tuple[str, ...], count: int) -> str:
        return ", ".join(names) + f" and {count - len(names):,} more" * (count > len(names))

    if unjudged.metric:
        yield f"{unjudged.metric}, which no site could compute on the rows that judge"
    if unjudged.classes:
        yield f"class {some(unjudged.classes, unjudged.class_count)}, for too few rows"
    if unjudged.sites:
        yield f"{some(unjudged.sites, unjudged.site_count)}, for too few rows or no answer"
