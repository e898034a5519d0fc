"""Keeps a model within the constraints that its `project` states. Those are meant for its weights in raw units."""

import numpy as np
import torch
from torch import nn

from skerry.tasks.conversion import is_scaled
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.model import layout_of, tensors_of, to_numpy, to_torch
from skerry.tasks.tracing.rewrites import Projection, projected_weights
from skerry.tensors.scales import fold, unfold
from skerry.tensors.state import State

LARGEST_BREACH = 0.01  # of a tensor's norm
ROUNDS = 3  # a standardised weight that moves takes its raw bias along, which may have a bound too


@torch.no_grad()
def constrain(model: nn.Module) -> None:
    """Does nothing to a model without a `project`."""
    if (projection := Projection.on(model)) is None:
        return
    layout = layout_of(model)
    if not (is_scaled(model) and (names := _scaled_names(model))):
        return projection(model)
    for _ in range(ROUNDS):
        state = _read(model, names | {scaling.name for scaling in layout.scalings})
        raw, scales = fold(layout, state)
        _write(model, raw)
        projection(model)
        held = _read(model, names)
        moved = [name for name in names if not np.allclose(held[name], raw[name], 1e-6, 0)]
        unfolded = unfold(layout, held, scales) if moved else {}
        _write(model, {name: (unfolded if name in moved else state)[name] for name in names})
        if not moved:
            break


def bounded_in_raw_units(model: nn.Module) -> set[str]:
    """The standardised weights that `project` writes to."""
    return projected_weights(model) & _scaled_names(model)


def breach(model: nn.Module) -> float | None:
    """The largest share of its norm by which `project` would move a tensor, if that is more than rounding leaves."""
    if Projection.on(model) is None:
        return None
    before = {weight: weight.detach().clone() for weight in model.parameters()}
    constrain(model)
    pairs = [(old.double(), weight.detach().clone()) for weight, old in before.items() if not weight.equal(old)]
    for weight, old in before.items():
        weight.data.copy_(old)
    moves = ((new - old).nan_to_num().norm() / (old.nan_to_num(0, 0, 0).norm() + 1e-9) for old, new in pairs)
    largest = max(map(float, moves), default=0.0)
    return largest if largest > LARGEST_BREACH else None


def unstated_constraint(name: str) -> UnfitTraining:
    return UnfitTraining(
        f"Training holds {name} to a bound, which the final model would break. Move that code into a function "
        "project(model) of the task, or give it to skerry.join as project=. If it is no constraint, one that does "
        "nothing says so: def project(model): pass"
    )


def _scaled_names(model: nn.Module) -> set[str]:
    return {name for scaling in layout_of(model).scalings for pair in scaling.weights for name in pair if name}


def _read(model: nn.Module, names: set[str]) -> State:
    tensors = tensors_of(model)
    return {name: to_numpy(tensors[name]) for name in names}


def _write(model: nn.Module, state: State) -> None:
    tensors = tensors_of(model)
    for name, values in state.items():
        tensors[name].data.copy_(to_torch(values))
