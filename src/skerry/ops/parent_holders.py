"""Which sites are not known to hold the model that a run starts from."""

import tempfile
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.errors import BadInput
from skerry.fleet.bundle import MODELS_KEPT, ParentFile, holds
from skerry.fleet.config import Fleet
from skerry.formats.documents import read_json
from skerry.ops.run_records import Record, authority_folder, last_records
from skerry.storage.files import write_atomically
from skerry.tensors.files import read_metadata, write_tensors
from skerry.verify.fetched import FetchedFolder
from skerry.verify.models import open_model


def sites_without_parent(fleet: Fleet, record: Record, replaced: Collection[str]) -> frozenset[str]:
    """None of them in a salvage whose parent is no longer here: its sites have the stuck run's initial weights."""
    if not (record.inputs and (parent := record.inputs.parent) and holds(Path(parent.path), parent.digest)):
        return frozenset()
    holders = _holders(fleet, record.plan.name, parent).difference(replaced)
    return frozenset(site.name for site in record.plan.everyone) - holders


def note_replaced(fleet: Fleet, run: str, names: Collection[str]) -> None:
    """A machine that comes in during `run` has nothing of the runs before it."""
    if names:
        missed = [each.plan.digest for each in last_records(fleet) if each.plan.name != run or each.may_have_begun]
        write_atomically(_replaced_path(fleet), msgspec.json.encode(_missed(fleet) | dict.fromkeys(names, missed)))


def _replaced_path(fleet: Fleet) -> Path:
    return authority_folder(fleet) / "replaced.json"


def _missed(fleet: Fleet) -> dict[str, list[str]]:
    """For each site, the plans under which another machine may have answered in its name."""
    return read_json(path, dict[str, list[str]]) if (path := _replaced_path(fleet)).exists() else {}


def _holders(fleet: Fleet, run: str, parent: ParentFile) -> set[str]:
    """Those that told `fetch` that they have it, if it is byte for byte the result of one of this fleet's last runs."""
    if (model := open_model(Path(parent.path), None)[1]) is None:
        return set()
    plans = [each.plan for each in last_records(fleet) if each.plan.name != run]
    kept = MODELS_KEPT if model.manifest.stage == "final" else 1
    if model.manifest.plan not in {plan.digest for plan in sorted(plans, key=lambda each: each.start_unix_s)[-kept:]}:
        return set()
    with tempfile.TemporaryDirectory() as scratch, suppress(OSError, BadInput):
        write_tensors(again := Path(scratch, "model"), dict(model.state), read_metadata(Path(parent.path)))
        if holds(again, parent.digest) and len(read_metadata(again)) == 1:
            manifest, missed = model.manifest, _missed(fleet)
            said = {
                name: each.site for name, each in FetchedFolder(Path(parent.path).resolve().parent).summaries().items()
            }
            return {
                holder
                for name, site in said.items()
                if manifest.model_digest == (site.model_digest if manifest.stage == "final" else site.average_digest)
                for holder in (name, *site.delivered)
                if manifest.plan not in missed.get(holder, ())
            }
    return set()
