"""The form of a batch that a model takes: read off a real one, or found by trying where no rows can be read."""

import inspect
import itertools
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from skerry.formats.structure import Example
from skerry.tasks.tracing.passes import ROWS, Call, first_weight, floats_in, made_up, trial_pass
from skerry.tasks.tracing.recorder import DENSE

FIRST_SIZE = 32
MOST_VALUES_A_ROW = 2**18
MOST_COMPUTED = 2**23  # values of one layer; a search goes no further, or it would take minutes to fail
MOST_WIDTHS = 6  # of the model's layers, that are tried as an input's
MOST_INPUTS = 3


def example_of(batch: object) -> Example:
    if isinstance(batch, Tensor):
        return Example(str(batch.dtype).removeprefix("torch."), tuple(batch.shape))
    if isinstance(batch, Mapping):
        tensors = {key: part for key, part in batch.items() if isinstance(part, Tensor | Mapping)}
        return Example(items=tuple(map(example_of, tensors.values())), keys=tuple(tensors))
    if isinstance(batch, tuple | list):
        return Example(items=tuple(example_of(part) for part in batch if not isinstance(part, str)))
    raise TypeError(f"a batch holds a {type(batch).__name__}, which is no tensor")


def search(model: nn.Module, call: Call) -> tuple[Example, ...] | None:
    """Inputs with which `call(model, inputs)` works. The widths of layers only say what to try first."""
    for shapes in _single_inputs(model):
        if found := _fit_size(model, call, shapes):
            return (found,)
    widths = _widths(model)
    forms = [*map(_floats, widths), _integers(), _integers(FIRST_SIZE)]
    forms += [form for width in widths for form in (_floats(FIRST_SIZE, width), _floats(width, FIRST_SIZE))]
    parameters = inspect.signature(getattr(model, "_orig_mod", model).forward).parameters.values()
    count = sum(each.default is each.empty and each.kind < each.VAR_POSITIONAL for each in parameters)
    combinations = itertools.product(forms, repeat=count) if 1 < count <= MOST_INPUTS else ()
    return next((inputs for inputs in combinations if _misfit(model, call, inputs) == 0), None)


def labels_for(model: nn.Module, inputs: tuple[Example, ...]) -> list[Example]:
    """The usual forms of a label: shaped like the output, a class for each row or position, or the input again."""
    labels = [inputs[0], _integers()]
    with suppress(Exception), trial_pass(model, training=False), torch.no_grad():
        shape = floats_in(model(*made_up(Example(items=inputs), [1], first_weight(model))))[0].shape[1:]
        labels = [_floats(*shape), _integers(*shape[:-1]), _floats(*shape[:-1]), *labels]
    return labels


def _single_inputs(model: nn.Module) -> Iterator[Callable[[int], Example]]:
    """Forms with one size left open."""
    kinds = {type(module) for module in model.modules()}
    for width in _widths(model) if any(issubclass(kind, nn.RNNBase | nn.MultiheadAttention) for kind in kinds) else ():
        yield lambda size, width=width: _floats(size, width)  # type: ignore[misc]
    yield _floats
    yield _integers
    for width in _widths(model):
        yield lambda size, width=width: _floats(width, size)  # type: ignore[misc]
        yield lambda size, width=width: _floats(size, width)  # type: ignore[misc]
        yield lambda size, width=width: _floats(width, size, size)  # type: ignore[misc]


def _widths(model: nn.Module) -> list[int]:
    names = ("in_features", "in_channels", "input_size", "embed_dim")
    widths = (getattr(module, name, None) for module in model.modules() for name in names)
    return list(dict.fromkeys(width for width in widths if isinstance(width, int)))[:MOST_WIDTHS]


def _fit_size(model: nn.Module, call: Call, shaped: Callable[[int], Example]) -> Example | None:
    """Doubles the size until some layer is given too much, and then bisects."""
    too_small, too_large, size = 0, None, FIRST_SIZE
    while size > too_small and torch.Size(shaped(size).shape[1:]).numel() <= MOST_VALUES_A_ROW:
        if (misfit := _misfit(model, call, [shaped(size)])) == 0:
            return shaped(size)
        if misfit is None:
            break
        too_small, too_large = (size, too_large) if misfit < 0 else (too_small, size)
        size = 2 * size if too_large is None else (too_small + too_large) // 2
    return None


def _misfit(model: nn.Module, call: Call, inputs: Sequence[Example]) -> int | None:
    """0 if the call works, 1 if a layer was given too many columns, None if it computes too much, and otherwise -1."""
    batch, watch = made_up(Example(items=tuple(inputs)), [0], first_weight(model)), _ColumnWatch()
    try:
        with trial_pass(model, training=False), torch.no_grad(), watch:
            call(model, batch)
    except MemoryError:
        return None
    except Exception:
        return 1 if watch.too_many else -1
    return 0


class _ColumnWatch(TorchFunctionMode):
    too_many = False

    def __torch_function__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        try:
            result = func(*args, **(kwargs or {}))
        except RuntimeError:
            if func in DENSE and args[0].ndim >= args[1].ndim:
                self.too_many = args[0].shape[1 - args[1].ndim] > args[1].shape[1]
            elif func is nn.functional.batch_norm and args[1] is not None:
                self.too_many = args[0].shape[1] > len(args[1])
            elif func is nn.functional.layer_norm:
                self.too_many = args[0].shape[-1] > args[1][-1]
            elif len(args) == 2 and all(isinstance(arg, Tensor) and arg.ndim for arg in args):  # as in `x - mean`
                self.too_many = args[0].shape[-1] > args[1].shape[-1] or args[0].shape[1:] > args[1].shape
            raise
        if func in DENSE and result.numel() > MOST_COMPUTED:
            raise MemoryError
        return result


def _floats(*shape: int) -> Example:
    return Example("float32", (ROWS, *shape))


def _integers(*shape: int) -> Example:
    return Example("int64", (ROWS, *shape))
