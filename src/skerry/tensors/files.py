"""Model files: plain safetensors, with the manifest as the one metadata key."""

import errno
import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import ml_dtypes  # noqa: F401 (teaches NumPy the name "bfloat16")
import msgspec
import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

from skerry.errors import BadInput, raise_if_of_disk
from skerry.formats.canonical import canonical_json
from skerry.formats.documents import Versioned
from skerry.formats.layout import Layout
from skerry.formats.manifest import MANIFEST_VERSION, METADATA_KEY, Manifest
from skerry.storage.files import replacing
from skerry.tensors.state import State


def write_state(path: Path, layout: Layout, state: State, manifest: Manifest | None = None) -> None:
    """Write durably, and the same bytes on every machine. A tied tensor is written under each of its names."""
    arrays = {
        name: np.asarray(state[tensor.name], order="C")
        for tensor in (layout.tensors if manifest is None else layout.own_tensors)
        for name in (tensor.name, *tensor.aliases)
    }
    metadata = None if manifest is None else {METADATA_KEY: canonical_json(manifest).decode()}
    try:
        write_tensors(path, arrays, metadata)
    except OSError:
        if not _holds(path, arrays, metadata):  # a site that restarts needs no room for a second copy
            raise


def _holds(path: Path, arrays: dict[str, NDArray[Any]], metadata: dict[str, str] | None) -> bool:
    def content(array: NDArray[Any]) -> object:
        return array.dtype, array.shape, array.tobytes()

    with suppress(BadInput, OSError), _opened(path) as file:
        is_alike = file.metadata() == metadata and set(file.keys()) == set(arrays)
        return is_alike and all(content(file.get_tensor(name)) == content(array) for name, array in arrays.items())
    return False


def write_tensors(path: Path, arrays: dict[str, NDArray[Any]], metadata: dict[str, str] | None) -> None:
    """Raises `OSError` on a full disk."""
    # The library writes a file of its own beside the target. After a kill, this folder is cleared like a draft.
    with replacing(path) as draft, TemporaryDirectory(".tmp", f".{path.name}.", path.parent) as scratch:
        try:
            safetensors.numpy.save_file(arrays, written := Path(scratch, path.name), metadata)
        except safetensors.SafetensorError as error:
            raise OSError(f"{path}: {error}") from error
        written.replace(draft)


def read_state(path: Path) -> State:
    with _opened(path) as file:
        names = file.keys()
        return {name: file.get_tensor(name) for name in names}


class StoredState(Mapping[str, NDArray[Any]]):
    """Holds nothing in memory: each use of a tensor reads it from the file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with _opened(path) as file:
            self._names: list[str] = file.keys()

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self._names:
            raise KeyError(name)
        with _opened(self._path) as file:
            values: NDArray[Any] = file.get_tensor(name)
        return values

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def read_metadata(path: Path) -> dict[str, str]:
    with _opened(path) as file:
        return file.metadata() or {}


def read_manifest(path: Path) -> Manifest | None:
    """None for a model file that is not the result of a run."""
    if (text := read_metadata(path).get(METADATA_KEY)) is None:
        return None
    try:
        if msgspec.json.decode(text, type=Versioned).version > MANIFEST_VERSION:
            raise BadInput(f"{path}: written by a newer skerry. Upgrade skerry to read it.")
        return msgspec.json.decode(text, type=Manifest)
    except msgspec.DecodeError as error:
        raise BadInput(f"{path}: its manifest is damaged ({error}). Take another site's copy.") from error


@contextmanager
def opened_tensors(path: Path) -> Iterator[Any]:
    """Raises the system's errors as `OSError`, with their numbers, and damage as `SafetensorError`."""
    try:
        # In a mapped file, a bad sector would kill the process.
        with safetensors.safe_open(path, framework="numpy", backend="pread") as file:
            yield file
    except (OSError, safetensors.SafetensorError) as error:
        path.open("rb").close()  # the library says "not found" whenever it cannot open a file
        if (told := re.search(r"\(os error (\d+)\)", str(error))) or isinstance(error, OSError):
            (numbered := OSError(str(error))).errno = int(told[1]) if told else errno.EIO
            raise numbered from error
        raise


@contextmanager
def _opened(path: Path) -> Iterator[Any]:
    try:
        with opened_tensors(path) as file:
            yield file
    except FileNotFoundError as error:
        raise BadInput(f"{path}: no such file.") from error
    except (OSError, safetensors.SafetensorError) as error:
        raise_if_of_disk(error, path)
        raise BadInput(f"{path}: not a readable safetensors file ({error}).") from error
