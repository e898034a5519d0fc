"""Which of a model's scores is its headline, and how two models compare by it."""

import math
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import reduce
from operator import add
from typing import Any, Literal

from msgspec import Struct, ValidationError, convert, to_builtins

from skerry.formats.tally import Tally

Better = Literal["higher", "lower"]
Scores = Mapping[str, Any]

IN_POINTS = ("accuracy", "balanced_accuracy", "r2")  # up to 100; a fleet is held to within 2 of its baseline in each
TALLY, TALLY_ASIDE = "tally", "tally_aside"  # only release 0.7.0 wrote the second, which judges nothing
BREACH = "constraint_breach"  # only of a model that `project` would move, by this share of a tensor's norm
UNCOUNTED = "uncounted"  # why a site's scores are in none of the fleet's
_LABELS = {"accuracy": "Accuracy", "balanced_accuracy": "Balanced accuracy", "r2": "100 x R²", "f1": "F1"}
_AN_ERROR = re.compile(r"loss|err|mse|mae|mape|nll|perplexity|brier|residual", re.IGNORECASE)
_CERTAIN = re.compile(  # the names for which that guess cannot be wrong
    r"(balanced_)?accuracy|r2|f1|recall|precision|(pr_|roc_)?auc|r?mse|mae|mape|nll|perplexity|brier"
    r"|(?!neg|inv|minus)([a-z0-9]+_)?(loss|error)",
    re.IGNORECASE,
)


class Metric(Struct, frozen=True):
    name: str
    better: Better

    @classmethod
    def named(cls, name: str, better: Better | None = None) -> "Metric":
        return cls(name, better or ("lower" if _AN_ERROR.search(name) else "higher"))

    @property
    def is_direction_certain(self) -> bool:
        """From its name alone."""
        return bool(_CERTAIN.fullmatch(self.name))

    @property
    def label(self) -> str:
        return _LABELS.get(self.name, self.name)

    @property
    def words(self) -> str:
        return self.name.replace("_", " ")

    def of(self, scores: Scores | None) -> float | None:
        value = (scores or {}).get(self.name)
        return float(value) if isinstance(value, int | float) and math.isfinite(value) else None

    def merit(self, value: float) -> float:
        """More is better."""
        return value if self.better == "higher" else -value

    def gap(self, scores: Scores, best: Scores) -> float | None:
        """Positive if `scores` are worse."""
        value, target = self.of(scores), self.of(best)
        return None if value is None or target is None else self.merit(target) - self.merit(value)

    def format(self, value: float | None, decimals: int = 1) -> str:
        if value is None:
            return ""
        if self.name not in IN_POINTS:
            return f"{value:.4g}"
        return f"{value:.{decimals}f}" + ("" if self.name == "r2" else "%")


def headline(scores: Scores | None, chosen: Metric | None) -> Metric | None:
    """The chosen metric, or else the usual one for these scores. Flags are mostly down, so accuracy says little."""
    if chosen is not None or not scores:
        return chosen
    for_flags = ["balanced_accuracy"] if "flag_recall" in scores else []
    known = numbers(scores)
    return next((Metric.named(name) for name in (*for_flags, "accuracy", "r2", "rmse", *known) if name in known), None)


def shown(scores: Scores, chosen: Metric | None) -> list[Metric]:
    """The headline, and then the other scores that a fleet is held to."""
    first = headline(scores, chosen)
    others = [Metric.named(name) for name in IN_POINTS if name in scores and not (first and first.name == name)]
    return [metric for metric in (first, *others) if metric and metric.of(scores) is not None]


def describe_scores(scores: Scores, chosen: Metric | None) -> str:
    return ", ".join(f"{each.words} {each.format(each.of(scores), 2)}" for each in shown(scores, chosen))


def tally_in(scores: Scores, key: str = TALLY) -> Tally | None:
    with suppress(KeyError, ValidationError):
        return convert(scores[key], Tally)
    return None


def pooled_scores(of_sites: Sequence[Scores]) -> dict[str, Any]:
    """Of all these sites' rows together. A task's own metric has no sums, and is a mean weighted by rows.

    If some site found that the task's loss is its only score, that holds for all. Quiet rows may not show it.
    """
    of_sites = [scores for scores in of_sites if UNCOUNTED not in scores]
    of_sites = [scores for scores in of_sites if scores.keys() - {BREACH} == {"rows", "loss"}] or of_sites
    of_sites = _of_one_kind(of_sites)
    pooled: dict[str, Any] = {"rows": sum(scores["rows"] for scores in of_sites)}
    for name in {name: None for scores in of_sites for name in numbers(scores)}:
        known = [(scores["rows"], scores[name]) for scores in of_sites if name in numbers(scores)]
        pooled[name] = sum(rows * value for rows, value in known) / max(1, sum(rows for rows, _ in known))
    tallied = [(tally, each) for each in of_sites if (tally := tally_in(each) or tally_in(each, TALLY_ASIDE))]
    if not tallied or len(tallied) < len(of_sites):
        return pooled
    total = reduce(add, (tally for tally, _ in tallied))
    own = {
        name
        for each, scores in tallied
        for name, value in numbers(each.scores()).items()
        if not math.isclose(Metric.named(name).of(scores) or 0, value)
    }
    return (
        pooled
        | {name: value for name, value in total.scores().items() if name not in own}
        | {TALLY if all(map(tally_in, of_sites)) else TALLY_ASIDE: to_builtins(total)}
    )


def _of_one_kind(of_sites: Sequence[Scores]) -> Sequence[Scores]:
    """As in the seal's sums. A site whose targets never vary may have taken quantities for flags."""
    kinds: dict[str, list[tuple[Tally, Scores]]] = {}
    for scores in of_sites:
        if tally := tally_in(scores):
            kinds.setdefault(tally.kind, []).append((tally, scores))

    def rank(sites: list[tuple[Tally, Scores]]) -> tuple[bool, int]:
        return reduce(add, (tally for tally, _ in sites)).varies, sum(scores["rows"] for _, scores in sites)

    return [scores for _, scores in max(kinds.values(), key=rank)] if len(kinds) > 1 else of_sites


def numbers(scores: Scores) -> dict[str, float]:
    """The scores that are single, finite numbers."""
    names = (name for name in scores if name not in ("rows", BREACH))
    return {name: value for name in names if (value := Metric.named(name).of(scores)) is not None}
