"""Refuses rows before a run: far targets that no `target_range` settles, and a code that would blind its feature.

The messages quote a value, so they must stay on this machine.
"""

import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice, takewhile
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn, special

from skerry.data.batches import Data, count_classes, in_order, shuffled, some_rows
from skerry.data.devices import tolerated
from skerry.data.streams import UnfitStream
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.tasks.checks.losses import loss_warning
from skerry.tasks.checks.meaning import meaning_refusal
from skerry.tasks.conversion import scalers_of
from skerry.tasks.loading import SiteInfo, Task, fleets_site
from skerry.tasks.scaling.meter import Range, are_codes
from skerry.tasks.scaling.readings import Readings, tensors_by_place
from skerry.tasks.targets import FarTargets
from skerry.tasks.undo import random_state_kept

BATCHES, BATCH_ROWS, SCANNED_ROWS = 32, 32, 256
MOST_FAULTS = 0.25  # of the rows. A site that is training looks for fewer, since a false alarm costs more there
PLAN_S, DOCTOR_S, SAMPLE_S = 5.0, 60.0, 2.0  # after which no more rows are read, and the rest are left to the run
LEAST_CODE_SHARE, BLINDING = 0.03, 256.0  # of the rows, and how many times the code must widen its column's spread
UNMASKED = 1e-3  # of the loss's usual slope by a feature; squashing a code, as a logarithm does, leaves less
MORE_EVEN, LEAST_KNOWN = 0.3, 0.25  # in the entropy of held-out labels, and of them in classes that the site trains on

log = logging.getLogger(__name__)


def check_fleets_rows(fleet: Fleet, task: Task, model: nn.Module) -> None:
    """As far as they can be read here. A code that the first, the middle or the last site lacks is a dead sensor."""
    count, until_s = len(fleet.sites), time.monotonic() + PLAN_S
    tried, codes = sorted({0, count // 2, count - 1}), list[str | None]()
    for index in dict.fromkeys([*tried, *range(count)]):
        if index not in tried and time.monotonic() > until_s:
            break
        site, far = fleets_site(fleet, index), None
        refusal: BadInput | None = None
        with suppress(BadInput, RunFailed), task.blamed("reading its rows"), random_state_kept():
            try:
                data = task.site_data(site)
            except UnfitStream as unfit:
                refusal = unfit
                raise
            refusal = None if index else _contract_refusal(task, data, site)
            far = far_targets(task, data, until_s)
            codes += [code_problem(task, model, data, site.name)] if index in tried else []
            if not index and (note := mix_note(task, site, data)):
                log.warning("%s: %s", task.name, note)
            if far.rows and not far.far_rows and (heldout := far_heldout(task, site, data, until_s)):
                far = heldout
        if refusal:
            raise refusal
        if far is not None and not far.rows and not all(codes):
            return  # neither refusal can follow, and other sites' rows may be slow to read
        if far is None or not far.rows:
            until_s = 0  # other sites will have nothing to show either
        elif far.far_rows:
            raise far.refusal(site.name)
    if fleet.training.standardize and len(codes) == len(tried) and all(codes):
        raise BadInput(codes[0])


def _contract_refusal(task: Task, data: Data, site: SiteInfo) -> BadInput | None:
    if warning := loss_note(task, data):
        log.warning("%s: %s", task.name, warning)
    with tolerated(), random_state_kept():  # a site says what else is wrong with its rows
        return meaning_refusal(task.meaning, task.build_model().cpu(), data, f"{task.name}: the data of {site.name}")
    return None


def loss_note(task: Task, data: Data) -> str | None:
    with tolerated(), random_state_kept():
        if task.has_opaque_loss:
            return loss_warning(task.meaning, model := task.build_model().cpu(), some_rows(data, model))
    return None


def mix_note(task: Task, site: SiteInfo, training: Data) -> str | None:
    """Rows that judge never change the loss, but can hint that the task should."""
    if (
        task.loss
        or task.has_any_class_anywhere
        or not task.has_site_heldout
        or (own := _classes(task, training)) is None
    ):
        return None
    if (held := _classes(task, task.site_heldout(site))) is None:
        return None
    ours, theirs = (special.entr(each / each.sum()).sum() for each in (own, held))
    if theirs > ours + MORE_EVEN and held[: len(own)][own[: len(held)] > 0].sum() > LEAST_KNOWN * held.sum():
        return (
            f"the classes of {site.name} are more evenly mixed in site_heldout() than in training. If sites differ in "
            "their classes, but any may occur at any site, write ANY_CLASS_ANYWHERE = True in the task"
        )
    return None


def _classes(task: Task, data: Data | None) -> Tensor | None:
    """Counted in a sample."""
    with tolerated():
        if task.kind in ("classes", None) and data is not None:
            return count_classes(torch.cat([task.meaning.targets(batch).flatten() for batch in _sample(data)]))
    return None


def far_heldout(task: Task, site: SiteInfo, training: Data, until_s: float | None = None) -> FarTargets | None:
    """Only if the site's held-out rows have far targets, which would spoil the fleet's scores."""
    if (heldout := task.site_heldout(site)) is None:
        return None
    return far if (far := far_targets(task, heldout, until_s, _sample(training))).far_rows else None


def far_targets(task: Task, data: Data, until_s: float | None = None, usual: Sequence[Any] = ()) -> FarTargets:
    """Of all rows, or of as many as there is time for."""
    far = FarTargets(task.targets, [*usual, *(sample := _sample(data))], MOST_FAULTS)
    until_s = time.monotonic() + DOCTOR_S if until_s is None else until_s
    for number, batch in enumerate(in_order(data, SCANNED_ROWS)):
        far.see(batch)
        if not far.rows or (SCANNED_ROWS * number >= BATCH_ROWS * len(sample) and time.monotonic() > until_s):
            break
    return far


def code_problem(task: Task, model: nn.Module, data: Data, site: str) -> str | None:
    """Only a usual error code counts. Any other far value may be real, as a rated cap or a timeout is."""
    readings = Readings(batches := _sample(data))
    for place, columns in readings.columns.items():
        if not (suspects := columns.measures.far_share >= LEAST_CODE_SHARE).any():
            continue
        rows, usual = columns.sample.rows, columns.measures.usual
        coded = Range.of(rows).far(rows) & are_codes(rows)
        widening = np.sqrt((coded * (np.nan_to_num(rows) - usual.mean) ** 2).mean(0)) / usual.spread.clip(1e-30)
        suspects &= (coded.mean(0) >= LEAST_CODE_SHARE) & (widening > BLINDING) & (usual.spread > 0)
        if not suspects.any() or place == task.targets.place_in(batches[0]) != min(readings.columns):
            continue
        for column in np.flatnonzero(suspects & _are_read(task, batches, place, columns.size))[:1].tolist():
            sizes = {each.scaling.size for each in scalers_of(model) if not each.scaling.outputs}
            sizes = sizes or {first.shape[1] for first in islice(model.parameters(), 1) if first.ndim > 1}
            name, code = readings.name(place, column, sizes), f"{rows[coded[:, column], column][0]:.7g}"
            return (
                f"{task.name}: {name} is {code} in many rows of {site}. That is so far from its other readings that no "
                f'model could learn from both. Pass missing_values=[{code}], missing="drop" to read_rows, or mask it '
                f"in the model: x = torch.where(x == {code}, 0, x). If your own loop masks it, move that mask into "
                "the model."
            )
    return None


def _sample(data: Data) -> list[Any]:
    """A Dataset's own code may be slow."""
    batches, until_s = islice(shuffled(data, BATCH_ROWS, [0]), BATCHES), time.monotonic() + SAMPLE_S
    return [next(batches), *takewhile(lambda _: time.monotonic() < until_s, batches)]


def _are_read(task: Task, batches: list[Any], place: int, size: int) -> Any:
    """Whether the loss learns from each column's codes. A mask may come anywhere, and a model may skip some steps."""
    found = np.zeros(size, bool)
    for batch in batches[:4]:
        if (slopes := task.targets.slopes(batch, place)) is not None:
            values, sizes = (
                each.reshape(-1, size).float().numpy() for each in (tensors_by_place(batch)[place], slopes)
            )
            is_coded, sizes = are_codes(values), np.abs(sizes)
            found |= (sizes * is_coded).max(0) > UNMASKED * (sizes * ~is_coded).max(0)
    return found
