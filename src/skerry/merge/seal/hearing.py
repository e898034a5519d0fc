"""From what the sites have said of one candidate to the verdict on it. The learning simulator goes this way too."""

from collections.abc import Collection, Mapping

from skerry.formats.manifest import Record
from skerry.formats.messages import Assessment
from skerry.formats.score import Metric
from skerry.formats.traces import Traces
from skerry.formats.withheld import Withheld
from skerry.merge.seal.verdict import UNSCORED, ParentsVerdict, Turnout, Verdict, parents_verdict, verdict
from skerry.merge.stakes import Stake, Stakes


def testimony(site: int, sums: Withheld | None) -> Assessment:
    """Of a site whose trainer has answered."""
    me, has_scored, is_unread = (site,), bool(sums and sums.has_judged), bool(sums and sums.unread)
    stands_in = bool(sums and sums.final and not has_scored)
    return Assessment(
        scorers=me * has_scored,
        withheld=sums,
        decliners=me * (not (has_scored or stands_in or is_unread)),
        unread=me * is_unread,
        stand_ins=me * stands_in,
        barred=me * bool(sums and not sums.sites),  # see `Withheld.only_lines`
    )


class Hearing:
    """Among so many `sites` of the plan. `finishers` were in the candidate's last passes."""

    def __init__(
        self,
        sites: int,
        records: Mapping[int, Record],
        finishers: Collection[int],
        assessment: Assessment,
        metric: Metric | None,
        may_miss: float,
    ) -> None:
        self._weights = weights = [records[site].weight if site in records else 0 for site in range(sites)]
        self.assessment, self.sums = assessment, assessment.withheld or Withheld()
        self._traces, unread = assessment.traces or Traces(), {*assessment.unread}
        scorers = {*(assessment.scorers or assessment.stand_ins)}  # training rows count only if all sites' are
        scorers -= (mistaken := self.sums.of_another_kind)
        decliners = {*assessment.decliners, *assessment.stand_ins, *mistaken} - scorers - unread
        self.weight, self.declined = (
            sum(weights[site] for site in each if site < sites) for each in (scorers, decliners)
        )
        stakes, barred = self._stakes(records), {*assessment.barred}
        silent, answered = stakes.keys() - scorers - barred, ((scorers | decliners) - unread) | barred
        awaited = sorted(site for site in stakes if site < sites and site not in answered)
        with_gaps = unread | {each.site for each in self.sums.gaps if each.lack not in ("finite", "months")}
        turnout = Turnout(silent, silent.difference(finishers), awaited, with_gaps, barred)
        self.missing, self.verdict = awaited, Verdict(False, UNSCORED, is_open=True, is_unjudged=True)
        self.on_parent = ParentsVerdict()  # which meets the candidate if that has won, and else the average
        if 2 * self.weight > sum(weights):
            self.verdict = verdict(self.sums, metric, at_stake := Stakes(stakes, may_miss), turnout)
            self.on_parent = parents_verdict(self.winners_sums, metric, at_stake, turnout)
            self.verdict = self.verdict._replace(is_open=self.verdict.is_open or self.on_parent.is_open)

    @property
    def winners_sums(self) -> Withheld:
        return self.sums if self.verdict.ships else self.sums.without_candidate()

    @property
    def parents_sums(self) -> Withheld:
        return self.sums.without_candidate().with_parent_final()

    def _stakes(self, records: Mapping[int, Record]) -> dict[int, Stake]:
        """A site outside the average counts as far as gossip or the parent has put its knowledge there."""
        stakes = {site: Stake(each.weight, each.weight, each.classes) for site, each in records.items()}
        for site, weight in self._traces.weights().items():
            met = self._traces.sites[site].met
            stakes.setdefault(site, Stake(weight, met.rows, met.classes) if met else Stake(weight, 0))
        return {site: each for site, each in stakes.items() if each.weight or each.rows}
