"""Whether a model's outputs have the shape that the contract gives them."""

import inspect
from typing import Any

from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.contract import Contract, Parts
from skerry.tasks.objective import has_class_axis, line_up

_CLASSES_FIRST = "outputs=lambda result: result.movedim(1, -1)"


def shape_refusal(
    kind: Kind | None, contract: Contract, parts: Parts | None, outputs: Any, place: str
) -> BadInput | None:
    """Without a `kind`, any kind will do."""
    if parts is None:
        example = 'split=lambda batch: (batch["x"], batch["y"])'
        return BadInput(
            f"{place} has rows that are not (features, label). To say where those are, {line_to_add(contract, example)}"
        )
    if not isinstance(outputs, Tensor):
        pick = (
            ".logits"
            if hasattr(outputs, "logits")
            else f"[{next(iter(outputs))!r}]"
            if isinstance(outputs, dict)
            else "[0]"
        )
        line = line_to_add(contract, f"outputs=lambda result: result{pick}")
        return BadInput(f"{place}: the model returns {type(outputs).__name__}. To say which part to take, {line}")
    labels, are_classes = parts.targets, has_class_axis(outputs, parts.targets)
    if (kind in (None, "classes") and are_classes) or (kind != "classes" and line_up(outputs, labels)):
        width = outputs.shape[-1] if outputs.ndim > 1 else 1
        if contract.names and len(contract.names) != width:
            return BadInput(
                f"{place}: the contract has {len(contract.names)} names, but the model has {width} outputs."
            )
        return None
    shapes = f"of shape {list(labels.shape[1:])}, and the model returns {list(outputs.shape[1:])} for a row"
    if kind in (None, "classes") and has_class_axis(outputs, labels, 1):
        line = line_to_add(contract, _CLASSES_FIRST)
        return BadInput(f"{place} has labels {shapes}. The classes must be on the last axis, so {line}")
    if kind == "classes" and line_up(outputs, labels) and outputs.ndim > 1 < outputs.shape[-1]:
        line = line_to_add(contract, "split=lambda batch: (batch[0], batch[1].argmax(-1))")
        return BadInput(f"{place} has labels {shapes}, but a class is one number. For one-hot labels, {line}")
    if kind and kind != "classes" and outputs.shape[:-1] == labels.shape:
        return BadInput(f"{place} has labels {shapes}. The run takes them for {kind}, but those are shapes of classes.")
    if outputs.numel() == labels.numel():
        return BadInput(f"{place} has targets {shapes}. Return the targets' shape, or define loss(model, batch).")
    if parts.features is labels:
        return BadInput(f"{place} has no labels, but features {shapes}. Define loss(model, batch), or give labels.")
    if labels.is_floating_point():
        return BadInput(f"{place} has float labels {shapes}. Make class labels integers, or define loss(model, batch).")
    return BadInput(f"{place} has labels {shapes}. Return one score for each class, or define loss(model, batch).")


def inputs_refusal(contract: Contract, parts: Parts | None, model: nn.Module, place: str) -> BadInput | None:
    """For rows whose tensors are too many to be the model's inputs and the labels."""
    if parts is None or len(parts.args) < 2 or contract.has_split:
        return None
    try:
        inspect.signature(model.forward).bind(*parts.args)
    except TypeError:
        line = line_to_add(contract, "split=lambda batch: (batch[0], batch[1])")
        return BadInput(
            f"{place} has {len(parts.args)} tensors before the last, but the model does not take so many. Weights or "
            f"a mask count only if you define loss(model, batch). If the labels come second, {line}"
        )
    return None


def axis_refusal(contract: Contract, place: str, shape: list[int]) -> BadInput:
    return BadInput(
        f"{place}: the model returns {shape} for a row, so the classes could be on the first or the last axis. If they "
        "are last, write outputs=lambda result: result. If they are first, " + line_to_add(contract, _CLASSES_FIRST)
    )
