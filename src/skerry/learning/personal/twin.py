"""A private copy of the model, which runs with the parent's weights or with the site's own.

The site's model never meets a made row, so its buffers, its hooks and whatever it notes of a pass stay as they are.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.devices import ranges_checked, tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.learning.personal.codes import FoundCodes, MovedCodes, Place

Call = tuple[Sequence[Any], dict[str, Any]]  # arguments and keywords
Moves = dict[Place, Tensor]


@dataclass(frozen=True)
class Inputs:
    """What a model is called with for some rows, and what is added to its readings and its codes' numbers."""

    call: Call
    count: int
    moves: Moves = field(default_factory=dict)

    def __getitem__(self, rows: Tensor) -> "Inputs":
        parts = (each[rows] if self._has_rows(each) else each for each in leaves(self.call))
        return Inputs(with_leaves(self.call, parts), len(rows), {key: each[rows] for key, each in self.moves.items()})

    def __add__(self, other: "Inputs") -> "Inputs":
        """Rows of one shape. Those of `other` are not moved."""
        pairs = zip(leaves(self.call), leaves(other.call), strict=True)
        parts = (torch.cat(pair) if self._has_rows(pair[0]) else pair[0] for pair in pairs)
        moves = {
            key: torch.cat([each, each.new_zeros(other.count, *each.shape[1:])]) for key, each in self.moves.items()
        }
        return Inputs(with_leaves(self.call, parts), self.count + other.count, moves)

    def _has_rows(self, leaf: object) -> bool:
        return isinstance(leaf, Tensor) and leaf.shape[:1] == (self.count,)


class Twin:
    """`parent` is a model like the site's, which holds the final weights and is given away."""

    def __init__(self, parent: nn.Module, model: nn.Module) -> None:
        self._parent, self._model = parent.to(next(model.parameters()).device).eval().requires_grad_(False), model
        self._rows, self._codes = Inputs(((), {}), 0), set[Place]()
        self._seen: Moves | None = None
        for module in parent.modules():
            if isinstance(module, nn.RNNBase):  # cuDNN has no gradient in eval mode
                module.training, module.dropout = True, 0.0

    def parent(self, rows: Inputs) -> Any:
        args, kwargs = self._moved(rows)
        return self._run(partial(self._parent, *args, **kwargs))

    def takes(self, rows: Inputs) -> bool:
        with tolerated(), ranges_checked(self._parent), torch.no_grad():
            self.parent(rows)
            return True
        return False

    def child(self, rows: Inputs) -> Any:
        """With the site's weights, which get the gradient."""
        tensors = dict(self._model.named_parameters()) | dict(self._model.named_buffers())
        args, kwargs = self._moved(rows)
        return self._run(partial(torch.func.functional_call, self._parent, tensors, tuple(args), kwargs))

    @torch.enable_grad()
    def movable(self, rows: Inputs) -> Moves:
        """The values of each reading and code that has one for each row. A table of positions has not."""
        found = []
        for some in (rows, rows[torch.arange(rows.count - 1)]):
            self._seen = seen = Moves()
            args, kwargs = self._moved(some)
            with (codes := FoundCodes(self._add_move, (args, kwargs))):
                self._parent(*args, **kwargs)
            found.append({key: values for key, values in seen.items() if values.shape[:1] == (some.count,)})
        self._seen, self._codes = None, self._codes | codes.places
        return {key: values for key, values in found[0].items() if key in found[1]}

    def _run(self, model: Callable[[], Any]) -> Any:
        places = self._codes & self._rows.moves.keys()
        with MovedCodes(self._add_move, places) if places else nullcontext():
            return model()

    def _moved(self, rows: Inputs) -> Any:
        self._rows = rows

        def parts() -> Iterator[Any]:
            for number, leaf in enumerate(leaves(rows.call)):
                is_reading = isinstance(leaf, Tensor) and leaf.is_floating_point()
                yield self._add_move(("input", number), leaf) if is_reading else leaf

        return with_leaves(rows.call, parts())

    def _add_move(self, key: tuple[str, int], values: Tensor) -> Tensor:
        """A copy, since a model may work in place."""
        if self._seen is not None:
            self._seen[key] = values.detach().clone()
            values = values.detach().requires_grad_()
        return values + self._rows.moves[key].to(values.dtype) if key in self._rows.moves else values.clone()
