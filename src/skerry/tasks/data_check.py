"""Refuses rows before a run: far targets that no `target_range` settles, and labels unlike the contract.

The messages quote a value, so they must stay on this machine.
"""

import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice, takewhile
from typing import Any

import torch
from torch import Tensor, special

from skerry.data.batches import Data, count_classes, in_order, shuffled, some_rows
from skerry.data.devices import tolerated
from skerry.data.streams import UnfitStream
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.tasks.checks.losses import loss_warning
from skerry.tasks.checks.meaning import meaning_refusal
from skerry.tasks.loading import SiteInfo, Task, fleets_site
from skerry.tasks.targets import FarTargets
from skerry.tasks.undo import random_state_kept

BATCHES, BATCH_ROWS, SCANNED_ROWS = 32, 32, 256
MOST_FAULTS = 0.25  # of the rows. A site that is training looks for fewer, since a false alarm costs more there
PLAN_S, DOCTOR_S, SAMPLE_S = 5.0, 60.0, 2.0  # after which no more rows are read, and the rest are left to the run
MORE_EVEN, LEAST_KNOWN = 0.3, 0.25  # in the entropy of held-out labels, and of them in classes that the site trains on

log = logging.getLogger(__name__)


def check_fleets_rows(fleet: Fleet, task: Task) -> None:
    """As far as they can be read here. The first, the middle and the last site are always tried."""
    count, until_s = len(fleet.sites), time.monotonic() + PLAN_S
    tried = sorted({0, count // 2, count - 1})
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
            if not index and (note := mix_note(task, site, data)):
                log.warning("%s: %s", task.name, note)
            if far.rows and not far.far_rows and (heldout := far_heldout(task, site, data, until_s)):
                far = heldout
        if refusal:
            raise refusal
        if far is not None and not far.rows:
            return  # no refusal can follow, and other sites' rows may be slow to read
        if far is None:
            until_s = 0  # other sites will have nothing to show either
        elif far.far_rows:
            raise far.refusal(site.name)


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


def _sample(data: Data) -> list[Any]:
    """A Dataset's own code may be slow."""
    batches, until_s = islice(shuffled(data, BATCH_ROWS, [0]), BATCHES), time.monotonic() + SAMPLE_S
    return [next(batches), *takewhile(lambda _: time.monotonic() < until_s, batches)]
