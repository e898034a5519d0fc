"""The core of a version 1 plan, which names only a size. Such a run's checkpoints fit no other core than this."""

from msgspec.structs import replace
from torch import Tensor, nn

from skerry.formats.layout import Layout
from skerry.formats.structure import Cut, Feed, Structure
from skerry.learning.structure import Layer, tables_of


def declared_cuts(layout: Layout, model: nn.Module) -> Layout:
    """Takes each layer to read every one declared before it that has a fitting width."""
    names: dict[Tensor, str] = {weight: name for name, weight in model.named_parameters() if weight.requires_grad}
    layers = [module.weight for module in model.modules() if isinstance(module, Layer)]
    tables = tables_of(model)
    hidden, feeds = set(), {}
    for later, reader in enumerate(layers):
        for earlier, writer in enumerate(layers[:later]):
            units = len(writer)
            flattened = earlier == later - 1 and writer.ndim > reader.ndim and reader.shape[1] % units == 0
            if reader.shape[1] == units or flattened:
                hidden.add(earlier)
                feeds[later] = (Feed(0, reader.shape[1] // units, units),)
    free = names.keys() - {table.weight for table in tables}
    cuts = {w: Cut(names[w], at in hidden, feeds.get(at, ())) for at, w in enumerate(layers) if w in free}
    dense = {table.weight for table in tables if not table.sparse} & names.keys() - set(layers)
    return replace(layout, structure=Structure((*cuts.values(), *(Cut(names[w], table=True) for w in dense))))
