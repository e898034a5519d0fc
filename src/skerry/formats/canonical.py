"""The JSON over which a plan's digest and a manifest's seal are taken.

Adding a field must not change the checksum of a stored document. So a field that format version 1 lacked is left out
for as long as it holds its default. A field of version 1 can be neither removed nor renamed, and a default that has
been released can never change.
"""

import msgspec
from msgspec import UNSET, Struct

_VERSION_1_FIELDS = {
    name: fields.split()
    for name, fields in {
        "Plan": "name seed start_unix_s cutoff_s duration_s sites cells layout initial_digest parent link training "
        "gossip merge budget version",
        "SitePlan": "name region budget_bytes up_bytes_s down_bytes_s",
        "Layout": "tensors",
        "TensorSpec": "name shape dtype trainable aliases",
        "LinkPlan": "round_trip_s packet_overhead_bytes patience_s congestion",
        "TrainingPlan": "steps batch_size checkpoint_every_s",
        "GossipPlan": "method rounds round_bytes turn_bytes core_values",
        "MergePlan": "bits pieces contribution_bytes total_bytes batch_bytes store_s grace_s store_deadline_s linger_s",
        "BudgetPlan": "margin_bytes last_reserve_bytes merge_bytes observer_bytes tranche_bytes",
        "Manifest": "version run plan parent initial_digest model_digest bits contributors excluded seal",
        "Contributor": "site weight steps digest keepers",
        "Excluded": "site reason",
    }.items()
}


def canonical_json(document: Struct) -> bytes:
    later_defaults: dict[type[Struct], dict[str, object]] = {}

    def trim(value: object) -> object:
        if isinstance(value, tuple | list):
            return [trim(item) for item in value]
        if not isinstance(value, Struct) or (form := type(value)).__name__ not in _VERSION_1_FIELDS:
            return value
        if form not in later_defaults:
            later_defaults[form] = _later_defaults(form)
        fields, defaults = msgspec.structs.asdict(value), later_defaults[form]
        changed = (name for name, default in defaults.items() if fields[name] != default)
        names = (*_VERSION_1_FIELDS[form.__name__], *changed)
        return {name: trim(fields[name]) for name in names if fields[name] is not UNSET}

    return msgspec.json.encode(trim(document))


def _later_defaults(form: type[Struct]) -> dict[str, object]:
    return {
        field.name: field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        for field in msgspec.structs.fields(form)
        if field.name not in _VERSION_1_FIELDS[form.__name__]
    }
