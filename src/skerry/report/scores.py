"""Every score that the report has of the final model, with the rows that it is on. Those are why the scores differ."""

from collections.abc import Iterator
from typing import NamedTuple

from skerry.formats.score import Metric, pooled_scores
from skerry.formats.scorecard import WithheldScores
from skerry.report.data import RunData

BY_WEIGHT = "Each site counts by the number of rows that it trains on"


class Explained(NamedTuple):
    score: str
    rows: str
    why: str


def explained_scores(run: RunData, withheld: WithheldScores | None) -> Iterator[Explained]:
    metric, line = run.metric, withheld.heldout if withheld else None
    if metric and run.summary and (value := metric.of(run.summary.score)) is not None:
        rows = f"{run.summary.score.get('rows', 0):,} of the task's heldout()"
        yield _line(metric, value, rows, "One set for the whole fleet, with its own mix. The baseline has it too")
    own = [site.score for site in run.sites if site.score]
    if metric and (value := metric.of(pooled := pooled_scores(own))) is not None:
        rows = f"{pooled['rows']:,} that {len(own):,} sites held out"
        yield _line(metric, value, rows, "Scored after the run, by the sites that have answered. Each row counts once")
    if line and line.final is not None:
        why = f"Scored for the seal, by the sites that were there, on up to 16,384 rows each. {BY_WEIGHT}"
        yield _line(Metric.named(line.name), line.final, f"{line.rows:,} of site_heldout()", why)
    is_heldout = withheld and line and (line.rows, line.final) == (withheld.rows, withheld.final)  # it had no others
    if withheld and withheld.final is not None and not is_heldout:
        why = "These lie among the training rows, so they have the same months and the same mix of classes. "
        why += "That mix was then weighted to the fleet's. " * withheld.reweighted
        why += f"{withheld.sampled_rows:,} may have trained, which flatters the model. " * bool(withheld.sampled_rows)
        yield _line(Metric.named(withheld.metric), withheld.final, f"{withheld.rows:,} withheld", why + BY_WEIGHT)
    if (card := run.verdict.scorecard) and (recalls := [each.final or 0.0 for each in card.classes]):
        why = "The mean of the scorecard's lines. Each class counts alike, however rare, so one weak class lowers it"
        rows = f"{sum(each.rows for each in card.classes):,} withheld and held out"
        yield Explained(f"mean recall {sum(recalls) / len(recalls):.1f}%", rows, why)


def _line(metric: Metric, value: float, rows: str, why: str) -> Explained:
    return Explained(f"{metric.words} {metric.format(value)}", rows, why)
