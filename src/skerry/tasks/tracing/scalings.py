"""Finds the layers that read a model's inputs or write its outputs, and into which a change of units can be folded."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import torch
from msgspec.structs import replace
from torch import nn

from skerry.formats.structure import SCALES_PREFIX, Scaling
from skerry.tasks.tracing.recorder import Port
from skerry.tasks.tracing.wiring import Wiring

Dense = nn.Linear | nn.Conv1d | nn.Conv2d | nn.Conv3d
Transposed = nn.ConvTranspose1d | nn.ConvTranspose2d | nn.ConvTranspose3d
Recurrent = nn.RNNBase | nn.RNNCellBase

MOST_FEATURES = 4096  # more are hardly readings of different kinds, and their scales would cost bytes


def scalings(model: nn.Module, wiring: Wiring, copies: dict[str, str]) -> tuple[Scaling, ...]:
    """A frozen layer keeps the units that it was trained in, unless it is a copy of one that is scaled."""
    found = []
    for scaling in _of_trained_layers(model, wiring):
        twins = [copy for copy, original in copies.items() if original == scaling.weights[0][0]]
        for path in (twin.rpartition(".")[0] for twin in twins):
            weights = _weights(path, model.get_submodule(path))
            scaling = replace(scaling, modules=(*scaling.modules, path), weights=(*scaling.weights, *weights))
        found.append(scaling)
    return tuple(found)


def _of_trained_layers(model: nn.Module, wiring: Wiring) -> Iterator[Scaling]:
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
        if len(learned) == 1 and (spans := learned.pop()) is not None and not isinstance(module, Transposed):
            is_padded = any(_pads_with_zeros(module, read) for read in reads[module])
            if scaling.size <= MOST_FEATURES:
                yield replace(scaling, shifts=has_bias and not is_padded, groups=groups, learned=spans)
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


def _pads_with_zeros(module: nn.Module, read: Port) -> bool:
    """A made-up reading is never 0, so a position with 0 in every channel was padded by the model itself."""
    if not isinstance(module, nn.modules.conv._ConvNd):
        return False
    pads = module.padding_mode == "zeros" and any(module._reversed_padding_repeated_twice)
    return pads or bool(torch.all(read.tensor == 0, read.axis).all(0).any())
