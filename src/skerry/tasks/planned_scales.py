"""Chooses the scales that a plan freezes, from the rows that can be read where it is made."""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from skerry.data.batches import Data
from skerry.data.devices import tolerated
from skerry.errors import BadInput, RunFailed
from skerry.formats.layout import Layout
from skerry.formats.structure import Scaling
from skerry.tasks.contract import Contract
from skerry.tasks.conversion import scalers_of
from skerry.tasks.lineage import fingerprint
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.measuring import Met, met_in, moments, sampled, scales_of, without_far
from skerry.tasks.scaling.far import LEAST_SITES, are_near
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.scaling.standardized import SPREADS, Units, clamps_in
from skerry.tasks.undo import random_state_kept
from skerry.tensors.scales import Scales, is_identity

ALIVE = 16.0  # times wider, for a column that still holds the parent's readings
MADE_UP = 4  # pairs of batches
STALE = 8.0  # times wider or narrower

FAR_SITES = (
    "%d of the %d samples that were read, from sites and any heldout(), are far from the others. A site with such rows "
    "will not train. If its readings are right, state ranges that cover all sites: see docs/models.md."
)

Sample = list[Any]

log = logging.getLogger(__name__)


def samples(task: Task, sources: Iterable[Callable[[], Data | None]]) -> Iterator[Sample]:
    """Of those that can be read here. It gives up after three that cannot, since a task may be slow to fail."""
    failures = 0
    for read in sources:
        sample = None
        with suppress(BadInput, RunFailed), task.blamed("reading its rows"), random_state_kept():
            sample = None if (data := read()) is None else sampled(data)
        if sample:
            yield sample
        elif (failures := failures + 1) > 2:
            return


def measured(task: Task, model: nn.Module, read: Iterator[Sample]) -> tuple[Scales, Sample]:
    """The scales of a converted model's layers, and the batches of the sites that have set them, in turns.

    It stops early if the first few samples are about standard. A site that is far from the rest has no say.
    """
    found = [(sample, met_in(model, task.meaning, sample)) for sample in islice(read, LEAST_SITES)]
    first = (np.array(each) for _, met in found for each in _pooled(model, [met]).values())
    if clamps_in(model) or not all(map(is_identity, first)):
        found += [(sample, met_in(model, task.meaning, sample)) for sample in read]
    is_near = np.ones(len(found), bool)
    for layer in set.intersection(*({*met} for _, met in found)) if found else ():
        is_near &= are_near(np.array([moments(without_far(met[layer])) for _, met in found]))
    if 0 < (far := int((~is_near).sum())) < len(found):
        log.warning(FAR_SITES, far, len(found))
    found = [each for each, counts in zip(found, is_near, strict=True) if counts] or found
    turns = zip(*(sample for sample, _ in found), strict=False)
    return _pooled(model, [met for _, met in found]), [batch for turn in turns for batch in turn]


def within_clamp(model: nn.Module, contract: Contract, inputs: fingerprint.Inputs) -> Scales:
    """Those of made-up rows one spread to either side of the middle of the ranges that `clamped` has.

    A layer that the first input does not reach is left out, and so is the last one unless the targets have ranges.
    """
    if not (clamps := clamps_in(model)) or not (outputs := inputs.outputs(model)):
        return {}
    random, (low, high), like = torch.Generator().manual_seed(0), clamps[0].limits, inputs.tensors[0]
    ends = torch.tensor(clamps[0].targets or [(0.0, 1.0)]).T

    def met(side: int, sides: Sequence[Sequence[torch.Tensor]]) -> Met:
        batches = [
            (
                inputs.with_tensor(0, low.lerp(high, 0.5 + side * x / 6).to(like)).batch,
                ends[0].lerp(ends[1], 0.5 + side * y / SPREADS),
            )
            for x, y in sides
        ]
        meaning = Contract(split=lambda pair: pair, outputs=contract.outputs)
        return met_in(model, Objective("quantities", None, meaning), batches)

    with tolerated():
        shapes = like.shape, outputs[0].shape
        sides = [[2.0 * torch.randint(2, each, generator=random) - 1 for each in shapes] for _ in range(MADE_UP)]
        one, other = met(1, sides), met(-1, sides)
        moved = [x for x in one if not np.array_equal(one[x], other[x], equal_nan=True)]
        moved = [x for x in moved if clamps[0].targets or not isinstance(x, OutputScaler)]
        return _pooled(model, [{x: each[x] for x in moved} for each in (one, other)])
    return {}


def covering(measured: Scales, stated: Scales) -> Scales:
    """No spread is narrower than its range's, which may be meant for sites or faults that lie far out."""
    return {name: (x[0], tuple(map(max, x[1], stated.get(name, x)[1]))) for name, x in measured.items()}


def _pooled(model: nn.Module, found: Sequence[Met]) -> Scales:
    pooled = {}
    for scaler in scalers_of(model):
        if isinstance(scaler.layer, Units) and scaler.layer.stated:
            pooled[scaler.scaling.name] = np.array(scaler.layer.stated, np.float32).T
        elif rows := [met[scaler] for met in found if scaler in met]:
            means, spreads = scales_of(np.concatenate(rows), leaves_out_far=not scaler.scaling.outputs)
            if scaler.scaling.outputs and not scaler.scaling.shifts:
                means, spreads = 0 * means + 0.0, np.hypot(means, spreads)
            pooled[scaler.scaling.name] = np.array([means, spreads], np.float32)
    return {name: tuple(map(tuple, each.tolist())) for name, each in pooled.items()}


def stated(model: nn.Module, layout: Layout) -> Scales:
    """Those that a `Standardized` holds already: from its ranges, or from a file without a manifest."""
    found = Scales()
    for scaling in layout.scalings:
        if isinstance(units := model.get_submodule(scaling.modules[0]), Units):
            gains, offsets = units.weight[:, 0].double(), units.bias.double()
            scales = torch.stack([offsets, gains] if scaling.outputs else [-offsets / gains + 0.0, 1 / gains]).float()
            if units.stated or not is_identity(scales.numpy()):
                found[scaling.name] = tuple(map(tuple, scales.tolist()))
    return found


def has_new_scale(scaling: Scaling, new: Sequence[int]) -> bool:
    """Whether a column that its given weights read will train on another scale."""
    if not (scaling.given and scaling.planned):
        return False
    return bool(np.delete(np.array(scaling.planned) != np.array(scaling.given), [*new], 1).any())


def frozen(
    scaling: Scaling, given: Scales, measured: Scales, new: Sequence[int], is_unlike: bool, *, only_new: bool
) -> Scaling:
    """The weights that a layer is `given` keep their scales. Only its `new` columns take measured ones.

    So does a column that no longer fits, if the parent only knew it at rest, or if the run `is_unlike` its
    parent, as when a sensor has taken another's place.
    """
    scaling = replace(scaling, given=given.get(scaling.name, ()), is_measured=scaling.name in measured)
    if scaling.name not in measured:
        return scaling
    scales, before = np.array(measured[scaling.name]), np.array(scaling.given or [[0.0], [1.0]])
    is_stale = (np.hypot(scales[0] - before[0], scales[1]) > STALE * before[1]) | (STALE * scales[1] < before[1])
    is_stale &= is_unlike | ((before[1] == 1) & (not is_identity(before)))
    if scaling.modules not in (("features",), ("targets",)):  # whose stated ranges may be of any width
        is_stale |= (scales[1] > ALIVE * before[1]) & (np.abs(scales[0] - before[0]) < 2 * scales[1])
    is_new = np.isin(np.arange(scaling.size), new) | (is_stale & (not only_new))
    scales = np.where(is_new, scales, before) if scaling.given else scales
    return scaling if (scales == before).all() else replace(scaling, planned=tuple(map(tuple, scales.tolist())))
