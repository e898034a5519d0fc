"""Small JSON objects on disk, each with a checksum that covers the stamp of its run and site too."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from skerry.storage.files import write_atomically

_CHECKSUM = "@checksum"  # no site's name can start like this


@dataclass(frozen=True)
class Record:
    """A run of format 1 or 2 has no stamp, and may have written its records without a checksum."""

    path: Path
    stamp: str

    def write(self, fields: Mapping[str, object]) -> None:
        """Raises `OSError` on a full disk."""
        write_atomically(self.path, self.encode(fields), mode=0o600)

    def encode(self, fields: object) -> bytes:
        plain = msgspec.json.decode(msgspec.json.encode(fields, enc_hook=str))
        return msgspec.json.encode(plain | {_CHECKSUM: self._checksum(plain)})

    def read(self) -> dict[str, Any] | None:
        """None if it is absent, damaged or another's. A read error is none of those, and is raised."""
        try:
            return self.decode(self.path.read_bytes())
        except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
            return None

    def decode(self, text: bytes) -> dict[str, Any]:
        fields = msgspec.json.decode(text, type=dict[str, Any])
        if ((checksum := fields.pop(_CHECKSUM, None)) or self.stamp) and checksum != self._checksum(fields):
            raise msgspec.DecodeError("its checksum is wrong")
        return fields

    def _checksum(self, fields: dict[str, Any]) -> str:
        return blake3(msgspec.json.encode((self.stamp, self.path.name, fields))).hexdigest(8)
