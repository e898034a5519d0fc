"""Whether a model is of use. A run can keep every promise, and still learn nothing."""

from collections.abc import Iterator

from msgspec.structs import replace

from skerry.fleet.units import list_names
from skerry.formats.align import BACK_TOO_LATE
from skerry.formats.class_shares import MOST_EXACT
from skerry.formats.lineage import KNOWN_ROWS
from skerry.formats.manifest import Manifest, is_outtrained
from skerry.formats.score import BREACH, Metric, Scores, headline, tally_in
from skerry.formats.scorecard import FEW, TOO_FEW_SITES, Scorecard, WithheldScores
from skerry.formats.setbacks import CLASS_POINTS, LEAST_MADE, setbacks
from skerry.verify.verdict import USE, Check, judged, unchecked
from skerry.verify.wording import (
    UNCHECKED,
    budget_would_help,
    describe_conflicts,
    describe_fallback,
    describe_idle,
    describe_parent,
    describe_undecided,
    describe_unheard,
    describe_withheld,
    doubts,
    notes_on_keeping,
)

RUINED_R2 = -100.0  # twice the squared error of a constant
UNLIKE = "no site could score the parent, since the model has changed: {}"
_FLAWS = {
    "unjudged": "their raw readings were never compared with another site's. A wrong unit would have gone unnoticed",
    "earlier_task": "they were trained on an earlier version of the task",
    "behind": "they had not caught up with the fleet's model",
}
_LOOK_AT = "Look at the data, the loss and the budget"


def use_checks(
    manifest: Manifest,
    withheld: WithheldScores | None,
    heldout: Scores | None,
    chosen: Metric | None,
    *,
    trusted: bool,
    card: Scorecard | None = None,
    sealed: Scorecard | None = None,
) -> list[Check]:
    """`heldout` are its scores on held-out rows. Withheld rows may clear it too, unless those are `trusted`.

    A few held-out rows may fail to show a model's use, but not show it ruined. Nothing clears a model that the
    withheld rows have failed, since the summary has said so.
    """
    trusted |= ((heldout or {}).get("r2") or 0) < RUINED_R2
    is_by_loss = bool(withheld and withheld.metric == "loss" and withheld.constant is None)
    on_heldout = _constant_on_heldout(heldout or {}, chosen, is_by_loss=is_by_loss)
    on_withheld = _constant_on_withheld(withheld)
    is_decisive = on_withheld and (on_withheld.status == "failed" or not trusted)
    constant = on_withheld if is_decisive else on_heldout or on_withheld
    checks = [constant or unchecked(USE, "constant", _why_not(withheld))]
    if manifest.parent or (withheld and withheld.trails_parent is not None):
        unlike = manifest.unlike_parent and unchecked(USE, "parent", UNLIKE.format(manifest.unlike_parent))
        checks.append(unlike or _parent(manifest.parent, withheld, card, sealed))
    if withheld and withheld.conflicts:
        checks.append(judged(USE, "months", [describe_conflicts(withheld, card)], ""))
    elif withheld and withheld.undecided:
        checks.append(judged(USE, "ranking", [describe_undecided(withheld)], ""))
    if card and card.rowless and manifest.parent and (rowless := _unchecked_classes(manifest, card)):
        checks.append(_classes(rowless, card, sealed or card))
    if card and chosen and chosen.name == "balanced_accuracy" and (problem := _unweighed(manifest, card)):
        checks.append(judged(USE, "heard", [problem], ""))
    if manifest.is_unjudged:
        checks.append(judged(USE, "judged", [describe_fallback(manifest)], ""))
    elif withheld and withheld.unchecked:
        checks.append(unchecked(USE, "judged", "; ".join(withheld.unchecked)))
    if manifest.cut_short == BACK_TOO_LATE and not manifest.unheard:
        checks.append(judged(USE, "heard", [f"{BACK_TOO_LATE}. Run again, from this model"], ""))
    if manifest.unheard:
        checks.append(judged(USE, "heard", [describe_unheard(manifest.unheard, manifest.form)], ""))
    if share := (heldout or {}).get(BREACH):
        problem = (
            f"the task's project(model) would move a tensor by {share:.1%} of its norm: the average of the sites' "
            "models need not keep a constraint that is not convex. Apply project(model) after loading it"
        )
        checks.append(judged(USE, "constraints", [problem], ""))
    return checks


def flaw_checks(manifest: Manifest) -> list[Check]:
    """No score can clear such weights: a site in a wrong unit also judges in that unit. `task_checks` has the rest."""
    if manifest.keeps_parent:
        return _refusals(manifest)
    sites = [each.site for each in manifest.contributors if each.flaw in ("unjudged", "behind")]
    problem = f"the weights of {list_names(sites)} were only a last resort. Test the model on rows that you trust"
    problems = [problem] * bool(sites)
    if not (manifest.corrections or manifest.has_no_gain) and (lag := _lag(manifest)):
        problems.append(f"{lag}, and no passes made up for that. Run again, with aligning")
    return ([judged(USE, "weights", problems, "")] if problems else []) + _refusals(manifest)


def _refusals(manifest: Manifest) -> list[Check]:
    """The model cannot read the rows of a site that refused its scales, whether or not those rows are right."""
    if not (refused := {each.site: each.refused_rows for each in manifest.excluded if each.refused_rows}):
        return []
    share = (rows := sum(refused.values())) / (rows + sum(each.weight for each in manifest.contributors))
    text = (
        f"the run's scales do not suit {list_names(list(refused), FEW)}, with {share:.0%} of the rows, so the model "
        "cannot serve them and knows no class that only they have. Mend their data, or state ranges that cover it"
    )
    if share <= manifest.form.may_miss:
        return [unchecked(USE, "readings", text)]
    return [judged(USE, "readings", [f"{text}. The task's contract has may_miss={manifest.form.may_miss:g}"], "")]


def _lag(manifest: Manifest) -> str:
    most = max((each.training for each in manifest.contributors), default=0)
    sites = [each.site for each in manifest.contributors if is_outtrained(each.training, most)]
    return f"the models of {list_names(sites)} had under two thirds of another site's training" * bool(sites)


def notes(manifest: Manifest, withheld: WithheldScores | None = None) -> Iterator[str]:
    """`withheld` are the scores of a run without a seal, whose manifest has none."""
    for label, text in doubts(scores) if (scores := manifest.withheld or withheld) else ():
        if label == UNCHECKED or not manifest.withheld:
            yield f"{label}: {text}."
    if manifest.stage == "average":
        yield "This is the exact average of the sites' models, before aligning. The final model is usually better."
    if unsealed := [each.run for each in manifest.ancestors if each.is_unsealed]:
        yield f"It goes back to an unsealed model of {list_names(unsealed)}, which no seal has judged."
    for flaw, text in _FLAWS.items():
        if sites := [each.site for each in manifest.contributors if each.flaw == flaw]:
            yield f"The weights of {list_names(sites)} are in the average for lack of better ones, although {text}."
    if manifest.cut_short:
        yield f"Aligning was cut short: {manifest.cut_short}."
    if manifest.is_idle:
        yield f"Problem: {describe_idle(is_over=True)}."
    yield from notes_on_keeping(manifest)
    if budget_would_help(manifest.is_falling, manifest.cut_short, manifest.withheld):
        yield "The loss was still falling when aligning ended, so a larger budget would help."


def _unweighed(manifest: Manifest, card: Scorecard) -> str | None:
    """The passes do not wait for a site without a record, so it may have come too late to teach its own class."""
    shares = dict(enumerate(manifest.class_mix.shares))
    own = [each for each in card.classes if each.name.isdecimal() and not shares.get(int(each.name))]
    if any(each.site in manifest.shaped_by for each in manifest.excluded):
        least = min((each.final or 0 for each in card.classes if each not in own), default=0)
        own = [each for each in own if (each.high or each.final or 0) < least]
    if not (own and manifest.excluded and manifest.bits == 0 and 0 < len(shares) <= MOST_EXACT):
        return None
    return (
        f"only sites that missed the cutoff have class {list_names([card.label(each.name) for each in own], FEW)}, and "
        "they may have missed too many passes to teach it. Run again, from this model"
    )


def _unchecked_classes(manifest: Manifest, card: Scorecard) -> list[int]:
    """Those that the model should know, and of which no site had a row to judge by."""
    if manifest.keeps_parent:
        return []
    known = {number for number, rows in enumerate(manifest.taught.rows) if rows >= KNOWN_ROWS}
    form, lacking = manifest.form, (int(name) for name in card.rowless if name.isdecimal())
    return [each for each in lacking if (each in known or form.has_plain_parent) and each not in form.retired]


def _classes(rowless: list[int], card: Scorecard, sealed: Scorecard) -> Check:
    """A model that finds the rows of a class which trained has not forgotten it, though they flatter its recall."""
    found = {int(x.name): x for x in sealed.trained if (x.final or 0) > max(LEAST_MADE, (x.parent or 0) - CLASS_POINTS)}
    if lost := [each for each in rowless if each not in found]:
        return judged(USE, "classes", [_describe_unchecked(lost, card)], "")
    lines = (f"{card.label(str(x))}: {found[x].final:.0f}% of {found[x].rows:,} rows" for x in rowless[:FEW])
    text = "these classes had no row to spare, and are unjudged. Their recall on rows that trained is, for class "
    return unchecked(USE, "classes", text + ", ".join(lines))


def _describe_unchecked(numbers: list[int], card: Scorecard) -> str:
    return (
        f"no site had a row to check class {list_names([card.label(str(each)) for each in numbers], FEW)} by, so the "
        "model may have forgotten it. Give some site rows of it, in site_data and site_heldout. If it no longer "
        f"matters, add retired={numbers} to Classes(...) or Flags(...) in the contract. Then run again"
    )


def _parent(
    name: str | None, withheld: WithheldScores | None, card: Scorecard | None, sealed: Scorecard | None
) -> Check:
    """The seal may have heard from sites that the `card` lacks, and weighs them by their size."""
    if withheld and TOO_FEW_SITES in withheld.unchecked:
        return unchecked(USE, "parent", TOO_FEW_SITES)
    found = (setbacks(card) or setbacks(replace(sealed or card, labels=card.labels))) if card else []
    line = describe_parent(withheld) if withheld and withheld.trails_parent is not None else ""
    if found or (withheld and withheld.trails_parent):
        problem = f"it is clearly worse than {name}, which it started from: {'; '.join(found) or line}"
        return judged(USE, "parent", [problem + ". Keep that model" * (not (withheld and withheld.conflicts))], line)
    if not line:
        return unchecked(USE, "parent", _why_not(withheld))
    if card:
        unseen = dict.fromkeys([*card.unjudged.classes, *(each.name for each in card.classes if each.parent is None)])
        line += f"; compared at {card.sites_beside_parent:,} sites" if card.sites_beside_parent else ", on its outputs"
        line += f". Nothing is known of class {list_names([*map(card.label, unseen)], FEW)}" * bool(unseen)
    return judged(USE, "parent", [], line)


def _constant_on_withheld(withheld: WithheldScores | None) -> Check | None:
    if not withheld or withheld.beats_constant is None:
        return None
    return _constant(withheld.beats_constant, describe_withheld(withheld))


def _constant_on_heldout(scores: Scores, chosen: Metric | None, *, is_by_loss: bool) -> Check | None:
    """The outputs may mean something else to a task that gives its own headline, so that never fails here.

    Nor does a model that the sites judged by its loss alone, which for an own loop is unknown to the task.
    """
    if not (tally := tally_in(scores)) or (beats := tally.beats_constant(scores["rows"])) is None:
        return None
    metric = headline(tally.scores(), None) or Metric.named("rmse")
    is_own = (chosen and chosen.name not in tally.scores()) or metric.of(scores) != metric.of(tally.scores())
    if (is_own or is_by_loss) and not beats:
        return None
    ours, constant = (metric.format(metric.of(each.scores())) for each in (tally, tally.constant()))
    return _constant(beats, f"{metric.words} {ours} on {scores['rows']:,} held-out rows, and {constant} for a constant")


def _constant(beats: bool, line: str) -> Check:
    return judged(
        USE, "constant", [f"it is no better than a constant prediction: {line}. {_LOOK_AT}"] * (not beats), line
    )


def _why_not(withheld: WithheldScores | None) -> str:
    if withheld is None:
        return "no site scored this model on withheld rows"
    return f"the withheld rows cannot tell: {describe_withheld(withheld)}"
