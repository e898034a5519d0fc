"""Passes that were made come before the seal's judges, and aligning that stands still says why. No reason excuses."""

from collections.abc import Callable

from simulator.broken import require
from simulator.fleet import Fleet
from skerry.daemon.site import Site

STILL_PATIENCES, STILL_STEPS = 16, 8  # a step is a visit, or a pass and a hand-over
STILL_GROWTH = 1.3


def check_passes_were_judged(fleet: Fleet) -> None:
    """The pass that is under way when an order comes may be lost with its cell's power."""
    made = fleet.annals.most_passes
    require(fleet.annals.was_judged or made <= 1, f"ending: {made} passes, and none was judged")


def watch_standstills(fleet: Fleet, report: Callable[[str], None]) -> None:
    """From now until the seal. Calls that lead nowhere are no progress, however busy they keep the fleet."""
    if not (align := fleet.plan.align):
        return
    step_s = align.visits.visit_s if align.visits else align.pass_s + align.handover_s
    least_s = STILL_PATIENCES * fleet.plan.link.patience_s + STILL_STEPS * step_s

    def look(gap_s: float, before: object, mute_looks: int) -> None:
        running = [each.incarnation for each in fleet.running() if each.incarnation]
        running = [each for each in running if not each.process.paused]
        seen = len(fleet.annals.states), len(fleet.annals.corrections), [(e, len(e.learner.heard)) for e in running]
        statuses = [each.ask(Site.status) for each in running] if seen == before else []
        is_mute = any(each.phase == "aligning" for each in statuses) and not any(each.waiting for each in statuses)
        if is_mute and mute_looks:
            return report(f"waits: aligning stands still at {fleet.now_s:.0f} s, and no site names a wait")
        if not fleet.finals:
            gap_s = STILL_GROWTH * gap_s if seen == before else least_s
            fleet.timeline.after(gap_s, look, gap_s, seen, is_mute)

    look(least_s, None, 0)
