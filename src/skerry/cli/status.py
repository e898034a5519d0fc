"""`skerry status`"""

import time
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.output import print_json, print_table
from skerry.daemon.inspection import STATUS
from skerry.daemon.snapshot import Snapshot
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_bytes, format_duration, format_time, list_names
from skerry.formats.plan import OBSERVER, Plan
from skerry.formats.score import describe_scores
from skerry.formats.status import SiteStatus, as_ordered
from skerry.ops.overview import Need, Overview, Trend, is_overdue, needs, overview_of, own_snapshot, problems
from skerry.verify.wording import NO_GAIN, Row, describe_losses, grouped, seal_rows

MOST_ROWS = 20
MOST_WAITERS = 2


@click.command("status")
@bundle_argument
@click.option("--all", "every_site", is_flag=True, help="With the observer's bundle: list every site.")
@json_option
def command(bundle_path: Path, every_site: bool, as_json: bool) -> None:
    """Show a site's phase, progress and budget, and what it is waiting for.

    With the observer's bundle, ask every site and show the whole fleet. That costs each site a few kB.
    """
    bundle = Bundle.open(bundle_path)
    if bundle.index == OBSERVER:
        _show_fleet(bundle, every_site, as_json)
    else:
        _show_site(bundle, as_json)


def _show_site(bundle: Bundle, as_json: bool) -> None:
    plan, snapshot = bundle.plan, own_snapshot(bundle)
    if as_json:
        head = {"run": plan.name, "site": bundle.name, "phase": "not_started", "running": False}
        if snapshot:
            fields = msgspec.structs.asdict(snapshot)
            head |= fields | msgspec.structs.asdict(snapshot.site) | {"overdue": is_overdue(plan, snapshot)}
        print_json(head)
    elif snapshot:
        print_table(_site_rows(plan, snapshot))
    else:
        click.echo(f'{bundle.name} has not started the run "{plan.name}", set for {format_time(plan.start_unix_s)}.')


def _site_rows(plan: Plan, snapshot: Snapshot) -> Iterator[Row]:
    site, trainer, plan = snapshot.site, snapshot.trainer, as_ordered(plan, [snapshot.site])
    yield "Site", f'{site.site}, in the run "{plan.name}"'
    if snapshot.running:
        yield "Node", f"running as process {snapshot.pid}"
    else:
        yield "Node", f"not running; this is how it stood {format_duration(time.time() - snapshot.time)} ago"
    yield "Phase", _words(site.phase)
    if site.phase != "finished":
        yield "Clock", _timeline(plan, site.elapsed_s, is_overdue(plan, snapshot))
    if site.ordered_cutoff_s is not None:
        yield "Order", f"to end training at {format_duration(site.ordered_cutoff_s)}"
    steps = f"{trainer.steps:,}" + (f" of {plan.training.steps:,}" if plan.training.steps else "")
    learning = f"loss {_figure(trainer.loss)}, drift {_figure(trainer.drift)}, {trainer.exchanges:,} exchanges"
    yield "Training", f"{_words(trainer.state)}, {steps} steps, {learning}"
    yield from (("Files", note) for note in trainer.data_notes)
    purposes = ", ".join(f"{name} {format_bytes(sent)}" for name, sent in site.bytes_by_purpose.items() if sent)
    yield (
        "Budget",
        f"{format_bytes(site.bytes_spent)} of {format_bytes(site.budget_bytes)} spent ({purposes or 'idle'})",
    )
    yield from _aligning_rows(plan, site, site.phase == "aligning")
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


def _show_fleet(bundle: Bundle, every_site: bool, as_json: bool) -> None:
    from skerry.ops.observer import inspect_fleet  # a site's own status needs no network code

    fleet = overview_of(bundle.plan, *inspect_fleet(bundle, STATUS))
    if as_json:
        print_json(fleet)
        return
    print_table(_fleet_rows(bundle.plan, fleet, None if every_site else MOST_ROWS))
    if fleet.trend:
        click.echo()
        name = next((each.trainer.metric.name for each in fleet.sites.values() if each.trainer.metric), "score")
        header = (
            "Up to",
            "Median loss",
            "Worst loss",
            "Median drift",
            "Worst drift",
            f"Median {name.replace('_', ' ')}",
        )
        print_table(map(_trend_line, fleet.trend), header)
    if fleet.sites and (every_site or len(bundle.plan.sites) <= MOST_ROWS):
        click.echo()
        print_table(map(_site_line, fleet.sites.values()), header=("Site", "Phase", "Steps", "Loss", "Drift", "Spent"))


def _fleet_rows(plan: Plan, fleet: Overview, most: int | None) -> Iterator[Row]:
    yield "Run", f"{plan.name}: {len(fleet.sites)} of {len(plan.sites)} sites answered"
    sites = [snapshot.site for snapshot in fleet.sites.values()]
    if fleet.elapsed_s is not None:
        yield "Phases", ", ".join(f"{count} {_words(phase)}" for phase, count in fleet.phases.items())
        if set(fleet.phases) != {"finished"}:
            yield "Clock", _timeline(as_ordered(plan, sites), fleet.elapsed_s, fleet.overdue)
            if ordered := sum(site.ordered_cutoff_s is not None for site in sites):
                yield "Order", f"to finish early has reached {ordered} of the {len(sites)} sites that answered"
        yield from _aligning_rows(plan, fleet, "aligning" in fleet.phases)
        top = max(sites, key=lambda s: s.bytes_spent / s.budget_bytes)
        yield (
            "Budget",
            f"{top.site} has spent most: {format_bytes(top.bytes_spent)} of {format_bytes(top.budget_bytes)}",
        )
        if set(fleet.phases) != {"finished"}:
            watched_bytes = max(
                s.site.bytes_by_purpose.get("observer", 0) for s in fleet.sites.values() if not s.site.model_digest
            )
            allowed = format_bytes(plan.budget.observer_bytes)
            yield "Watching", f"has cost a site up to {format_bytes(watched_bytes)} of the {allowed} that it may"
    for need in fleet.waiting[:most]:
        yield "Waiting", f"{_describe(need)} (at {list_names(need.waiting_at, most and MOST_WAITERS)})"
    troubles = ((name, problem) for name, found in fleet.problems.items() for problem in found)
    kept = ((name, each.site.site_model.words) for name, each in fleet.sites.items() if each.site.site_model)
    yield from grouped("Site model", kept, most)
    yield from grouped("Excluded", fleet.excluded.items(), most)
    yield from grouped("Problem", troubles, most)
    yield from grouped("Suspect", ((each.site, each.reason) for each in fleet.suspects), most)
    notes = ((name, note) for name, snapshot in fleet.sites.items() for note in snapshot.trainer.data_notes)
    yield from grouped("Files", notes, most)
    yield from grouped("No answer", fleet.unreachable.items(), most)


def _aligning_rows(plan: Plan, seen: SiteStatus | Overview, is_aligning: bool) -> Iterator[Row]:
    if plan.align and (report := seen.align):
        whole = f"about {report.turns:,}" if plan.align.visits else f"up to {plan.align.passes(len(plan.cells)):,}"
        made = f"{report.passes:,}" if plan.align.visits and not report.cells else f"{report.passes:,} of {whole}"
        yield "Aligning", f"{made} passes; {describe_losses(report)}"
        if report.cells and is_aligning:
            names = [plan.sites[site].name for cell in report.cells for site in plan.cells[cell]]
            whose = "all sites" if len(names) == len(plan.sites) else list_names(names, MOST_WAITERS)
            yield (
                "Turn",
                f"{report.turn + 1} of {report.turns}, by {whose}; about {format_duration(report.left_s)} left",
            )
    if seen.no_gain:
        yield "Final model", f"is the average: {NO_GAIN}"
    yield from seal_rows(seen.withheld, seen.cut_short)


def _trend_line(trend: Trend) -> list[str]:
    figures = trend.median_loss, trend.worst_loss, trend.median_drift, trend.worst_drift, trend.median_score
    return [format_duration(trend.elapsed_s), *map(_figure, figures)]


def _site_line(snapshot: Snapshot) -> list[object]:
    site, trainer = snapshot.site, snapshot.trainer
    spent = f"{format_bytes(site.bytes_spent)} ({site.bytes_spent / site.budget_bytes:.0%})"
    return [site.site, _words(site.phase), trainer.steps, _figure(trainer.loss), _figure(trainer.drift), spent]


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


def _words(state: str) -> str:
    return state.replace("_", " ")


def _figure(value: float | None) -> str:
    return "-" if value is None else f"{value:.3g}"
