"""From what the sites have said of one candidate to the verdict on it. The learning simulator goes this way too."""

from collections.abc import Collection, Mapping, Sequence

from skerry.formats.manifest import Record
from skerry.formats.messages import Assessment
from skerry.formats.score import Metric
from skerry.formats.traces import OwnScores, Trace, Traces
from skerry.formats.withheld import Withheld
from skerry.merge.seal.verdict import Standing, verdict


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
    )


class Hearing:
    """`regions` has each site's of the plan, and `finishers` were in the candidate's last passes."""

    def __init__(
        self,
        regions: Sequence[str],
        records: Mapping[int, Record],
        finishers: Collection[int],
        assessment: Assessment,
        metric: Metric | None,
        *,
        gossips: bool,
    ) -> None:
        self._regions, self._records, self.assessment = regions, records, assessment
        self._weights = weights = [records[site].weight if site in records else 0 for site in range(len(regions))]
        self.sums, self._traces = assessment.withheld or Withheld(), assessment.traces or Traces()
        self._scorers = {*(assessment.scorers or assessment.stand_ins)}  # training rows count only if all sites' are
        self._scorers -= (mistaken := self.sums.of_another_kind)
        self.weight = sum(weights[site] for site in self._scorers)
        decliners = {*assessment.decliners, *assessment.stand_ins, *mistaken} - self._scorers - {*assessment.unread}
        self.declined = sum(weights[site] for site in decliners)
        standings = self._standings({*finishers}, gossips)
        self.verdict = verdict(self.sums, metric, [*standings.values()], self._traces.retired)
        answered = (self._scorers | decliners) - {*assessment.unread}
        self.missing = [  # the sites that have shaped the average, and may yet add a score
            site
            for site, each in standings.items()
            if site < len(weights) and site not in answered and (each.weight or each.traced or each.rows)
        ]

    def _standings(self, finishers: set[int], gossips: bool) -> dict[int, Standing]:
        """The sites that a salvage goes without come after the plan's."""
        traced, unread, found = self._traces.weights(), {*self.assessment.unread}, {}
        with_gaps = unread | {each.site for each in self.sums.gaps if each.lack != "finite"}
        for site in sorted({*range(len(self._regions)), *traced}):
            trace, record = self._traces.sites.get(site, Trace()), self._records.get(site)
            said = trace.met or record
            found[site] = Standing(
                record.weight if record else 0,
                site in self._scorers,
                site in finishers,
                classes=said.classes if said else b"",
                region=self._regions[site] if site < len(self._regions) else trace.region or f"gone {site}",
                rows=trace.met.rows if trace.met else 0,
                traced=traced.get(site, 0),
                own_scores=(said and said.own_scores) or OwnScores(),
                has_gossiped=gossips,
                is_unread=site in unread,
                has_gap=site in with_gaps,
                class_means=record.class_means if record else b"",
                is_gone=site >= len(self._regions),
            )
        return found
