"""What a loss does with each tensor of a batch, as autograd's graph shows. Weights or a mask may follow the targets."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node
from torch.overrides import _get_current_function_mode_stack, _pop_mode_temporarily
from torch.utils._python_dispatch import _disable_current_modes

from skerry.data.devices import tolerated
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.readings import floats_by_place, tensors_by_place, with_tensors
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

LAYERS = ("addmm", "mm", "bmm", "linear", "convolution", "embedding", "mkldnnrnn", "cudnnrnn")  # how nodes' names begin
COMPARISONS = ("sub", "loss", "entropy")  # anywhere in them
JOINS = ("cat", "stack")


def roles(loss: Loss, model: nn.Module, batch: Any) -> dict[int, set[str]]:
    """By the place of each tensor of floats: whether it is "read" by a layer, "compared", or a "factor".

    One whose use autograd cannot follow is "unknown".
    """
    found = {place: {"unknown"} for place in floats_by_place(batch)}
    for place in found:
        with tolerated(), _traced(loss, model, batch, place) as (value, source):
            found[place] = _uses(value, source)
    return found


def place_of_targets(loss: Loss, model: nn.Module, batch: Any) -> int | None:
    """The last tensor that is only compared with outputs, or else the only factor, as in a Poisson loss."""
    found = roles(loss, model, batch)
    compared, factors = ([at for at, uses in found.items() if uses == {role}] for role in ("compared", "factor"))
    compared = compared or [place for place, uses in found.items() if "compared" in uses]
    has_labels = len(found) < len(tensors_by_place(batch))  # which a factor may weigh
    return max(compared) if compared else factors[0] if len(factors) == 1 and not has_labels else None


def slopes(loss: Loss, model: nn.Module, batch: Any, place: int) -> Tensor | None:
    """Of the loss by each value of one tensor. They are 0 where it is masked, and None if autograd cannot tell."""
    with tolerated(), _traced(loss, model, batch, place) as (value, source):
        return torch.autograd.grad(value, source)[0].cpu()
    return None


@contextmanager
def _traced(loss: Loss, model: nn.Module, batch: Any, place: int) -> Iterator[tuple[Tensor, Tensor]]:
    """The model is left as it was, and tracing records the same for a loss's first call as for any other."""
    with ExitStack() as stack:
        for _ in _get_current_function_mode_stack():  # type: ignore[no-untyped-call]
            stack.enter_context(_pop_mode_temporarily())
        stack.enter_context(_disable_current_modes())
        with torch.inference_mode(False), torch.enable_grad(), modes_kept(model), buffers_kept(model):
            stack.enter_context(random_state_kept())
            copies = {at: each.detach().clone() for at, each in floats_by_place(batch).items()}
            source = copies[place].requires_grad_()
            yield loss(model, with_tensors(batch, copies | {place: source.clone()})), source


def _uses(value: Tensor, source: Tensor) -> set[str]:
    """Follows the source until it meets a layer, or something that has come out of one."""
    uses, raw, learned = set[str](), set[Node](), set[Node]()
    for node in _inputs_first(value.grad_fn):
        name, inputs = node.name().lower(), {each for each, _ in node.next_functions}
        meets_source = getattr(node, "variable", None) is source or not raw.isdisjoint(inputs)
        if is_layer := name.startswith(LAYERS):
            uses.update(["read"] * meets_source)
        if is_layer or not learned.isdisjoint(inputs):
            learned.add(node)
        if meets_source and (node not in learned or name.startswith(JOINS)):
            raw.add(node)
        elif meets_source and not is_layer:
            uses.add("compared" if any(word in name for word in COMPARISONS) else "factor")
    return uses


def _inputs_first(last: Node | None) -> Iterator[Node]:
    """Without recursion, since an unrolled loop can be deep."""
    waiting, seen = [(last, False)], set[Node]()
    while waiting:
        node, is_due = waiting.pop()
        if node is not None and is_due:
            yield node
        elif node is not None and node not in seen:
            seen.add(node)
            waiting += [(node, True), *((each, False) for each, _ in node.next_functions)]
