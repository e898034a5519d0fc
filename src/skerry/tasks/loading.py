"""Finds a user's task, and turns whatever goes wrong inside it into a short message."""

import importlib
import importlib.util
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from operator import is_
from pathlib import Path
from types import ModuleType
from typing import Any

import torch
from blake3 import blake3
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import IterableDataset, TensorDataset

from skerry.data import agreement
from skerry.data.batches import Data, Rows, as_data, for_model, shuffled, some_rows, unguarded
from skerry.data.devices import on_host, tolerated
from skerry.data.names import names_into
from skerry.data.types import BatchTypes, typed_for, types_in
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.class_shares import FleetMix
from skerry.formats.layout import Layout
from skerry.formats.lineage import Names, Predicts
from skerry.formats.plan import Kind
from skerry.formats.score import Metric
from skerry.tasks.checks.losses import arguments_refusal, unstated_refusal
from skerry.tasks.contract import only_pairs
from skerry.tasks.conversion import as_planned, note_release
from skerry.tasks.defaults import Criterion, UnclearKind, default_kind, is_from_files, sample_batches
from skerry.tasks.failures import blamed
from skerry.tasks.hooks import find_contract, find_hook, refuse_near_misses
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.scaling.scaler import SQUARED
from skerry.tasks.targets import Targets
from skerry.tasks.tracing.rewrites import Projection
from skerry.tasks.undo import random_state_kept, seed_random_state


@dataclass(frozen=True)
class FleetInfo:
    """What a task's `heldout` is told, if it takes an argument."""

    count: int
    seed: int


@dataclass(frozen=True)
class SiteInfo:
    """What a task's `site_data` is told."""

    index: int
    count: int
    name: str
    data: str  # the roster's `data` column
    seed: int


class Task:
    """A task's functions. An optional one that the task leaves out is None."""

    def __init__(self, name: str, module: ModuleType, check_names: bool = True) -> None:
        self.name, self._module = name, module
        for required in ("build_model", "site_data"):
            if not callable(getattr(module, required, None)):
                raise BadInput(f"{name} has no function {required}. A task needs build_model() and site_data(site).")
        if check_names:
            refuse_near_misses(module, name)
        self._folder = Path(module.__file__ or name).parent
        self.build_optimizer: Callable[[Iterable[nn.Parameter]], Optimizer] | None = self._hook("build_optimizer")
        self.contract = find_contract(module, name)
        self.kind: Predicts | None = self.contract.predicts.kind if self.contract.predicts else None  # None if open
        self.kind_source = "its contract"
        self.own_rows: Callable[[], Data] | None = None  # of a site whose plan has left the kind open
        self.decides_for_all = True  # it does not at such a site
        self.loss: Loss | None = None
        self.has_opaque_loss = False  # nothing but a contract can say what that loss takes the outputs for
        self.planned = Layout(())  # at a site
        self.slopes = SQUARED  # of its loss, if it predicts quantities
        if (loss := self._hook("loss")) is not None:
            self._take_loss(loss)
        elif self.kind == "other":
            raise BadInput(f"{name} predicts Other(), which has no default loss. Define loss(model, batch).")
        self.project: Callable[[nn.Module], object] | None = self._hook("project")
        self.is_balanced = False  # that metric counts all classes alike, and the loss is skerry's, which must do so too
        self.has_any_class_anywhere = getattr(module, "ANY_CLASS_ANYWHERE", False)  # see `passes.source.class_mix`
        if self.has_any_class_anywhere not in (True, False):
            raise BadInput(f"{name}: ANY_CLASS_ANYWHERE must be True or False.")
        self.fleet_mix: Callable[[], FleetMix] = FleetMix  # known once the fleet has trained
        self.recorded_without: Callable[[str], int] = lambda _: 0  # the rows in that mix, if it lacks the named site's
        self.names: list[Names] = []  # of the tables that it has asked `read_rows` for so far
        self.shapes: list[tuple[int, ...]] = []  # of a row's parts, once it has returned arrays
        self.targets = Targets(self.build_model, lambda: self.meaning)
        self._types = BatchTypes(self._trial)
        self.metrics: Callable[[nn.Module, Data], Mapping[str, Any]] | None = self._hook("metrics")

    def _take_loss(self, loss: Callable[..., Tensor]) -> None:
        if refusal := arguments_refusal(loss, self.name, gets_outputs=Criterion.is_one(loss)):
            raise refusal
        implied: Predicts | None = None
        if Criterion.is_one(loss):
            loss = criterion = Criterion(loss, self.contract, self.name)
            self.contract, implied, self.slopes = criterion.contract, criterion.kind, criterion.slopes
        elif not self.contract.has_split:
            self.contract = replace(self.contract, split=only_pairs)
        self.loss, self.has_opaque_loss = partial(as_planned, loss, self.contract), implied is None
        if not self.kind and (implied or self._hook("metrics")):
            self.kind, self.kind_source = implied or "other", "its loss" if implied else "its loss and metrics"

    def state_kind(self, kind: Kind | None) -> None:
        """As `training.loss` in the fleet file does."""
        if kind and self.kind not in (None, kind) and self.kind_source == "its contract":
            raise BadInput(
                f'training.loss is "{kind}", but the contract of {self.name} predicts {self.kind}. Delete it.'
            )
        if kind:
            self.kind, self.kind_source = kind, "training.loss"

    def aim_at(self, metric: Metric | None) -> None:
        self.is_balanced = metric is not None and metric.name == "balanced_accuracy" and self.loss is None

    def build_model(self) -> nn.Module:
        with self.blamed("build_model()"):
            model = self._module.build_model()
        if not isinstance(model, nn.Module):
            raise BadInput(f"{self.name}: build_model() returned {type(model).__name__}. Return a torch.nn.Module.")
        self._types.attach(model)
        note_release(model, self.planned)
        if self.project:
            Projection(self.project).attach(model)
        return model

    @property
    def meaning(self) -> Objective:
        """As far as it is known without any rows."""
        return Objective(None if self.kind == "other" else self.kind, self.loss, self.contract)

    @property
    def traced_loss(self) -> Loss | None:
        """How tracing is to call the model, unless that is with a batch's tensors in their order."""
        return self.loss or (Objective(None, None, self.contract).loss if self.contract.has_split else None)

    def objective(self, model: nn.Module, data: Data) -> Objective:
        """If the kind is still open, these rows settle it, or the task is refused."""
        if self.kind is None:
            if self.has_opaque_loss and self.loss:
                raise unstated_refusal(self.loss, self.contract, model, some_rows(data, model), self.name)
            self._settle_kind(model, sample_batches(data), by_types=is_from_files(data))
        return self.meaning

    def objective_for(self, batch: Any) -> Objective:
        """For whoever has only a batch, as a user's loop has."""
        if self.kind is None:
            with random_state_kept():
                model = self.build_model()
            if self.has_opaque_loss and self.loss:
                raise unstated_refusal(self.loss, self.contract, model, for_model(batch, model), self.name)
            self._settle_kind(model, [batch], by_types=False)
        return self.meaning

    def _settle_kind(self, model: nn.Module, batches: Iterable[Any], *, by_types: bool) -> None:
        found = partial(
            default_kind, self.contract, model, place=f"{self.name}: the data", is_for_all=self.decides_for_all
        )
        try:
            kind = found(batches, by_types=by_types)
        except UnclearKind:
            if self.own_rows is None:
                raise
            with random_state_kept():
                kind = found(sample_batches(data := self.own_rows()), by_types=is_from_files(data))
        self.kind, self.kind_source = kind, "its rows"

    def site_data(self, site: SiteInfo) -> Data:
        with agreement.reading_for(site.name, site.data):
            doing = f"site_data() for {site.name}"
            return self.targets.guarded(self._data(doing, self._module.site_data, site), f"{self.name}: {doing}")

    def heldout(self, fleet: FleetInfo) -> Data | None:
        """The rows that the whole fleet's model is scored on."""
        if (heldout := self._hook("heldout")) is None:
            return None
        arguments = [fleet] if _takes_an_argument(heldout) else []
        with agreement.reading_for(agreement.WHOLE_FLEET):
            return self._heldout("heldout()", heldout, *arguments)

    @property
    def has_site_heldout(self) -> bool:
        return self._hook("site_heldout") is not None

    def site_heldout(self, site: SiteInfo) -> Data | None:
        """The rows that one site scores the final model on."""
        if (site_heldout := self._hook("site_heldout")) is None:
            return self.heldout(FleetInfo(site.count, site.seed))
        with agreement.reading_for(site.name, site.data):
            return self._heldout(f"site_heldout() for {site.name}", site_heldout, site)

    @contextmanager
    def blamed(self, doing: str) -> Iterator[None]:
        """Reports an exception as the task's fault."""
        with blamed(f"{self.name}: {doing}", self._folder):
            yield

    def _hook(self, name: str) -> Callable[..., Any] | None:
        return find_hook(self._module, name)

    def _heldout(self, doing: str, function: Callable[..., object], *arguments: object) -> Data:
        return self.targets.cut(self._data(doing, function, *arguments), f"{self.name}: {doing}")

    def _data(self, doing: str, function: Callable[..., object], *arguments: object) -> Data:
        with self.blamed(doing), names_into(self.names):
            rows = function(*arguments)
            with random_state_kept():
                if isinstance(rows, IterableDataset):  # one that shuffles itself gives the same order at each start
                    seed_random_state([0])
                data = as_data(rows, f"{self.name}: {doing}", self._hook("collate"), self.takes_gaps)
        plain = unguarded(data)
        if not (isinstance(plain, Rows) or type(plain) is TensorDataset):
            return data
        given = (plain.features, plain.labels) if isinstance(plain, Rows) else plain.tensors
        self.shapes = self.shapes or [tuple(each.shape[1:]) for each in given]
        with self.blamed(doing):
            arrays = self._narrowed(given, data) if torch.float64 in types_in(given) else list(given)
        labels = arrays[-1]
        are_classes = self.kind == "classes" and len(arrays) == 2 and not self.contract.has_split
        are_classes &= self.loss is None or labels.squeeze().ndim < 2  # a loss may take them for chances
        if are_classes and labels.is_floating_point() and labels.equal(labels.round()):
            arrays[1] = labels.long()
        is_same = all(map(is_, arrays, given))
        return data if is_same else as_data(tuple(arrays), doing, self._hook("collate"), self.takes_gaps)

    def _narrowed(self, arrays: Sequence[Tensor], data: Data) -> list[Tensor]:
        """NumPy's float64 becomes float32, for `metrics` too, unless the model takes its features as they are."""
        with random_state_kept():
            types = types_in(typed_for(next(shuffled(data, 2, [0])), self.build_model()))
        is_needed = torch.float64 in (types[:-1] if len(arrays) > 1 and arrays[-1].is_floating_point() else types)
        return [each.float() if each.dtype == torch.float64 and not is_needed else each for each in arrays]

    def takes_gaps(self, batch: Any) -> bool:
        """Whether a batch with NaN or infinity in it gives a finite gradient."""
        return self._trial(finite=True)(batch)

    def _trial(self, *, finite: bool = False) -> Callable[[Any], bool]:
        """Whether a model of its own, on the CPU, gets a gradient from a batch."""
        with random_state_kept():
            model = self.build_model().cpu()
        objective = self.meaning if self.contract.predicts else Objective(None, self.loss, self.contract)

        def trains(batch: Any) -> bool:
            with tolerated(), random_state_kept(), torch.enable_grad(), on_host():
                loss = objective.loss(model, typed_for(batch, model) if finite else batch)
                torch.autograd.backward(loss)
                gradients = (p.grad.to_dense() for p in model.parameters() if p.grad is not None)
                return not finite or all(each.isfinite().all() for each in (loss, *gradients))
            return False

        return trains


def fleets_task(fleet: Fleet) -> Task:
    task = load_task(fleet.run.task)
    task.state_kind(fleet.training.loss)
    task.aim_at(fleet.training.headline)
    task.targets.real = fleet.training.target_range
    return task


def fleets_site(fleet: Fleet, index: int) -> SiteInfo:
    return SiteInfo(index, len(fleet.sites), fleet.sites[index].name, fleet.sites[index].data, fleet.run.seed)


def load_task(ref: str | Path, *, check_names: bool = True) -> Task:
    """Imports a task from a .py file, which may import the files beside it, or from a module's name."""
    if isinstance(ref, Path) or ref.endswith(".py"):
        return Task(Path(ref).name, _import_file(Path(ref).absolute()), check_names)
    with blamed(f"importing the task {ref!r} (a .py file or a module's name)", Path.cwd()):
        return Task(ref, importlib.import_module(ref), check_names)


def _import_file(path: Path) -> ModuleType:
    name = f"skerry_task_{blake3(bytes(path)).hexdigest(8)}"
    spec = importlib.util.spec_from_file_location(name, path)
    if not path.is_file() or spec is None:
        raise BadInput(f"{path}: no such Python file. Check `task` under [run] in the fleet file.")
    if str(path.parent) not in sys.path:
        sys.path.insert(0, str(path.parent))
    module = sys.modules[name] = importlib.util.module_from_spec(spec)
    with blamed(f"importing {path.name}", path.parent):
        # Cached bytecode would hide an edit that kept the file's size and the second of its time.
        exec(compile(path.read_bytes(), path, "exec", dont_inherit=True), vars(module))
    return module


def _takes_an_argument(function: Callable[..., object]) -> bool:
    parameters = inspect.signature(function).parameters.values()
    return any(
        parameter.default is parameter.empty and parameter.kind < parameter.VAR_POSITIONAL for parameter in parameters
    )
