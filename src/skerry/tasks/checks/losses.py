"""Tries a task's own loss on made-up outputs, to print the contract that suits it, or to doubt the stated one."""

import inspect
import re
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import permutations, product
from math import nan
from operator import attrgetter, eq, itemgetter, ne
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED
from skerry.data.devices import on_host, tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.contract import PLAIN, Contract, Parts
from skerry.tasks.objective import Loss, Objective, are_known, has_class_axis, line_up
from skerry.tasks.tracing.chances import are_chances
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

STEP = 0.05  # of the targets' spread, by which made-up quantities miss them
EVEN = 1.5  # times the slope on one side of a target, that the other's may be
OFFSETS = 0, 3, -3, 1e3, -1e3  # of made-up outputs, at some of which any row that counts has a gradient
SAME_INPUTS = 0.01  # of their size, which rounding to half precision stays within
REPEATS = 4  # of a loss, in which one that changes the rows by chance will differ
ROUGHLY = 1e-5  # of a loss, by which two ways to compute it may differ
ROUNDING = 1e-8  # of a change in a loss, in float64
LEAST_TRIED, MOST_WRONG = 16, 0.9  # targets, and the share of them that a loss may go against
MOST_PARTS = 6  # of a batch, that are tried as its inputs and its targets

_TAKES_A_MODEL = re.compile(r"model|net|module|batch")
_TAKES_OUTPUTS = re.compile(r"input|out(put)?s?|pred\w*|logits|y_(hat|pred)")
_KINDS: tuple[Kind, ...] = "classes", "flags", "quantities"
_PICKS: dict[str, Callable[[Any], Tensor]] = {
    ".logits": attrgetter("logits"),
    '["logits"]': itemgetter("logits"),
    "[0]": itemgetter(0),
}


class _Fit(NamedTuple):
    is_like: bool = False  # the loss moves each output towards its target
    missing: float | None = None  # the code that it masks
    outputs: str = ""  # the argument that the contract needs
    is_contrary: bool = False  # it moves nearly all outputs, or those of one flag, away from their targets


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
    line = line_to_add(contract, _predicts(None, _fit(Objective(None, loss, contract), model, batch).missing))
    return BadInput(
        f"{opening} If the outputs are logits of classes or flags, or are meant to equal the targets, write Classes(), "
        "Flags() or Quantities() in place of Other() below, with a split unless a row is (x, y). Only then does "
        f"skerry score them, and protect rare classes: see docs/contract.md. To be judged by the loss alone, "
        f"{line}"
    )


def split_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput:
    found = objective.own_loss and _suited(objective.own_loss, objective.contract, model, batch)
    example = 'batch["x"], batch["y"]' if isinstance(batch, Mapping) else "batch[0], batch[1]"
    line = line_to_add(objective.contract, *(found[1:] if found else [f"split=lambda batch: ({example})"]))
    return BadInput(f"{place} has rows that are not (features, label). To say where those are, {line}")


def labels_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput | None:
    """The scores would count targets that the loss masks, or be of rows that it has plainly changed."""
    contract = objective.contract
    found = _fit(objective, model, batch) if objective.own_loss else _Fit()
    if found.missing is not None:
        line = line_to_add(contract, _predicts(objective.kind, found.missing))
        masked = f"the loss leaves out the labels that are {found.missing:g}"
        return BadInput(f"{place}: {masked}. So that those count for nothing, {line}")
    if objective.own_loss and found.is_contrary and not contract.outputs:
        line = line_to_add(contract, *(_suited(objective.own_loss, contract, model, batch)[1:] or [_predicts(None)]))
        return BadInput(
            f"{place}: the loss trains the outputs towards other labels than the contract gives, so the scores would "
            f"be wrong. Have the contract's split change the labels as the loss does, or {line}"
        )
    is_doubted = objective.kind and objective.own_loss and contract.predicts and not found.is_like
    if is_doubted and _prepares_inputs(objective, model, batch):
        line = line_to_add(contract, _predicts(None))
        return BadInput(
            f"{place}: the loss changes the inputs before it calls the model, so the scores would be wrong. Move that "
            "into the model or the rows, or have the contract's split do the same, as in split=lambda batch: "
            f"((batch[0] - 128) / 30, batch[1]). To be judged by the loss alone, {line}"
        )
    return None


def broadcast_refusal(objective: Objective, model: nn.Module, batch: Any, task_name: str) -> BadInput | None:
    """Such a loss follows outputs and labels, but not which row has which. The best model for it is a constant."""

    def loss_for(outputs: Tensor, others: Tensor) -> Tensor:
        with model.register_forward_hook(lambda *_: outputs), random_state_kept():
            return objective.loss(model, _with_targets(batch, labels, others))

    with tolerated():
        parts = objective.contract.parts(batch) or PLAIN.parts(batch)
        assert parts is not None
        outputs, labels = parts.run(model), parts.targets
        if outputs.shape != labels.shape and outputs.numel() == labels.numel() and labels.min() < labels.max():
            ranks = labels.flatten().argsort().argsort().double().add(0.5).div(labels.numel()).view_as(outputs)
            low, high = labels.min().double(), labels.max().double()  # an absolute error sees no order outside these
            best, worst, halved = (loss_for(low.lerp(high, each), labels) for each in (ranks, 1 - ranks, ranks / 2))
            reads_labels = best.dtype == torch.float64 and best != loss_for(
                low.lerp(high, ranks), labels.max().expand_as(labels)
            )
            if reads_labels and (best - worst).abs() < ROUNDING * (best - halved).abs():
                return BadInput(
                    f"{task_name}: loss() compares each output with the labels of all rows, since one is a column and "
                    "the other is not. Give them one shape, as with outputs.view_as(labels)."
                )
    return None


def loss_warning(objective: Objective, model: nn.Module, batch: Any) -> str | None:
    """A loss may have good reasons to look unlike its contract, as where it mixes or noises the rows."""
    if (loss := objective.own_loss) is None or (contract := objective.contract).outputs:
        return None
    if objective.kind is None:
        if contract.predicts or not (found := _suited(loss, contract, model, batch)):
            return None
        return f"its labels look like {found[0]}. To score and protect them, {line_to_add(contract, *found[1:])}"
    if objective.split(batch) is None or _fit(objective, model, batch).is_like:
        return None
    return (
        f"its loss does not seem to compare the model's outputs with the labels as {objective.kind}. If it changes "
        "the inputs or the labels, do the same in the contract's split, or write Other(). Otherwise the scores are "
        "wrong, and so may be the choice of the final model"
    )


def _suited(loss: Loss, contract: Contract, model: nn.Module, batch: Any) -> list[str]:
    """The kind, and then the contract's arguments. Empty if none is found."""
    for (split, given), kind in product(_splits(contract, batch), _KINDS):
        if "- 1" in split and kind != "classes":
            continue
        is_like, code, outputs, _ = _fit(objective := Objective(kind, loss, given), model, batch)
        outputs = outputs if is_like else _picked(objective, model, batch)
        if (is_like or outputs) and not (outputs and contract.outputs):
            return [kind, _predicts(kind, code), *filter(None, [split, outputs])]
    return []


def _picked(objective: Objective, model: nn.Module, batch: Any) -> str:
    """For a model that returns several things: the `outputs=` with which the default loss has the task's value."""
    with tolerated(), on_host(), modes_kept(model), random_state_kept(), torch.no_grad():
        result = (parts := objective.parts(batch)).run(model.eval())
        value = objective.loss(model, with_leaves(batch, leaves(batch)))
        for text, pick in () if isinstance(result, Tensor) else _PICKS.items():
            with tolerated():
                if objective.of_outputs(pick(result), parts.targets).isclose(value, ROUGHLY, 0):
                    return f"outputs=lambda result: result{text}"
    return ""


def _predicts(kind: Kind | None, code: float | None = None) -> str:
    return f"predicts=skerry.{(kind or 'other').title()}({'' if code is None else f'missing={code:.9g}'})"


def _splits(contract: Contract, batch: Any) -> Iterator[tuple[str, Contract]]:
    """Each with its text. Those that take a third tensor for a mask come first."""
    if contract.parts(batch) is not None:
        yield "", contract
        if not contract.has_split:
            from_1 = Contract(split=lambda batch: (batch[0], batch[1] - 1))
            yield "split=lambda batch: (batch[0], batch[1] - 1)", from_1
    elif isinstance(batch, Mapping | tuple | list):
        keys = [*(batch if isinstance(batch, Mapping) else range(len(batch)))][:MOST_PARTS]
        for (x, y, mask), test in product(permutations(keys, 3), (eq, ne)):
            with tolerated():
                if batch[mask].dtype == torch.bool or not batch[mask].all():
                    yield _masking(x, y, mask, test, batch)
        for y in keys if isinstance(batch, Mapping) and len(keys) > 2 else ():
            text = f"split=lambda batch: ({{k: v for k, v in batch.items() if k != {y!r}}}, batch[{y!r}])"
            yield text, Contract(split=partial(_but_one, y))
        for x, y in permutations(keys, 2):
            yield f"split=lambda batch: (batch[{x!r}], batch[{y!r}])", Contract(split=itemgetter(x, y))
        yield "split=lambda batch: (batch[:-1], batch[-1])", PLAIN


def _but_one(key: Any, batch: Mapping[Any, Any]) -> tuple[Any, Tensor]:
    return {name: each for name, each in batch.items() if name != key}, batch[key]


def _masking(x: Any, y: Any, mask: Any, test: Callable[[Tensor, int], Any], like: Any) -> tuple[str, Contract]:
    gap, more_axes = nan if like[y].is_floating_point() else IGNORED, like[y].ndim - like[mask].ndim
    axes = f"[{', '.join(['...', *['None'] * more_axes])}]" * (more_axes > 0)

    def split(batch: Any) -> tuple[Any, Tensor]:
        return batch[x], batch[y].masked_fill(test(batch[mask][(..., *[None] * more_axes)], 0), gap)

    gaps = f"batch[{mask!r}]{axes} {'==' if test is eq else '!='} 0, "
    gaps += str(IGNORED) if gap == IGNORED else 'float("nan")'
    return f"split=lambda batch: (batch[{x!r}], batch[{y!r}].masked_fill({gaps}))", Contract(split=split)


def _fit(objective: Objective, model: nn.Module, batch: Any) -> _Fit:
    """A code counts as masked only if the mask follows it into other rows."""
    with tolerated():
        if (found := _tried(objective, model, batch)).missing is None:
            return found
        written = objective.contract.parts(batch)
        assert written is not None and objective.contract.place_of_targets(batch) is not None
        if found == _tried(objective, model, _with_targets(batch, written.targets, written.targets.roll(1, 0))):
            return found
    return _Fit()


def _prepares_inputs(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Whether the model gets other values than the contract's, and the same ones each time. Noise is no such change."""
    calls = list[list[Tensor]]()

    def note(_: nn.Module, args: Any, kwargs: Any) -> None:
        calls.append([each.detach().float().clone() for each in leaves((args, kwargs)) if isinstance(each, Tensor)])

    def are_alike(one: list[Tensor], other: list[Tensor]) -> bool:
        gaps = ((a - b).abs() > SAME_INPUTS * (b.abs() + b.nan_to_num().std()) for a, b in zip(one, other, strict=True))
        return not any(each.any() for each in gaps)

    with tolerated(), on_host(), modes_kept(model), buffers_kept(model), random_state_kept():
        with model.eval().register_forward_pre_hook(note, with_kwargs=True):
            objective.parts(batch).run(model)
            for _ in range(REPEATS):
                objective.loss(
                    model, with_leaves(batch, (x.clone() if isinstance(x, Tensor) else x for x in leaves(batch)))
                )
        stated, first, *later = calls
        has_shapes = [each.shape for each in first] == [each.shape for each in stated]
        return has_shapes and all(are_alike(first, each) for each in later) and not are_alike(first, stated)
    return False


def _with_targets(batch: Any, targets: Tensor, others: Tensor) -> Any:
    return with_leaves(batch, (others if each is targets else each for each in leaves(batch)))


def _tried(objective: Objective, model: nn.Module, batch: Any) -> _Fit:
    kind, loss, parts = objective.kind, objective.own_loss, objective.parts(batch)
    assert loss is not None
    targets = parts.targets
    with on_host(), modes_kept(model), buffers_kept(model), random_state_kept(), torch.enable_grad():
        result, argument = parts.run(model.eval()), ""

        def slopes(outputs: Tensor) -> Tensor:
            return _slopes(loss, model, batch, parts, outputs.to(result).reshape(result.shape))

        if kind is None:  # a row that the loss has no use for hides no other
            used = torch.cat([slopes(result + each).reshape(len(targets), -1) for each in OFFSETS], 1).ne(0).any(1)
            lines = targets.reshape(len(targets), -1)
            codes = torch.unique(lines[~used[:, None] & are_known(targets)]).tolist()
            return _Fit(missing=codes[0] if len(codes) == 1 and (lines[used] != codes[0]).any(1).all() else None)
        if kind == "classes":
            axis = next(each for each in (-1, 1) if has_class_axis(result, targets, each))
            known = targets != IGNORED
            argument = ".movedim(1, -1)" * (axis == 1) + ".log()" * bool(are_chances(result))
            found = slopes(torch.full_like(result, 1 / result.shape[axis]))
            is_used, is_right = found.ne(0).any(axis), found.argmin(axis) == targets
            is_wrong = is_used & known & ~is_right
        elif not line_up(result, targets):
            return _Fit()
        elif kind == "flags":
            argument, known = ".logit(1e-7)" * bool(are_chances(result)), targets.isfinite()
            ends = (0.05, 0.95) if argument else (-3.0, 3.0)
            low, high = (slopes(torch.full_like(result, each)).view(targets.shape) for each in ends)
            is_used, pull = (low != 0) | (high != 0), (low + high) * (1 - 2 * targets)
            is_right, is_wrong = (targets <= 1) & (pull > 0), pull < 0
        else:
            values, known = targets.nan_to_num(), targets.isfinite()
            step = STEP * (values - values.median()).abs().median().clamp(min=1e-3 * float(values.abs().median()) or 1)
            low, high = (slopes(values + each).view(targets.shape) for each in (-step, step))
            is_used, is_right = (low != 0) | (high != 0), (-low < EVEN * high) & (high < EVEN * -low)
            is_wrong = torch.zeros_like(is_used)
        codes = torch.unique(targets[known & ~is_used]).tolist()
        is_masked = len(codes) < 2 and not any(x in targets[is_used] for x in codes)
        if is_used.any() and is_right[is_used].all() and is_masked:
            return _Fit(True, next(iter(codes), None), argument and f"outputs=lambda result: result{argument}")
        columns = targets.shape[-1] if kind == "flags" and targets.ndim > 1 else 1
        wrong, tried = (each.reshape(-1, columns).sum(0) for each in (is_wrong, is_used & known))
        return _Fit(is_contrary=bool(((tried >= LEAST_TRIED) & (wrong > MOST_WRONG * tried)).any()))


def _slopes(loss: Loss, model: nn.Module, batch: Any, parts: Parts, outputs: Tensor) -> Tensor:
    """Of the loss by these outputs. Raises unless it calls the model with the contract's inputs."""
    outputs, inputs = outputs.detach().requires_grad_(), [*leaves((parts.args, parts.kwargs))]

    def made_up(_: nn.Module, args: Any, kwargs: Any, real: Tensor) -> Tensor:
        torch.testing.assert_close([*leaves((args, kwargs))], inputs, equal_nan=True, check_dtype=False)
        return outputs + 0 * real.nan_to_num(0, 0, 0)  # a loss may take their gradient by the inputs

    with model.register_forward_hook(made_up, with_kwargs=True):
        copies = (each.clone() if isinstance(each, Tensor) else each for each in leaves(batch))
        return torch.autograd.grad(loss(model, with_leaves(batch, copies)), outputs)[0].nan_to_num()
