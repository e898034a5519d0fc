"""All of a site's model that training changes, cut into the parts in which a peer that is behind fetches it.

Every part has an even sample of the core, and of each large tensor that is not trained, such as a teacher's weight.
Small ones go exactly, and those of one module in the same part, since they may only make sense together. What lies
outside the core can only have faded, so its length says all.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import torch
from msgspec import Struct
from msgspec.msgpack import encode
from torch import Tensor, nn

from skerry.learning import coding
from skerry.learning.core import Core
from skerry.learning.gossip.blocks import Block
from skerry.learning.resting import digest
from skerry.planning.gossip import CATCH_UP_PARTS
from skerry.tasks.model import layout_of, to_numpy
from skerry.tensors.sizes import LARGEST_EXACT_BUFFER

FINENESS = 0.125  # against the rounding of sketches; it costs three more bits


class Given(Struct, array_like=True):
    """Tensors that are not trained go by their place in the layout, and only if they have changed."""

    core: bytes
    outside: list[float]
    exact: dict[int, bytes]
    sampled: dict[int, bytes]


class Part(NamedTuple):
    core: list[coding.Values]
    outside: list[float]
    exact: dict[int, Tensor]
    sampled: dict[int, coding.Values]


class ModelParts:
    """Build it while the model holds the initial weights. `initial` has those of the blocks."""

    def __init__(self, model: nn.Module, core: Core, initial: Mapping[Block, Tensor]) -> None:
        self._model, self._core, self._initial = model, core, initial
        specs = [spec for spec in layout_of(model).own_tensors if initial and spec.size and not spec.trainable]
        self._names = [spec.name for spec in specs if spec.moving or spec.size <= LARGEST_EXACT_BUFFER]
        self._digests = [digest(tensor) for tensor in self._untrained()]
        owners = [name.rpartition(".")[0] for name in self._names]
        numbers = {owner: number for number, owner in enumerate(dict.fromkeys(owners))}
        self._homes = [numbers[owner] % CATCH_UP_PARTS for owner in owners]

    def give(self, part: int) -> bytes:
        core = coding.pack([change.cpu().numpy() for change in self._changes(part).values()], FINENESS)
        given = Given(core, [_length(views) for views in self._outsides(part)], {}, {})
        for place, tensor in enumerate(self._untrained()):
            if digest(tensor) == self._digests[place]:
                continue
            if tensor.numel() > LARGEST_EXACT_BUFFER and tensor.is_floating_point() and _is_even(tensor):
                given.sampled[place] = coding.pack_centred([_sample(tensor, part).float().cpu().numpy()], FINENESS)
            elif self._homes[place] == part:
                given.exact[place] = to_numpy(tensor).tobytes()
        return encode(given)

    def read(self, part: int, encoded: bytes, longest: float) -> Part:
        """Raises `BadTurn` unless `put` can use it."""
        given, tensors = coding.decode(encoded, Given), dict(enumerate(self._untrained()))
        core = coding.unpack(given.core, [tuple(change.shape) for change in self._changes(part).values()])
        coding.check_length(core, longest)
        fits = all(place in tensors and len(data) == tensors[place].nbytes for place, data in given.exact.items())
        if not (fits and given.sampled.keys() <= tensors.keys() and len(given.outside) == len(self._outsides(part))):
            raise coding.BadTurn("its model has other tensors")
        exact = {at: torch.frombuffer(bytearray(data), dtype=tensors[at].dtype) for at, data in given.exact.items()}
        sampled = {
            place: coding.unpack_centred(data, [tuple(_sample(tensors[place], part).shape)])[0]
            for place, data in given.sampled.items()
        }
        return Part(core, given.outside, exact, sampled)

    def put(self, part: int, theirs: Part) -> None:
        for (block, change), values in zip(self._changes(part).items(), theirs.core, strict=True):
            move = torch.zeros(block.size, device=change.device)
            move[part::CATCH_UP_PARTS] = torch.from_numpy(values).to(change.device) - change
            block.add(move, 1)
        for views, length in zip(self._outsides(part), theirs.outside, strict=True):
            factor = length / (_length(views) or math.inf)
            for view in views if 0 <= factor < math.inf else ():
                view.mul_(factor)
        tensors = self._untrained()
        for place, whole in theirs.exact.items():
            tensors[place].copy_(whole.view(tensors[place].shape))
        for place, values in theirs.sampled.items():
            tensor = tensors[place]
            places = torch.arange(part, tensor.numel(), CATCH_UP_PARTS, device=tensor.device)
            tensor.put_(places, torch.from_numpy(values).to(tensor))

    def _changes(self, part: int) -> dict[Block, Tensor]:
        return {
            block: _sample(block.matrix(), part) - _sample(initial, part)
            for block, initial in self._initial.items()
            if part < block.size
        }

    def _outsides(self, part: int) -> list[list[Tensor]]:
        cut = filter(None, (self._core.outside(weight, weight.data) for weight in self._model.parameters()))
        return list(cut)[part::CATCH_UP_PARTS]

    def _untrained(self) -> list[Tensor]:
        """Looked up each time, because a module may assign a new tensor to its buffer."""
        tensors = self._model.state_dict() if self._names else {}
        return [tensors[name].data for name in self._names]


def _sample(tensor: Tensor, part: int) -> Tensor:
    return tensor.flatten()[part::CATCH_UP_PARTS]


def _is_even(tensor: Tensor) -> bool:
    """Whether rounding keeps most of its values apart, which a mask or a sentinel among them would prevent."""
    apart = (tensor.float() - tensor.float().median()).abs()
    return bool(apart.max() < 100 * apart.median())


def _length(views: list[Tensor]) -> float:
    return math.hypot(*(float(torch.linalg.vector_norm(view, dtype=torch.float64)) for view in views))
