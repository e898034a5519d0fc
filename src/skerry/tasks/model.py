"""The model that every site starts from, and its state as the torch-free parts see it."""

import random
import threading
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray
from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor, nn

from skerry.data.batches import Data, shuffled
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.layout import Layout, TensorSpec
from skerry.tasks.conversion import convert, converted_for, release, scalers_of
from skerry.tasks.loading import FleetInfo, SiteInfo, Task, load_task
from skerry.tasks.observers import start_observers
from skerry.tasks.portable import PortableArithmetic
from skerry.tasks.tracing.layout import traced
from skerry.tasks.tracing.passes import ROWS
from skerry.tensors.files import read_manifest
from skerry.tensors.scales import Scales, fold, is_identity, unfold
from skerry.tensors.state import State, state_digest

FLOATS = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
INTEGERS = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8, torch.bool)

_seeding = threading.Lock()  # the generators that `build_model` may draw on belong to the whole process


def initial_model(
    task: Task, seed: int, init_from: str | Path | None = None, site: SiteInfo | None = None
) -> nn.Module:
    """The same weights at every site, traced and ready to train in a fleet. Tracing may look at the rows of `site`."""
    model = unconverted_model(task, seed, init_from)
    site = site or SiteInfo(0, 1, "site-0", "", seed)
    sources = partial(task.heldout, FleetInfo(1, seed)), partial(task.site_data, site)
    readers = [partial(_first_batch, source) for source in sources]
    layout = traced(
        layout_of(model), model, task.loss, readers, None if init_from is None else parent_scales(init_from)
    )
    layout = layout if init_from else layout.without_scales(_loaded_weights(task, seed, model))
    state = initial_state(model, layout, init_from)
    load_state(convert(model, layout), state)
    return model


def initial_state(unconverted: nn.Module, layout: Layout, init_from: str | Path | None) -> State:
    """A parent run's weights go back to the units that they trained in."""
    return unfold(layout, state_of(unconverted), {} if init_from is None else parent_scales(init_from))


def restore(model: nn.Module) -> None:
    """Makes a converted model a plain one that computes the same."""
    is_scaled = not all(is_identity(scaler.values.numpy()) for scaler in scalers_of(model))
    raw = fold(layout_of(model), state_of(model))[0] if is_scaled else None
    release(model)
    if raw is not None:
        load_state(model, raw)


def parent_scales(path: str | Path) -> Scales:
    return {} if (manifest := read_manifest(Path(path))) is None else manifest.scales


def unconverted_model(task: Task, seed: int, init_from: str | Path | None = None) -> nn.Module:
    """The user's own model, with the run's initial weights."""
    # Only the state comes from the portable build, so that tensors kept outside it are what plain PyTorch gives.
    model = _build_seeded(task, seed)
    layout_of(model)
    if init_from is None:
        with PortableArithmetic(seed):
            state = _build_seeded(task, seed).state_dict()
    else:
        state = _read_parent(Path(init_from), model)
    model.load_state_dict(state)
    return model


def describe_run(fleet: Fleet) -> tuple[Layout, str, str | None]:
    seed, first = fleet.run.seed, fleet.sites[0]
    site = SiteInfo(0, len(fleet.sites), first.name, first.data, seed)
    return describe(fleet.run.task, seed, fleet.training.init_from, site)


def describe(
    task_ref: str | Path, seed: int, init_from: str | Path | None = None, site: SiteInfo | None = None
) -> tuple[Layout, str, str | None]:
    """What a plan needs to know of the model: its layout, its initial digest, and the run that it came from."""
    model = initial_model(load_task(task_ref), seed, init_from, site)
    layout, state = layout_of(model), state_of(model)
    for name, values in state.items():
        if np.isnan(values).any():
            raise BadInput(f"{init_from or task_ref}: the initial {name} holds NaN. Start from finite weights.")
    return layout, state_digest(layout, state), None if init_from is None else _parent_name(Path(init_from))


def layout_of(model: nn.Module) -> Layout:
    """The layout that the model was converted for, or else its state dict, with each tied tensor once."""
    if (planned := converted_for(model)) is not None:
        return planned
    tied: dict[object, tuple[Tensor, list[str]]] = {}
    for name, tensor in model.state_dict(keep_vars=True).items():
        if nn.parameter.is_lazy(tensor):
            raise BadInput(f"The model's {name} has no shape yet. Pass one batch through it inside build_model().")
        if not isinstance(tensor, Tensor) or tensor.dtype not in FLOATS + INTEGERS or tensor.layout != torch.strided:
            raise BadInput(f"The model's {name} cannot be averaged. Keep only dense, real tensors in its state dict.")
        memory = (tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype) if tensor.numel() else name
        tied.setdefault(memory, (tensor, []))[1].append(name)
    if not any(tensor.requires_grad for tensor, _ in tied.values()):
        raise BadInput("The model has nothing to train. Give it at least one parameter that requires a gradient.")
    return Layout(
        tuple(
            TensorSpec(
                name,
                tuple(tensor.shape),
                str(tensor.dtype).removeprefix("torch."),
                tensor.requires_grad,
                tuple(aliases),
            )
            for tensor, (name, *aliases) in tied.values()
        )
    )


def tensors_of(model: nn.Module) -> dict[str, Tensor]:
    """Every tensor of the model's layout by name. Writing to one changes the model."""
    return model.state_dict() | {scaler.scaling.name: scaler.values for scaler in scalers_of(model)}


def state_of(model: nn.Module) -> State:
    """A copy, which later steps do not change."""
    tensors = tensors_of(model)
    return {spec.name: to_numpy(tensors[spec.name]) for spec in layout_of(model).tensors}


def load_state(model: nn.Module, state: State) -> None:
    load_tensors(model, {spec.name: to_torch(state[spec.name]) for spec in layout_of(model).tensors})


def load_tensors(model: nn.Module, tensors: Mapping[str, Tensor]) -> None:
    for scaler in scalers_of(model):
        scaler.values.copy_(tensors[scaler.scaling.name])
    specs = layout_of(model).own_tensors
    model.load_state_dict({name: tensors[spec.name] for spec in specs for name in (spec.name, *spec.aliases)})


def to_numpy(tensor: Tensor) -> NDArray[Any]:
    copy = tensor.to("cpu", copy=True, memory_format=torch.contiguous_format)
    return copy.view(torch.int16).numpy().view(ml_dtypes.bfloat16) if copy.dtype == torch.bfloat16 else copy.numpy()


def to_torch(values: NDArray[Any]) -> Tensor:
    values = np.require(values, requirements=["C", "W"])
    if values.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(values)


def _loaded_weights(task: Task, seed: int, model: nn.Module) -> set[str]:
    """Those that `build_model` does not draw at random. It has loaded them, so they expect the units that they know."""
    ours, others = model.state_dict(), _build_seeded(task, seed + 1).state_dict()
    return {name for name, values in ours.items() if values.equal(others[name]) and values.any()}


def _first_batch(read: Callable[[], Data | None]) -> object:
    return None if (data := read()) is None else next(shuffled(data, ROWS, [0]))


def _build_seeded(task: Task, seed: int) -> nn.Module:
    with _seeding:
        random.seed(seed)
        np.random.seed(seed % 2**32)
        torch.manual_seed(seed)
        return start_observers(task.build_model())


def _read_parent(path: Path, model: nn.Module) -> dict[str, Tensor]:
    try:
        state = load_file(path)
    except (OSError, SafetensorError) as error:
        raise BadInput(f"init_from: cannot read {path} as a safetensors file ({error}). Check the path.") from error
    for spec in layout_of(model).tensors:
        names = (spec.name, *spec.aliases)
        found = next((state[name] for name in names if name in state), None)
        if found is None or found.shape != spec.shape:
            has = "no such tensor" if found is None else list(found.shape)
            raise BadInput(
                f"init_from: the model's {spec.name} is {list(spec.shape)}, but {path} has {has}. Use a matching file."
            )
        state.update(dict.fromkeys(names, found))
    if extra := sorted(state.keys() - model.state_dict().keys()):
        raise BadInput(f"init_from: {path} holds {extra[0]}, which the model lacks. Use a file of this model.")
    return state


def _parent_name(path: Path) -> str:
    manifest = read_manifest(path)
    return path.name if manifest is None else manifest.run
