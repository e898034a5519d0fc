"""Wild readings that are pulled in for the weights, while the user's own code can still tell what they were.

A model, a loss or a loop may deal with a code itself, as in `torch.where(x == -9999, 0, x)` or `x.clamp(min=0)`, and
the shipped model then meets whatever that gives. So up to the first layer, all that is done to a batch is also done to
the readings as they were, and to milder ones. A result that is no float, such as a mask or an index, goes by the
readings as they were. And where the milder ones give the very same value, the code has dealt with it, and that counts.

A parameter that only gives a type, fills a gap, or shifts and scales each reading is no layer: a mask may still follow.

Where the readings end shows what they are: a layer reads features, a loss compares targets, and weights are factors.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from itertools import repeat
from typing import Any, cast

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves, with_leaves
from skerry.tasks.undo import random_state_kept

MILDER = 1 / 16  # of the way from a reading to where it is pulled in
PLACING = {"to", "type_as", "view_as", "expand_as", "reshape_as", "cat", "concat", "concatenate", "stack"}
PLACING |= {"where", "masked_fill", "masked_scatter", "index_put", "setitem"}
ARITHMETIC = {"add", "sub", "rsub", "mul", "div", "maximum", "minimum", "clamp", "clip", "lerp", "addcmul"}
PRODUCTS = {"mul", "rmul", "multiply", "dot", "matmul", "einsum"}
COMPARISONS = ("sub", "subtract", "loss", "entropy", "entropy_with_logits", "kl_div")  # how their names end
LAYER_NODES = ("Addmm", "Mm", "Convolution")  # in autograd's names
LOSS_NODES = ("sub", "loss", "entropy", "softmax", "sigmoid", "logsumexp", "log1p")

Uses = dict[str, bool]  # of one tensor of the batches: "read", "compared", "unmasked", "factor" or "other"


class Tamed(Tensor):
    """Outside PyTorch's operations, as in NumPy or TorchScript, it is just the readings that were pulled in."""

    versions: tuple[Tensor, Tensor, Tensor]  # pulled in, milder, and as they were
    sources: Sequence[Uses] = ()  # of the tensors that it was made from

    @staticmethod
    def of(pulled_in: Tensor, raw: Tensor, uses: Uses) -> Tensor:
        milder = torch.where(pulled_in == raw, raw, pulled_in * MILDER + raw * (1 - MILDER))
        return cast(Tensor, _joined(pulled_in, milder, raw.clone(), [uses]))

    @classmethod
    def __torch_function__(
        cls, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        call, given = (args, kwargs or {}), list(leaves((args, kwargs or {})))

        def result_on(version: int, other: Callable[[Tensor], Tensor]) -> Any:
            each = (_version(leaf, version, other) for leaf in given)
            positional, named = with_leaves(call, each)
            return func(*positional, **named)

        wilder = []
        if _is_layer(func, given):
            for leaf in given:
                if (use := _use(func, given, is_weight=leaf is call[1].get("weight"))) == "compared":
                    note_comparison(leaf, *given)
                else:
                    _note_use(leaf, use)
        else:
            for version in (1, 2):
                with suppress(Exception), random_state_kept(), torch.no_grad():
                    wilder.append(list(leaves(result_on(version, Tensor.clone))))  # `func` may write to its arguments
        result = result_on(0, lambda plain: plain)
        if [len(each) for each in wilder] != [len(found := list(leaves(result)))] * 2:
            return result
        sources = {id(uses): uses for leaf in given if isinstance(leaf, Tamed) for uses in leaf.sources}
        return with_leaves(result, map(_joined, found, *wilder, repeat([*sources.values()])))


def note_comparison(targets: object, *others: object) -> None:
    """A mask may come before or after. Only the outputs' gradient shows whether a pulled-in target has taught them."""
    _note_use(targets, "compared")
    if not isinstance(targets, Tamed) or torch.compiler.is_compiling():
        return
    is_pulled_in = (targets.versions[0] != targets.versions[2]) & targets.versions[2].isfinite()

    def note(gradient: Tensor | None) -> None:
        with suppress(RuntimeError):  # of shapes that do not fit
            if gradient is not None and (is_pulled_in & (gradient != 0)).any():
                _note_use(targets, "unmasked")

    for outputs in others:
        if isinstance(outputs, Tensor) and not isinstance(outputs, Tamed) and outputs.grad_fn is not None:
            outputs.register_hook(note)  # type: ignore[no-untyped-call]


def _note_use(values: object, use: str) -> None:
    """A single number, such as the sum of the weights, shows nothing."""
    for uses in values.sources if isinstance(values, Tamed) and values.versions[0].ndim else ():
        uses[use] = True


def with_gaps(values: Tensor) -> Tensor:
    """NaN in place of the readings that are still pulled in."""
    if not isinstance(values, Tamed):
        return values
    pulled_in, _, raw = values.versions
    return pulled_in.masked_fill(pulled_in != raw, torch.nan)


def _version(leaf: Any, version: int, other: Callable[[Tensor], Tensor]) -> Any:
    return leaf.versions[version] if isinstance(leaf, Tamed) else other(leaf) if isinstance(leaf, Tensor) else leaf


def _is_layer(func: Any, given: Sequence[object]) -> bool:
    plain = (leaf for leaf in given if isinstance(leaf, Tensor) and not isinstance(leaf, Tamed))
    learned = [leaf for leaf in plain if isinstance(leaf, nn.Parameter) or leaf.requires_grad]
    name = getattr(func, "__name__", "").strip("_")
    return bool(learned) and name not in PLACING and not (name in ARITHMETIC and all(map(_is_parameter, learned)))


def _use(func: Any, given: Sequence[object], *, is_weight: bool) -> str:
    name = getattr(func, "__name__", "").strip("_")
    plain = [leaf for leaf in given if isinstance(leaf, Tensor) and not isinstance(leaf, Tamed)]
    if name.endswith(COMPARISONS):
        return "factor" if is_weight else "compared"
    if name.startswith(("linear", "conv")) or any(map(_is_parameter, plain)):
        return "read"
    return "factor" if name in PRODUCTS and any(map(_is_loss, plain)) else "other"


def _is_loss(values: Tensor) -> bool:
    """Whether something was compared since the last layer, or made a chance. A Poisson loss's targets multiply neither.

    A softplus is a loss too, unless its logarithm or power is taken, as that of a rate is.
    """
    nodes, seen = [(values.grad_fn, False)], set()
    while nodes:
        node, is_rate = nodes.pop()
        if node is None or node in seen or (name := node.name()).startswith(LAYER_NODES):
            continue
        if any(word in name.lower() for word in LOSS_NODES) or (name.startswith("Softplus") and not is_rate):
            return True
        seen.add(node)
        nodes += [(earlier, is_rate or name.startswith(("Log", "Pow"))) for earlier, _ in node.next_functions]
    return False


def _is_parameter(values: Tensor) -> bool:
    return isinstance(values if values._base is None else values._base, nn.Parameter)


def _joined(pulled_in: Any, milder: Any, raw: Any, sources: Sequence[Uses]) -> Any:
    if type(pulled_in) is not Tensor or pulled_in.is_sparse or pulled_in.shape != getattr(raw, "shape", None):
        return pulled_in
    if not pulled_in.is_floating_point():
        return raw
    if milder.shape == raw.shape and (is_dealt_with := (milder == raw) & (pulled_in != raw) & raw.isfinite()).any():
        mended = torch.where(is_dealt_with, raw, pulled_in)
        pulled_in = mended if pulled_in.requires_grad else pulled_in.copy_(mended)  # which may be a view
    tamed = pulled_in.as_subclass(Tamed)
    tamed.versions, tamed.sources = (pulled_in, milder, raw), sources
    return tamed
