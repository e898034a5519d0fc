"""The frozen plan of one run. Sites talk only to peers whose plan has the same digest."""

from typing import Literal

from blake3 import blake3
from msgspec import UNSET, Struct, UnsetType, json
from msgspec.structs import astuple, replace

from skerry.formats.align import AlignPlan
from skerry.formats.gossip import GossipPlan
from skerry.formats.layout import Layout
from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.formats.lineage import MAY_MISS, Predicts
from skerry.formats.score import Metric
from skerry.formats.visits import VisitPlan

PLAN_VERSION = 3
FIRST_STAMPED_VERSION = 3  # from which on a site's files name their plan and site
OBSERVER = -1  # the observer's index; a site's is its place in `Plan.everyone`
LEAST_OBSERVER_BYTES = 20_000  # for a few looks and a summary, which cost a poor site no less
UNMETERED_BYTES = 10**15  # stands for the budget of a site that has no cap. No link could spend a part of it

Withhold = Literal["blocks", "groups", "rows"]  # how the rows that steer and judge are kept apart
Kind = Literal["classes", "flags", "quantities"]  # of a task's targets
SiteRole = Literal["trains", "receives", "relays"]


class SitePlan(Struct, frozen=True):
    name: str
    region: str
    budget_bytes: int  # the most that the site may send
    up_bytes_s: float
    down_bytes_s: float
    stated_budget_bytes: int | None = None  # the user's, if it pays for more: see `planning.billing`
    role: SiteRole | UnsetType = UNSET  # only of an associate

    @property
    def has_rows(self) -> bool:
        return self.role is UNSET

    @property
    def billed_budget_bytes(self) -> int:
        return self.stated_budget_bytes or self.budget_bytes

    @property
    def is_unmetered(self) -> bool:
        return is_unmetered(self.budget_bytes)


def is_unmetered(budget_bytes: int) -> bool:
    """Also of what billing and earlier runs have left of a budget."""
    return budget_bytes > UNMETERED_BYTES // 4


class LinkPlan(Struct, frozen=True):
    round_trip_s: float
    packet_overhead_bytes: int
    patience_s: float  # how long a peer that owes an answer may send nothing before it counts as unreachable
    congestion: Literal["cubic", "bbr", "reno"] = "cubic"
    billing: Literal["sent", "both"] = "sent"
    overlay_bytes: int = 0  # allowed for what the overlay itself sends at each site
    offline: float | UnsetType = UNSET  # the share of the time for the mean site, if the fleet file states one


class TrainingPlan(Struct, frozen=True):
    """With `steps`, each batch is one update of the weights. With `updates`, each site chooses how many batches go
    into each. With neither, as in a plan of version 1, sites train flat out until the cutoff.
    """

    steps: int | None
    batch_size: int
    checkpoint_every_s: float
    updates: int | None = None
    metric: Metric | None = None  # the headline score, if the fleet file names one
    least_rows: int = 1
    loss: Kind | None = None  # as the fleet file states it. See also `Form.predicts`
    standardize: bool = True
    keep_outliers: tuple[str, ...] = ()  # sites that train however far their readings are out of range
    withhold: Withhold | UnsetType = UNSET  # by default groups where a site has enough of them, and else blocks
    personalise: bool | UnsetType = UNSET

    @property
    def is_skipped(self) -> bool:
        """The run goes straight from its parent to the passes. Contributions are empty, and only record the sites."""
        return self.steps == 0

    def checks_readings_of(self, site: str) -> bool:
        return self.standardize and site not in self.keep_outliers

    def hides(self, rows: int) -> bool:
        """Whether so many rows are enough to hide one. A site with fewer sends nothing that is computed from them."""
        return rows >= self.least_rows

    @property
    def too_few_rows(self) -> str:
        return (
            f"it has fewer than {self.least_rows} rows, so peers could read one from what it sent (training.least_rows)"
        )


class MergePlan(Struct, frozen=True):
    bits: float | None  # of a contribution, for each value; None is lossless, and with 0 it is empty
    pieces: int  # the model is cut into this many; a multiple of the smallest cell's size
    contribution_bytes: int
    total_bytes: int  # the expected size of the finished sum on the wire
    batch_bytes: int  # the most that one pull asks for, unless a single piece is larger
    store_s: float  # how long storing takes without faults
    grace_s: float  # how long a site may be silent after the cutoff before it can be excluded
    store_deadline_s: float  # how long a site that is not silent may take to store
    linger_s: float  # how long a finished site stays for latecomers
    stays_until_told: bool = False  # and after that, until all of its neighbours know the result
    own_fault_deadline_s: float | None = None  # the storing deadline of a site that has only itself to blame


class AlignSchedule(Struct, frozen=True):
    sums: AlignPlan
    allowance_bytes: int  # for passes and hand-overs, with some to spare
    pass_bytes: int  # what one pass should cost a site
    duration_s: float  # the most time that the plan gives to aligning and the seal
    expected_s: float  # how long they should take
    pass_s: float  # and one pass of a turn
    closing_pass_s: float  # one of all sites
    handover_s: float
    seal_s: float
    gradient_s: float  # the processor time that a site may spend on its gradient in one pass
    visits: VisitPlan | UnsetType = UNSET  # whole passes, in place of turns

    def passes(self, cells: int) -> int:
        """Of every kind, in the whole fleet."""
        return self.sums.passes(cells) + (self.visits.laps * cells if self.visits else 0)


class BudgetPlan(Struct, frozen=True):
    """Amounts held back from the top of each site's budget, and the steps in which the rest is released."""

    margin_bytes: int  # never spent on purpose: covers what a kernel or a lost incarnation sends unrecorded
    last_reserve_bytes: int  # below the margin: only for votes, notices and downloading the result
    merge_bytes: int  # below that: the merge's fault-free cost plus slack, out of reach until the cutoff
    observer_bytes: int  # the most that a site sends the observer before it holds the final model
    tranche_bytes: int
    align_bytes: int = 0  # out of gossip's reach too; aligning also gets what the commit leaves of its slack
    seal_bytes: int = 0  # below the last reserve, and out of aligning's reach
    wipes_bytes: int | UnsetType = UNSET  # above the margin: for starts and runs of `doctor` that no disk remembers
    usual_bytes: int | UnsetType = UNSET  # the budget that the plan is made for, if some sites have less
    released_bytes: int | UnsetType = UNSET  # of the seal's, for aligning once it has begun. No plan counts on it

    @property
    def untouched_bytes(self) -> int:
        """The top of the budget, which nothing is charged to."""
        return self.margin_bytes + (self.wipes_bytes or 0)

    @property
    def essential_bytes(self) -> int:
        """What even the poorest site must hold back, to be in the average and to get the result."""
        return self.untouched_bytes + self.last_reserve_bytes + self.merge_bytes

    def share(self, budget_bytes: int) -> float:
        """Of all else, that a site with this budget takes on."""
        if not self.usual_bytes or budget_bytes >= self.usual_bytes:
            return 1.0
        return (budget_bytes - self.essential_bytes) / (self.usual_bytes - self.essential_bytes)

    def scaled(self, budget_bytes: int) -> "BudgetPlan":
        """For a site with this budget."""
        names = "observer_bytes", "align_bytes", "seal_bytes", "released_bytes"
        own = replace(
            self, **{name: int(max(0, self.share(budget_bytes)) * (getattr(self, name) or 0)) for name in names}
        )
        return replace(own, observer_bytes=max(own.observer_bytes, min(self.observer_bytes, LEAST_OBSERVER_BYTES)))


class Plan(Struct, frozen=True, eq=False):
    name: str
    seed: int
    start_unix_s: float
    cutoff_s: float  # from the start, like `duration_s`
    duration_s: float
    sites: tuple[SitePlan, ...]
    cells: tuple[tuple[int, ...], ...]  # site indexes, in the order of `skerry.fleet.cells.deal`
    layout: Layout
    initial_digest: str  # of the weights that every site starts from
    parent: str | None  # the run that those weights came from
    link: LinkPlan
    training: TrainingPlan
    gossip: GossipPlan
    merge: MergePlan
    budget: BudgetPlan
    align: AlignSchedule | None = None  # None makes the average the final model
    version: int = PLAN_VERSION
    learning: LearningSettings = DEFAULT_LEARNING
    stored: str = ""  # an earlier version's own text: see `formats.migration`
    associates: tuple[SitePlan, ...] | UnsetType = UNSET  # sites that are in no cell: see `fleet.associates`
    admitted: tuple[SitePlan, ...] | UnsetType = UNSET  # more of those, as far as a bundle knows them

    def __eq__(self, other: object) -> bool:
        """Admitting a site changes neither the plan nor its digest."""
        return isinstance(other, Plan) and astuple(self)[:-1] == astuple(other)[:-1]

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash((self.name, self.start_unix_s))

    @property
    def everyone(self) -> tuple[SitePlan, ...]:
        return (*self.sites, *(self.associates or ()), *(self.admitted or ()))

    def site(self, index: int) -> SitePlan:
        return self.sites[index] if index < len(self.sites) else self.everyone[index]

    @property
    def kind(self) -> Predicts | None:
        """What the model predicts, if the plan says."""
        planned = self.layout.form.predicts if self.layout.form else None
        return self.training.loss or (None if planned == "open" else planned)

    @property
    def may_miss(self) -> float:
        return self.layout.form.may_miss if self.layout.form else MAY_MISS

    def observer_bytes(self, site: int) -> int:
        return self.budget.scaled(self.site(site).budget_bytes).observer_bytes

    @property
    def digest(self) -> str:
        return blake3(self.stored.encode() or json.encode(replace(self, admitted=UNSET))).hexdigest()
