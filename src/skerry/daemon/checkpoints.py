"""Checkpoints on disk, readable without torch so that a daemon can contribute one when its trainer is gone.

Each is one safetensors file, renamed into place once it is synced. The weights and the rest have a checksum each, so a
daemon reads only the weights. The one before is kept too, in case the newest goes bad on the disk. If the disk has no
room for a third, that spare goes first: otherwise the site would contribute what it knew when the disk filled.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import ml_dtypes  # noqa: F401  (teaches NumPy bfloat16)
import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct
from safetensors import SafetensorError, safe_open

from skerry.formats.events import Emit, unheard
from skerry.formats.manifest import Correction
from skerry.storage.files import make_folder
from skerry.tensors.files import write_tensors
from skerry.tensors.state import State

CHECKPOINT_VERSION = 1
KEPT = 2


class Label(Struct, frozen=True, kw_only=True):
    """What a daemon must know of a checkpoint to contribute it."""

    steps: int
    weight: int
    typical_weight: float
    behind: bool  # the site had not yet caught up with its peers' model
    correction: Correction | None = None  # which the weights include
    refused: str | None = None  # why the weights must not be shared: the site's readings are far from the fleet's
    version: int = CHECKPOINT_VERSION


@dataclass(frozen=True)
class Checkpoint:
    label: Label
    weights: State
    rest: State  # everything else that training resumes from; empty in the checkpoint made at the cutoff


class Damaged(Exception):
    pass


class Checkpoints:
    def __init__(self, folder: Path, emit: Emit = unheard) -> None:
        self._folder = folder
        self._emit = emit

    def write(self, checkpoint: Checkpoint) -> None:
        """Returns once the checkpoint would survive a power cut. Raises `OSError` on a full disk."""
        make_folder(self._folder)
        older = self._newest_first()
        self._keep_only(older[:KEPT])  # clears what a crash left half written
        path = self._folder / f"{int(older[0].stem) + 1 if older else 1:08}.safetensors"
        label = msgspec.json.encode(checkpoint.label).decode()
        parts = {"weights": checkpoint.weights, "rest": checkpoint.rest}
        tensors = {f"{part}/{name}": array for part, arrays in parts.items() for name, array in arrays.items()}
        checksums = {part: _checksum(label, arrays) for part, arrays in parts.items()}
        save = partial(write_tensors, path, tensors, {"label": label, **checksums})
        try:
            save()
        except OSError:
            if len(older) < KEPT or (newest := next(self._sound(weights_only=False), None)) is None:
                raise
            older = [newest[0]]
            self._keep_only(older)
            save()
        self._keep_only([path, *older][:KEPT])

    def last(self, *, weights_only: bool = False) -> Checkpoint | None:
        return next((checkpoint for _, checkpoint in self._sound(weights_only)), None)

    def _sound(self, weights_only: bool) -> Iterator[tuple[Path, Checkpoint]]:
        for path in self._newest_first():
            try:
                yield path, _read(path, weights_only)
            except (Damaged, SafetensorError, OSError) as error:
                self._emit("checkpoint_damaged", file=path.name, problem=str(error))

    def _newest_first(self) -> list[Path]:
        return sorted(self._folder.glob("[0-9]" * 8 + ".safetensors"), reverse=True)

    def _keep_only(self, kept: list[Path]) -> None:
        for path in set(self._folder.iterdir()) - set(kept):
            path.unlink()


def _read(path: Path, weights_only: bool) -> Checkpoint:
    with safe_open(path, "np", backend="pread") as file:  # in a mapped file, a bad sector would kill the process
        metadata, keys = file.metadata() or {}, file.keys()

        def read_part(part: str) -> State:
            prefix = f"{part}/"
            arrays = {key.removeprefix(prefix): file.get_tensor(key) for key in keys if key.startswith(prefix)}
            if metadata.get(part) != _checksum(metadata.get("label", ""), arrays):
                raise Damaged(f"the checksum of its {part} is wrong")
            return arrays

        weights, rest = read_part("weights"), {} if weights_only else read_part("rest")
    if (version := msgspec.json.decode(metadata["label"])["version"]) != CHECKPOINT_VERSION:
        raise Damaged(f"it has version {version}, and this skerry reads version {CHECKPOINT_VERSION}")
    return Checkpoint(msgspec.json.decode(metadata["label"], type=Label), weights, rest)


def _checksum(label: str, arrays: State) -> str:
    digest = blake3(label.encode())
    for name, array in sorted(arrays.items()):
        digest.update(f"{name} {array.dtype} {array.shape}".encode())
        digest.update(array.reshape(-1).view(np.uint8).data)
    return digest.hexdigest()
