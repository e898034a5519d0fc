"""Asks the seal's verdict about sums."""

from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import pooled_report
from skerry.merge.seal.verdict import Standing, verdict

NAMES = ["a", "b", "c", "d"]


def judged(sums, chosen=None):
    """With no site away."""
    return verdict(sums, chosen, [Standing(1, has_scored=True, has_finished=True)])


def improves(sums, chosen=None):
    return judged(sums, chosen).ships


def report(sums, chosen=None, least_rows=1):
    return pooled_report(sums, TrainingPlan(1, 32, 1.0, metric=chosen, least_rows=least_rows), NAMES)
