"""Which sites cannot be expected to hold the model that a run starts from."""

import tempfile
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.bundle import MODELS_KEPT, ParentFile, holds
from skerry.fleet.config import Fleet
from skerry.ops.run_records import Record, last_records
from skerry.tensors.files import read_metadata, write_tensors
from skerry.verify.models import open_model


def sites_without_parent(fleet: Fleet, record: Record, replaced: Collection[str]) -> frozenset[str]:
    """None of them in a salvage whose parent is no longer here: its sites have the stuck run's initial weights."""
    if not (record.inputs and (parent := record.inputs.parent) and holds(Path(parent.path), parent.digest)):
        return frozenset()
    holders = _holders(fleet, record.plan.name, parent).difference(replaced)
    return frozenset(site.name for site in record.plan.sites) - holders


def _holders(fleet: Fleet, run: str, parent: ParentFile) -> set[str]:
    """Its contributors, if it is byte for byte what one of this fleet's last runs has left with them."""
    if (model := open_model(Path(parent.path), None)[1]) is None:
        return set()
    plans = [each.plan for each in last_records(fleet) if each.plan.name != run]
    kept = MODELS_KEPT if model.manifest.stage == "final" else 1
    if model.manifest.plan not in {plan.digest for plan in sorted(plans, key=lambda each: each.start_unix_s)[-kept:]}:
        return set()
    with tempfile.TemporaryDirectory() as scratch, suppress(OSError, BadInput):
        write_tensors(again := Path(scratch, "model"), dict(model.state), read_metadata(Path(parent.path)))
        if holds(again, parent.digest) and len(read_metadata(again)) == 1:
            return {each.site for each in model.manifest.contributors}
    return set()
