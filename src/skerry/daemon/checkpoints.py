"""Checkpoints on disk, readable without torch so that a daemon can contribute one when its trainer is gone.

Each is one safetensors file, renamed into place once it is synced. The weights and the rest have a checksum each, so a
daemon reads only the weights. The one before is kept too, in case the newest goes bad on the disk. If the disk has no
room for a third, that spare goes first: otherwise the site would contribute what it knew when the disk filled.

The checksums cover the stamp of the run and the site. A file that is damaged or another's is passed over. A read error
says nothing about a file, so it is raised until the caller gives up. What was passed over is renamed, never deleted.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from typing import Any, Self

import ml_dtypes  # noqa: F401  (teaches NumPy bfloat16)
import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct
from safetensors import SafetensorError

from skerry.daemon.folder import StateFolder
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.fleet.state_owner import read_owners
from skerry.formats.documents import Versioned
from skerry.formats.events import Emit, unheard
from skerry.formats.manifest import FULL_TRAINING, Correction
from skerry.formats.traces import Meeting
from skerry.storage.files import make_folder, remove, unused_name
from skerry.storage.patience import pauses
from skerry.tensors.files import opened_tensors, write_tensors
from skerry.tensors.state import State

CHECKPOINT_VERSION = 1
KEPT = 2
WRITE_FAILED = "a checkpoint failed"
_NAMES = "[0-9]" * 8 + ".safetensors"
_ASIDE = "unused"


class Label(Struct, frozen=True, kw_only=True):
    """What a daemon must know of a checkpoint to contribute it."""

    steps: int
    weight: int
    typical_weight: float
    behind: bool  # the site had not yet caught up with its peers' model, or was refused
    correction: Correction | None = None  # which the weights include
    refused: str | None = None  # why the weights must not be shared: the site's readings are far from the fleet's
    doubted: str | None = None  # why they must not be shared yet, which a meeting with a peer may still change
    peers: dict[int, Meeting] = {}
    age: float | None = None  # the share of the planned training that has gone into the weights
    met: dict[
        int, float
    ] = {}  # up to 0.6.0, in place of both: each peer's `Meeting.weight()`, with the clock for an age
    progress: float = 1.0  # the share of the planned training time that had passed
    classes: bytes = b""  # their shares of the rows that have trained
    left_out: int = 0  # rows whose targets are outside `target_range`
    unmoved: str = ""  # see `learning.resting.Unmoved`
    task: str = ""  # the digest of the version that its trainer had
    earlier_steps: int = 0  # those of its steps that were on another one
    training: int = FULL_TRAINING  # by its updates or by `age`, whichever says more
    version: int = CHECKPOINT_VERSION


@dataclass(frozen=True)
class Checkpoint:
    label: Label
    weights: State
    rest: State  # everything else that training resumes from; empty in the checkpoint made at the cutoff


class Damaged(Exception):
    pass


class Checkpoints:
    def __init__(self, folder: Path, emit: Emit = unheard, stamp: str | None = None, task: str = "") -> None:
        """By default, they are those of the run that the site's folder says its state belongs to."""
        self.task = task  # the digest of the version that this process has
        if stamp is None:
            stamp = owners.state.stamp if (owners := read_owners(folder.parent.parent, "")) else ""
        self._folder, self._emit, self._stamp = folder, emit, stamp
        self._passed_over: set[Path] = set()

    @classmethod
    def of(cls, bundle: Bundle, emit: Emit = unheard) -> Self:
        return cls(StateFolder(bundle.state_dir).checkpoints, emit, bundle.stamp, bundle.task_digest)

    def write(self, checkpoint: Checkpoint) -> None:
        """Returns once the checkpoint would survive a power cut. Raises `OSError` on a full disk."""
        make_folder(self._folder)
        found = self._newest_first()
        path = self._folder / f"{int(found[0].stem) + 1 if found else 1:08}.safetensors"
        older = self._own(found)
        _delete(older[KEPT:])
        _delete(
            [each for each in self._folder.iterdir() if each.name.startswith(".")]
        )  # a crash left them half written
        label = msgspec.json.encode(checkpoint.label).decode()
        parts = {"weights": checkpoint.weights, "rest": checkpoint.rest}
        tensors = {f"{part}/{name}": array for part, arrays in parts.items() for name, array in arrays.items()}
        checksums = {part: _checksum(self._stamp + label, arrays) for part, arrays in parts.items()}
        stamp = {"stamp": self._stamp} if self._stamp else {}
        save = partial(write_tensors, path, tensors, {"label": label, **checksums, **stamp})
        try:
            save()
        except OSError:
            if len(older) < KEPT or (newest := self._last(older[:KEPT], False, False)) is None:
                raise
            _delete([each for each in older if each != newest[0]])
            older = [newest[0]]
            save()
        _delete(older[KEPT - 1 :])

    def last(self, *, weights_only: bool = False, gives_up: bool = False) -> Checkpoint | None:
        """Raises `OSError` if the newest cannot be read just now, unless the caller `gives_up` on such files."""
        newest = self._last(self._newest_first(), weights_only, gives_up)
        return newest[1] if newest else None

    def last_patiently(self, *, weights_only: bool = False) -> Checkpoint | None:
        """Waits for a read error to pass."""
        for tries, pause_s in enumerate(pauses()):
            try:
                return self.last(weights_only=weights_only)
            except OSError as error:
                if not tries:
                    self._emit("disk_error", cause=str(error))
            time.sleep(pause_s)
        return self.last(weights_only=weights_only, gives_up=True)

    def _last(self, paths: list[Path], weights_only: bool, gives_up: bool) -> tuple[Path, Checkpoint] | None:
        for path in paths:
            try:
                checkpoint = self._read(path, weights_only)
            except (Damaged, OSError) as error:
                if isinstance(error, OSError) and not gives_up:
                    raise
                self._passed_over.add(path)
                self._emit("checkpoint_damaged", file=path.name, problem=str(error))
            else:
                self._passed_over.discard(path)
                return path, checkpoint
        return None

    def _newest_first(self) -> list[Path]:
        """`glob` would take a folder that it cannot read for an empty one."""
        with suppress(FileNotFoundError):
            return sorted((path for path in self._folder.iterdir() if fnmatch(path.name, _NAMES)), reverse=True)
        return []

    def _own(self, paths: list[Path]) -> list[Path]:
        """Those that a newer one makes spare. One that cannot be opened stays as it is, and the rest are set aside."""
        own = []
        for path in paths:
            with suppress(OSError):
                with suppress(Damaged):
                    if path not in self._passed_over:
                        with self._opened(path):
                            own.append(path)
                        continue
                path.rename(unused_name(path, _ASIDE))
                self._passed_over.discard(path)
        return own

    def _read(self, path: Path, weights_only: bool) -> Checkpoint:
        with self._opened(path) as file:
            metadata, keys = file.metadata() or {}, file.keys()

            def read_part(part: str) -> State:
                prefix = f"{part}/"
                arrays = {key.removeprefix(prefix): file.get_tensor(key) for key in keys if key.startswith(prefix)}
                if metadata.get(part) != _checksum(self._stamp + metadata.get("label", ""), arrays):
                    raise Damaged(f"the checksum of its {part} is wrong")
                return arrays

            weights, rest = read_part("weights"), {} if weights_only else read_part("rest")
        if (version := msgspec.json.decode(metadata["label"], type=Versioned).version) > CHECKPOINT_VERSION:
            raise BadInput(f"{path}: written by a newer skerry, in format {version}. Upgrade skerry on this machine.")
        return Checkpoint(_label_of(metadata["label"]), weights, rest)

    @contextmanager
    def _opened(self, path: Path) -> Iterator[Any]:
        try:
            with opened_tensors(path) as file:
                if (file.metadata() or {}).get("stamp", "") != self._stamp:
                    raise Damaged("it is from another run or site")
                yield file
        except SafetensorError as error:
            raise Damaged(error) from error


def _label_of(text: str) -> Label:
    """Up to 0.13.0 a label had no `training`. It gets what its release knew: the weights' age, or else the clock."""
    label = msgspec.json.decode(text, type=Label)
    if "training" in msgspec.json.decode(text):
        return label
    share = label.progress if label.age is None else label.age
    return msgspec.structs.replace(label, training=round(FULL_TRAINING * min(1, share)))


def _delete(paths: list[Path]) -> None:
    for path in paths:
        remove(path)


def _checksum(label: str, arrays: State) -> str:
    digest = blake3(label.encode())
    for name, array in sorted(arrays.items()):
        digest.update(f"{name} {array.dtype} {array.shape}".encode())
        digest.update(array.reshape(-1).view(np.uint8).data)
    return digest.hexdigest()
