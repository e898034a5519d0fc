"""What a run came to, in the words that `status`, `local`, `verify` and the report share."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from skerry.fleet.units import list_names
from skerry.formats.align import AlignStatus
from skerry.formats.hits import MOST_LINES
from skerry.formats.lineage import Form
from skerry.formats.manifest import Correction, Manifest, Unheard
from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.scorecard import FEW, Conflict, Line, Scorecard, SiteScore, Unjudged, WithheldScores

Row = tuple[str, str]
NOT_JUDGED, UNCHECKED = "Not judged", "Unchecked"
PARENT_WON = "no model of this run showed a gain over it"
NO_GAIN = "no correction showed a gain over it on withheld rows"


def describe_losses(aligned: AlignStatus | Correction) -> str:
    if aligned.loss_before is None or aligned.loss_after is None:
        return "no loss on withheld rows"
    return f"the loss on withheld rows went from {aligned.loss_before:.3g} to {aligned.loss_after:.3g}"


def describe_unsealed(manifest: Manifest) -> str:
    return f"an unsealed model, from pass {manifest.corrections[0].passes:,} of a run that had not ended"


def describe_withheld(scores: WithheldScores) -> str:
    metric = Metric.named(scores.metric)
    beside = _beside(metric, {"the average": scores.average, "a constant": scores.constant}, scores)
    rows = f"{scores.rows:,} withheld rows"
    if scores.sampled_rows:
        rows = f"{scores.rows:,} rows, of which {scores.sampled_rows:,} may also have trained"
    rows += ", without each site's own mix of classes" * scores.reweighted
    return f"{metric.words} {metric.format(scores.final) or 'unknown'} on {rows}; {beside}"


def describe_parent(scores: WithheldScores) -> str:
    line = scores.heldout if scores.parent is None and scores.heldout else scores
    metric, final = Metric.named(scores.metric), line.final if line.paired is None else line.paired
    return f"{metric.words} {metric.format(final) or 'unknown'} against {metric.format(line.parent)}"


def describe_conflicts(scores: WithheldScores, card: Scorecard | None) -> str:
    def described(conflict: Conflict) -> str:
        metric = Metric.named("accuracy" if conflict.name else conflict.metric)
        sides = {"the kept rows": conflict.earlier, "this month's": conflict.recent}
        figures = (
            f"{metric.format(final)} on {rows} (the parent has {metric.format(parent)})"
            for rows, (final, parent) in sides.items()
            if final is not None
        )
        what = f"the recall of class {_label(conflict.name, card)}" if conflict.name else f"its {metric.words}"
        return f"{what} is {' and '.join(figures)}"

    return (
        "the model does not serve both this month's rows and those that sites have kept from earlier months: "
        f"{'; '.join(map(described, scores.conflicts))}. If the same readings now call for other outputs, add "
        "CONTRACT = skerry.Contract(earlier_rows=False) to the task for one run, or that argument to its contract. "
        "If not, check this month's labels and units. Then run again"
    )


def describe_undecided(scores: WithheldScores) -> str:
    return (
        f"the seal could not tell which model is better: {scores.undecided}. `skerry fetch` brings the average, and "
        "the passes' model if that lost. Score them and any parent on rows that you trust"
    )


def _beside(metric: Metric, others: dict[str, float | None], scores: WithheldScores | Line) -> str:
    parent = "the parent"
    if scores.paired is not None:
        parent += f" on some of the rows, where this model has {metric.format(scores.paired)}"
    values = others | {parent: scores.parent}
    return ", ".join(f"{metric.format(value)} for {name}" for name, value in values.items() if value is not None)


def describe_idle(*, is_over: bool) -> str:
    return (
        f"the passes {'learned nothing' if is_over else 'have learned nothing so far'}: within each site, the"
        " targets do not rise with the model's outputs."
        " Check that the labels belong to the rows, and that `skerry baseline` learns them."
        " If it does, state a role or a rate for the model's unusual weights (docs/contract.md)"
    )


def budget_would_help(is_falling: bool, cut_short: str | None, scores: WithheldScores | None) -> bool:
    """Not for a model that is already within the promised 2 points of a perfect score."""
    has_room = not (scores and scores.metric in IN_POINTS and (scores.final or 0) > 98)
    return is_falling and has_room and not cut_short


def notes_on_keeping(manifest: Manifest) -> list[str]:
    """Why the seal kept the parent, or the average if nothing had cut aligning short."""
    if manifest.keeps_parent:
        return [f"The final model is the parent: {PARENT_WON}."]
    return [f"The final model is the average: {NO_GAIN}."] if manifest.has_no_gain else []


def describe_fallback(manifest: Manifest) -> str:
    model = "parent" if manifest.keeps_parent else "average"
    why = f"it is only the {model}, and no score shows that aligning was of no use: "
    why += manifest.cut_short or "aligning gave no result"
    return why + ". `skerry fetch` also brings the refused model, for you to try" * bool(manifest.refused)


def describe_unheard(unheard: Unheard, form: Form) -> str:
    if unheard.have_returned:
        return (
            f"sites with {unheard.share:.0%} of the weight missed the last passes. The model beats the "
            "average, but passes with them would probably have made a better one. Run again, from this model"
        )
    names = [form.outputs[each] if each < len(form.outputs) else str(each) for each in unheard.classes]
    why = f"Only they have class {list_names(names)}"
    if unheard.share > form.may_miss:
        why = f"The task's contract has may_miss={form.may_miss:g}" + f". {why}" * bool(names)
    return (
        f"sites with {unheard.share:.0%} of the weight missed the last passes and did not score the result, or were "
        f"left out as suspects, so nobody knows how well the model serves them. {why}. "
        "Score the model on their rows before you use it"
    )


def grouped(label: str, reasons: Iterable[tuple[str, str | None]], most: int | None) -> Iterator[Row]:
    """One row for each reason, with the sites that it holds for."""
    groups: dict[str | None, list[str]] = {}
    for name, reason in reasons:
        groups.setdefault(reason, []).append(name)
    for reason, names in list(groups.items())[:most]:
        yield label, f"{list_names(names, most)}: {reason}"
    if most and len(groups) > most:
        yield label, f"and {len(groups) - most:,} more"


def seal_rows(scores: WithheldScores | None, cut_short: str | None, card: Scorecard | None = None) -> Iterator[Row]:
    """The lines of a `card` take the place of the seal's."""
    if scores and card:
        worst = tuple(SiteScore(each.name, each.rows, card.site_metric.name, each.final) for each in card.sites[:FEW])
        scores = replace(scores, worst=worst, weakest_classes=card.classes[:FEW], unjudged=card.unjudged)
    if cut_short:
        yield "Cut short", f"aligning ended early: {cut_short}"
    if scores:
        yield "Withheld", describe_withheld(scores)
    if scores and (line := scores.heldout):
        yield "Held out", _describe_heldout(line)
    if scores and scores.weakest_classes:
        among = "; only among the seal's lines" * bool(scores.unjudged.lineless)
        yield "Worst classes", f"by recall, {_describe_classes(scores.weakest_classes, card)}{among}"
    if card and card.without_suspects:
        yield "Without suspects", _describe_classes(card.without_suspects[:FEW], card)
    if scores and scores.worst:
        metric = Metric.named(scores.worst[0].metric)
        sites = (f"{each.site} {metric.format(each.score) or 'no score'} ({each.rows:,} rows)" for each in scores.worst)
        yield "Worst sites", f"by {metric.words}: {', '.join(sites)}"
    if scores and (unjudged := list(describe_unjudged(scores.unjudged, card))):
        yield NOT_JUDGED, "; ".join(unjudged)
    yield from doubts(scores, card) if scores else ()
    if scores and scores.beats_constant is False:
        yield "Problem", "the final model is no better than a constant prediction"
    if scores and scores.trails_parent:
        yield "Problem", "the final model is clearly worse than the one that it started from"
    if scores and scores.conflicts:
        yield "Problem", describe_conflicts(scores, card)
    elif scores and scores.undecided:
        yield "Problem", describe_undecided(scores)


def doubts(scores: WithheldScores, card: Scorecard | None = None) -> Iterator[Row]:
    """What the headline does not show."""
    if 2 * scores.sampled_rows > scores.rows:
        yield "Unsure", "the scores may flatter the model, since most of their rows may have trained"
    yield from ((UNCHECKED, each) for each in scores.unchecked)
    if scores.skipped_rows:
        yield UNCHECKED, f"{scores.skipped_rows:,} of the rows that judge failed, and are in no score"
    if scores.is_gain_clear is False:
        yield "Unsure", "these rows cannot show that the correction is better than the average"
    if missed := [f"{_label(x.name, card)} ({x.rows:,} rows)" for x in scores.weakest_classes if x.final == 0]:
        yield "Warning", f"the final model found no row of class {', '.join(missed)}"


def _describe_classes(lines: Iterable[Line], card: Scorecard | None) -> str:
    return ", ".join(f"{_label(each.name, card)}: {each.final or 0:.1f}% ({each.rows:,} rows)" for each in lines)


def _describe_heldout(line: Line) -> str:
    metric = Metric.named(line.name)
    beside = _beside(metric, {"the average": line.average}, line)
    return f"{metric.words} {metric.format(line.final) or 'unknown'} on {line.rows:,} rows of site_heldout(); {beside}"


def describe_unjudged(unjudged: Unjudged, card: Scorecard | None, most: int | None = FEW) -> Iterator[str]:
    if unjudged.metric:
        yield f"{unjudged.metric}, which no site could compute on the rows that judge, so the loss stood in for it"
    if unjudged.lineless:
        yield (
            f"{unjudged.lineless:,} classes singly, which needs the counts that sites send to `fetch`: in the seal, "
            f"over {MOST_LINES:,} classes share lines, and of as many flags only some have one"
        )
    if classes := [_label(each, card) for each in unjudged.classes]:
        yield f"class {some_names(classes, most, unjudged.class_count)}, for too few rows"
    if excluded := unjudged.excluded:
        yield f"{some_names(excluded, most)}, excluded from the average and without a score"
    if sites := [each for each in unjudged.sites if each not in excluded]:
        yield f"{some_names(sites, most, unjudged.site_count - len(excluded))}, for too few rows or no answer"
    elif unjudged.site_count > len(excluded):
        yield f"{unjudged.site_count - len(excluded):,} more sites"


def some_names(names: Sequence[str], most: int | None, count: int = 0) -> str:
    """They may be only the first of `count`."""
    return list_names([*names, *[""] * (count - len(names))], min(len(names), most or len(names)))


def _label(name: str, card: Scorecard | None) -> str:
    return card.label(name) if card else name
