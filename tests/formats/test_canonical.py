import msgspec
from msgspec import Struct

from skerry.formats.canonical import canonical_json


class TensorSpec(Struct, frozen=True):
    """Version 1's fields, and a later one in their midst."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    role: str = "weight"
    trainable: bool = True
    aliases: tuple[str, ...] = ()


class Layout(Struct, frozen=True):
    tensors: tuple[TensorSpec, ...]
    notes: dict[str, int] = msgspec.field(default_factory=dict)


STORED = b'{"tensors":[{"name":"w","shape":[2],"dtype":"float32","trainable":true,"aliases":[]}]}'


def test_later_fields_leave_a_stored_document_as_it_was():
    assert canonical_json(msgspec.json.decode(STORED, type=Layout)) == STORED


def test_a_later_field_counts_once_it_is_set():
    layout = Layout((TensorSpec("w", (2,), "float32", role="buffer"),))
    assert msgspec.json.decode(canonical_json(layout), type=Layout) == layout
