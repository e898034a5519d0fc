"""What a cell decides about each of its sites, and the manifest that the final model carries."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from blake3 import blake3
from msgspec import Struct

from skerry.formats.canonical import canonical_json
from skerry.formats.plan import Plan

MANIFEST_VERSION = 2
METADATA_KEY = "skerry"


class Correction(Struct, frozen=True):
    """What aligning added to a site's model. Sites that applied the same rounds have the same one."""

    id: str  # the lineage of those rounds
    passes: int
    best_pass: int  # 0 if none helped, and nothing was added
    loss_before: float | None  # the fleet's, on withheld training rows
    loss_after: float | None


class Record(Struct, frozen=True, array_like=True, tag=0):
    """A frozen contribution. `keepers` are the peers that held its bytes when it was proposed."""

    site: int
    digest: bytes
    weight: int
    steps: int
    keepers: tuple[int, ...] = ()
    correction: Correction | None = None


class Exclusion(Struct, frozen=True, array_like=True, tag=1):
    site: int
    reason: str


Decision = Record | Exclusion


class Contributor(Struct, frozen=True):
    site: str
    weight: int
    steps: int
    digest: str
    keepers: tuple[str, ...]
    correction: str | None = None  # the id of one of the manifest's corrections


class Excluded(Struct, frozen=True):
    site: str
    reason: str


class Manifest(Struct, frozen=True, kw_only=True):
    """Contributors are listed cell by cell, in the order in which they are added."""

    version: int = MANIFEST_VERSION
    run: str
    plan: str  # the plan's digest
    parent: str | None
    initial_digest: str
    model_digest: str  # of the final tensors
    bits: float | None
    contributors: tuple[Contributor, ...]
    excluded: tuple[Excluded, ...]
    corrections: tuple[Correction, ...] = ()  # the most common first
    scales: dict[str, tuple[tuple[float, ...], ...]] = {}  # the means and spreads that were folded into the average
    seal: str = ""  # a checksum of the other fields

    def sealed(self) -> "Manifest":
        unsealed = canonical_json(msgspec.structs.replace(self, seal=""))
        return msgspec.structs.replace(self, seal=blake3(unsealed).hexdigest())


def contribution_digest(pieces: Iterable[bytes]) -> bytes:
    digest = blake3()
    for piece in pieces:
        digest.update(blake3(piece).digest())
    return digest.digest()


def total_weight(decisions: Iterable[Decision]) -> int:
    return sum(decision.weight for decision in decisions if isinstance(decision, Record))


def build_manifest(
    plan: Plan,
    decisions: Sequence[Decision],
    model_digest: str,
    scales: Mapping[str, tuple[tuple[float, ...], ...]] | None = None,
) -> Manifest:
    names = [site.name for site in plan.sites]
    records = [decision for decision in decisions if isinstance(decision, Record)]
    return Manifest(
        version=plan.version,  # so a run ends with the same file at every site, whichever release finished it there
        run=plan.name,
        plan=plan.digest,
        parent=plan.parent,
        initial_digest=plan.initial_digest,
        model_digest=model_digest,
        bits=plan.merge.bits,
        scales=dict(scales or {}),
        contributors=tuple(
            Contributor(
                names[r.site],
                r.weight,
                r.steps,
                r.digest.hex(),
                tuple(names[k] for k in r.keepers),
                r.correction.id if r.correction else None,
            )
            for r in records
        ),
        corrections=tuple(each for each, _ in Counter(r.correction for r in records if r.correction).most_common()),
        excluded=tuple(Excluded(names[d.site], d.reason) for d in decisions if isinstance(d, Exclusion)),
    ).sealed()
