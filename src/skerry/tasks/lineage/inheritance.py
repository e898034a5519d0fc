"""Where a parent's weights belong in this run's model, and whether that model then is the parent."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.devices import tolerated
from skerry.data.nested import leaves
from skerry.data.options import column_key
from skerry.errors import BadInput
from skerry.formats.lineage import Added, Inheritance, Names
from skerry.tasks.lineage.fingerprint import Inputs, gives, noise
from skerry.tasks.lineage.parent import Parent
from skerry.tasks.lineage.sensors import added_places, old_by_names, row_shape
from skerry.tensors.state import State

UNNAMED = (
    "only names can show which of its columns are new. So both runs must give the model rows just as read_rows returns "
    "them, and the new one must have all of the old features"
)
BY_HAND = "Keep the parent's sizes, or give init_from a copy of its weights that you have widened yourself."


class _Placed(NamedTuple):
    added: dict[str, Added]
    inputs: Inputs | None = None
    is_old: Tensor | None = None  # of the values in a row of the first input
    doubt: str = ""


@dataclass
class Heir:
    """`model` is given away, and `load` gives it a state. `read` gives a real batch, or None, and the task's names."""

    parent: Parent
    model: nn.Module
    load: Callable[[State], None]
    inputs: Inputs | None
    read: Callable[[], tuple[object, Names | None]]

    def inheritance(self) -> Inheritance:
        parent, renamed = self.parent, self._renamed()
        placed = self._placed()
        different = "" if parent.misfit else self._difference(placed)
        outputs, rows, doubt = self._new_outputs(placed)
        unlike = parent.misfit or renamed or different or placed.doubt or doubt
        if parent.growth.keys() - {*placed.added, *rows, *self._tables} and not parent.form.fingerprint:
            unlike = unlike or "the model has grown inside, and the parent's file records nothing to check that by"
        has_numbers = bool(rows and self._real and not self._real[-1].is_floating_point() and self._real[-1].ndim == 1)
        blended = rows if has_numbers or parent.has_classes else ()
        has_classes, has_quantities = parent.has_classes and not unlike, parent.has_quantities and not unlike
        found = Inheritance(placed.added, outputs, blended, unlike, has_classes, parent.taught, has_quantities)
        return replace(found, ancestors=parent.ancestors)

    @cached_property
    def _read(self) -> tuple[object, Names | None]:
        return self.read()

    @property
    def _real(self) -> list[Tensor]:
        return [each for each in leaves(self._read[0]) if isinstance(each, Tensor)]

    @property
    def _tables(self) -> list[str]:
        """Embeddings that have only gained codes."""
        longer = (name for name, growth in self.parent.growth.items() if not any(growth[1:]))
        return [name for name in longer if isinstance(self._layer(name), nn.Embedding | nn.EmbeddingBag)]

    def _layer(self, tensor: str) -> nn.Module:
        return self.model.get_submodule(tensor.rpartition(".")[0])

    def _renamed(self) -> str:
        """A name that has moved is refused, since the weights would take one column for another."""
        if not ((theirs := self.parent.form.names) and (ours := self._read[1])):
            return ""
        found = ""
        for kind, old, new in (("feature", theirs.features, ours.features), ("output", theirs.outputs, ours.outputs)):
            keys = [*map(column_key, new)]
            places = [keys.index(key) if (key := column_key(name)) in keys else None for name in old]
            is_in_order = kind == "feature" and old_by_names(theirs, ours) is not None
            starts_anew = len(new) < len(old) and self.parent.misfit
            for before, (name, place) in enumerate(zip(old, places, strict=True)) if new else ():
                if place is None:
                    found = found or f'the parent\'s {kind} "{name}" is gone, or has another name'
                elif place != before and not (is_in_order or starts_anew):
                    raise BadInput(
                        f'init_from: "{name}" is {kind} {before + 1} of {self.parent.name}, and {kind} {place + 1} of '
                        f"this task. Keep the parent's order, and put new ones last: {list(old)}."
                    )
        return found

    def _placed(self) -> _Placed:
        """By the names of the features. Nothing else can show where new ones lie among the old."""
        parent, theirs = self.parent, self.parent.form.names
        names = self._read[1] if theirs else None
        has_more = bool(names and theirs and len(names.features) > len(theirs.features))
        if not (wider := [name for name, growth in parent.growth.items() if any(growth[1:])]):
            return _Placed({}, doubt="no layer was found that has grown by the new features" * has_more)
        if not self.inputs:
            raise self._unplaced(
                "only the task's loss can call the model, so nothing shows which columns are new", wider[0]
            )
        shapes = [tuple(each.shape[1:]) for each in self._real] or [*map(row_shape, filter(None, self._read[1:]))]
        inputs = self.inputs.shaped(self.model, shapes)
        is_old = old_by_names(theirs, names) if names and theirs else None
        if is_old is not None and inputs.is_real and inputs.tensors[0].shape[1:] == is_old.shape:
            if not (added := added_places(self.model, parent.growth, inputs, is_old)) and has_more:
                raise self._unplaced("no layer has grown by just the new features and steps")
            return _Placed(added, inputs, is_old)
        before = [shape[1:] for shape in parent.form.fingerprint.inputs] if parent.form.fingerprint else []
        if has_more or not self.inputs.shaped(self.model, before).has_rows_of(before):
            raise self._unplaced(UNNAMED, wider[0])
        return _Placed({})

    def _difference(self, placed: _Placed) -> str:
        """A model that has only grown, and yet computes something else, is refused."""
        parent = self.parent
        if not (parent.form.fingerprint and self.inputs):
            return "no made-up batch shows what the larger model computes" * bool(parent.growth and not self.inputs)
        self.load(parent.made_up_state(placed.added))
        answers = []
        as_before = self.inputs.shaped(self.model, [shape[1:] for shape in parent.form.fingerprint.inputs])
        for inputs, is_old in ((placed.inputs, placed.is_old), (as_before, None)):
            with tolerated():
                answers += [gives(self.model, inputs, is_old, parent.form.fingerprint)] if inputs else []
        if any(answers):
            return ""
        if placed.added and not (parent.form.fingerprint.is_real and placed.inputs and placed.inputs.is_real):
            return "its outputs could not be checked without the shape of a row"
        if answers and parent.growth:
            raise self._unplaced("with its weights, the larger model does not give its old outputs")
        return "with the parent's weights, the model does not give the parent's outputs"

    def _new_outputs(self, placed: _Placed) -> tuple[tuple[int, int] | None, tuple[str, ...], str]:
        """How many there were and are, the tensors that have a row for each, and any doubt.

        They are those that follow the new rows of any tensor. If old ones do, as after a LayerNorm or in an LSTM's
        stacked gates, the model is not its parent.
        """
        longer = {name: growth[0] for name, growth in self.parent.growth.items() if growth[0]}
        longer = {name: count for name, count in longer.items() if placed.added.get(name, Added(1, ())).axis}
        if not (longer and self.inputs):
            return None, (), ""
        self.load(self.parent.made_up_state(placed.added))
        usual, tensors, rows = self.inputs.outputs(self.model), self.model.state_dict(), list[str]()
        are_new = [torch.zeros_like(each, dtype=torch.bool) for each in usual]
        for name, count in longer.items():
            (new := tensors[name][-count:]).add_(torch.from_numpy(noise(name, new.shape)).to(new))
            before, usual = usual, self.inputs.outputs(self.model)
            changes = [ours.nan_to_num() != theirs.nan_to_num() for ours, theirs in zip(usual, before, strict=True)]
            are_new = [*map(torch.logical_or, are_new, changes)]
            rows += [name] * any(each.any() for each in changes)
        ends = [_end_marked(each.any(0)) for each in are_new if each.any()]
        if None in ends and not self.parent.misfit:
            raise self._unplaced("its new units change the old outputs", rows[0])
        if (
            len(ends) == len(usual) == 1
            and (end := ends[0])
            and (end[0] == usual[0].ndim - 2 or self.parent.has_classes)
        ):
            return end[1:], tuple(rows), ""
        return None, (), "its new outputs are not the last of each row" * bool(ends)

    def _unplaced(self, why: str, tensor: str = "") -> BadInput:
        name = tensor or next(iter(self.parent.growth))
        return BadInput(f"init_from: {self.parent.name} cannot be placed in a larger {name}: {why}. {BY_HAND}")


def _end_marked(is_new: Tensor) -> tuple[int, int, int] | None:
    """An axis along which only the last places are marked, how many are not, and its length."""
    for axis, size in reversed([*enumerate(is_new.shape)]):
        first = int(is_new.movedim(axis, 0).reshape(size, -1).any(1).nonzero()[0])
        if first and is_new.narrow(axis, first, size - first).all():
            return axis, first, size
    return None
