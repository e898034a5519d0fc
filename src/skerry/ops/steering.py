"""Which order `pause`, `resume` and `extend` give, and when they refuse to. No I/O."""

from skerry.errors import BadInput
from skerry.fleet.units import format_bytes, format_duration
from skerry.formats.orders import Extend, Pause, Resume, Terms
from skerry.formats.plan import Plan
from skerry.ops.orders import Survey


def pause(plan: Plan, fleet: Survey) -> Pause:
    """It leaves the order time to spread."""
    _check_live(fleet)
    check_started(fleet)
    if fleet.terms.is_paused:
        return _last_pause(fleet)
    return Pause(1 + _last_pause(fleet).number if fleet.terms.pauses else 0, _soon_s(plan, fleet))


def resume(plan: Plan, fleet: Survey) -> Resume:
    if fleet.terms.is_paused and fleet.phases != {"finished"}:
        return Resume(_last_pause(fleet), _soon_s(plan, fleet))
    _check_live(fleet)
    if not fleet.terms.pauses:
        raise BadInput("the run is not paused")
    return max((deed for deed in fleet.deeds if isinstance(deed, Resume)), key=lambda deed: deed.pause.number)


def extend(plan: Plan, by_s: float | None, budget_bytes: int | None, fleet: Survey) -> Extend:
    """Both amounts say where the run is to stand against its plan, so giving them twice changes nothing."""
    _check_live(fleet)
    if "sealing" in fleet.phases or any(reply.quick for reply in fleet.replies.values()):
        raise BadInput("the passes have ended, so more time or bytes would buy nothing. Start a run from its model")
    terms = fleet.terms
    if by_s and by_s < terms.by_s:
        raise BadInput(
            f"--by counts from the plan's deadline, which has already been moved by {format_duration(terms.by_s)}. "
            f"For {format_duration(by_s)} more, give --by '{(terms.by_s + by_s) / 60:g} min'"
        )
    if by_s and (late_s := fleet.elapsed_s - deadline_s(plan, fleet) - by_s) > 0:
        raise BadInput(f"--by: the new deadline would lie {format_duration(late_s)} in the past")
    if budget_bytes and budget_bytes != terms.budget_bytes:
        _check_budget(plan, terms, budget_bytes, fleet)
    return Extend(by_s or terms.by_s, budget_bytes or terms.budget_bytes)


def deadline_s(plan: Plan, fleet: Survey) -> float:
    """Before any extension. An order to finish has moved it along with the cutoff."""
    return plan.duration_s - plan.cutoff_s + fleet.cutoff_s


def _check_budget(plan: Plan, terms: Terms, budget_bytes: int, fleet: Survey) -> None:
    if budget_bytes > (least_bytes := min(map(terms.billed_bytes, plan.everyone))):
        return
    site, reply = max(fleet.replies.items(), key=lambda each: each[1].spent_bytes)
    spent = f"{plan.site(site).name} has spent {format_bytes(reply.spent_bytes)}, and "
    raise BadInput(
        f"--budget is a site's new total, and {format_bytes(budget_bytes)} would raise nobody's: "
        f"{spent * (reply.spent_bytes > budget_bytes)}every site has {format_bytes(least_bytes)} or more already"
    )


def check_started(fleet: Survey) -> None:
    if fleet.since_start_s < 0:
        raise BadInput(f"the run starts in {format_duration(-fleet.since_start_s)}; to call it off, stop the nodes")


def _check_live(fleet: Survey) -> None:
    if "finished" in fleet.phases:
        raise BadInput("the run has finished. Next: skerry fetch")


def _last_pause(fleet: Survey) -> Pause:
    pauses = (deed.pause if isinstance(deed, Resume) else deed for deed in fleet.deeds)
    return max((deed for deed in pauses if isinstance(deed, Pause)), key=lambda deed: (deed.number, -deed.at_s))


def _soon_s(plan: Plan, fleet: Survey) -> float:
    fleet.check_timed()
    return max(0.0, fleet.since_start_s) + plan.link.patience_s
