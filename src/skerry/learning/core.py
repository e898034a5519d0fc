"""The part of a wide model that sites train together.

Gossip keeps sites close only if it can carry each weight many times over. With more weights than that, every site
learns its own rows in directions that no sketch reaches, and then has nothing left to teach. So only the model's *core*
trains: the first units of each wide hidden layer with the weights between them, and the first columns of a large
embedding table. The other weights cost no gossip, and stay as they are, but for the default optimizer's decay.

`tasks.tracing.wiring` finds which weights may be cut, and `planning.core` how far.
"""

from typing import Protocol, runtime_checkable

from torch import Tensor, nn

from skerry.planning.core import with_core
from skerry.tasks.model import layout_of


class Core:
    """The plan's core. A model that no plan has sized keeps what `most_values` weights allow, and with None, all."""

    def __init__(self, model: nn.Module, most_values: int | None = None, least_width: int | None = None) -> None:
        layout = layout_of(model)
        if most_values and not any(spec.core for spec in layout.tensors):
            layout = with_core(layout, most_values, least_width)
        tensors = model.state_dict(keep_vars=True)
        cut = [spec for spec in layout.tensors if spec.trainable and most_values]
        self._corners = {tensors[s.name]: (slice(s.core[0]), slice(s.core[1])) for s in cut if s.core}
        self._held: dict[Tensor, list[Tensor]] = {}  # the values that each weight is to keep outside the core

    def of(self, weight: Tensor, values: Tensor | None = None) -> Tensor:
        """A view of the weight's core, or of the same place in a tensor of its shape."""
        values = weight.data if values is None else values  # unseen by a forward pass that a loop holds open
        return values[self._corners[weight]] if weight in self._corners else values

    def outside(self, weight: Tensor, values: Tensor) -> list[Tensor]:
        """Views of all that `of` leaves out."""
        if weight not in self._corners:
            return []
        rows, columns = self._corners[weight]
        return [values[rows.stop :], values[rows, columns.stop :]]

    def confine(self, optimizer: object) -> None:
        """Of an optimizer that knows nothing of the core, each step outside it is undone.

        Blanking its gradients would not do. Weight decay would go on and erase those weights.
        """
        if isinstance(optimizer, Confinable):
            optimizer.confine(self)
        else:
            self._held = {w: [part.clone() for part in self.outside(w, w.detach())] for w in self._corners}

    def after_step(self) -> None:
        for weight, held in self._held.items():
            for part, values in zip(self.outside(weight, weight.data), held, strict=True):
                part.copy_(values)


@runtime_checkable
class Confinable(Protocol):
    def confine(self, core: Core) -> None: ...
