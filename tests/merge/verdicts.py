"""Asks the seal's verdict about sums."""

from typing import NamedTuple

from skerry.formats.lineage import MAY_MISS
from skerry.formats.manifest import Record
from skerry.formats.messages import Assessment
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import pooled_report
from skerry.formats.traces import Meeting, Trace, Traces
from skerry.merge.seal.hearing import Hearing
from skerry.merge.seal.verdict import Turnout, parents_verdict
from skerry.merge.stakes import Stakes

NAMES = ["a", "b", "c", "d"]


class Standing(NamedTuple):
    """Of one site. `met` is for one that is not in the average."""

    weight: int
    has_scored: bool
    has_finished: bool
    classes: bytes = b""
    met: Meeting | None = None
    is_barred: bool = False


def hearing(sums, chosen, sites, may_miss=MAY_MISS):
    def those(has):
        return tuple(site for site, each in enumerate(sites) if getattr(each, has))

    records = {site: Record(site, b"", sites[site].weight, 1, classes=sites[site].classes) for site in those("weight")}
    traces, barred = Traces({site: Trace(met=sites[site].met) for site in those("met")}), those("is_barred")
    said = Assessment(scorers=those("has_scored"), decliners=barred, barred=barred, withheld=sums, traces=traces)
    return Hearing(len(sites), records, those("has_finished"), said, chosen, may_miss)


def verdict(sums, chosen, sites, may_miss=MAY_MISS):
    return hearing(sums, chosen, sites, may_miss).verdict


def prefers_parent(sums, chosen):
    """To the final model of these sums, with no site away."""
    return parents_verdict(sums, chosen, Stakes({}, MAY_MISS), Turnout()).is_kept


def judged(sums, chosen=None):
    """With no site away."""
    return verdict(sums, chosen, [Standing(1, has_scored=True, has_finished=True)])


def improves(sums, chosen=None):
    return judged(sums, chosen).ships


def report(sums, chosen=None, least_rows=1):
    return pooled_report(sums, TrainingPlan(1, 32, 1.0, metric=chosen, least_rows=least_rows), NAMES)
