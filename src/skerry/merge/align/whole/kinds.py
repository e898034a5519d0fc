"""What a layout does not show of a model's tensors. With it, a daemon cuts the same blocks as its trainer."""

from collections.abc import Callable

import numpy as np
from msgspec import Struct

from skerry.formats.layout import Layout
from skerry.formats.roles import Weights
from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole.blocks import Block, cut
from skerry.tensors.addends import Values

LEAST_VARIANCE = 1e-12


class Kinds(Struct, frozen=True):
    tables: frozenset[str]  # embeddings
    means: frozenset[str]  # of BatchNorm
    variances: frozenset[str]
    stated: dict[str, Weights] = {}  # by the task, or by the kind of layer

    def base(self, layout: Layout, read: Callable[[str], Values]) -> dict[str, Values]:
        """The tensors that move, with variances as their logarithms."""
        statistics = self.means | self.variances
        names = (spec.name for spec in layout.tensors if spec.trainable or spec.name in statistics)
        return {name: _logarithm(read(name)) if name in self.variances else read(name) for name in names}

    def cut(self, base: dict[str, Values], settings: WholeSettings) -> list[Block]:
        return cut(base, settings, self.tables, self.means | self.variances, self.stated)


def _logarithm(variances: Values) -> Values:
    """To about 1e-7, by operations that every processor rounds alike, since it is part of the base."""
    roots = np.maximum(variances, LEAST_VARIANCE).astype(np.float64)
    for _ in range(16):
        roots = np.sqrt(roots)
    return np.asarray((roots - 1 / roots) * 2**15, np.float32)
