"""From the verdict on one candidate to the value that is proposed."""

from collections.abc import Mapping

from msgspec.structs import replace

from skerry.cell.context import Context
from skerry.formats.align import ORDERED, Candidate
from skerry.formats.manifest import Record, Seal, Unheard
from skerry.formats.messages import Assessment
from skerry.formats.reporting import pooled_report, scorecard
from skerry.merge.seal.hearing import Hearing

MOST_MISSING = 1 / 3  # of the weight
MISSED = "sites with over a third of the weight missed its last passes"
SEAL_SHARE = 1 / 32  # of the seal's bytes. The rest must still give a latecomer both files
ROOM_SHARE, BUDGET_SHARE = 0.25, 0.02  # of what aligning has left over here, and at most of the smallest budget
LINE_BYTES, MOST_CLASSES = 32, 256  # at most, once packed


def scorecard_bytes(context: Context) -> int:
    """What it may take. A proposer sends it twice to each neighbour, and a relay to each member."""
    plan, copies = context.plan, 2 * len(context.topology.neighbours(context.me)) + 1
    smallest_bytes = min(site.budget_bytes for site in plan.sites)
    spare_bytes = min(ROOM_SHARE * max(0, context.account.ledger.align_room), BUDGET_SHARE * smallest_bytes)
    each_bytes = (SEAL_SHARE * plan.budget.seal_bytes + spare_bytes) / copies
    return min(int(each_bytes), LINE_BYTES * (len(plan.sites) + MOST_CLASSES))


class Findings(Hearing):
    def __init__(
        self, context: Context, records: Mapping[int, Record], candidate: Candidate | None, assessment: Assessment
    ) -> None:
        plan, self._context, self.candidate = context.plan, context, candidate
        finishers = candidate.finishers if candidate else ()
        super().__init__(len(plan.sites), records, finishers, assessment, plan.training.metric, plan.may_miss)

    def seal(self, passes: int, is_falling: bool, cut_short: str | None) -> Seal:
        plan = self._context.plan
        keeps_parent = plan.layout.inheritance.is_same_model and self.on_parent.is_kept
        winner = self.candidate if self.verdict.ships else None
        shipped, names = None if keeps_parent else winner, [site.name for site in self._context.plan.sites]
        sums = self.parents_sums if keeps_parent else self.winners_sums
        have_returned = shipped and cut_short != ORDERED and self.missed > 1 / 2
        returned = Unheard(round(self.missed, 4), have_returned=True) if have_returned else None
        scores, card = pooled_report(sums, plan.training, names), scorecard(sums, plan.training, names)
        undecided = self.on_parent.undecided or self.verdict.undecided
        scores = scores and replace(scores, undecided=undecided)
        return Seal(
            shipped,
            cut_short or (MISSED if shipped and self.have_many_missed else None),
            passes,
            is_falling,
            replace(scores, is_gain_clear=self.verdict.is_clear) if scores and shipped else scores,
            self.weight,
            self._absent(is_corrected=shipped is not None),
            scorecard=card.packed(scorecard_bytes(self._context)) if card else b"",
            refused=winner if keeps_parent else None,
            keeps_parent=keeps_parent,
            unheard=(self.verdict.unheard if self.candidate else None) or returned,
        )

    def _absent(self, *, is_corrected: bool) -> tuple[tuple[int | str, int], ...] | None:
        """For the next run's seal. What a site taught the parent is handed on until a gain has outweighed it."""
        traces, sites = self._traces, len(self._weights)
        weights = traces.weights(inherited=not is_corrected)
        named = ((site if site < sites else traces.sites[site].name, weight) for site, weight in weights.items())
        absent = tuple((site, weight) for site, weight in named if weight and site != "")
        return absent if absent or 0 in self._weights else None

    @property
    def missed(self) -> float:
        """The share of the weight that missed the last passes. A sketched turn has only some cells' members."""
        if not ((candidate := self.candidate) and candidate.finishers):
            return 0.0
        plan, cells = self._context.plan, self._context.topology.cells
        members = cells if plan.align and plan.align.visits else [cells[cell] for cell in candidate.cells]
        missing = {site for cell in members for site in cell}.difference(candidate.finishers)
        return sum(self._weights[site] for site in missing) / sum(self._weights)

    @property
    def have_many_missed(self) -> bool:
        """The passes go on without a minority, so they may all have been made and still be of less worth."""
        return self.missed > MOST_MISSING
