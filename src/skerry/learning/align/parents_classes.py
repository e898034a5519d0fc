"""Has a site try a candidate on made rows of the classes that have become scarce."""

import math
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import leaves
from skerry.formats.layout import Layout
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.tally import Tally
from skerry.formats.withheld import Withheld
from skerry.learning.align.made_judging import made_tally
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.retention.keeper import census_of
from skerry.learning.retention.twin import Inputs
from skerry.tasks.scaling.units import are_stale
from skerry.tasks.undo import random_state_kept
from skerry.tensors.files import read_manifest
from skerry.tensors.state import State
from skerry.validation.sums import folded


class Maker(NamedTuple):
    """What a site makes such rows with."""

    site: int
    layout: Layout
    spare_model: Callable[[], nn.Module | None]
    parents_file: Callable[[], Path | None]


def add_made_rows(
    sums: Withheld,
    maker: Maker,
    model: nn.Module,
    gradients: TaskGradients,
    states: Mapping[str, State],
) -> Withheld:
    """Adds the sums of `made_tally`, with a fourth line put in for the classes that may be more than spare outputs."""
    with tolerated(), random_state_kept(), torch.enable_grad(), torch.compiler.set_stance("force_eager"):
        if not (sums.tally and (rows := sums.line_rows)):
            return sums
        are_flags = sums.tally.kind == "flags"
        if are_flags and len(rows) < max(sums.widths):  # only some have a line
            return sums
        is_scarce = census.scarce.tolist() if (census := census_of(model)) else []
        old = (maker.layout.inheritance.outputs or [math.inf])[0]
        few = (n for n, scarce in enumerate(is_scarce or [True] * len(rows)) if scarce and n < old)
        if not (lacking := [n for n in few if rows[n % len(rows)] < LEAST_CLASS_ROWS]):
            return replace(sums, made=Tally("classes", [[0]] * 5))
        if _has_new_units(maker.layout, states):
            return sums
        if (copy := maker.spare_model()) is not None:
            copy.to(next(model.parameters()).device)
            args, kwargs, labels = gradients.objective.parts(for_model(next(iter(gradients.judging)), copy))
            real = Inputs((args, kwargs), len(labels))
            if made := made_tally(copy, states, gradients.objective, real, lacking, maker.site):
                taught = _may_be_taught(maker.parents_file(), real, {n % len(rows) for n in lacking}, sums.column_names)
                *lines, last = (made if are_flags else folded(made)).sums
                return replace(
                    sums, made=Tally("classes", [*lines, [int(n in taught) for n in range(len(last))], last])
                )
    return sums


def _has_new_units(layout: Layout, states: Mapping[str, State]) -> bool:
    """The parent then misreads the rows that it would make its own from."""
    scalings = (each for each in layout.scalings if each.given and not each.outputs)
    return any(np.delete(are_stale(states["average"][x.name], np.array(x.given)), x.new).any() for x in scalings)


def _may_be_taught(parent: Path | None, real: Inputs, classes: set[int], names: list[str]) -> set[int]:
    """No made row reaches a spare output, nor a class that only a code shows. The parent's scorecard tells them apart.

    Without one, that doubt is left for a model that takes integers, which cannot be moved.
    """
    manifest = read_manifest(parent) if parent else None
    if manifest and (card := manifest.scorecard) and len(card.unjudged.classes) == card.unjudged.class_count:
        without_rows = {*card.unjudged.classes} - {each.name for each in card.classes}
        firsts = {name.partition("+")[0] for name in without_rows}  # a shared line may have gained classes since
        return {each for each in classes if names[each].partition("+")[0] not in firsts}
    has_codes = any(isinstance(each, Tensor) and not each.is_floating_point() for each in leaves(real.call))
    return classes if has_codes else set()
