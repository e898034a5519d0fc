"""Reading the JSON files that skerry writes, with a short message for one that is missing or damaged."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from skerry.errors import BadInput, raise_if_of_disk

T = TypeVar("T")


class Versioned(msgspec.Struct):
    """What can be read of a document in any version of its format."""

    version: int


def read_json(path: Path, form: type[T], *fix: str) -> T:
    return read_file(path, msgspec.json.Decoder(form).decode, *fix)


def read_file(
    path: Path, decode: Callable[[bytes], T], fix: str = "it may be damaged, or from another version of skerry"
) -> T:
    try:
        return decode(path.read_bytes())
    except OSError as error:
        raise_if_of_disk(error, path)
        raise BadInput(f"{path} cannot be read ({error.strerror}); {fix}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path} cannot be read ({error}); {fix}") from None
