"""A site's scores on its own held-out rows, which its daemon reports."""

import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch import nn
from torch.utils.data import Subset

from skerry.daemon.folder import StateFolder
from skerry.daemon.traits import Traits
from skerry.data.batches import Data, Rows, Table, for_model, row_count
from skerry.data.devices import tolerated
from skerry.data.sifting import Drawn, unusable
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.fleet.state_owner import EARLIER_DIR, ROWS_FILE, STATE_DIR
from skerry.formats.manifest import Excluded, Manifest
from skerry.formats.score import BREACH, UNCOUNTED, Metric
from skerry.merge.align.contradiction import FEWEST_MEMBERS
from skerry.passes.judge.judging import Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.storage.patience import patiently
from skerry.storage.records import Record
from skerry.tasks import projection
from skerry.tasks.conversion import convert
from skerry.tasks.failures import describe_error
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import build_seeded, load_state
from skerry.tasks.scoring import BATCH_ROWS, Scores, checked_headline, evaluating, score
from skerry.tasks.undo import random_state_kept
from skerry.tensors.files import read_manifest, read_state
from skerry.tensors.scales import fold
from skerry.tensors.state import State
from skerry.trainer.evidence import kept_evidence, packed_evidence
from skerry.trainer.initial import initial_weights, site_task
from skerry.trainer.initial import site_info as site_info
from skerry.trainer.kept_files import has_foreign_parent, keeping_of
from skerry.trainer.stored_record import read_record
from skerry.trainer.traits import traits_of
from skerry.validation.split import Withholding

SPOTCHECK_ROWS = 256
SPOTCHECKS = 16
SPOTCHECK_SHARE = 0.05  # the most of the training time that they may take


def withholding_of(bundle: Bundle) -> Withholding:
    """A run goes on from the cut of the run that made its parent, or else the last. So a cut's stamp is the site."""
    folder, training, salvages = StateFolder(bundle.state_dir), bundle.plan.training, bool(bundle.settings.salvages)
    earlier: list[Path] = []
    has_trained_parent = bool(bundle.plan.parent) and (bundle.path / EARLIER_DIR).exists()
    with suppress(OSError, BadInput):
        if bundle.settings.parent or bundle.plan.parent or salvages:
            runs = bundle.path.glob(f"{EARLIER_DIR}/*/{STATE_DIR}/{ROWS_FILE}")
            earlier = sorted(runs, key=lambda path: -path.stat().st_mtime)
        if (settings := bundle.settings.parent) and (parent := patiently(bundle.readable_parent)):
            # In a rehearsal the parent lies in some site's bundle of the last run, beside this site's.
            beside = Path(settings.path).parent.parent / bundle.name
            homes = bundle.path / EARLIER_DIR / (bundle.plan.parent or ""), parent.parent, beside
            own = [path for home in homes for path in (home / STATE_DIR / ROWS_FILE, home / ROWS_FILE)]
            own = [path for path in own if path.exists() and path != folder.rows]
            earlier = earlier if salvages else own + earlier
            if manifest := patiently(lambda: read_manifest(parent)):
                has_trained_parent = bundle.name in {each.site for each in manifest.contributors}
                earlier = earlier if own or salvages or not has_trained_parent else []
            else:  # nothing is known of the rows that trained it
                has_trained_parent, earlier = True, earlier if salvages else []
    return Withholding(
        site_info(bundle),
        training.least_rows,
        training.withhold or None,
        Record(folder.rows, bundle.name),
        [Record(path, bundle.name) for path in earlier],
        has_trained=salvages or any(folder.checkpoints.glob("*.safetensors")),
        has_trained_parent=has_trained_parent,
        checks_copies=True,
        salvages=salvages,
        has_foreign_parent=has_foreign_parent(bundle),
    )


def parents_state(bundle: Bundle) -> dict[str, State]:
    """Empty unless the run's initial weights compute what a parent did."""
    is_parent = bundle.plan.parent and not bundle.plan.layout.inheritance.unlike
    return {"parent": initial_weights(bundle)} if is_parent else {}


def scores_parent(bundle: Bundle) -> bool:
    """Not if it may have trained on the rows that judge."""
    is_comparable = bundle.settings.parent is None or bundle.settings.parent.is_comparable
    return bundle.plan.parent is not None and is_comparable and not withholding_of(bundle).parent_has_seen


def score_final_model(bundle: Bundle, *, judges: bool = False, breach: float | None = None) -> None:
    """Does nothing if it was done before. There is no score without held-out rows enough to hide each.

    A site that `judges` has its withheld rows in the task, and scores it on them if no seal has had it do so.
    `breach` is that of a loop's own `project`, which the task does not know.
    """
    folder = StateFolder(bundle.state_dir)
    if folder.score.exists():
        return
    task, scores = site_task(bundle), None
    manifest = read_manifest(bundle.final_path)
    found = {"evidence": kept_evidence(bundle, manifest)} if manifest else {}
    if manifest and bundle.name in {each.site for each in manifest.contributors}:
        if not found["evidence"] and (judges or (task.has_site_heldout and not bundle.plan.align)):
            with tolerated(), random_state_kept():  # a site that cannot read its rows abstains
                found |= _judged(bundle, task, manifest, withholds=judges)
        if len(manifest.contributors) >= FEWEST_MEMBERS:
            with suppress(BadInput):
                found["traits"] = msgspec.msgpack.encode(_traits(bundle, task, manifest))
    if packed := {name: each.hex() for name, each in found.items() if each}:
        Record(folder.withheld, bundle.stamp).write(packed)
    if (
        not (task.has_site_heldout and _is_too_small(bundle))
        and (rows := task.site_heldout(site_info(bundle))) is not None
    ):
        scores = _shareable(task, _final(bundle, task), rows, bundle.plan.training.least_rows)
    if scores and task.has_site_heldout and (why := _why_uncounted(bundle, manifest)):
        scores[UNCOUNTED] = why
    if share := breach or (task.project and projection.breach(_final(bundle, task))):
        scores = (scores or {"rows": 0}) | {BREACH: share}
    Record(folder.score, bundle.stamp).write(scores or {})


def _score_usable(task: Task, model: nn.Module, data: Data, least_rows: int) -> Scores:
    """Without the rows that raise."""
    try:
        return score(task, model, data, least_rows)
    except BadInput:
        with tolerated(), evaluating(model):
            objective, every = task.objective(model, data), torch.arange(row_count(data))

            def attempt(batch: object) -> None:
                objective.loss(model, for_model(batch, model))

            if faults := unusable((Drawn.of(data, some) for some in torch.split(every, BATCH_ROWS)), attempt):
                return score(
                    task, model, Subset(data, [row for row in every.tolist() if row not in faults]), least_rows
                )
        raise


def _why_uncounted(bundle: Bundle, manifest: Manifest | None) -> str | None:
    if manifest and bundle.name in {each.site for each in manifest.excluded}:
        return "the site was excluded"
    return None if read_record(bundle).may_judge else "the passes left the site out"


def _final(bundle: Bundle, task: Task) -> nn.Module:
    load_state(model := _as_trained(bundle, task), read_state(bundle.final_path))
    return model


def _as_trained(bundle: Bundle, task: Task) -> nn.Module:
    """With the run's seed, for whatever the model draws outside its state dict."""
    with random_state_kept():
        return build_seeded(task, bundle.plan.seed)


def _is_too_small(bundle: Bundle) -> bool:
    manifest = read_manifest(bundle.final_path)
    return manifest is not None and Excluded(bundle.name, bundle.plan.training.too_few_rows) in manifest.excluded


def _shareable(
    task: Task, model: nn.Module, data: Data, least_rows: int, metric: Metric | None = None
) -> Scores | None:
    """The score of a few rows tells their labels. The fleet's `heldout()` is no secret of one site's."""
    least_rows = least_rows if task.has_site_heldout else 0
    checked_headline(scores := _score_usable(task, model, data, least_rows), metric, task.name)
    return None if scores["rows"] < least_rows else scores


def _judged(bundle: Bundle, task: Task, manifest: Manifest, *, withholds: bool) -> dict[str, bytes]:
    plan, site = bundle.plan, site_info(bundle)
    model = convert(
        _as_trained(bundle, task), msgspec.structs.replace(plan.layout.plain, inherited=plan.layout.inherited)
    )
    shipped = "final" if manifest.average_digest and not manifest.is_average else "average"
    states = {
        name: read_state(path) for name, path in {"average": bundle.average_path, shipped: bundle.final_path}.items()
    }
    states |= {name: fold(plan.layout, state)[0] for name, state in parents_state(bundle).items()}
    data, withholding = task.site_data(site), withholding_of(bundle) if withholds else None
    gradients = TaskGradients(task, model, data, site, withholding=withholding, keeping=keeping_of(bundle))
    judging = Judging(
        site, row_count(data), plan.training, model, states, _adjusts(manifest), bundle.index, not scores_parent(bundle)
    )
    sums = judging.by_task(gradients) if withholds else judging.by_heldout(gradients)
    found = {"sums": msgspec.msgpack.encode(sums)} if withholds and not plan.align else {}
    with tolerated():
        found["evidence"] = packed_evidence(bundle, judging.judged, shipped)
    return found


def _adjusts(manifest: Manifest) -> bool:
    return bool(manifest.withheld and manifest.withheld.reweighted)


def _traits(bundle: Bundle, task: Task, manifest: Manifest) -> Traits:
    site, adjusts = site_info(bundle), _adjusts(manifest)
    load_state(model := _as_trained(bundle, task), read_state(bundle.final_path))
    with random_state_kept():
        return traits_of(task, model, task.site_data(site), site, bundle.plan.training.least_rows, adjusts=adjusts)


@lru_cache(1)
def kept_heldout(task: Task, site: SiteInfo) -> Data | None:
    """For scores that are taken again and again."""
    return task.site_heldout(site)


class Spotcheck:
    """The scores of a site's own model on a few of its held-out rows, a few times in a run."""

    def __init__(self, task: Task, site: SiteInfo, metric: Metric | None = None, least_rows: int = 1) -> None:
        self._metric, self._least_rows = metric, least_rows
        self.problem: str | None = None  # training does not need these rows, and goes on
        self._task, self._next_progress, self._not_before_s = task, 0.0, 0.0
        self._candidates: list[Data] = []  # a task's own metrics may need its Dataset whole
        try:
            if (heldout := kept_heldout(task, site)) is not None:
                with task.blamed("reading held-out rows"):
                    self._candidates = [_sample(heldout, site.seed, max(SPOTCHECK_ROWS, least_rows)), heldout]
        except BadInput as error:
            self.problem = describe_error(error)

    def scores(self, model: nn.Module, progress: float) -> Scores | None:
        """None unless a check is due."""
        if progress < self._next_progress or time.monotonic() < self._not_before_s:
            return None
        self._next_progress = progress + 1 / SPOTCHECKS
        while self._candidates:
            began_cpu_s = time.thread_time()
            try:
                with random_state_kept():
                    scores = _shareable(self._task, model, self._candidates[0], self._least_rows, self._metric)
            except BadInput as error:
                self._candidates.pop(0)
                self.problem = None if self._candidates else describe_error(error)
            else:
                self._not_before_s = time.monotonic() + (time.thread_time() - began_cpu_s) / SPOTCHECK_SHARE
                return scores
        return None


def _sample(data: Data, seed: int, rows: int) -> Data:
    indexes = np.random.default_rng(seed).choice(row_count(data), min(rows, row_count(data)), replace=False)
    if isinstance(data, Table) and len(batch := data.take(torch.from_numpy(indexes))) == 2:
        return Rows(*batch)
    return Subset(data, indexes.tolist())
