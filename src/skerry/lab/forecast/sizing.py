"""Fits a simulated run into this machine's memory, says what that scales down, and guesses how long it will take."""

from bisect import bisect
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property, partial

from msgspec.structs import replace

from skerry.data.sampling import kept_rows
from skerry.errors import BadInput
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet
from skerry.fleet.units import format_bytes
from skerry.formats.plan import Plan
from skerry.lab.forecast.census import Census, Device
from skerry.lab.rehearsal.survey import PASS_ROWS, PASS_STEPS, ROW_SHARE
from skerry.lab.simulate.real import RealRun
from skerry.lab.simulate.trial import Stage, Trial, WholePasses, following
from skerry.planning.compute import rows_drawn
from skerry.planning.visits import CODING_S_A_VALUE

ROWS_SHARE = 0.4  # of the memory, at most
ROW_COPIES, INDEX_BYTES = 4, 200  # of each row, in the simulator and the baseline together
PROCESS_BYTES = 350_000_000
SITE_MODELS, MEMBER_MODELS, WORKER_MODELS, VIEW_MODELS, BASELINE_MODELS = 6, 1, 20, 2, 50  # in memory
FEWEST_TRAINED = 32
MOST_TRAINED, MANY_VISITS = 128, 500  # after so many whole passes from a fresh start, the average hardly matters
MOST_GPU_WORKERS, CONTEXT_BYTES = 16, 1_000_000_000
FLEET_BATCHES = 256  # in one update of all sites together, unless there are more sites
BATCH_BYTES, MOST_BATCH_ROWS = 1 << 20, 1024
GOSSIP_OVERHEAD = 1.3


@dataclass(frozen=True)
class Machine:
    cores: int
    memory_bytes: int
    device: Device
    step_s: float  # of one batch on one core


def row_share(census: Census, machine: Machine) -> float:
    return min(1.0, ROWS_SHARE * machine.memory_bytes / _bytes_of(census, census.rows))


@dataclass(frozen=True)
class Sizing:
    fleet: Fleet
    plan: Plan
    census: Census
    machine: Machine

    @cached_property
    def real(self) -> RealRun:
        census, least_rows = self.census, max(64, self.plan.training.batch_size)
        batch_rows = max(least_rows, min(MOST_BATCH_ROWS, int(BATCH_BYTES / (census.row_bytes or BATCH_BYTES))))
        share, most_batches = row_share(census, self.machine), max(1, FLEET_BATCHES // len(census.rows))
        return RealRun(self.fleet, self.plan, share, most_batches, batch_rows)

    @cached_property
    def trial(self) -> Trial:
        """Workers may take half of the memory that is left. Raises `BadInput` if too few sites fit in the rest."""
        sites, device, model_bytes = len(self.plan.sites), self.machine.device, self.plan.layout.model_bytes
        room_bytes: float = min(self.machine.memory_bytes, device.free_bytes or self.machine.memory_bytes)
        if (least_bytes := self._memory_bytes(sites)) > room_bytes:
            fitting = bisect(range(1, sites), room_bytes, key=self._memory_bytes)
            raise BadInput(
                f"Simulating {sites:,} sites with a model of {format_bytes(model_bytes)} takes at least "
                f"{format_bytes(least_bytes)} of memory, and there is {format_bytes(room_bytes)}. "
                f"Use {f'--sites {fitting}, ' * (fitting >= FEWEST_SITES)}a --smaller task, or more memory."
            )
        cores = min(self.machine.cores, MOST_GPU_WORKERS if device.free_bytes else sites, sites)
        spare_bytes = max((room_bytes - least_bytes) / 2, room_bytes - self._memory_bytes(sites, sites))
        workers = bisect(range(1, cores + 1), least_bytes + spare_bytes, key=partial(self._memory_bytes, sites, 0))
        trained = bisect(range(1, sites + 1), room_bytes, key=partial(self._memory_bytes, sites, workers=workers))
        visits = self.plan.align and self.plan.align.visits
        if visits and visits.laps * len(self.plan.cells) >= MANY_VISITS and not self.plan.parent:
            trained = min(trained, MOST_TRAINED)
        whole = WholePasses(device=device.name)
        return replace(following(self.real), trained=trained, workers=workers, device=device.name, whole=whole)

    @property
    def stages_s(self) -> dict[Stage, float]:
        plan, trial, step_s = self.plan, self.trial, self.machine.step_s
        sharing = trial.workers if self.machine.device.step_s else 1  # one GPU among all
        batch_s = sharing * (self.machine.device.step_s or step_s)
        row_s, trained_share = ROW_SHARE * min(step_s, batch_s) / plan.training.batch_size, self._trained / trial.sites
        training_s = GOSSIP_OVERHEAD * batch_s * trained_share * self._rows_drawn / plan.training.batch_size
        aligning_s, each_s = 0.0, PASS_STEPS * step_s + CODING_S_A_VALUE * plan.layout.plain.trained
        if align := plan.align:
            aligning_s = align.sums.site_passes * trial.sites * PASS_STEPS * step_s
            pass_s = min(PASS_ROWS, sum(self._rows)) * row_s + trial.workers * PASS_STEPS * step_s
            aligning_s += align.sums.passes(len(plan.cells)) * pass_s
            if visits := align.visits:
                aligning_s += visits.laps * sum(each_s + min(rows, visits.rows) * row_s for rows in self._rows)
        return {"training": training_s / trial.workers, "aligning": aligning_s / trial.workers}

    def scaled_down(self) -> Iterator[str]:
        plan, all_rows = self.plan, sum(self.census.rows)
        if (rows := sum(self._rows)) < all_rows:
            yield (
                f"To fit in memory, the fleet and the baseline have a random {rows:,} of the {all_rows:,} rows, so "
                "both may score lower than on all."
            )
        if self._trained < len(plan.sites):
            yield (
                f"Only {self._trained:,} of the {len(plan.sites):,} sites train and are averaged, so the "
                f"real fleet may score higher.{' All sites take the passes.' * bool(plan.align)}"
            )
        wanted = sum(rows_drawn(plan, rows, 0.0) for rows in self.census.rows)
        if wanted and (share := self._rows_drawn / wanted) < 0.99:
            yield f"Sites train on {100 * share:.2g}% of the batches that they would, so the average may score lower."
        if poor := sum(plan.budget.share(site.budget_bytes) < 1 for site in plan.sites):
            yield f"Sites with a smaller budget ({poor:,}) take a full part here, so the real fleet may score lower."

    def _memory_bytes(self, sites: int, trained: int = 0, workers: int = 1) -> float:
        """For so many of the plan's sites. The fewest of them train, unless more are `trained`."""
        plan, share = self.plan, sites / len(self.plan.sites)
        views = VIEW_MODELS * len(plan.cells) * share if plan.align and plan.align.visits else 0
        of_sites = max(SITE_MODELS * max(trained, min(sites, FEWEST_TRAINED)), MEMBER_MODELS * sites * bool(plan.align))
        models = BASELINE_MODELS + of_sites + workers * (WORKER_MODELS + views)
        processes_bytes = workers * (CONTEXT_BYTES if self.machine.device.free_bytes else PROCESS_BYTES)
        return models * plan.layout.model_bytes + processes_bytes + share * _bytes_of(self.census, self._rows)

    @property
    def _trained(self) -> int:
        return self.trial.trained or self.trial.sites

    @cached_property
    def _rows(self) -> list[int]:
        return [kept_rows(rows, self.real.row_share) for rows in self.census.rows]

    @cached_property
    def _rows_drawn(self) -> int:
        efforts = map(self.real.effort, self._rows)
        return self.plan.training.batch_size * sum(updates * batches for updates, batches in efforts)


def _bytes_of(census: Census, rows: Iterable[int]) -> float:
    return (ROW_COPIES * census.row_bytes + INDEX_BYTES) * sum(rows)
