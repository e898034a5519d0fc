"""A site's account of where it stands."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.align import AlignStatus
from skerry.formats.current import Current
from skerry.formats.plan import Plan
from skerry.formats.scorecard import WithheldScores
from skerry.formats.site_model import SiteModel

Phase = Literal[
    "catching_up", "waiting_for_start", "training", "waiting_for_model", "storing", "summing", "spreading", "aligning",
    "sealing", "finished",
]  # fmt: skip
Outcome = Literal["unknown", "contributed", "excluded", "received"]  # the last is an associate's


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
    outcome: Outcome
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
    current: Current | None = None  # the newest model of the passes that it has scored, until it has the final one
    current_bytes: int = 0  # of the observer's, what `fetch --current` has taken
    task: str = ""  # the digest of the version in its bundle; empty if those files were altered
    delivered: tuple[str, ...] = ()  # the associates that have told it that they have the result
    run_task: str = ""  # that of the newest version that it has heard of
    is_paused: bool = False
    paused_s: float = 0.0  # in all. The run's clock leaves it out
    extended_s: float = 0.0  # by which `skerry extend` has moved the deadline


def as_ordered(plan: Plan, sites: Iterable[SiteStatus]) -> Plan:
    """For showing times: the plan, with its start, cutoff and deadline moved by the orders that these sites have."""
    cutoff_s, paused_s, extended_s = plan.cutoff_s, 0.0, 0.0
    for site in sites:
        cutoff_s = min(cutoff_s, plan.cutoff_s if site.ordered_cutoff_s is None else site.ordered_cutoff_s)
        paused_s, extended_s = max(paused_s, site.paused_s), max(extended_s, site.extended_s)
    duration_s = plan.duration_s - (plan.cutoff_s - cutoff_s) + extended_s
    return replace(plan, start_unix_s=plan.start_unix_s + paused_s, cutoff_s=cutoff_s, duration_s=duration_s)
