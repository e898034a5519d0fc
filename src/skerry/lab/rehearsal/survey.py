"""What the launcher learns by running the user's task itself, and whether this machine can carry the fleet."""

import time
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from skerry.data.batches import row_count
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.layout import Layout
from skerry.formats.lineage import Predicts
from skerry.formats.plan import Plan, TrainingPlan
from skerry.formats.target_range import TargetRange
from skerry.lab.rehearsal.forks import free_cores, in_fork
from skerry.ops.feature_columns import require_same_columns
from skerry.planning.planner import make_plan
from skerry.planning.visits import CODING_S_A_VALUE
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import FleetInfo, fleets_site, fleets_task, load_task
from skerry.tasks.model import describe_run, fleets_model, load_state, state_of
from skerry.tasks.scoring import checked_headline, score
from skerry.tensors.files import read_state
from skerry.tensors.state import State
from skerry.trainer.trial_run import time_batch_s, training_device
from skerry.validation.checks import check_fleets_cuts

LOOP_START_S, LOOP_STEP_S = 4.0, 0.002  # a user's own program imports torch for itself, and its step is a guess
PROVISION_S, HANDSHAKES_S = 0.005, 1.0  # processor time for each site
MERGE_S, MERGE_A_BYTE_S = 0.4, 3e-7  # and for its part in the merge
PASS_S, PASS_STEPS = 0.012, 3.0  # and for one pass: its messages, and its arithmetic in steps
HANDOVER_S, HANDOVER_A_BYTE_S = 0.05, 1e-7  # and for a hand-over, or for the seal
VISIT_S = 0.04  # and for the messages of a whole pass
PASS_ROWS = 4096  # about as many as all sites together take in a pass
ROW_SHARE = 0.4  # of a step's time for each row: what is left in a large batch without the optimizer
STEP_OVERHEAD = 2.6  # a site's processor time for each step, with gossip and checkpoints, over that of a bare step


@dataclass(frozen=True)
class Survey:
    layout: Layout
    initial: State
    initial_digest: str
    parent: str | None
    load_s: float  # processor time for one site to build its model and read its data
    step_s: float  # and to take one step, without gossip
    sites: int
    cores: float  # that the sites can have together
    rows: int = 0  # of the first site
    has_own_loop: bool = False

    def plan(self, fleet: Fleet) -> Plan:
        return make_plan(fleet, self.layout, self.initial_digest, self.parent)

    def least_steps(self, training: TrainingPlan) -> int:
        """The batches that a site should have time for: its `steps`, or else its updates and one epoch."""
        return (
            max(training.updates or 0, self.rows // training.batch_size) if training.steps is None else training.steps
        )

    def training_s(self, steps: int) -> float:
        """The least time in which this machine takes that many steps at every site."""
        return STEP_OVERHEAD * steps * self.step_s * self.sites / self.cores

    def pass_s(self, batch_rows: int, sites: int) -> float:
        """The least time in which this machine does that many sites' work in one pass. The others are idle."""
        steps = PASS_STEPS * sites + ROW_SHARE * PASS_ROWS / batch_rows
        return (steps * self.step_s + PASS_S * sites) / min(self.cores, sites / 2)

    def visit_s(self, batch_rows: int, sites: int, rows: int) -> float:
        """And in a whole pass, where each takes up to that many rows. A loop takes them in its usual steps."""
        batch_s = STEP_OVERHEAD * max(self.step_s, LOOP_STEP_S) if self.has_own_loop else ROW_SHARE * self.step_s
        rows_s = batch_s * min(rows, self.rows or rows) / batch_rows
        each_s = PASS_STEPS * self.step_s + rows_s + VISIT_S + CODING_S_A_VALUE * self.layout.size
        return each_s * sites / min(self.cores, sites)

    def handover_s(self, sites: int) -> float:
        """And in which that many sites round a model, fetch it, read it and score it."""
        return (HANDOVER_S + HANDOVER_A_BYTE_S * self.layout.model_bytes) * sites / min(self.cores, sites)

    @property
    def merge_s(self) -> float:
        """The least time in which this machine does all sites' work in the merge."""
        return (MERGE_S + MERGE_A_BYTE_S * self.layout.model_bytes) * self.sites / self.cores

    @property
    def start_gap_s(self) -> float:
        """Between two sites' starts. All at once, they would starve each other until their handshakes timed out."""
        return (HANDSHAKES_S + self.load_s) / self.cores

    @property
    def launch_s(self) -> float:
        """Time to write the bundles and start the sites, and for the last one to get ready."""
        return (PROVISION_S + self.start_gap_s) * self.sites + 2 * (HANDSHAKES_S + self.load_s)


def survey(fleet: Fleet, *, own_loop: bool = False) -> Survey:
    """Raises `BadInput` for a task that would fail at the first site."""
    cores = free_cores(len(fleet.sites))
    return in_fork(lambda: _survey(fleet, cores, own_loop))


def score_model(
    task_ref: str,
    fleet: FleetInfo,
    path: Path,
    kind: Predicts | None = None,
    real: TargetRange = None,
) -> dict[str, Any]:
    """On the fleet's held-out rows. Empty if the task has none. `kind` and `real` are those of the run."""
    return in_fork(lambda: _score(task_ref, fleet, path, kind, real))


def _survey(fleet: Fleet, cores: float, own_loop: bool) -> Survey:
    require_same_columns(fleet)
    layout, initial_digest, parent = describe_run(fleet)
    check_fleets_cuts(fleet, only_first=True)  # the launch limits how long the others may take to read their rows
    began_s = time.process_time()
    model = fleets_model(fleet, task := fleets_task(fleet))
    initial, info = state_of(model), fleets_site(fleet, 0)
    load_s, step_s, rows = LOOP_START_S, LOOP_STEP_S, 0
    with suppress(BadInput) if own_loop else nullcontext():  # a loop needs no task that could train by itself
        data = task.site_data(info)
        objective = check_fit(task, model, data, f"the data of {info.name}")
        load_s, rows = time.process_time() - began_s + own_loop * LOOP_START_S, row_count(data)
        step_s = time_batch_s(task, model.to(training_device()), data, objective, fleet.training.batch_size)
    if fleet.training.headline and (heldout := task.site_heldout(info)) is not None:
        checked_headline(score(task, model, heldout), fleet.training.headline, task.name)
    return Survey(layout, initial, initial_digest, parent, load_s, step_s, len(fleet.sites), cores, rows, own_loop)


def _score(task_ref: str, fleet: FleetInfo, path: Path, kind: Predicts | None, real: TargetRange) -> dict[str, Any]:
    task = load_task(task_ref)
    task.kind, task.targets.real = kind or task.kind, real
    if (data := task.heldout(fleet)) is None:
        return {}
    model = task.build_model()
    load_state(model, read_state(path))
    return score(task, model.to(training_device()), data)
