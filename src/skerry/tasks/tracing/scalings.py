"""Finds the layers that read a model's inputs or write its outputs, and into which a change of units can be folded."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional as F

from skerry.formats.structure import SCALES_PREFIX, Scaling
from skerry.tasks.batchnorm import BatchNorm, is_standard
from skerry.tasks.scaling.standardized import Standardized, Units
from skerry.tasks.tracing.recorder import Port
from skerry.tasks.tracing.wiring import Wiring

Dense = nn.Linear | nn.Conv1d | nn.Conv2d | nn.Conv3d
Transposed = nn.ConvTranspose1d | nn.ConvTranspose2d | nn.ConvTranspose3d
Recurrent = nn.RNNBase | nn.RNNCellBase

MOST_FEATURES = 4096  # more are hardly readings of different kinds, and their scales would cost bytes


def scalings(model: nn.Module, wiring: Wiring, copies: dict[str, str]) -> tuple[Scaling, ...]:
    """A frozen layer keeps the units that it was trained in, unless it is a copy of one that is scaled."""
    found = [*stated_scalings(model)] if isinstance(model, Standardized) else []
    stated = {each.outputs for each in found}
    for scaling in (each for each in _of_trained_layers(model, wiring, bool(copies)) if each.outputs not in stated):
        twins = [copy for copy, original in copies.items() if original == scaling.weights[0][0]]
        for path in (twin.rpartition(".")[0] for twin in twins):
            weights = _weights(path, model.get_submodule(path))
            scaling = replace(scaling, modules=(*scaling.modules, path), weights=(*scaling.weights, *weights))
        found.append(replace(scaling, raw_loss=scaling.outputs))
    return tuple(found)


def stated_scalings(model: Standardized) -> tuple[Scaling, ...]:
    def of(path: str, size: int, outputs: bool) -> Scaling:
        weights = ((f"{path}.weight", f"{path}.bias"),)
        groups = 1 if outputs else size
        return Scaling(f"{SCALES_PREFIX}{path}", (path,), weights, size, outputs, groups=groups, raw_loss=True)

    both = {"features": model.features, "targets": model.targets}
    return tuple(
        of(path, len(units.bias), path == "targets") for path, units in both.items() if isinstance(units, Units)
    )


def _of_trained_layers(model: nn.Module, wiring: Wiring, has_copies: bool) -> Iterator[Scaling]:
    reads, writes = defaultdict(list), defaultdict(list)
    for read in wiring.reads:
        reads[read.module].append(read)
    for write in wiring.writes:
        writes[write.module].append(write)
    hidden = {write.module for sources in wiring.reads.values() for write in sources.writes}
    last = {write.module for sources in (*wiring.outputs, *wiring.losses) for write in sources.writes} - hidden
    owners = Counter(weight for module in model.modules() for weight in module.parameters(recurse=False))
    for path, module in model.named_modules():
        own = set(module.parameters(recurse=False))
        is_free = all(w.requires_grad and w.element_size() >= 4 and owners[w] == 1 for w in own)
        if not (is_free and own.isdisjoint(wiring.reused) and (weights := _weights(path, module))):
            continue
        rows, columns = model.get_parameter(weights[0][0]).shape[:2]
        groups, has_bias = getattr(module, "groups", 1), all(bias for _, bias in weights)
        scaling = Scaling(f"{SCALES_PREFIX}{path}:inputs", (path,), weights, columns * groups, shifts=has_bias)
        learned = {_learned_columns(wiring, read) for read in reads[module]}
        spans = learned.pop() if len(learned) == 1 and not isinstance(module, Transposed) else None
        if spans is not None and scaling.size <= MOST_FEATURES:
            first = replace(scaling, groups=groups, learned=spans)
            first = first if has_bias or has_copies else _into_norm(first, model, wiring.sole_norm(module))
            inner = [taps for read in reads[module] if (taps := _inner_taps(module, read)) is not None]
            shared = sorted(set.intersection(*inner)) if inner and first.shifts else ()
            yield replace(first, shifts=first.shifts and not inner, inner_taps=tuple(shared))
        transposed = isinstance(module, Transposed)
        units = columns if transposed else rows
        has_rows = groups == 1 if transposed else not isinstance(module, Recurrent)
        if module in last and has_rows and units <= MOST_FEATURES:
            yield replace(
                scaling, name=f"{SCALES_PREFIX}{path}:outputs", size=units, outputs=True, transposed=transposed
            )


def _weights(path: str, module: nn.Module) -> tuple[tuple[str, str | None], ...]:
    """The weights that multiply the module's input, each with its bias. None if the module computes anything else."""
    if not isinstance(module, Dense | Transposed | Recurrent) or not type(module).forward.__module__.startswith(
        "torch.nn"
    ):
        return ()
    own, prefix = dict(module.named_parameters(recurse=False)), f"{path}." if path else ""
    names = [name for name in ("weight", "weight_ih", "weight_ih_l0", "weight_ih_l0_reverse") if name in own]
    biases = [name.replace("weight", "bias") for name in names]
    return tuple((prefix + w, prefix + b if b in own else None) for w, b in zip(names, biases, strict=True))


def _learned_columns(wiring: Wiring, read: Port) -> tuple[tuple[int, int], ...] | None:
    """The spans of columns that other layers fill, such as an embedding. None unless all the rest are readings."""
    sources = wiring.reads[read]
    feeds = [feed for feed in sources.writes.values() if feed]
    if not sources.reads_inputs or sources.parameters or len(feeds) < len(sources.writes):
        return None
    spans = tuple(sorted({(feed.offset, feed.offset + feed.stride * feed.units) for feed in feeds}))
    return spans if sum(end - start for start, end in spans) < read.tensor.shape[read.axis] else None


def _into_norm(scaling: Scaling, model: nn.Module, norm: nn.Module | None) -> Scaling:
    if not (isinstance(norm, BatchNorm) and is_standard(norm)):
        return scaling
    path = next(path for path, module in model.named_modules() if module is norm)
    return replace(scaling, weights=((scaling.weights[0][0], f"{path}.running_mean"),), shifts=True, into_norm=True)


def _inner_taps(module: nn.Module, read: Port) -> set[int] | None:
    """The taps that meet no padding, or None if there is no padding.

    A made-up reading is never 0, so a position with 0 in every channel was padded by the model itself.
    """
    if not isinstance(module, nn.Conv1d | nn.Conv2d | nn.Conv3d):
        return None
    is_read = read.tensor.ne(0).any(read.axis).reshape(-1, *read.tensor.shape[read.axis + 1 :]).any(0).float()
    taps, padding = math.prod(module.kernel_size), module.padding if module.padding_mode == "zeros" else 0
    convolve = getattr(F, f"conv{len(module.kernel_size)}d")
    each_tap = torch.eye(taps).view(taps, 1, *module.kernel_size)
    met = convolve(is_read[None], each_tap, padding=padding, dilation=module.dilation).flatten(1)
    inner = {tap for tap in range(taps) if met[tap].min() > 0.5}
    return inner if len(inner) < taps else None
