"""A site's evidence for the scorecard, which it keeps for each model that the seal may make final."""

from collections.abc import Sequence
from contextlib import suppress

from skerry.data.agreement import class_names
from skerry.data.devices import tolerated
from skerry.fleet.bundle import Bundle
from skerry.formats.evidence import evidence_bytes
from skerry.formats.manifest import Manifest
from skerry.storage.records import Record
from skerry.tensors.scales import fold
from skerry.tensors.state import State, state_digest
from skerry.validation.evidence import Judged, evidence_of


def packed_evidence(bundle: Bundle, sets: Sequence[Judged], shipped: str) -> bytes:
    form = bundle.plan.layout.form
    labels = (form and form.outputs) or class_names(bundle.name, bundle.settings.columns)
    return evidence_of(sets, shipped, labels, evidence_bytes(bundle.plan, bundle.index)) if sets else b""


def keep_evidence(bundle: Bundle, sets: Sequence[Judged], candidate: State | None) -> None:
    """Of the average, and of a candidate in the units that sites train in. The seal does not depend on it."""
    with tolerated():
        found, layout = {"average": packed_evidence(bundle, sets, "average").hex()}, bundle.plan.layout
        if candidate is not None:
            found[state_digest(layout.plain, fold(layout, candidate)[0])] = packed_evidence(bundle, sets, "final").hex()
        _record(bundle).write((_record(bundle).read() or {}) | {key: each for key, each in found.items() if each})


def kept_evidence(bundle: Bundle, final: Manifest) -> bytes:
    """Empty if the site has not judged this model."""
    with suppress(OSError):
        key = "average" if final.is_average else final.model_digest
        return bytes.fromhex((_record(bundle).read() or {}).get(key, ""))
    return b""


def _record(bundle: Bundle) -> Record:
    return Record(bundle.state_dir / "evidence.json", bundle.stamp)
