"""Reads from recorded passes which weights a core may narrow, and which layer each norm follows.

A layer's rows may be cut only if its units are hidden and alike: no output is made of them, each layer that reads them
reads all of them in order, and whatever is added to them may be cut as well. That leaves whole the outputs, gates and
fused projections, queries, keys and values, and any residual stream that an input, a table or attention writes to.
A layer's columns may be cut only where such units fill them, so an input's columns never are.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor, nn

from skerry.formats.structure import Cut, Feed
from skerry.tasks.tracing.recorder import Port, Recorder
from skerry.tasks.tracing.rewrites import projected_weights
from skerry.tensors.masks import has_huge_masks


@dataclass(frozen=True)
class Sources:
    """What a tensor is made of, with no layer in between."""

    writes: dict[Port, Feed | None]  # None for units that are mixed, reordered or read only in part
    reads_inputs: bool
    parameters: set[nn.Parameter]


class Wiring:
    def __init__(self, model: nn.Module, passes: Sequence[Recorder], rewritten: set[nn.Parameter]) -> None:
        self._model, self._passes = model, passes
        self._trained = [weight for weight in model.parameters() if weight.requires_grad]
        self._random = torch.Generator().manual_seed(0)
        self.reads = {read: self._sources(each, read) for each in passes for read in each.reads}
        self.outputs = [self._sources(each, Port(tensor)) for each in passes for tensor in each.outputs]
        self.losses = [self._sources(each, Port(tensor)) for each in passes for tensor in each.losses]
        self.writes = [write for each in passes for write in each.writes]
        # A weight that is also used as a plain tensor, as in a tied decoder. A penalty in the loss does not count.
        self.reused = {weight for sources in (*self.reads.values(), *self.outputs) for weight in sources.parameters}
        self.reused |= rewritten

    def cuts(self) -> tuple[Cut, ...]:
        ends = {write.weight for sources in (*self.outputs, *self.losses) for write in sources.writes}
        tables = {write.weight for write in self.writes if write.table}
        layers = {write.weight for write in self.writes if not write.table}
        # Outside a core, a contribution has room only for a decay that is even, and such masks leave it none.
        masked = {weight for weight in self._trained if has_huge_masks(weight.detach().float().cpu().numpy())}
        projected = set(map(self._model.get_parameter, projected_weights(self._model)))
        free = set(self._trained) - self.reused - masked - projected - (tables & layers)
        hidden = {write.weight for sources in self.reads.values() for write in sources.writes} & free - ends
        narrow = self._alike(hidden - tables)
        feeds = defaultdict(list)
        for read in self.reads:
            feeds[read.weight].append(self._feeds(read, narrow))
        cuts = []
        for name, weight in self._model.named_parameters():
            fed = {feed for each in feeds[weight] for feed in each} if weight in free and all(feeds[weight]) else set()
            if weight in hidden & tables:
                cuts.append(Cut(name, table=True))
            elif weight in narrow or fed:
                in_order = sorted(fed, key=lambda feed: (feed.offset, feed.stride, feed.units))
                cuts.append(Cut(name, weight in narrow, tuple(in_order)))
        return tuple(cuts)

    def norms(self) -> tuple[tuple[str, str], ...]:
        names = {module: name for name, module in self._model.named_modules()}
        read_layers: dict[nn.Module | None, set[nn.Module | None]] = defaultdict(set)
        for each in self._passes:
            for norm in each.normalised:
                sources = self._sources(each, norm)
                read_layers[norm.module] |= {write.module for write in sources.writes}
                if sources.reads_inputs:
                    read_layers[norm.module].add(None)
        pairs = ((layer, norm) for norm, layers in read_layers.items() if len(layers) == 1 for layer in layers)
        return tuple((names[layer], names[norm]) for layer, norm in pairs if layer in names and norm in names)

    def sole_norm(self, layer: nn.Module) -> nn.Module | None:
        """The norm that reads the layer's outputs as they are, if it reads nothing else and nothing else reads them."""
        found: set[nn.Module | None] = set()
        for each in self._passes:
            for write in (write for write in each.writes if write.module is layer):
                each.gate.data.zero_()
                readers = [*(port.tensor for port in (*each.reads, *each.normalised)), *each.outputs, *each.losses]
                slopes = (_slopes(tensor, self._noise(tensor), [write.tensor])[0] for tensor in readers)
                count = sum(slope is not None and bool(slope.any()) for slope in slopes)
                each.gate.data.fill_(1)
                direct = (norm.module for norm in each.normalised if norm.tensor.equal(write.tensor))
                found.add(next(direct, None) if count == 1 and write.axis % write.tensor.ndim == 1 else None)
        norm = found.pop() if len(found) == 1 else None
        calls = sum(port.module is norm for each in self._passes for port in each.normalised)
        return norm if calls == sum(write.module is layer for write in self.writes) else None

    def _alike(self, hidden: set[nn.Parameter | None]) -> set[nn.Parameter | None]:
        """Those of the hidden layers whose units are alike."""
        while True:
            unlike = set()
            for read, sources in self.reads.items():
                others = [feed for write, feed in sources.writes.items() if write.weight not in hidden]
                for write, feed in sources.writes.items():
                    is_mixed = feed is None or any(other is None or _overlap(feed, other) for other in others)
                    if is_mixed or (feed and sources.reads_inputs and self._adds_inputs(read, feed)):
                        unlike.add(write.weight)
            if hidden.isdisjoint(unlike):
                return hidden
            hidden = hidden - unlike

    def _feeds(self, read: Port, narrow: set[nn.Parameter | None]) -> list[Feed]:
        """A core keeps the first columns, so it can drop some only if the last ones are hidden units."""
        feeds = [feed for write, feed in self.reads[read].writes.items() if feed and write.weight in narrow]
        return feeds if any(_end(feed) == read.tensor.shape[read.axis] for feed in feeds) else []

    def _adds_inputs(self, read: Port, feed: Feed) -> bool:
        inputs = [tensor for each in self._passes for tensor in each.inputs]
        columns = read.tensor.movedim(read.axis, -1)[..., feed.offset : _end(feed)]
        return any(slope is not None and bool(slope.any()) for slope in _slopes(columns, self._noise(columns), inputs))

    def _sources(self, recorded: Recorder, read: Port) -> Sources:
        """The gradient of a random sum with each term times its column, over that of the plain sum, is the column."""
        tensor = read.tensor.reshape(read.tensor.shape or (1,)).movedim(read.axis, -1)
        leaves, noise = [write.tensor for write in recorded.writes], self._noise(tensor)
        plain = _slopes(tensor, noise, [*leaves, *recorded.inputs, *self._trained])
        numbered = _slopes(tensor, noise * torch.arange(tensor.shape[-1]), leaves)
        writes = {
            write: _feed(slope.movedim(write.axis, 0), times.movedim(write.axis, 0), tensor.shape[-1])
            for write, slope, times in zip(recorded.writes, plain, numbered, strict=False)
            if slope is not None and times is not None
        }
        of_inputs, of_weights = plain[len(leaves) : -len(self._trained)], plain[-len(self._trained) :]
        parameters = {weight for weight, slope in zip(self._trained, of_weights, strict=True) if slope is not None}
        return Sources(writes, read.is_first or any(slope is not None for slope in of_inputs), parameters)

    def _noise(self, like: Tensor) -> Tensor:
        return 1 + torch.rand(like.shape, generator=self._random)


def _slopes(tensor: Tensor, weights: Tensor, leaves: Sequence[Tensor]) -> Sequence[Tensor | None]:
    if not (tensor.requires_grad and leaves):
        return [None] * len(leaves)
    with torch.enable_grad():
        total = (tensor * weights.to(tensor)).sum()  # given the weights, `grad` would import SymPy
    return torch.autograd.grad(total, leaves, retain_graph=True, allow_unused=True)


def _feed(plain: Tensor, numbered: Tensor, columns: int) -> Feed | None:
    """Units that were inactive in every row show nothing, and are taken to lie between their neighbours."""
    sizes, moments = (slope.reshape(len(slope), -1).double().abs().sum(1) for slope in (plain, numbered))
    active = sizes.nonzero()[:, 0]
    middles = moments[active] / sizes[active]
    if len(active) < 2 or not middles.isfinite().all():
        return None
    stride, units = round(float((middles[-1] - middles[0]) / (active[-1] - active[0]))), len(sizes)
    if not 0 < stride * units <= columns:
        return None
    offsets = middles - stride * active - (stride - 1) / 2
    offset = min(max(round(float(offsets.median())), 0), columns - stride * units)
    rounding = 4 * torch.finfo(plain.dtype).eps * columns
    return Feed(offset, stride, units) if (offsets - offset).abs().max() < stride / 2 + rounding - 0.25 else None


def _end(feed: Feed) -> int:
    return feed.offset + feed.stride * feed.units


def _overlap(a: Feed, b: Feed) -> bool:
    return a.offset < _end(b) and b.offset < _end(a)
