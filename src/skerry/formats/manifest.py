"""What a cell decides about each of its sites, what the fleet seals, and the manifests that its two models carry."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from enum import IntEnum
from itertools import zip_longest
from typing import Literal

import numpy as np
from blake3 import blake3
from msgspec import UNSET, Struct
from msgspec.structs import replace

from skerry.formats.align import Candidate
from skerry.formats.canonical import canonical_json
from skerry.formats.class_shares import MOST_EXACT, QUANTITIES, UNNAMED, FleetMix, decode_shares
from skerry.formats.lineage import KNOWN_ROWS, Ancestor, Form, Taught, shapers_in
from skerry.formats.plan import Plan
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.scorecard import Scorecard, WithheldScores, with_exclusions
from skerry.formats.task_version import TaskVersion

MANIFEST_VERSION = 3
METADATA_KEY = "skerry"
SEAL_SLOT = -9  # beside its members' slots, each cell remembers its votes on the seal
FULL_TRAINING = 100  # percent of the planned training
UNKNOWN_TRAINING = -1  # in a record from up to 0.13.0. It is neither more nor less than any other
LEAST_LEAD = 5  # percent of it. Sites that started a little apart differ by less


class Correction(Struct, frozen=True, omit_defaults=True):
    """What aligning added to the average. In version 2, each site added one to its own model."""

    id: str  # the name of its list of chunks
    passes: int
    best_pass: int  # in version 2, 0 if none helped and nothing was added
    loss_before: float | None  # the fleet's, on withheld training rows
    loss_after: float | None
    shaped_by: tuple[str, ...] = ()  # the sites whose gradients are in it, whether or not they are in the average


# In a run of version 2, marks a contribution that has no correction and was frozen by a later release.
STILL_TO_ALIGN = Correction("", 0, 0, None, None)


class Flaw(IntEnum):
    """Of a site's weights, from the least to the worst. `merge.average.fitness` says when they are contributed."""

    NONE = 0
    EARLIER_TASK = 1  # none of its steps were on the run's version of the task
    UNJUDGED = 2  # its raw readings were never compared with another site's
    BEHIND = 3  # it has heard of a model that was trained for much longer
    NO_WEIGHTS = 4  # that it may contribute


class Record(Struct, frozen=True, array_like=True, tag=0):
    """A frozen contribution. `keepers` are the peers that held its bytes when it was proposed."""

    site: int
    digest: bytes
    weight: int
    steps: int
    keepers: tuple[int, ...] = ()
    correction: Correction | None = None  # in version 2, one that the site had added by itself
    classes: bytes = b""  # see `formats.class_shares`; empty where they are unknown
    left_out: int = 0
    own_scores: tuple[int, ...] | None = None  # these two are only in records from up to 0.13.0, and are not used
    class_means: bytes = b""
    unmoved: str = ""
    task: TaskVersion | None = None  # the run's, as far as the site knew
    earlier_steps: int = 0  # those of its steps that were on another version
    flaw: Flaw = Flaw.NONE
    training: int = UNKNOWN_TRAINING  # that has gone into the weights, here or at the peers that they were mixed with


class Exclusion(Struct, frozen=True, array_like=True, tag=1):
    site: int
    reason: str
    traced: int = 0  # in a run without a seal: the weight with which its gossip has shaped the average
    refused_rows: int = 0  # all of its own, if the run's scales do not suit them


Decision = Record | Exclusion


class Unheard(Struct, frozen=True, omit_defaults=True):
    """The sites that neither took part in the last passes nor scored their result, and those that were barred."""

    share: float  # of the weight
    classes: tuple[int, ...] = ()  # the first few that only they have
    have_returned: bool = False  # they did score it, but they have most of the weight, and the passes were over


class Seal(Struct, frozen=True, array_like=True, tag=2):
    """The fleet's one decision on what is added to the average."""

    correction: Candidate | None
    cut_short: str | None = None
    passes: int = 0  # that were made, which is more than the correction's if an earlier model was sealed
    is_falling: bool = False
    withheld: WithheldScores | None = None
    judged_weight: int = 0
    absent: tuple[tuple[int | str, int], ...] | None = None  # as in the manifest; the plan's sites go by their indexes
    untaught: tuple[int, ...] = ()  # as in the manifest
    scorecard: bytes = b""  # packed
    refused: Candidate | None = None  # these two are as in the manifest
    is_unjudged: bool = False
    is_idle: bool = False
    task: str = ""  # the digest of the version by which the sites judged
    unheard: Unheard | None = None  # these two are as in the manifest
    keeps_parent: bool = False

    @property
    def site(self) -> int:
        return SEAL_SLOT


class Contributor(Struct, frozen=True):
    site: str
    weight: int
    steps: int
    digest: str
    keepers: tuple[str, ...]
    correction: str | None = None  # in version 2, the id of one of the manifest's corrections
    left_out: int = 0  # rows whose targets are outside `target_range`
    unmoved: str = ""  # bits for the tensors that it trains and had yet to move, or has frozen: `resting.Unmoved`
    earlier_steps: int = 0  # those of its steps that were on an earlier version of the task than the average's
    flaw: str = ""  # the name of a `Flaw`, if it had no better weights to give way to
    training: int = FULL_TRAINING


class Excluded(Struct, frozen=True, omit_defaults=True):
    site: str
    reason: str
    refused_rows: int = 0  # as in `Exclusion`


class Manifest(Struct, frozen=True, kw_only=True):
    """Contributors are the sites in the average. They are listed cell by cell, in the order in which they are added."""

    version: int = MANIFEST_VERSION
    run: str
    plan: str  # the plan's digest
    parent: str | None
    initial_digest: str
    model_digest: str  # of the file's tensors
    bits: float | None
    contributors: tuple[Contributor, ...]
    excluded: tuple[Excluded, ...]
    corrections: tuple[Correction, ...] = ()  # the sealed one, or none; in version 2, all that the sites had added
    scales: dict[str, tuple[tuple[float, ...], ...]] = {}  # the means and spreads that were folded into the average
    stage: Literal["average", "current", "final"] = "final"  # no seal has judged a current one
    average_digest: str | None = None  # in a final model: the `model_digest` of the average
    cut_short: str | None = None  # why aligning ended before its time
    is_falling: bool = False  # more passes would have given a better model
    withheld: WithheldScores | None = None  # by which the seal chose
    judged_weight: int = 0  # of the contributors whose rows those are
    absent: dict[str, int] | None = None  # sites outside the average, and the weights with which they shaped this model
    untaught: tuple[int, ...] = ()  # only from 0.7.0: classes or flags that no site had rows of
    scorecard: Scorecard | None = None
    refused: Correction | None = None  # it may be the better model, so the sites keep it for `fetch`
    is_unjudged: bool = False  # the average is final for lack of scores or of a rival, and not since it won
    form: Form = Form()
    class_mix: FleetMix = FleetMix()  # roughly
    taught: Taught = Taught()
    unlike_parent: str = ""  # why the run's initial weights were not scored as the parent
    is_idle: bool = False  # whole passes learned nothing
    task: str = ""  # the digest of the run's version of the task; empty in a rehearsal, and up to 0.12.0
    average_task: str = ""  # that of the average, if the task was mended afterwards
    unheard: Unheard | None = None  # only if it is more than the task's contract allows
    keeps_parent: bool = False  # no model of the run beat it, so the tensors are the run's initial ones
    ancestors: tuple[Ancestor, ...] = ()  # the parent comes last. Recorded from 0.15.0 on
    seal: str = ""  # a checksum of the other fields

    @property
    def has_no_gain(self) -> bool:
        """Whether the seal kept the average, though nothing had cut aligning short."""
        return bool(self.judged_weight and self.is_average and not (self.cut_short or self.is_unjudged))

    @property
    def shaped_by(self) -> tuple[str, ...]:
        return self.corrections[0].shaped_by if self.corrections else ()

    @property
    def is_average(self) -> bool:
        return not (self.corrections or self.keeps_parent)

    def sealed(self) -> "Manifest":
        unsealed = canonical_json(replace(self, seal=""))
        return replace(self, seal=blake3(unsealed).hexdigest())


def ancestry(manifest: Manifest) -> tuple[Ancestor, ...]:
    """The chain of its parents, and then the model itself."""
    unrecorded = Ancestor(manifest.parent or "", gap="an earlier release did not record who shaped that parent")
    chain = manifest.ancestors or (unrecorded,) * bool(manifest.parent)
    before = [frozenset[str](), *(sites for _, sites in shapers_in(chain))][-1]
    sites = {*(x.site for x in manifest.contributors), *(site for x in manifest.corrections for site in x.shaped_by)}
    sites |= {site for site, weight in (manifest.absent or {}).items() if weight}
    excluded = {*(each.site for each in manifest.excluded), *manifest.form.went_without} - sites
    sites, excluded = (set(), set()) if manifest.keeps_parent else (sites, excluded)
    joined, left, unsure = (tuple(sorted(each)) for each in (sites - before, before - sites, excluded))
    is_unsealed = manifest.stage == "current"
    gap = "an unsealed model does not list the sites of its passes" * is_unsealed
    own = Ancestor(manifest.run, manifest.model_digest, joined, left, unsure, gap, is_unsealed)
    return *chain, replace(own, inherits_rows=manifest.form.inherits_rows, salvaged=manifest.form.salvaged)


def contribution_digest(pieces: Iterable[bytes]) -> bytes:
    digest = blake3()
    for piece in pieces:
        digest.update(blake3(piece).digest())
    return digest.digest()


def is_outtrained(training: int, other: int) -> bool:
    """Whether a model has had so much less training than another that it would drag their average down."""
    return training != UNKNOWN_TRAINING and other > 1.5 * training + LEAST_LEAD


def total_weight(decisions: Iterable[Decision]) -> int:
    return sum(decision.weight for decision in decisions if isinstance(decision, Record))


def is_sealed(plan: Plan, decisions: Iterable[Decision]) -> bool:
    """Whether aligning and a seal follow the average.

    In version 2 the average was final, and a site may have written it. None can have, if a contribution is from a
    later release, since releases refuse each other.
    """
    is_open = plan.version > 2 or any(isinstance(d, Record) and d.correction == STILL_TO_ALIGN for d in decisions)
    return plan.align is not None and is_open


def average_manifest(
    plan: Plan,
    decisions: Sequence[Decision],
    model_digest: str,
    scales: Mapping[str, tuple[tuple[float, ...], ...]] | None = None,
) -> Manifest:
    names = [site.name for site in plan.sites]
    records = [decision for decision in decisions if isinstance(decision, Record)]
    records = [replace(r, correction=None) if r.correction == STILL_TO_ALIGN else r for r in records]
    traced = {names[d.site]: d.traced for d in decisions if isinstance(d, Exclusion) and d.traced}
    newest = max((r.task for r in records if r.task), default=None)
    task = newest.digest if newest else ""
    return Manifest(
        stage="average",
        task=task,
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
                r.left_out,
                r.unmoved,
                r.steps if r.task and r.task.digest != task else r.earlier_steps,
                r.flaw.name.lower() if r.flaw else "",
                FULL_TRAINING if r.training == UNKNOWN_TRAINING else r.training,  # as in files already written
            )
            for r in records
        ),
        corrections=tuple(each for each, _ in Counter(r.correction for r in records if r.correction).most_common()),
        excluded=tuple(
            Excluded(names[d.site], d.reason, d.refused_rows) for d in decisions if isinstance(d, Exclusion)
        ),
        absent=traced if traced and plan.version >= MANIFEST_VERSION else None,
        ancestors=plan.layout.inheritance.ancestors,
        unlike_parent=plan.layout.inheritance.unlike,
        form=plan.layout.form or Form(),
        class_mix=(mix := _class_mix(plan, records)),
        taught=_taught(mix, total_weight(records), plan.layout.inheritance.taught),
    ).sealed()


def _class_mix(plan: Plan, records: Sequence[Record]) -> FleetMix:
    if plan.training.loss == "quantities" or plan.layout.form is UNSET:
        return FleetMix()
    told = [each for each in records if each.classes not in (b"", UNNAMED)]
    lead = sum(each.weight * (1 if each.classes == QUANTITIES else -1) for each in told)
    if lead > 0 or (not lead and plan.layout.inheritance.has_quantities):
        return FleetMix(are_quantities=True)
    lines = [each.weight * decode_shares(each.classes, MOST_EXACT) for each in told]
    counts = np.array(lines).reshape(-1, MOST_EXACT)
    return FleetMix.of(counts[:, : int(counts.nonzero()[1].max(initial=-1)) + 1], total_weight(records))


def _taught(mix: FleetMix, rows: int, before: Taught) -> Taught:
    """The most that each class has had. `verify` takes a class that once had enough rows for a known one."""
    counts = [round(share * rows) for share in mix.shares]
    return Taught(
        tuple(map(max, zip_longest(mix.shares, before.shares, fillvalue=0.0))),
        tuple(map(max, zip_longest(counts, before.rows, fillvalue=0))),
    )


def _knowing(taught: Taught, classes: Sequence[int]) -> Taught:
    """Gossip can teach a class that no contributor has. Later runs must check that one too."""
    rows = [KNOWN_ROWS * (each in classes) for each in range(max(classes, default=-1) + 1)]
    return replace(taught, rows=tuple(map(max, zip_longest(taught.rows, rows, fillvalue=0))))


def taught_by(manifest: Manifest) -> Taught:
    """With the classes that its seal has judged, which sites outside the average may have taught in the passes."""
    lines = manifest.scorecard.classes if manifest.scorecard and manifest.corrections else ()
    return _knowing(manifest.taught, [int(x.name) for x in lines if x.name.isdecimal() and x.rows >= LEAST_CLASS_ROWS])


def final_manifest(
    plan: Plan, average: Manifest, seal: Seal | None = None, model_digest: str | None = None
) -> Manifest:
    """Without a seal, the average is the final model. An earlier version's run then ends with the file of its day."""
    if seal is None and plan.version < MANIFEST_VERSION:
        return replace(average, stage="final", version=plan.version).sealed()
    seal = seal or Seal(None)

    def described(chosen: Candidate, before: float | None = None, after: float | None = None) -> Correction:
        names = tuple(plan.sites[site].name for site in chosen.shapers)
        return Correction(chosen.digest.hex(), seal.passes, chosen.passes - chosen.undone, before, after, names)

    losses = (seal.withheld.average_loss, seal.withheld.final_loss) if seal.withheld else (None, None)
    absent = {site if isinstance(site, str) else plan.sites[site].name: weight for site, weight in seal.absent or ()}
    excluded = {each.site for each in average.excluded}
    return replace(
        average,
        stage="final",
        model_digest=model_digest or average.model_digest,
        average_digest=average.model_digest,
        corrections=(described(seal.correction, *losses),) if seal.correction else (),
        refused=described(seal.refused) if seal.refused else None,
        is_unjudged=seal.is_unjudged,
        task=seal.task or average.task,
        average_task=average.task if seal.task not in ("", average.task) else "",
        cut_short=seal.cut_short,
        is_falling=seal.is_falling,
        is_idle=seal.is_idle,
        unheard=seal.unheard,
        taught=_knowing(average.taught, seal.unheard.classes if seal.unheard else ()),
        keeps_parent=seal.keeps_parent,
        withheld=with_exclusions(seal.withheld, excluded),
        judged_weight=seal.judged_weight,
        absent=average.absent if seal.absent is None else absent,
        untaught=seal.untaught,
        scorecard=with_exclusions(Scorecard.unpacked(seal.scorecard), excluded),
    ).sealed()
