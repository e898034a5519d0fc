"""Makes the average of the buffers that training changes suit the average of the weights.

Left alone, each site's buffers settle on its own choice among equally good ones: the sign of spectral norm's vectors,
or which entry of a codebook stands for which cluster. The average of such choices is none of them. So sites average
these buffers as they meet, which mostly keeps them on one choice. To be sure, they *hold* them still for the last part
of the run, and all copy those of the best placed site. The weights adapt meanwhile, and the average of copies is exact.

A norm's running statistics average well as they are, and a frozen copy of trained weights follows those.
"""

import zlib
from typing import Annotated, Any

import numpy as np
import torch
from msgspec import Meta
from msgspec.msgpack import encode
from torch import Tensor, nn

from skerry.formats.gossip import GossipPlan
from skerry.learning import coding
from skerry.learning.spectral_norms import SpectralNorms
from skerry.planning.buffers import AVERAGING_SHARE, SETTLING_SHARE, held_share
from skerry.tasks.model import layout_of, tensors_of
from skerry.tasks.tracing.buffers import may_differ_by_choice
from skerry.tensors.sizes import LARGEST_EXACT_BUFFER

CHUNK_VALUES = 256
CHUNK_BYTES = 16  # beside its values
Part = tuple[Annotated[int, Meta(ge=0)], Annotated[float, Meta(ge=0, lt=1e30)], bytes]  # a chunk, its rank, its values


class FleetBuffers:
    """Build it while the model holds the initial weights.

    Each chunk of a held buffer has the *rank* of the site that it came from. One that is not held has rank 0.
    """

    def __init__(self, model: nn.Module, gossip: GossipPlan, rows: float) -> None:
        self._model, self._gossip, self.rows, layout = model, gossip, rows, layout_of(model)
        planned = layout.structure.held if layout.structure else ()
        small = {name for name, buffer in model.named_buffers() if buffer.numel() <= LARGEST_EXACT_BUFFER}
        watched = {*planned, *(small & may_differ_by_choice(model))} if gossip.rounds else set()
        self._names = [spec.name for spec in layout.tensors if spec.name in watched]
        self._initial = {name: buffer.clone() for name, buffer in self._buffers().items()}
        self._chunks = [(n, start) for n, old in self._initial.items() for start in range(0, old.numel(), CHUNK_VALUES)]
        self._ranks, self._sendings = np.zeros((2, len(self._chunks)))
        self._holds_from = 1 - held_share(gossip, sum(self._initial[name].numel() for name in planned if gossip.rounds))
        self._held: dict[str, Tensor] = {}
        self._exchanges, self._best_rank = 0, 0.0

    def after_step(self, progress: float) -> None:
        if not self._held and progress >= self._holds_from:
            self._hold(self._changed())
        for name, buffer in self._buffers().items() if self._held else ():
            buffer.data.copy_(self._held.get(name, buffer))
        self.set_owners_training(False)

    def finish(self) -> None:
        """Beside held vectors, a spectral norm's weights have grown past its bound."""
        if self._held:
            SpectralNorms(self._model).bind()

    def restart(self) -> None:
        """The buffers have been replaced by a peer's, and give the site no rank."""
        self.set_owners_training(True)
        self._held, self._exchanges, self._best_rank = {}, 0, 0.0
        self._ranks[:] = 0

    def set_owners_training(self, training: bool) -> None:
        """Out of training, a module computes with its held buffers just as it will in the final model."""
        for path in {name.rpartition(".")[0] for name in self._held} - {""}:
            self._model.get_submodule(path).training = training and self._model.training

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        """Two sites that average send the same chunks. One that holds sends those of the best rank in turn."""
        order, changed, buffers = random.permutation(len(self._chunks)), self._changed(), self._buffers()
        if self._held:
            order = order[np.argsort(self._sendings[order], kind="stable")]
            wanted = [at for at in order.tolist() if self._ranks[at] == self._best_rank]
        else:
            wanted = [at for at in order.tolist() if self._chunks[at][0] in changed]
        parts, left_bytes = [], (SETTLING_SHARE if self._held else AVERAGING_SHARE) * self._gossip.round_bytes
        for at in wanted:
            name, start = self._chunks[at]
            values = buffers[name].flatten()[start : start + CHUNK_VALUES].float().cpu().numpy()
            if left_bytes > 0 and np.isfinite(values).all():
                parts.append((at, float(self._ranks[at]), values.tobytes()))
                left_bytes -= values.nbytes + CHUNK_BYTES
                self._sendings[at] += bool(self._held)
        return encode(parts) if parts else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        self._exchanges += 1
        buffers = self._buffers()
        for at, rank, body in coding.decode(encoded, list[Part]) if encoded else ():
            if at >= len(self._chunks):
                raise coding.BadTurn("its model has other buffers")
            name, start = self._chunks[at]
            places = torch.arange(start, min(start + CHUNK_VALUES, buffers[name].numel()), device=buffers[name].device)
            theirs = torch.tensor(coding.floats(body, len(places), most=1e37)).to(buffers[name])
            if rank and not self._held:  # the peer is a little further on
                self._hold(self._changed())
            if rank > self._ranks[at]:
                self._held.setdefault(name, buffers[name].clone()).put_(places, theirs)
                buffers[name].put_(places, theirs)
                self._ranks[at], self._sendings[at], self._best_rank = rank, 0, max(self._best_rank, rank)
            elif not self._held:
                buffers[name].put_(places, buffers[name].take(places).lerp(theirs, pull))

    def state_dict(self) -> dict[str, Any]:
        return {"ranks": self._ranks.copy(), "meetings": self._exchanges}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Call it once the model holds the same checkpoint's weights."""
        self._ranks, self._exchanges, buffers = np.array(state["ranks"]), state["meetings"], self._buffers()
        self._best_rank = float(self._ranks.max(initial=0))
        self._held = {
            name: buffers[name].clone() for (name, _), rank in zip(self._chunks, self._ranks, strict=True) if rank
        }

    def _hold(self, names: list[str]) -> None:
        """A site ranks high if it has many rows and has met many peers. Its values break ties."""
        self._held = {name: buffer.clone() for name, buffer in self._buffers().items() if name in names}
        lot = zlib.crc32(b"".join(values.float().cpu().numpy().tobytes() for values in self._held.values())) / 2**32
        self._best_rank = 1 + self.rows * self._exchanges + lot
        self._ranks[:] = [self._best_rank * (name in names) for name, _ in self._chunks]

    def _changed(self) -> list[str]:
        return [name for name, now in self._buffers().items() if not now.equal(self._initial[name].to(now))]

    def _buffers(self) -> dict[str, Tensor]:
        """Looked up each time, because a module may assign a new tensor to its buffer."""
        tensors = tensors_of(self._model) if self._names else {}
        return {name: tensors[name].data for name in self._names}
