"""Where a site or a fleet stands, in the words that `status` and `watch` share."""

import time
from collections import defaultdict
from collections.abc import Iterator

from skerry.daemon.snapshot import Snapshot
from skerry.fleet.units import format_bytes, format_duration, list_names
from skerry.formats.plan import Plan, is_unmetered
from skerry.formats.score import BREACH, describe_scores
from skerry.formats.status import SiteStatus, as_ordered
from skerry.ops.overview import Need, Overview, is_overdue, needs, problems
from skerry.ops.progress import MOST_RECALLS, so_far, so_far_rows
from skerry.verify.wording import NO_GAIN, PARENT_WON, Row, describe_idle, describe_losses, grouped, seal_rows

MOST_ROWS = 20
MOST_WAITERS = 2
STALE_S = 20.0  # a node writes its status every few seconds


def site_rows(plan: Plan, snapshot: Snapshot) -> Iterator[Row]:
    site, trainer, plan = snapshot.site, snapshot.trainer, as_ordered(plan, [snapshot.site])
    yield "Site", f'{site.site}, in the run "{plan.name}"'
    if snapshot.running and (age_s := time.time() - snapshot.time) > STALE_S:
        stood = f"this is how it stood {format_duration(age_s)} ago: its own disk may be full, or it may hang"
        yield "Node", f"running as process {snapshot.pid}, but {stood}"
    elif snapshot.running:
        yield "Node", f"running as process {snapshot.pid}"
    else:
        yield "Node", f"not running; this is how it stood {format_duration(time.time() - snapshot.time)} ago"
    yield "Phase", words(site.phase)
    if site.phase != "finished":
        yield "Clock", "PAUSED at " * site.is_paused + _timeline(plan, site.elapsed_s, is_overdue(plan, snapshot))
    if site.ordered_cutoff_s is not None:
        yield "Order", f"to end training at {format_duration(site.ordered_cutoff_s)}"
    steps = f"{trainer.steps:,}" + (f" of {plan.training.steps:,}" if plan.training.steps else "")
    learning = f"loss {figure(trainer.loss)}, drift {figure(trainer.drift)}, {trainer.exchanges:,} exchanges"
    if role := next((each.role for each in plan.everyone if each.name == site.site), None):
        yield "Role", role
    else:
        yield "Training", f"{words(trainer.state)}, {steps} steps, {learning}"
    yield from (("Files", note) for note in trainer.data_notes)
    purposes = ", ".join(f"{name} {format_bytes(sent)}" for name, sent in site.bytes_by_purpose.items() if sent)
    cap = "without a cap" if is_unmetered(site.budget_bytes) else f"of {format_bytes(site.budget_bytes)} spent"
    yield "Budget", f"{format_bytes(site.bytes_spent)} {cap} ({purposes or 'idle'})"
    yield from _aligning_rows(plan, site, site.phase == "aligning")
    if own_rows := so_far(plan, [(site.site, site.current)]):
        yield from so_far_rows(own_rows)
    if site.elapsed_s >= plan.cutoff_s:
        saved = "contribution saved; " if site.saved else ""
        held = "" if site.average_digest else f"{site.pieces_held} of the {site.pieces} pieces of "
        yield "Merge", f"{saved}holds {held}the average"
        yield "Outcome", site.outcome + (f": {site.reason}" if site.reason else "")
    if site.model_digest:
        yield "Model", site.model_digest
    if scores := describe_scores(snapshot.score or {}, plan.training.metric):
        yield "Score", f"{scores} on this site's held-out rows"
    elif trainer.metric and trainer.score is not None:
        points = [point.score for point in snapshot.history if point.score is not None]
        earlier = points[: -1 : max(1, len(points) // 4)]
        over_time = " → ".join(map(trainer.metric.format, [*earlier, trainer.score]))
        yield "Score", f"{trainer.metric.words} {over_time} of this site's own model"
    if share := (snapshot.score or {}).get(BREACH):
        yield "Problem", f"project(model) would move a tensor of the final model by {share:.1%} of its norm"
    if own := site.site_model:
        yield "Site model", "; ".join(filter(None, (own.words, own.figures)))
    elif plan.training.personalise and site.model_digest:
        yield "Site model", "not made yet" + ("" if snapshot.running else "; run the node again")
    yield from (("Waiting", _describe(need)) for need in needs([snapshot]))
    if site.unreachable:
        yield "Unreachable", list_names(site.unreachable)
    yield from (("Problem", problem) for problem in problems(snapshot))
    if trainer.suspicion:
        yield "Suspect", trainer.suspicion


def fleet_rows(plan: Plan, fleet: Overview, most: int | None) -> Iterator[Row]:
    yield "Run", f"{plan.name}: {len(fleet.sites)} of {len(plan.sites)} sites answered"
    for role, label in ("receives", "Receiving"), ("relays", "Relaying"):
        by_phase = defaultdict[str, list[str]](list)
        for site in (each for each in plan.everyone if each.role == role and each.name in fleet.associates):
            by_phase[fleet.associates[site.name]].append(site.name)
        if by_phase:
            yield label, "; ".join(f"{list_names(names)}: {words(phase)}" for phase, names in by_phase.items())
    sites = [snapshot.site for snapshot in fleet.sites.values()]
    if fleet.elapsed_s is not None:
        yield "Phases", ", ".join(f"{count} {words(phase)}" for phase, count in fleet.phases.items())
        if set(fleet.phases) != {"finished"}:
            paused = "PAUSED at " * any(site.is_paused for site in sites)
            yield "Clock", paused + _timeline(as_ordered(plan, sites), fleet.elapsed_s, fleet.overdue)
            if ordered := sum(site.ordered_cutoff_s is not None for site in sites):
                yield "Order", f"to finish early has reached {ordered} of the {len(sites)} sites that answered"
        yield from _aligning_rows(plan, fleet, "aligning" in fleet.phases)
        yield from so_far_rows(fleet.so_far, most and MOST_RECALLS) if fleet.so_far else ()
        top = max(sites, key=lambda s: s.bytes_spent / s.budget_bytes)
        yield (
            "Budget",
            f"{top.site} has spent most: {format_bytes(top.bytes_spent)} of {format_bytes(top.budget_bytes)}",
        )
        if set(fleet.phases) != {"finished"}:
            costs = (
                (site.bytes_by_purpose.get("observer", 0), plan.budget.scaled(site.budget_bytes).observer_bytes)
                for site in sites
                if not site.model_digest
            )
            watched_bytes, allowed_bytes = max(costs, key=lambda cost: cost[0] / max(1, cost[1]))
            allowed = format_bytes(allowed_bytes)
            yield "Watching", f"has cost a site up to {format_bytes(watched_bytes)} of the {allowed} that it may"
    for need in fleet.waiting[:most]:
        yield "Waiting", f"{_describe(need)} (at {list_names(need.waiting_at, most and MOST_WAITERS)})"
    troubles = ((name, problem) for name, found in fleet.problems.items() for problem in found)
    due = [site for site in sites if plan.training.personalise and site.model_digest]
    kept = ((site.site, site.site_model.words if site.site_model else "not made yet") for site in due)
    yield from grouped("Site model", kept, most)
    yield from grouped("Excluded", fleet.excluded.items(), most)
    yield from grouped("Problem", troubles, most)
    yield from grouped("Suspect", ((each.site, each.reason) for each in fleet.suspects), most)
    notes = ((name, note) for name, snapshot in fleet.sites.items() for note in snapshot.trainer.data_notes)
    yield from grouped("Files", notes, most)
    yield from grouped("No answer", fleet.unreachable.items(), most)


def _aligning_rows(plan: Plan, seen: SiteStatus | Overview, is_aligning: bool) -> Iterator[Row]:
    if plan.align and (report := seen.align):
        most = plan.align.passes(len(plan.cells)) + report.more_passes
        whole = f"about {report.turns:,}" if plan.align.visits else f"up to {most:,}"
        made = f"{report.passes:,}" if plan.align.visits and not report.cells else f"{report.passes:,} of {whole}"
        yield "Aligning", f"{made} passes; {describe_losses(report)}"
        if report.is_idle:
            yield "Problem", describe_idle(is_over=not is_aligning)
        if report.retreats:
            yield (
                "Retreats",
                f"{report.retreats}: the passes did harm or no good, and began again from the average at a lower rate",
            )
        if report.cells and is_aligning:
            names = [plan.sites[site].name for cell in report.cells for site in plan.cells[cell]]
            whose = "all sites" if len(names) == len(plan.sites) else list_names(names, MOST_WAITERS)
            yield (
                "Turn",
                f"{report.turn + 1} of {report.turns}, by {whose}; about {format_duration(report.left_s)} left",
            )
    if seen.no_gain:
        yield "Final model", f"is the average: {NO_GAIN}"
    if seen.keeps_parent:
        yield "Final model", f"is the parent: {PARENT_WON}"
    yield from seal_rows(seen.withheld, seen.cut_short)


def _timeline(plan: Plan, elapsed_s: float, overdue: bool) -> str:
    if elapsed_s < 0:
        return f"starts in {format_duration(-elapsed_s)}"
    if overdue:
        return f"OVERDUE by {format_duration(max(0, elapsed_s - plan.duration_s))}; the merge keeps trying"
    to_cutoff_s = plan.cutoff_s - elapsed_s
    cutoff = f"cutoff in {format_duration(to_cutoff_s)}" if to_cutoff_s > 0 else "past the cutoff"
    return f"{format_duration(elapsed_s)} of {format_duration(plan.duration_s)}; {cutoff}"


def _describe(need: Need) -> str:
    return f"for {need.what}" + (f"; held up by {list_names(need.sites, None)}" if need.sites else "")


def words(state: str) -> str:
    return state.replace("_", " ")


def figure(value: float | None) -> str:
    return "-" if value is None else f"{value:.3g}"
