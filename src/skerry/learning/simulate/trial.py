"""The settings of one simulated run, and what all of its sites derive from them."""

from dataclasses import dataclass
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from torch import nn

from skerry.fleet.cells import Cells, deal
from skerry.formats.gossip import GossipPlan
from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.learning.align.settings import AlignSettings
from skerry.planning.gossip import DEFAULT_STEPS, plan_gossip
from skerry.tasks.loading import Task, load_task
from skerry.tasks.model import initial_model, layout_of

Count = Annotated[int, Meta(ge=1)]
Share = Annotated[float, Meta(ge=0, le=1)]

NOT_TRAINING = ("workers", "device", "cache", "align")  # these fields leave the sites' trained models as they are


class Faults(Struct, frozen=True, forbid_unknown_fields=True):
    lost: Share = 0.0  # of turns, which never arrive
    down: Share = 0.0  # of sites, which are switched off from 30% to 70% of the run
    cut_off: Share = 0.0  # of sites, which train on alone over that time
    wiped: Share = 0.0  # of sites, which lose their disks at 60% of the run


class Aligning(Struct, frozen=True, forbid_unknown_fields=True):
    models: Annotated[float, Meta(ge=0)] = 0.0  # what a site may send of addends and totals; 0 gives the plain average
    most_passes: Count = 256
    slices: Count = 1  # of each pass
    settings: AlignSettings = AlignSettings()
    commit_bits: Annotated[str, Meta(pattern=r"^[0-9./]*$")] = ""  # such as 2/3: also score a commit in each of these
    # Every site contributes its own model plus the correction, as if not in the preview. That design lost, so turn it
    # on only to repeat the comparison in journal/what-a-contribution-is.md.
    own_models: bool = False
    late: Share = 0.0  # of addends, which miss their pass
    dead: Share = 0.0  # of sites, which die halfway through the passes


class Trial(Struct, frozen=True, forbid_unknown_fields=True):
    task: str = "turbine"  # a built-in workload, a module or a .py file
    sites: Count = 16
    seed: int = 0
    steps: Count = DEFAULT_STEPS  # of the fastest site
    slowest: Annotated[float, Meta(gt=0, le=1)] = 1.0  # sites' speeds are spread down to this share of the fastest
    batch: Count = 32
    gossip: Annotated[float, Meta(ge=0)] = 1.6  # the allowance on the wire, in models
    method: Literal["sketch", "whole", "none", "server"] = "sketch"  # a server averages all sites, once for each model
    planned_steps: Count | None = None  # the steps that gossip is planned for, if not `steps`
    core: bool = True
    optimizer: Literal["task", "adamw", "sgd"] = "task"  # the task's own, or else the default one
    rate: float = 1e-3  # of AdamW or SGD
    own_loop: bool = False  # train as a user's own loop does, without the recipe
    learning: LearningSettings = DEFAULT_LEARNING
    faults: Faults = Faults()
    align: Aligning = Aligning()
    workers: Count = 1  # processes that share the sites; the result does not depend on their number
    device: str = "cpu"
    cache: str = ""  # a folder that keeps trained sites for later trials; empty it when the code changes

    @property
    def training_digest(self) -> str:
        fields = {name: value for name, value in msgspec.to_builtins(self).items() if name not in NOT_TRAINING}
        return blake3(msgspec.json.encode(fields)).hexdigest(8)


@dataclass(frozen=True)
class Setup:
    trial: Trial
    task: Task
    initial: nn.Module
    gossip: GossipPlan
    cells: Cells


def set_up(trial: Trial) -> Setup:
    task = load_task(trial.task if "." in trial.task else f"skerry.tasks.{trial.task}")
    initial = initial_model(task, trial.seed).to(trial.device)
    layout = layout_of(initial)
    gossip = plan_gossip(
        layout,
        "none" if trial.method == "server" else trial.method,
        int(trial.gossip * layout.model_bytes),
        steps=trial.planned_steps or trial.steps,
        core=trial.core,
        training_s=1e9,  # time is no limit
        round_trip_s=0.01,
        up_bytes_s=1e7,
    )
    return Setup(trial, task, initial, gossip, deal([""] * trial.sites))
