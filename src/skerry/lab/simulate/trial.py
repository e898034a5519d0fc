"""The settings of one simulated run, and what all of its sites derive from them."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import asdict, replace
from torch import nn

from skerry.data.batches import Data, row_count
from skerry.data.devices import host_copy, on_host
from skerry.data.sampling import sample_of
from skerry.errors import BadInput
from skerry.fleet.cells import CELL_SIZE, Cells, deal
from skerry.fleet.config import Turns
from skerry.formats.align import AlignSettings
from skerry.formats.class_shares import FleetMix
from skerry.formats.gossip import GossipPlan
from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.formats.manifest import Record
from skerry.formats.plan import AlignSchedule, SitePlan, TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.visits import VisitPlan
from skerry.formats.whole import WholeSettings
from skerry.lab.simulate.real import RealRun
from skerry.learning.kept import Keeping
from skerry.learning.statistics.balance import pooled_mix
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.choosing import POOL
from skerry.planning.align import schedule_align
from skerry.planning.costs import Costs
from skerry.planning.gossip import DEFAULT_STEPS, plan_gossip
from skerry.planning.planner import LEAST_ROWS, plan_for
from skerry.planning.request import PlanRequest, Split
from skerry.planning.visits import BLOCK_VALUES
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.loading import SiteInfo, Task, fleets_site, load_task
from skerry.tasks.model import fleets_model, initial_model, layout_of, tried_sites
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.undo import random_state_kept
from skerry.validation.split import Withholding

Count = Annotated[int, Meta(ge=1)]
Share = Annotated[float, Meta(ge=0, le=1)]
Stage = Literal["training", "aligning"]
Progress = Callable[[Stage, float], None]  # is told the share of a stage that is done

# These do not change the average, except through gossip's plan.
NOT_TRAINING = (
    "workers",
    "threads",
    "device",
    "cache",
    "align",
    "budget",
    "gossip",
    "split",
    "metric",
    "turns",
    "hours",
    "mbit_s",
    "whole",
)
ROUND_TRIP_S, LINK_BYTES_S = 0.1, 62_500.0  # of the reference fleet


class Faults(Struct, frozen=True, forbid_unknown_fields=True):
    lost: Share = 0.0  # of turns, which never arrive
    down: Share = 0.0  # of sites, which are switched off from 30% to 70% of the run
    cut_off: Share = 0.0  # of sites, which train on alone over that time
    wiped: Share = 0.0  # of sites, which lose their disks at 60% of the run


class Aligning(Struct, frozen=True, forbid_unknown_fields=True):
    on: bool = True
    models: Annotated[float, Meta(ge=0)] = 0.0  # the allowance on the wire, in a trial without a budget
    most_passes: Count | None = None  # of one site
    settings: AlignSettings = AlignSettings()
    start: str = ""  # a file of weights that stands in for training and its average
    # Each cell acts as one site, which is six times as quick. It is off since it leaves out the rounding of single
    # sites' addends, and needs rows of features and a label. Turn it on for many cells: journal/learning-simulator.md.
    pooled: bool = False
    late: Share = 0.0  # of addends, which miss their pass
    dead: Share = 0.0  # of sites, which die once they are in the average: a third at once, and the others at any time
    refused: tuple[int, ...] = ()  # sites that neither align nor judge. Training adds those with far readings
    unrecorded: tuple[int, ...] = ()  # sites that missed the cutoff, so that the fleet's mix of classes lacks theirs
    bfloat16: bool = False  # for gradients, which is quicker on some processors
    trace: bool = False  # print each turn's report and held-out score


class WholePasses(Struct, frozen=True, forbid_unknown_fields=True):
    lost: Share = 0.0  # the chance that all copies of a block's state are lost in a pass
    away: Share = 0.0  # of the sites, the last by their numbers. These four hold for sketched passes too
    away_from: Share = 0.0  # the progress at which they leave
    away_until: Share = 0.0  # they are not back before this one, however long the fleet waits,
    away_for: Annotated[float, Meta(ge=0)] = 0.0  # nor before this share of the time that all passes take
    settings: WholeSettings = WholeSettings(max(BLOCK_VALUES))  # what is left at its default follows the plan
    pool: Count = POOL  # rows that a member scores for each that it chooses. With 1 it takes them in turn
    # Members measure how the model fits their rows, so that the fleet can leave out sites that contradict it. That
    # takes over a third of the time at 128 rows, and can be switched off if no site has bad data: journal/size.md.
    fits: bool = True
    device: str = ""  # for gradients; by default a GPU, if there is one


class Trial(Struct, frozen=True, forbid_unknown_fields=True):
    task: str = "turbine"  # a built-in workload, a module or a .py file
    sites: Count = 16
    trained: Count | None = None  # only an even sample of so many sites trains and is averaged. All of them align
    seed: int = 0
    init_from: str = ""  # the file of a parent model
    kept: str = ""  # a folder in which the sites keep rows for the next month
    parents_kept: str = ""  # that of the month which made the parent
    steps: Annotated[int, Meta(ge=0)] = DEFAULT_STEPS  # of the fastest site
    train: bool = True  # or else the average is the initial model, with the scales of pooled rows
    slowest: Annotated[float, Meta(gt=0, le=1)] = 1.0  # sites' speeds are spread down to this share of the fastest
    batch: Count = 32
    budget: Annotated[float, Meta(ge=0)] = 0.0  # in models. With one, the planner sets the next, and the commit rounds
    gossip: Annotated[float, Meta(ge=0)] = 1.6  # the allowance on the wire, in models
    hours: Annotated[float, Meta(gt=0)] = 6.0  # that the run is planned for
    mbit_s: Annotated[float, Meta(ge=0)] = 0.0  # of each link. With 0 it grows with the model
    split: Split = Split()
    cell_size: Count | None = None  # None leaves it to the planner
    method: Literal["sketch", "none", "server"] = "sketch"  # a server averages all sites, once for each model
    planned_steps: Count | None = None  # the steps that gossip is planned for, if not `steps`
    core: bool = True
    optimizer: Literal["task", "adamw", "sgd"] = "task"  # the task's own, or else the default one
    rate: float = 1e-3  # of AdamW or SGD
    own_loop: bool = False  # train as a user's own loop does, without the recipe
    learning: LearningSettings = DEFAULT_LEARNING
    faults: Faults = Faults()
    align: Aligning = Aligning()
    metric: str = ""  # that the seal judges by. For "balanced_accuracy", whole passes count all classes alike
    turns: Turns = "auto"
    whole: WholePasses = WholePasses()
    workers: Count = 1  # processes that share the sites; only random draws in sketched passes depend on their number
    threads: Count = 1  # of each worker in sketched passes
    device: str = "cpu"
    cache: str = ""  # a folder for averages, and for whole passes to resume from; empty it when the code changes

    @property
    def has_absences(self) -> bool:
        """From the passes."""
        return bool(self.align.dead or self.whole.away)


@dataclass(frozen=True)
class Setup:
    trial: Trial
    task: Task
    initial: nn.Module
    gossip: GossipPlan
    cells: Cells
    align: AlignSchedule | None
    commit_bits: float | None
    costs: Costs
    real: RealRun | None = None
    tell: Progress = lambda *_: None
    records: Mapping[int, Record] = field(default_factory=dict)  # of the sites that have trained

    def __post_init__(self) -> None:
        self.task.aim_at(self.metric)
        self.task.fleet_mix = lambda: self._fleet_mix
        late = {self.info(site).name for site in self.trial.align.unrecorded}
        self.task.recorded_without = lambda name: sum(map(row_count, self._recorded())) if name in late else 0

    def _recorded(self) -> Iterator[Data]:
        return (self.data(self.info(x)) for x in range(self.trial.sites) if x not in self.trial.align.unrecorded)

    @cached_property
    def _fleet_mix(self) -> FleetMix:
        return pooled_mix(self._recorded(), self.task.objective(self.initial, self.data(self.info(0))))

    @cached_property
    def training(self) -> TrainingPlan:
        if self.real:
            return self.real.plan.training
        metric = Metric.named(self.trial.metric) if self.trial.metric else None
        return TrainingPlan(self.trial.steps, self.trial.batch, 0.0, least_rows=LEAST_ROWS, metric=metric)

    @property
    def metric(self) -> Metric | None:
        return self.training.metric

    @property
    def trained(self) -> int:
        """How many sites train. They are numbered from 0 until the average."""
        return min(self.trial.sites, self.trial.trained or self.trial.sites)

    @cached_property
    def trained_cells(self) -> Cells:
        return (
            self.cells
            if self.trained == self.trial.sites
            else deal([""] * self.trained, self.trial.cell_size or CELL_SIZE)
        )

    @property
    def unmoved(self) -> set[str]:
        return {record.unmoved for record in self.records.values()}

    @property
    def may_miss(self) -> float:
        return self.task.contract.may_miss

    def refusal(self, site: SiteInfo, data: Data) -> BadInput | None:
        """Why a real site would not train on these rows."""
        if not self.training.checks_readings_of(site.name):
            return None
        with on_host(self.initial), random_state_kept():
            objective = self.task.objective(self.initial, data)
            return site_refusal(host_copy(self.initial), objective, sampled(data), site.name)

    def info(self, site: int) -> SiteInfo:
        if self.real:
            return fleets_site(self.real.fleet, site)
        return SiteInfo(site, self.trial.sites, f"site-{site}", "", self.trial.seed)

    def data(self, site: SiteInfo) -> Data:
        return sample_of(self.task.site_data(site), self.real.row_share if self.real else 1.0)

    def admits(self, site: SiteInfo, data: Data) -> bool:
        """Whether its rows may shape and judge the correction."""
        return self.training.hides(row_count(data)) and site.index not in self.trial.align.refused

    def gradients(self, model: nn.Module, data: Data, site: SiteInfo, batch_rows: int = 256) -> TaskGradients:
        batch_rows = self.real.batch_rows if self.real else batch_rows
        if self.trial.parents_kept:
            self.task.objective(model, data)  # which settles what it predicts
        return TaskGradients(self.task, model, data, site, batch_rows, self.withholding(site), None, self.keeping(site))

    def keeping(self, site: SiteInfo, *, writes: bool = False) -> Keeping:
        path, earlier = (Path(each, site.name, "rows.pt") for each in (self.trial.kept, self.trial.parents_kept))
        files = [earlier] if self.trial.parents_kept and earlier.exists() else []
        return Keeping(path if writes and self.trial.kept else None, files, lifts=self.training.is_skipped)

    def withholding(self, site: SiteInfo) -> Withholding:
        return Withholding(site, self.training.least_rows, self.training.withhold or None)

    @property
    def visits(self) -> VisitPlan:
        """Of a plan that has whole passes, with the trial's settings."""
        assert self.align and self.align.visits
        if self.real:
            return self.align.visits
        planned, stated = self.align.visits.settings, self.trial.whole.settings
        parts = {
            name: _overridden(getattr(planned, name), getattr(stated, name)) for name in ("coding", "step", "pace")
        }
        most_values = min(stated.block_values, planned.block_values)
        return replace(self.align.visits, settings=replace(stated, most_values=most_values, **parts))

    @property
    def passes_file(self) -> Path | None:
        """Where whole passes are saved as they go."""
        trial = replace(self.trial, workers=1, threads=1, cache="", align=replace(self.trial.align, trace=False))
        name = f"{Path(trial.task).stem}-{blake3(msgspec.json.encode(trial)).hexdigest(8)}.passes"
        return Path(self.trial.cache, name) if self.trial.cache else None

    @property
    def training_digest(self) -> str:
        fields = {name: value for name, value in msgspec.to_builtins(self.trial).items() if name not in NOT_TRAINING}
        rounds = self.trial.gossip if self.trial.method == "server" else self.gossip
        return blake3(msgspec.json.encode([fields, rounds, self.commit_bits, self.trial.has_absences])).hexdigest(8)


def _overridden(planned: Struct, stated: Struct) -> Struct:
    defaults = asdict(type(stated)())
    return replace(planned, **{name: value for name, value in asdict(stated).items() if value != defaults[name]})


def following(real: RealRun) -> Trial:
    """With the settings that the stages read from a trial, and not from its `Setup`."""
    plan, parent = real.plan, real.fleet.training.init_from
    return Trial(
        real.fleet.run.task,
        len(plan.sites),
        seed=plan.seed,
        init_from=str(parent or ""),
        cell_size=min(map(len, plan.cells)),
        learning=plan.learning,
        align=Aligning(settings=plan.align.sums.settings) if plan.align else Aligning(on=False),
    )


def set_up(trial: Trial, real: RealRun | None = None) -> Setup:
    if real:
        task, plan = real.task(), real.plan
        initial = fleets_model(real.fleet, task).to(trial.device)
        costs = Costs.of(plan.sites, plan.cells, plan.link.round_trip_s, plan.link.packet_overhead_bytes)
        return Setup(trial, task, initial, plan.gossip, plan.cells, plan.align, plan.merge.bits, costs, real)
    task = load_task(trial.task if "." in trial.task else f"skerry.tasks.{trial.task}")
    first, *others = (SiteInfo(at, trial.sites, f"site-{at}", "", trial.seed) for at in tried_sites(trial.sites))
    initial = initial_model(task, trial.seed, trial.init_from or None, first, others=others).to(trial.device)
    layout, method = layout_of(initial), "none" if trial.method == "server" else trial.method
    link_bytes_s = trial.mbit_s * 1e6 / 8 or LINK_BYTES_S * max(1.0, layout.size / 1e6)
    site = SitePlan("", "", int(trial.budget * layout.model_bytes), link_bytes_s, link_bytes_s)
    request = PlanRequest(
        name="",
        sites=(site,) * trial.sites,
        layout=layout,
        initial_digest="",
        parent=trial.init_from or None,
        duration_s=3600 * trial.hours,
        round_trip_s=ROUND_TRIP_S,
        steps=trial.planned_steps or trial.steps,
        gossip_method=method,
        gossip_core=trial.core,
        align=trial.align.on,
        turns=trial.turns,
        split=trial.split,
        most_passes=trial.align.most_passes,
        cell_size=trial.cell_size,
    )
    if trial.budget:
        costs = Costs.of(request.sites, (plan := plan_for(request)).cells, ROUND_TRIP_S, 0)
        return Setup(trial, task, initial, plan.gossip, plan.cells, plan.align, plan.merge.bits, costs)
    gossip = plan_gossip(
        layout,
        method,
        int(trial.gossip * layout.model_bytes),
        steps=request.steps,
        core=trial.core,
        training_s=1e9,  # time is no limit
        round_trip_s=0.01,
        up_bytes_s=1e7,
    )
    costs = Costs.of(request.sites, request.cells, ROUND_TRIP_S, 0)
    allowance_bytes = trial.align.models * layout.model_bytes
    align = schedule_align(request, costs, int(allowance_bytes), 1e9) if allowance_bytes else None
    return Setup(trial, task, initial, gossip, request.cells, align, None, costs)
