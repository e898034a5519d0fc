"""The sites that an operator should look at, each with the evidence. Naming one changes nothing in a run."""

import math
import statistics
from collections.abc import Iterator, Mapping

from skerry.formats.scorecard import Scorecard, Suspect

MANY_ROLLBACKS = 3
FEWEST_SITES = 3  # of two that differ, either may be the odd one
FAR_WORSE = 2.5  # times the error of the median site
SURE, LEAST_GAP = 3.0, 0.05  # in standard errors, and in the share of wrong guesses


def by_rollbacks(rollbacks: Mapping[str, int]) -> Iterator[Suspect]:
    """If most sites explode too, the fault is the task's."""
    if rollbacks and not statistics.median_low(rollbacks.values()):
        for site, count in rollbacks.items():
            if count >= MANY_ROLLBACKS:
                yield Suspect(site, f"its weights exploded {count:,} times, and most sites' never. Check its machine")


def by_accuracy(card: Scorecard) -> Iterator[Suspect]:
    """A site at which the final model is wrong far more often than at nearly any other, beyond chance."""
    wrong = {each: 1 - each.final / 100 for each in card.sites if each.final is not None}
    if card.site_metric.name != "accuracy" or len(wrong) < FEWEST_SITES:
        return
    usual, high = statistics.median_low(wrong.values()), sorted(wrong.values())[-1 - math.ceil(len(wrong) / 10)]
    for line, share in wrong.items():
        if share - SURE * math.sqrt(max(0, share) / line.rows) > max(FAR_WORSE * high, usual + LEAST_GAP):
            found = f"its accuracy is {line.final:.1f}% where the median site's is {1 - usual:.1%}"
            yield Suspect(line.name, f"{found}. Check its labels and sensors")


def by_errors(card: Scorecard) -> Iterator[Suspect]:
    """A site whose rows contradict the fleet's: the final model, or the parent, does worse on them than a constant.

    One that is merely noisy is no worse off than with its own mean, and one that is merely new is learned.
    """
    lines = [each for each in card.sites if each.constant and each.final is not None]
    if len(lines) < FEWEST_SITES:
        return
    usual = statistics.median_low(each.final or 0.0 for each in lines)
    for line in lines:
        error, constant = line.final or 0.0, line.constant or 0.0
        if error > FAR_WORSE * usual and max(error, line.parent or 0.0) > constant:
            model = "the final model" if error > constant else "the parent"
            yield Suspect(
                line.name,
                f"its error is {error:.3g} where the median site's is {usual:.3g}, and {model} does worse on its rows "
                "than their own mean. Check its sensors' signs and units",
            )
