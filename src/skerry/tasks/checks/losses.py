"""Tries a task's own loss on made-up outputs, to print the contract that suits it, or to doubt the stated one."""

import inspect
import re
from collections.abc import Callable, Iterator, Mapping
from itertools import permutations
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED
from skerry.data.devices import on_host, tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.contract import Contract, Parts
from skerry.tasks.objective import Loss, Objective, has_class_axis, line_up
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.tracing.chances import are_chances
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

STEP = 0.05  # of the targets' spread, by which made-up quantities miss them
EVEN = 1.5  # times the slope on one side of a target, that the other's may be
MOST_PARTS = 6  # of a batch, that are tried as its inputs and its targets

_TAKES_A_MODEL = re.compile(r"model|net|module|batch")
_TAKES_OUTPUTS = re.compile(r"input|out(put)?s?|pred\w*|logits|y_(hat|pred)")
_KINDS: tuple[Kind, ...] = "classes", "flags", "quantities"
_OTHER = "predicts=skerry.Other()"


def arguments_refusal(given: Callable[..., Any], task_name: str, *, gets_outputs: bool) -> BadInput | None:
    """Goes by the names of the loss's arguments."""
    names: list[str] = []
    with tolerated():
        names = list(inspect.signature(given.forward if isinstance(given, nn.Module) else given).parameters)[:2]
    if gets_outputs and any(map(_TAKES_A_MODEL.fullmatch, names)):
        found, call = "is a module, so it would get the outputs and the labels", "model, batch"
    elif not gets_outputs and names and names[1:] != ["batch"] and _TAKES_OUTPUTS.fullmatch(names[0]):
        found, call = "is a function, so it would get the model and a batch", "model(batch[0]), batch[1]"
    else:
        return None
    return BadInput(
        f"{task_name}: loss {found}. Rename it to _loss, and add: def loss(model, batch): return _loss({call})"
    )


def unstated_refusal(loss: Loss, contract: Contract, model: nn.Module, batch: Any, task_name: str) -> BadInput:
    """`batch` is None where no rows can be read."""
    opening = f"{task_name} has a loss of its own, so it must say what its labels and outputs mean."
    if found := _suited(loss, contract, model, batch):
        return BadInput(
            f"{opening} On some rows they look like {found[0]}. If they are, {line_to_add(contract, *found[1:])}"
        )
    return BadInput(
        f"{opening} If the outputs are logits of classes or flags, or are meant to equal the targets, write Classes(), "
        "Flags() or Quantities() in place of Other() below. Only then does skerry score them, and protect rare "
        f"classes: see docs/contract.md. To be judged by the loss alone, {line_to_add(contract, _OTHER)}"
    )


def split_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput:
    found = objective.own_loss and _suited(objective.own_loss, objective.contract, model, batch)
    example = 'batch["x"], batch["y"]' if isinstance(batch, Mapping) else "batch[0], batch[1]"
    line = line_to_add(objective.contract, *(found[1:] if found else [f"split=lambda batch: ({example})"]))
    return BadInput(f"{place} has rows that are not (features, label). To say where those are, {line}")


def missing_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput | None:
    """The scores would count the targets that the loss masks."""
    if not (objective.kind and objective.own_loss and (parts := objective.split(batch))):
        return None
    if (code := _tried(objective.kind, objective.own_loss, model, batch, parts)[1]) is None:
        return None
    line = line_to_add(objective.contract, _predicts(objective.kind, code))
    return BadInput(f"{place}: the loss leaves out the labels that are {code:g}. So that the scores do too, {line}")


def loss_warning(objective: Objective, model: nn.Module, batch: Any) -> str | None:
    """A loss may have good reasons to look unlike its contract, as where it mixes or noises the rows."""
    if (loss := objective.own_loss) is None or (contract := objective.contract).outputs:
        return None
    if objective.kind is None:
        if contract.predicts or not (found := _suited(loss, contract, model, batch)):
            return None
        return f"its labels look like {found[0]}. To score and protect them, {line_to_add(contract, *found[1:])}"
    if (parts := objective.split(batch)) is None or _tried(objective.kind, loss, model, batch, parts)[0]:
        return None
    return (
        f"its loss does not seem to compare the model's outputs with the labels as {objective.kind}. If it changes "
        "the inputs or the labels, do the same in the contract's split, or write Other(). Otherwise the scores are "
        "wrong, and so may be the choice of the final model"
    )


def _suited(loss: Loss, contract: Contract, model: nn.Module, batch: Any) -> list[str]:
    """The kind, and then the contract's arguments. Empty if none is found."""
    for split, given in _splits(contract, batch):
        for kind in _KINDS:
            with tolerated():
                parts = Objective(kind, None, given).parts(batch)
                is_like, code, outputs = _tried(kind, loss, model, batch, parts)
                if is_like and not (outputs and contract.outputs):
                    return [kind, _predicts(kind, code), *filter(None, [split, outputs])]
    return []


def _predicts(kind: Kind, code: float | None) -> str:
    return f"predicts=skerry.{kind.title()}({'' if code is None else f'missing={code:.9g}'})"


def _splits(contract: Contract, batch: Any) -> Iterator[tuple[str, Contract]]:
    if contract.parts(batch) is not None:
        yield "", contract
    elif isinstance(batch, Mapping | tuple | list):
        for x, y in permutations([*(batch if isinstance(batch, Mapping) else range(len(batch)))][:MOST_PARTS], 2):
            split = Contract(split=lambda batch, x=x, y=y: (batch[x], batch[y]))  # type: ignore[misc]
            yield f"split=lambda batch: (batch[{x!r}], batch[{y!r}])", split


def _tried(kind: Kind, loss: Loss, model: nn.Module, batch: Any, parts: Parts) -> tuple[bool, float | None, str]:
    """Whether the loss moves each output towards its target, the code that it masks, and its `outputs=`."""
    model, targets = model.model if isinstance(model, Standardized) else model, parts.targets
    with tolerated(), on_host(), modes_kept(model), buffers_kept(model), random_state_kept(), torch.enable_grad():
        result, argument = parts.run(model.eval()), ""

        def slopes(outputs: Tensor) -> Tensor:
            return _slopes(loss, model, batch, parts, outputs.to(result).reshape(result.shape))

        if kind == "classes":
            axis = next(each for each in (-1, 1) if has_class_axis(result, targets, each))
            known = targets != IGNORED
            argument = ".movedim(1, -1)" * (axis == 1) + ".log()" * bool(are_chances(result))
            found = slopes(torch.full_like(result, 1 / result.shape[axis]))
            is_used, is_right = found.ne(0).any(axis), found.argmin(axis) == targets
        elif not line_up(result, targets):
            return False, None, ""
        elif kind == "flags":
            argument, known = ".logit(1e-7)" * bool(are_chances(result)), targets.isfinite()
            ends = (0.01, 0.99) if argument else (-3.0, 3.0)  # where a squared error would pull them back
            low, high = (slopes(torch.full_like(result, each)).view(targets.shape) for each in ends)
            is_used, is_right = (low != 0) | (high != 0), torch.where(targets > 0.5, high <= 0, low >= 0)
            is_right &= (targets <= 1) & ((low + high > 0) == (targets <= 0.5))
        else:
            values, known = targets.nan_to_num(), targets.isfinite()
            step = STEP * (values - values.median()).abs().median().clamp(min=1e-3 * float(values.abs().median()) or 1)
            low, high = (slopes(values + each).view(targets.shape) for each in (-step, step))
            is_used, is_right = (low != 0) | (high != 0), (-low < EVEN * high) & (high < EVEN * -low)
        codes = torch.unique(targets[known & ~is_used]).tolist()
        if (
            is_used.any()
            and is_right[is_used].all()
            and len(codes) < 2
            and not any(x in targets[is_used] for x in codes)
        ):
            return True, next(iter(codes), None), argument and f"outputs=lambda result: result{argument}"
    return False, None, ""


def _slopes(loss: Loss, model: nn.Module, batch: Any, parts: Parts, outputs: Tensor) -> Tensor:
    """Of the loss by these outputs. Raises unless it calls the model with the contract's inputs."""
    outputs, inputs = outputs.detach().requires_grad_(), [*leaves((parts.args, parts.kwargs))]

    def made_up(_: nn.Module, args: Any, kwargs: Any, __: Any) -> Tensor:
        torch.testing.assert_close([*leaves((args, kwargs))], inputs, equal_nan=True, check_dtype=False)
        return outputs.clone()

    with model.register_forward_hook(made_up, with_kwargs=True):
        copies = (each.clone() if isinstance(each, Tensor) else each for each in leaves(batch))
        return torch.autograd.grad(loss(model, with_leaves(batch, copies)), outputs)[0].nan_to_num()
