"""Simulates a fleet's plan at each budget, while the baseline trains beside it."""

import multiprocessing
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import torch
from msgspec import Struct
from rich.console import Console

from skerry import linux
from skerry.data.sampling import FEWEST_ROWS
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet, with_budget
from skerry.fleet.units import Budget, format_bytes, format_duration
from skerry.formats.plan import Plan
from skerry.formats.score import Metric, numbers
from skerry.lab.forecast.census import Census, find_device, find_headline, take_census
from skerry.lab.forecast.limits import Limit, describe_passes, limits
from skerry.lab.forecast.progress import Countdown, status_line
from skerry.lab.forecast.sizing import Machine, Sizing, row_share
from skerry.lab.forecast.smaller import Smaller, with_task
from skerry.lab.rehearsal.baseline import Attempt, Baseline, train_baseline
from skerry.lab.rehearsal.forks import Job, in_fork
from skerry.lab.rehearsal.survey import Survey, survey
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import Figures, run_stages
from skerry.lab.simulate.trial import Stage, set_up
from skerry.planning.forecast import billed_budget_bytes, fleets_bill, forecast
from skerry.verify.promises import most_gap

MEMORY_SHARE = 0.8  # of what is free
BASELINE_CORES, SPARE_FROM_CORES = 2, 12  # workers move in lock step, so none should share a core if there are many


@dataclass(frozen=True)
class Means:
    device: str = "cpu"
    threads: int | None = None
    memory_bytes: int | None = None
    patience_s: float = float("inf")
    smaller: Path | None = None  # a task that stands in for the fleet's


class Outcome(Struct, frozen=True):
    """Of one budget. Single scores are those of the headline, and a positive gap means worse than the baseline."""

    budget_bytes: int
    score: float | None
    average: float | None
    baseline: float | None
    gap: float | None
    is_close: bool  # as `verify` would judge it
    limits: Mapping[Limit, str]  # of a gap that is not
    aligning: str
    sent_bytes: int  # by the mean site, as planned
    bill: float | None  # of the whole fleet
    scores: dict[str, dict[str, float]]  # all that `final`, `average` and `baseline` have
    scaled_down: list[str]


class Forecast(Struct, frozen=True):
    metric: Metric
    sites: int
    fleet_sites: int
    seed: int
    model_bytes: int
    currency: str | None
    budgets: list[Outcome]  # in the order that they were asked for
    refused: dict[int, str]  # budgets that have no plan, and why


def make_forecast(fleet: Fleet, fleet_sites: int, budgets: Sequence[Budget], means: Means, screen: Console) -> Forecast:
    """`fleet` may be a sample of one with `fleet_sites`. This process must not have used a GPU yet."""
    whole, fleet = fleet, with_task(fleet, means.smaller) if means.smaller else fleet
    device = in_fork(partial(find_device, means.device, fleet), has_gpu=True)
    for note in _own_loops(fleet):
        screen.print(note)
    with _needing_rows():
        real = survey(whole)
        task = survey(fleet) if means.smaller else real
    real_plans, refused = _plans(whole, real, budgets)
    smaller = means.smaller and Smaller(means.smaller, task.layout.model_bytes / real.layout.model_bytes, task.plan)
    plans = [smaller.following(*each) for each in real_plans] if smaller else real_plans
    cores = means.threads or linux.usable_cores()
    memory_bytes = means.memory_bytes or int(MEMORY_SHARE * linux.free_memory_bytes())
    machine = Machine(cores - BASELINE_CORES * (cores >= SPARE_FROM_CORES), memory_bytes, device, task.step_s)
    few_rows = Census((min(task.rows, FEWEST_ROWS),) * task.sites)  # so that a refusal need not wait for all
    _check_time([Sizing(*each, few_rows, machine) for each in plans], means.patience_s)
    metric = in_fork(partial(find_headline, fleet))
    screen.print(f"Reading the rows of {task.sites:,} sites.")
    with _needing_rows():
        census = in_fork(partial(take_census, fleet))
    if not any(map((training := plans[0][1].training).hides, census.rows)):
        raise BadInput(f"No site could take part, since {training.too_few_rows}.")
    sizings = [Sizing(*each, census, machine) for each in plans]
    _check_time(sizings, means.patience_s)
    notes = [[*([smaller.note(each.plan)] if smaller else []), *_scaled_down(each, fleet_sites)] for each in sizings]
    for note in dict.fromkeys(chain(*notes)):
        screen.print(note)

    steps = multiprocessing.RawValue("q")
    pooled = partial(_baseline, fleet, cores, device.name, row_share(census, machine), steps)
    with Job(pooled, has_gpu=True) as job, status_line(screen) as show:
        countdown = Countdown({_name(each, at): s for each in sizings for at, s in each.stages_s.items()}, show)
        figures = []
        for sizing in sizings:
            figures.append(_simulate(sizing, countdown))
            reached = metric.format(metric.of(figures[-1]), 2) or "not finite"
            screen.print(f"On {format_bytes(billed_budget_bytes(sizing.plan))}, {metric.words} is {reached}.")
        while not job.has_ended(within_s=1):
            show(f"The baseline trains until it stops gaining, and has taken {steps.value:,} steps")
        baseline = job.result()
    runs = zip(real_plans, figures, notes, strict=True)
    outcomes = [_outcome(*each, census, baseline, real, fleet_sites) for each in runs]
    currency = next((price.currency for price in fleet.prices.values()), None)
    model_bytes = real.layout.model_bytes
    return Forecast(metric, task.sites, fleet_sites, fleet.run.seed, model_bytes, currency, outcomes, refused)


@contextmanager
def _needing_rows() -> Iterator[None]:
    try:
        yield
    except BadInput as error:
        if "site_data" not in str(error):
            raise
        raise BadInput(
            f"{error}\nA forecast trains on what site_data() gives for every site, on this machine. If the rows are "
            "only at the sites, copy a sample of each here, and name it in a copy of the roster. For a loop of your "
            "own, use `skerry local --loop`."
        ) from None


def _own_loops(fleet: Fleet) -> Iterator[str]:
    """No fleet file says that its sites run one."""
    for path in sorted(fleet.path.parent.glob("*.py")):
        with suppress(OSError):
            if re.search(rb"skerry\.(join\(|frameworks)", path.read_bytes()):
                yield (
                    f"{path.name} has a loop of its own, which a forecast cannot run. This one trains the task as "
                    "`skerry node` would. To rehearse the loop, use `skerry local --loop`."
                )


def _plans(fleet: Fleet, task: Survey, budgets: Sequence[Budget]) -> tuple[list[tuple[Fleet, Plan]], dict[int, str]]:
    if not budgets:
        return [(fleet, task.plan(fleet))], {}
    plans, refused = [], {}
    for budget_bytes in dict.fromkeys(budget.to_bytes(task.layout.model_bytes) for budget in budgets):
        try:
            plans.append((each := with_budget(fleet, Budget(budget_bytes)), task.plan(each)))
        except BadInput as refusal:
            refused[budget_bytes] = str(refusal).removeprefix(f"{fleet.path}: ")
    if not plans:
        raise BadInput(f"No budget fits. With the largest: {refused[max(refused)]}")
    return plans, refused


def _check_time(sizings: Sequence[Sizing], patience_s: float) -> None:
    if (needed_s := sum(each for sizing in sizings for each in sizing.stages_s.values())) > patience_s:
        trial = sizings[0].trial
        raise BadInput(
            f"Simulating {trial.sites:,} sites would take {format_duration(needed_s)} or more here, with "
            f"{trial.workers} at a time. Use a --smaller task or fewer --sites, or wait for it with "
            f'--patience "{format_duration(8 * needed_s)}".'
        )


def _scaled_down(sizing: Sizing, fleet_sites: int) -> list[str]:
    sites = len(sizing.plan.sites)
    other = f"This is the plan of {sites:,} sites, on their rows alone. That of {fleet_sites:,} may leave another gap."
    return [*[other] * (sites != fleet_sites), *sizing.scaled_down()]


def _name(sizing: Sizing, stage: Stage) -> str:
    return f"{stage.capitalize()} on {format_bytes(billed_budget_bytes(sizing.plan))}"


def _baseline(fleet: Fleet, cores: int, device: str, share: float, steps: Any) -> Baseline:
    def note(attempt: Attempt, _: Metric) -> None:
        steps.value = max(steps.value, attempt.steps)

    return train_baseline(fleet, cores, note, device, share)


def _simulate(sizing: Sizing, countdown: Countdown) -> Figures:
    use_one_core()
    setup = replace(set_up(sizing.trial, sizing.real), tell=lambda at, share: countdown.tell(_name(sizing, at), share))
    try:
        with setup.task.blamed("the simulation"):
            return run_stages(setup)
    except torch.OutOfMemoryError:
        raise RunFailed(f"{sizing.trial.device} ran out of memory. Use fewer --threads or --sites.") from None


def _outcome(
    planned: tuple[Fleet, Plan],
    figures: Figures,
    notes: list[str],
    census: Census,
    baseline: Baseline,
    task: Survey,
    fleet_sites: int,
) -> Outcome:
    (fleet, plan), metric, expected = planned, baseline.metric, forecast(planned[1])
    scores = {
        "final": numbers({name: figures.get(name) for name in baseline.score}),
        "average": numbers({name: figures.get("plain_" * bool(plan.align) + name) for name in baseline.score}),
        "baseline": baseline.score,
    }
    final, average, best = map(metric.of, scores.values())
    gap = metric.gap(scores["final"], baseline.score)
    is_close = gap is not None and gap <= most_gap(metric, best or 0.0)
    keeps_average = bool(plan.align) and scores["final"] == scores["average"]
    found = limits(fleet, plan, task.plan, census.rows, keeps_average=keeps_average)
    prices = fleet.prices
    return Outcome(
        billed_budget_bytes(plan),
        *(final, average, best, gap),
        is_close=is_close,
        limits={} if is_close else found,
        aligning=describe_passes(plan),
        sent_bytes=expected.sent_bytes,
        bill=fleets_bill(plan, expected, prices, plan.link.billing)[0] * fleet_sites / task.sites if prices else None,
        scores=scores,
        scaled_down=notes,
    )
