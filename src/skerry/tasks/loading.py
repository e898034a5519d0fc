"""Finds a user's task, and turns whatever goes wrong inside it into a short message."""

import importlib
import importlib.util
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any

import torch
from blake3 import blake3
from torch import nn
from torch.optim import Optimizer
from torch.utils.data import TensorDataset

from skerry.data import agreement
from skerry.data.batches import Data, Rows, as_data, for_model, unguarded
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.plan import Kind
from skerry.tasks.conversion import within_standardized
from skerry.tasks.failures import blamed
from skerry.tasks.hooks import as_loss, find_hook, refuse_near_misses
from skerry.tasks.objective import Loss, Objective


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
        loss = self._hook("loss")
        self.loss: Loss | None = None if loss is None else partial(within_standardized, as_loss(loss, name), {})
        self.kind: Kind | None = None  # of its targets, once that is known for the whole fleet
        self.metrics: Callable[[nn.Module, Data], Mapping[str, Any]] | None = self._hook("metrics")

    def build_model(self) -> nn.Module:
        with self.blamed("build_model()"):
            model = self._module.build_model()
        if not isinstance(model, nn.Module):
            raise BadInput(f"{self.name}: build_model() returned {type(model).__name__}. Return a torch.nn.Module.")
        return model

    def objective(self, model: nn.Module, data: Data) -> Objective:
        return Objective.of(self.loss, model, data, self.kind)

    def site_data(self, site: SiteInfo) -> Data:
        with agreement.reading_for(site.name, site.data):
            return self._data(f"site_data() for {site.name}", self._module.site_data, site)

    def heldout(self, fleet: FleetInfo) -> Data | None:
        """The rows that the whole fleet's model is scored on."""
        if (heldout := self._hook("heldout")) is None:
            return None
        arguments = [fleet] if _takes_an_argument(heldout) else []
        with agreement.reading_for(agreement.WHOLE_FLEET):
            return self._data("heldout()", heldout, *arguments)

    @property
    def has_site_heldout(self) -> bool:
        return self._hook("site_heldout") is not None

    def site_heldout(self, site: SiteInfo) -> Data | None:
        """The rows that one site scores the final model on."""
        if (site_heldout := self._hook("site_heldout")) is None:
            return self.heldout(FleetInfo(site.count, site.seed))
        with agreement.reading_for(site.name, site.data):
            return self._data(f"site_heldout() for {site.name}", site_heldout, site)

    @contextmanager
    def blamed(self, doing: str) -> Iterator[None]:
        """Reports an exception as the task's fault."""
        with blamed(f"{self.name}: {doing}", self._folder):
            yield

    def _hook(self, name: str) -> Callable[..., Any] | None:
        return find_hook(self._module, name)

    def _data(self, doing: str, function: Callable[..., object], *arguments: object) -> Data:
        with self.blamed(doing):
            data = as_data(function(*arguments), f"{self.name}: {doing}", self._hook("collate"), self._takes_gaps)
        plain = unguarded(data)
        pair = (
            (data.features, data.labels)
            if isinstance(data, Rows)
            else plain.tensors
            if type(plain) is TensorDataset
            else ()
        )
        if self.kind == "classes" and len(pair) == 2 and pair[1].is_floating_point() and pair[1].equal(pair[1].round()):
            return as_data((pair[0], pair[1].long()), doing, self._hook("collate"), self._takes_gaps)
        return data

    def _takes_gaps(self, batch: Any) -> bool:
        """Whether a batch with NaN or infinity in it gives a finite gradient. It is tried on a model of its own."""
        with torch.random.fork_rng(devices=[]), torch.enable_grad():
            model = self.build_model()
            try:
                loss = Objective(None, self.loss).loss(model, for_model(batch, model))
                torch.autograd.backward(loss)
            except Exception:
                return False
        gradients = (p.grad.to_dense() for p in model.parameters() if p.grad is not None)
        return bool(loss.isfinite()) and all(gradient.isfinite().all() for gradient in gradients)


def fleets_task(fleet: Fleet) -> Task:
    task = load_task(fleet.run.task)
    task.kind = fleet.training.loss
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
