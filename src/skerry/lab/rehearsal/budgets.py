"""The same sample of a fleet rehearsed at several budgets, and a plot of what each one buys."""

import math
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import msgspec
from matplotlib.figure import Figure
from msgspec import Struct
from rich.console import Console

from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet, with_budget
from skerry.fleet.units import Budget
from skerry.formats.score import IN_POINTS, Metric, numbers, shown
from skerry.lab.rehearsal.capacity_check import fitting_duration_s
from skerry.lab.rehearsal.folder import RUNS_FOLDER, own_folder
from skerry.lab.rehearsal.rehearsal import Options, rehearse
from skerry.lab.rehearsal.survey import survey
from skerry.verify.promises import MOST_GAP
from skerry.verify.record import BASELINE_FILE, RECORD_VERSION, write_json

RESULT_FILE, PLOT_FILE = "budgets.json", "budgets.png"


class Trial(Struct, frozen=True):
    budget_bytes: int
    problem: str | None = None  # why it has no result
    max_bytes_sent: int | None = None
    bill: float | None = None  # for the whole fleet, if every site sent as much, and the fleet file names a price
    accuracy: float | None = None
    balanced_accuracy: float | None = None
    score: dict[str, float] = {}


class Centralized(Struct, frozen=True):
    accuracy: float | None = None
    balanced_accuracy: float | None = None
    score: dict[str, float] = {}
    metric: Metric | None = None


class Comparison(Struct, frozen=True):
    sites: int  # in the sample
    fleet_sites: int
    model_bytes: int
    currency: str | None
    baseline: Centralized
    trials: list[Trial]
    version: int = RECORD_VERSION


def compare_budgets(
    sample: Fleet, fleet_sites: int, budgets: Sequence[Budget], out: Path, duration_s: float | None, screen: Console
) -> Comparison:
    """Without a duration, each rehearsal is as short as this machine allows."""
    task, price = survey(sample), sample.link.price
    if price and sample.link.billing == "both":
        price = replace(price, per_byte=2 * price.per_byte)  # for each byte sent, one is received
    trials: list[Trial] = []
    baseline: bytes | None = None
    with own_folder(out, (RESULT_FILE, PLOT_FILE, RUNS_FOLDER), sample):
        for budget_bytes in sorted({budget.to_bytes(task.layout.model_bytes) for budget in budgets}):
            fleet, folder = with_budget(sample, Budget(budget_bytes)), out / RUNS_FOLDER / str(budget_bytes)
            try:
                task.plan(fleet)
            except BadInput as refusal:
                trials.append(Trial(budget_bytes, str(refusal).removeprefix(f"{fleet.path}: ")))
                continue
            duration_s = duration_s or min(fleet.run.duration_s, fitting_duration_s(fleet))
            options = Options(duration_s=duration_s, baseline=baseline is None, budget=Budget(budget_bytes))
            summary = rehearse(fleet, folder, options, screen)
            if not summary.finished:
                raise RunFailed(f"No site finished; see `skerry verify {folder}`.")
            baseline = baseline or (folder / BASELINE_FILE).read_bytes()
            (folder / BASELINE_FILE).write_bytes(baseline)
            problem = None if summary.succeeded else f"the rehearsal failed; see `skerry verify {folder}`"
            bill = price.per_byte * summary.max_bytes_sent * fleet_sites if price else None
            scores = summary.accuracy, summary.balanced_accuracy, numbers(summary.score)
            trials.append(Trial(budget_bytes, problem, summary.max_bytes_sent, bill, *scores))
        if baseline is None:
            raise BadInput(f"No budget fits. With the largest: {trials[-1].problem}")
        centralized = msgspec.json.decode(baseline, type=Centralized)
        currency = price.currency if price else None
        comparison = Comparison(len(sample.sites), fleet_sites, task.layout.model_bytes, currency, centralized, trials)
        write_json(out / RESULT_FILE, comparison)
        _plot(comparison, price.per_byte if price else 0.0).savefig(out / PLOT_FILE, dpi=150)
    return comparison


def _plot(comparison: Comparison, price_per_byte: float) -> Figure:
    figure = Figure(figsize=(7, 4.5), layout="constrained")
    axes = figure.subplots()
    scored = [trial for trial in comparison.trials if trial.score]
    sent_mb = [(trial.max_bytes_sent or 0) / 1e6 for trial in scored]
    first, *others = shown(comparison.baseline.score, comparison.baseline.metric)
    in_points = first.name in IN_POINTS  # other scores have other units, and so stand alone
    for number, metric in enumerate([first, *others] if in_points else [first]):
        colour, best = f"C{number}", comparison.baseline.score[metric.name]
        values = [trial.score.get(metric.name, math.nan) for trial in scored]
        axes.plot(sent_mb, values, "o-", color=colour, label=metric.label)
        axes.axhline(best, color=colour, linestyle="--", linewidth=1, label=f"{metric.label}, centralized")
        if in_points:
            axes.axhspan(best - MOST_GAP, best, color=colour, alpha=0.08)
    axes.set(xlabel="MB sent by the busiest site", ylabel=f"Held-out score ({first.better} is better)")
    shaded = f"; shaded is within {MOST_GAP:g} points" if in_points else ""
    axes.set_title(f"{comparison.sites:,} of {comparison.fleet_sites:,} sites{shaded}")
    axes.legend()
    if bill_per_mb := price_per_byte * 1e6 * comparison.fleet_sites:
        top = axes.twiny()
        top.set_xlim(*(mb * bill_per_mb for mb in axes.get_xlim()))
        top.set_xlabel(f"The whole fleet's bill, {comparison.currency}", parse_math=False)
    return figure
