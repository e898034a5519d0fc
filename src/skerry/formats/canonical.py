"""The JSON in which a manifest is written, and over which its checksum is taken.

Adding a field must not change the checksum of a stored manifest. So a field that format version 1 lacked is left out
for as long as it holds its default. A field of version 1 can be neither removed nor renamed, and a default that has
been released can never change.
"""

from functools import cache

import msgspec
from msgspec import NODEFAULT, Struct

_VERSION_1_FIELDS = {
    "Manifest": "version run plan parent initial_digest model_digest bits contributors excluded seal",
    "Contributor": "site weight steps digest keepers",
    "WithheldScores": "metric final average constant parent final_loss average_loss rows sampled_rows sites "
    "beats_constant trails_parent worst reweighted",  # as it was first released
}


def canonical_json(document: Struct) -> bytes:
    return msgspec.json.encode(_trimmed(document))


def _trimmed(value: object) -> object:
    if isinstance(value, tuple):
        return [_trimmed(item) for item in value]
    if not isinstance(value, Struct) or type(value).__name__ not in _VERSION_1_FIELDS:
        return value
    fields, first = msgspec.structs.asdict(value), _VERSION_1_FIELDS[type(value).__name__].split()
    changed = (name for name, default in _defaults(type(value)).items() if fields[name] != default)
    return {name: _trimmed(fields[name]) for name in (*first, *changed)}


@cache  # looking up a struct's fields evaluates its annotations, and a manifest has a struct for each site
def _defaults(kind: type[Struct]) -> dict[str, object]:
    return {
        field.name: field.default if field.default_factory is NODEFAULT else field.default_factory()
        for field in msgspec.structs.fields(kind)
    }
