"""`skerry plan`: what a run will cost and survive, before any byte is spent."""

import dataclasses
import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

import click
import msgspec

from skerry.cli.importing import import_torch
from skerry.cli.options import budget_option, fleet_argument, json_option
from skerry.cli.output import console, print_json, print_table
from skerry.fleet.cells import KEEPERS
from skerry.fleet.config import Fleet, load_fleet, with_budget
from skerry.fleet.units import Budget, Price, format_bytes, format_duration, list_names
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan
from skerry.planning.compute import EPOCHS
from skerry.planning.forecast import Forecast, billed_budget_bytes, fleets_bill, forecast, sites_bills
from skerry.planning.planner import make_plan
from skerry.planning.serving import role_notes


@click.command()
@fleet_argument
@click.option("--sites", type=int, help="Plan for this many sites.")
@budget_option
@json_option
def command(fleet_path: Path, sites: int | None, budget: Budget | None, as_json: bool) -> None:
    """Show bytes by purpose, the timeline, the precision and the failures survived."""
    fleet = load_fleet(fleet_path, sites=sites)
    if budget is not None:
        fleet = with_budget(fleet, budget)
    import_torch()  # which is slow, so the file is checked first
    from skerry.tasks.model import describe_run
    from skerry.validation.checks import check_fleets_cuts

    plan = make_plan(fleet, *describe_run(fleet))
    check_fleets_cuts(fleet)
    expected = forecast(plan)
    if as_json:
        print_json(_summary(plan, expected, fleet.prices))
        return
    cells = f"{len(plan.cells)} cells" if len(plan.cells) > 1 else "one cell"
    console().print(
        f"{plan.name}: {len(plan.sites):,} sites in {cells}. The model has {plan.layout.size:,} values:"
        f" M = {format_bytes(expected.model_bytes)}, sent in T = {format_duration(expected.model_time_s)}.\n"
    )
    print_table(_bytes_rows(plan, expected), header=("Bytes for each site", "Sent", "Received", "Sent, in M"))
    console().print()
    print_table(_facts(plan, expected, fleet.prices))
    if any(site.price != fleet.link.price for site in fleet.everyone):
        console().print()
        print_table(_bill_rows(plan, expected, fleet.prices), header=("Each site's bill", "About", "At most"))
    for note in _notes(fleet, plan, expected):
        console().print(f"\n{note}")


def _bill_rows(plan: Plan, expected: Forecast, prices: Mapping[str, Price]) -> list[tuple[str, ...]]:
    """Sites whose bills are alike share a row."""
    alike, bills = defaultdict[tuple[str, ...], list[str]](list), sites_bills(plan, expected, prices, plan.link.billing)
    for name in (site.name for site in plan.everyone):
        alike[tuple(_money(each, prices) for each in bills[name]) if name in bills else ("no price", "")].append(name)
    return [(list_names(names), *amounts) for amounts, names in alike.items()]


def _money(amount: float, prices: Mapping[str, Price]) -> str:
    return f"{amount:,.2f} {next(iter(prices.values())).currency}".strip()


def _summary(plan: Plan, expected: Forecast, prices: Mapping[str, Price]) -> dict[str, object]:
    bill = None
    if prices:
        keys, currency = ("expected", "at_most"), next(iter(prices.values())).currency
        ways = {way: dict(zip(keys, fleets_bill(plan, expected, prices, way), strict=True)) for way in ("sent", "both")}
        bills = sites_bills(plan, expected, prices, plan.link.billing)
        sites = {name: dict(zip(keys, each, strict=True)) for name, each in bills.items()}
        bill = {"currency": currency, **ways[plan.link.billing], **ways, "sites": sites}
    return {
        "run": plan.name,
        "sites": len(plan.sites),
        "roles": {site.name: site.role for site in plan.associates or ()},
        "cells": [len(cell) for cell in plan.cells],
        "predicts": plan.kind,
        "bits": plan.merge.bits,
        "cutoff_s": plan.cutoff_s,
        "duration_s": plan.duration_s,
        **dataclasses.asdict(expected),
        "budget_bytes": billed_budget_bytes(plan),
        "send_limit_bytes": expected.budget_bytes,
        "billing": plan.link.billing,
        "overlay_bytes": plan.link.overlay_bytes,
        "received_bytes": expected.sent_bytes,
        "merge_floor_T": expected.floor_s / expected.model_time_s,
        "merge_window_T": expected.window_s / expected.model_time_s,
        "commit_floor_T": expected.commit_floor_s / expected.model_time_s,
        "commit_window_T": expected.commit_window_s / expected.model_time_s,
        "bill": bill,
        **{
            part: msgspec.to_builtins(getattr(plan, part))
            for part in ("training", "gossip", "align", "merge", "budget")
        },
    }


def _bytes_rows(plan: Plan, expected: Forecast) -> list[tuple[str, ...]]:
    def row(label: str, amount_bytes: int, *, moves: bool = True) -> tuple[str, ...]:
        amount = format_bytes(amount_bytes)
        return label, amount, amount if moves else "", f"{amount_bytes / expected.model_bytes:.2f}"

    sendable_bytes = expected.budget_bytes + plan.link.overlay_bytes
    unmetered = {
        "  allowed for the overlay's own packets": plan.link.overlay_bytes,
        "  allowed for the bytes received": sendable_bytes * (plan.link.billing == "both"),
    }
    slack_bytes = expected.repair_bytes + expected.busiest_merge_bytes - expected.merge_bytes
    return [
        *(row(f"  {purpose}", amount_bytes) for purpose, amount_bytes in expected.bytes_by_purpose.items()),
        row(f"Expected, {expected.merge_share_of_bytes:.0%} of it in the merge", expected.sent_bytes),
        *([row("  of which gradients and changes", expected.useful_bytes)] if expected.useful_bytes else []),
        row("  held back for repairs and latecomers", slack_bytes, moves=False),
        row("  held back for restarts, the result and the observer", expected.reserve_bytes, moves=False),
        row("  left unspent", expected.unspent_bytes, moves=False),
        *(row(label, amount_bytes, moves=False) for label, amount_bytes in unmetered.items() if amount_bytes),
        row("Budget", billed_budget_bytes(plan), moves=False),
    ]


def _core(layout: Layout) -> str:
    if layout.untraced:
        return f"all {layout.trained:,} weights train, unscaled, since the model cannot be traced: {layout.untraced}"
    if cut := sum(tensor.core is not None for tensor in layout.tensors if tensor.trainable):
        return f"{layout.trained:,} of {layout.plain.trained:,} weights train; {cut} wide layers are narrowed"
    return f"the whole model: all {layout.trained:,} weights train"


def _predicts(plan: Plan) -> str:
    match plan.kind:
        case "classes":
            found = "classes: a label is a class's number, and the outputs are logits"
        case "flags":
            found = "flags: a label is 0 or 1, and each has a logit"
        case "quantities":
            found = "quantities: the outputs are meant to equal the targets"
        case "other":
            found = "something that only the task's loss and metrics judge"
        case None:
            found = "open, since no rows can be read here; `skerry doctor` shows what each site takes"
    return f"{found}. If that is wrong, state the task's CONTRACT"


def _busy(expected: Forecast) -> str:
    return (
        f"a site sends for {expected.link_share:.1%} of the merge, and takes gradients for at most"
        f" {expected.gradients_share:.1%}; it chooses its next rows in between"
    )


def _facts(plan: Plan, expected: Forecast, prices: Mapping[str, Price]) -> list[tuple[str, str]]:
    def span(duration_s: float) -> str:
        return f"{format_duration(duration_s)} ({duration_s / expected.model_time_s:.2f} T)"

    training = plan.training
    if training.is_skipped:
        steps, rows = "none: sites read their rows", "those that each site draws for the passes"
    elif training.steps:
        steps, rows = f"{training.steps:,} steps", f"{training.steps * training.batch_size:,} a site"
        rows += "; a site that has more trains on only some. Without `steps`, it sees them all"
    else:
        steps = f"{training.updates:,} updates" if training.updates else "flat out"
        rows = f"all of each site's, {EPOCHS} times or more if its machine has the time; `skerry doctor` says if it has"
    gossip = f"{plan.gossip.rounds:,} exchanges of {format_bytes(plan.gossip.round_bytes)} ({plan.gossip.method})"
    aligning, turns, gradient = "none", "", ""
    if align := plan.align:
        sums, cells = align.sums, len(plan.cells)
        aligning = f"up to {sums.passes(cells):,} passes of {format_bytes(align.pass_bytes)}"
        if visits := align.visits:
            aligning = f"about {align.passes(cells):,} whole passes of {format_bytes(visits.visit_bytes)}"
            turns = f"one cell makes each pass; a site works in {visits.laps:,}, on up to {visits.rows:,} rows each"
            turns += "; owners have standbys" if visits.is_standing else "; its members own the model in turn"
            turns += f"; {visits.shift_cells} or more cells rotate at a time" if visits.shift_cells else ""
        aligning += f", in about {span(align.expected_s)} and at most {span(align.duration_s)}"
        gradient = f"may take {align.gradient_s:.2g} s in each pass, or the merge is late; `skerry doctor` times one"
        if visits:
            gradient = (
                f"may take {align.gradient_s:.2g} s, so a slow machine takes fewer rows; `skerry doctor` times one"
            )
        elif sums.laps:
            width = "one cell" if sums.width == 1 else f"{sums.width} cells"
            turns = f"{sums.turns(cells):,} turns of {width} and {sums.turn_passes:,} passes"
            turns += f", then {sums.closing_passes:,} passes of all sites; a site works in {sums.site_passes:,}"
    commit = f"{span(expected.commit_window_s)}, with a floor of {span(expected.commit_floor_s)}"
    precision = "lossless" if plan.merge.bits is None else f"{plan.merge.bits:g} bits a value"
    contribution = f"{precision}, at most {format_bytes(plan.merge.contribution_bytes)}"
    until_told = ", and until its neighbours have the result" if plan.merge.stays_until_told else ""
    deadline, linger = format_duration(plan.duration_s), format_duration(plan.merge.linger_s)
    silence_s = max(plan.merge.grace_s, (align and align.visits and align.visits.absence_s) or 0)
    facts = [
        ("Training", f"{steps}, until the cutoff at {format_duration(plan.cutoff_s)}"),
        ("Rows", rows),
        ("Predicts", _predicts(plan)),
        ("Gossip", gossip if plan.gossip.rounds else "none"),
        ("Core", _core(plan.layout)),
        ("Contribution", "none, since the passes start from the parent" if training.is_skipped else contribution),
        ("Aligning", aligning),
        *([("Turns", turns)] if turns else []),
        *([("Gradient", gradient)] if gradient else []),
        ("Merge", f"about {span(expected.window_s)} without faults; the links' floor is {span(expected.floor_s)}"),
        *([("", f"the average comes first, in {commit}")] if plan.align else []),
        *([("Busy", _busy(expected))] if expected.useful_bytes else []),
        ("Exclusion", f"after {format_duration(silence_s)} of silence in the commit"),
        ("Deadline", f"{deadline}; a finished site stays {linger} for latecomers{until_told}"),
        ("Quorum", f"a majority of every cell: {expected.quorum} of {min(map(len, plan.cells))} in the smallest"),
        ("Survives", f"{expected.failures_survived} down in each cell; more only while no other member restarts"),
        ("", f"{expected.lost_disks_survived} in each cell back with a lost disk at once"),
        ("", f"the loss of any {KEEPERS} of a saved contribution's {KEEPERS + 1} holders"),
        ("Disk", f"{format_bytes(expected.disk_bytes)} a site, besides its data"),
        ("Memory", f"about {format_bytes(expected.memory_bytes)} a site, besides its data and a batch's activations"),
    ]
    if prices:
        for label, way, what in (("Bill", "sent", "the bytes that the fleet sends"), ("", "both", "both directions")):
            likely, most = (_money(amount, prices) for amount in fleets_bill(plan, expected, prices, way))
            facts.append((label, f"about {likely} for {what}, and at most {most}"))
    return facts


def _notes(fleet: Fleet, plan: Plan, expected: Forecast) -> list[str]:
    notes = []
    if fleet.prices and "billing" not in fleet.link.model_fields_set:
        notes.append('The budget counts bytes sent. If both directions are billed, set billing = "both" under [link].')
    if plan.link.packet_overhead_bytes and not fleet.states_overhead:
        notes.append(
            f"This allows {plan.link.packet_overhead_bytes} B a packet for a VPN."
            ' Set packet_overhead under [link] to what yours adds, or to "0 B" without one.'
        )
    if not plan.gossip.rounds and fleet.gossip.method != "none" and not plan.training.is_skipped:
        notes.append(
            "No gossip fits, so expect a poor model if the sites' data differ. Raise the budget or the duration."
        )
    elif fleet.gossip.budget is None and expected.unspent_bytes > expected.budget_bytes / 10:
        notes.append("The links, the duration and the steps leave no use for more of the budget.")
    if fleet.merge.align and not plan.align:
        notes.append("merge.align_time is 0, so the final model is the plain average of the sites' own.")
    return [*notes, *_uneven_notes(plan, expected), *role_notes(plan)]


def _uneven_notes(plan: Plan, expected: Forecast) -> Iterator[str]:
    if unmetered := [site.name for site in plan.everyone if site.is_unmetered]:
        share = (plan.align and plan.align.visits and plan.align.visits.hub_share) or 0
        work = f" They pass on {share:.0%} of the changes in whole passes." if share else ""
        yield f"These are unmetered, and are not in the bytes or the bill above: {list_names(unmetered)}.{work}"
    by_budget = sorted((site for site in plan.sites if not site.is_unmetered), key=lambda site: site.budget_bytes)
    if poor := [site.name for site in by_budget if site.budget_bytes < expected.budget_bytes]:
        yield (
            f"These have smaller budgets, so they take a smaller part in gossip and aligning, of as little as"
            f" {plan.budget.share(by_budget[0].budget_bytes):.0%}: {list_names(poor)}."
        )
    if (share := expected.budget_bytes / statistics.median(site.budget_bytes for site in by_budget)) < 1:
        yield (
            f"The plan is made for {share:.0%} of the median site's budget, since all sites follow one plan, and"
            f" {by_budget[0].name} has only {format_bytes(by_budget[0].billed_budget_bytes)}."
        )
    rates = {site.name: min(site.up_bytes_s, site.down_bytes_s) for site in plan.sites}
    slowest = min(rates, key=rates.__getitem__)
    if (share := rates[slowest] / statistics.median(rates.values())) < 1:
        yield f"T and the commit's times suit the slowest link: that of {slowest}, at {share:.0%} of the median site's."
