"""Whether a model's outputs are chances, as far as their graph shows. It only ever leads to a refusal."""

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
