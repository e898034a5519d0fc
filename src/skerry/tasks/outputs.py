"""What a model's outputs are, as far as their shapes and their graph prove it."""

from collections.abc import Callable, Iterator
from typing import Any

from torch import Tensor

_CHANCES = ("Sigmoid", "Hardsigmoid", "Softmax")
_KEEP_CHANCES = (
    *("View", "UnsafeView", "Reshape", "Squeeze", "Unsqueeze", "Transpose", "TBackward", "Permute", "Expand", "Repeat"),
    *("Select", "Slice", "Index", "Gather", "Split", "Unbind", "Cat", "Stack", "Flip", "ToCopy", "Clone", "Alias"),
    *("torch::autograd::CopySlices", "Mean", "Max", "Amax", "Min", "Amin", "AvgPool", "Adaptive", "Clamp"),
)
_LAYERS = ("Addmm", "Mm", "Mv", "Linear", "Convolution", "Embedding", "Native", "Cudnn", "Mkldnn")


def line_up(outputs: object, targets: Tensor) -> bool:
    """Whether there is an output in the place of each target. Only axes of length 1 may differ."""
    return isinstance(outputs, Tensor) and outputs.squeeze().shape == targets.squeeze().shape


def class_axes(output: object, labels: Tensor) -> list[int]:
    """The axes that could hold one score for each class: the last, the second, or both if they are equally long."""
    if not isinstance(output, Tensor) or labels.is_floating_point() or output.ndim != labels.ndim + 1:
        return []
    axes = dict.fromkeys((labels.ndim, 1))
    fits = (axis for axis in axes if output.shape[:axis] + output.shape[axis + 1 :] == labels.shape)
    return [axis for axis in fits if output.shape[axis] > 1]


def are_chances(outputs: Tensor) -> bool | None:
    """False for logits. None if a sigmoid follows the last layer, but may not bound every output."""
    ends = set(_first_steps(outputs.grad_fn, lambda name: not name.startswith(_KEEP_CHANCES)))
    if ends and all(name.startswith(_CHANCES) for name in ends):
        return True
    ends = set(_first_steps(outputs.grad_fn, lambda name: name.startswith((*_LAYERS, "Sigmoid", "Hardsigmoid"))))
    return None if any(name.startswith(_CHANCES) for name in ends) else False


def _first_steps(last: Any, is_end: Callable[[str], bool]) -> Iterator[str]:
    """The name of the first such step on each way back through a graph."""
    waiting, seen = [last], {None}
    while waiting:
        if (step := waiting.pop()) not in seen:
            seen.add(step)
            if is_end(step.name()):
                yield step.name()
            else:
                waiting += [before for before, _ in step.next_functions]
