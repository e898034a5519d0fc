"""A site's account of where it stands."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.align import AlignStatus
from skerry.formats.plan import Plan
from skerry.formats.scorecard import WithheldScores
from skerry.formats.site_model import SiteModel

Phase = Literal[
    "catching_up", "waiting_for_start", "training", "storing", "summing", "spreading", "aligning", "sealing", "finished"
]


class Waiting(Struct, frozen=True):
    what: str  # such as "a quorum of its cell" or "the contribution of north-17"
    sites: tuple[str, ...]  # the unreachable sites that could supply it


class SiteStatus(Struct, frozen=True, kw_only=True):
    site: str
    phase: Phase
    elapsed_s: float  # on the run's clock
    clock_error_s: float  # how far this machine's clock is ahead of its cell's
    budget_bytes: int
    bytes_spent: int  # an upper bound over all of the site's incarnations, with what restarts forfeited
    bytes_by_purpose: dict[str, int]
    saved: bool
    outcome: Literal["unknown", "contributed", "excluded"]
    reason: str | None  # why it was excluded
    pieces_held: int  # of the finished sum
    pieces: int
    waiting: tuple[Waiting, ...]
    unreachable: tuple[str, ...]
    model_digest: str | None
    align: AlignStatus | None = None  # once aligning has begun
    ordered_cutoff_s: float | None = None  # if `skerry finish` has moved the cutoff
    average_digest: str | None = None  # once the site holds the average
    cut_short: str | None = None  # what ended aligning early
    withheld: WithheldScores | None = None  # the final manifest's
    no_gain: bool = False  # the seal kept the average, since no correction showed a gain
    keeps_parent: bool = False  # or the parent, since no model showed a gain over that
    site_model: SiteModel | None = None  # with `personalise`, once that has ended
    task: str = ""  # the digest of the version in its bundle; empty if those files were altered
    run_task: str = ""  # that of the newest version that it has heard of


def as_ordered(plan: Plan, sites: Iterable[SiteStatus]) -> Plan:
    """For showing times: the plan, with its cutoff and deadline moved by the earliest order that these sites have."""
    orders_s = [site.ordered_cutoff_s for site in sites if site.ordered_cutoff_s is not None]
    cutoff_s = min(orders_s, default=plan.cutoff_s)
    return replace(plan, cutoff_s=cutoff_s, duration_s=plan.duration_s - (plan.cutoff_s - cutoff_s))
