"""Keeps the buffers that training changes close enough across sites that their average still suits the weights.

Left alone, each site's buffers settle on its own choice among equally good ones: the sign of spectral norm's vectors,
or which entry of a codebook stands for which cluster. The average of such choices is none of them. So sites average
these buffers as they meet, and go on from one shared choice. Values travel exactly, because a mix of two valid buffers
is mostly valid, while a rounded one may hold a negative count.

A norm's running statistics average well as they are, and a frozen copy of trained weights follows those.
"""

from typing import Annotated

import numpy as np
import torch
from msgspec import Meta
from msgspec.msgpack import encode
from torch import nn

from skerry.learning import coding
from skerry.tasks.model import layout_of, tensors_of
from skerry.tensors.sizes import LARGEST_EXACT_BUFFER

ROOM = 4  # times that of other statistics
Index = Annotated[int, Meta(ge=0)]


class FleetBuffers:
    """Build it while the model holds the initial weights."""

    def __init__(self, model: nn.Module) -> None:
        self._model, layout = model, layout_of(model)
        norms = (path for path, module in model.named_modules() if isinstance(module, nn.modules.batchnorm._NormBase))
        left_out = {f"{path}.running_{kind}" for path in norms for kind in ("mean", "var")}
        left_out |= {copy for copy, _ in layout.structure.copies} if layout.structure else set()
        specs = (spec for spec in layout.own_tensors if spec.is_float and not spec.trainable and spec.size)
        small = {name for name, buffer in model.named_buffers() if buffer.numel() <= LARGEST_EXACT_BUFFER}
        watched = (spec.name for spec in specs if spec.changes or spec.name in small)
        self._names = [name for name in watched if name not in left_out]
        self._initial = [buffer.clone() for buffer in self._buffers()]

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        """The same share of each buffer that has changed, from the same place at both sites."""
        changed = {at: now for at, now in enumerate(self._buffers()) if not now.equal(self._initial[at].to(now))}
        share = min(1.0, ROOM * room_bytes / 4 / max(1, sum(buffer.numel() for buffer in changed.values())))
        place, parts = random.random(), []
        for at, buffer in changed.items():
            start, count = int(place * buffer.numel()), int(share * buffer.numel() + place)
            values = buffer.take(_run(start, count, buffer)).float().cpu().numpy()
            parts += [(at, start, values.tobytes())] if count and np.isfinite(values).all() else []
        return encode(parts) if parts else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        buffers = self._buffers() if encoded else []
        for at, start, body in coding.decode(encoded, list[tuple[Index, Index, bytes]]) if encoded else ():
            if at >= len(buffers) or max(start + 1, len(body) // 4) > buffers[at].numel():
                raise coding.BadTurn("its model has other buffers")
            theirs = torch.tensor(coding.floats(body, len(body) // 4, most=1e37)).to(buffers[at])
            places = _run(start, len(theirs), buffers[at])
            buffers[at].put_(places, buffers[at].take(places).lerp(theirs, pull))

    def _buffers(self) -> list[torch.Tensor]:
        """Looked up each time, because a module may assign a new tensor to its buffer."""
        tensors = tensors_of(self._model) if self._names else {}
        return [tensors[name] for name in self._names]


def _run(start: int, count: int, buffer: torch.Tensor) -> torch.Tensor:
    return torch.arange(start, start + count, device=buffer.device) % buffer.numel()
