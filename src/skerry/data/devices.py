"""Keeps from a GPU what could break it.

A kernel that meets an index or a chance out of range fails an assertion, and every later call in that process then
fails too. So trials with made-up values run on the CPU, and real rows are checked before such a kernel gets them.
"""

import copy
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

FAILED_ASSERTION = "device-side assert"
_DEVICE_ERRORS = (FAILED_ASSERTION, "CUDA error", "CUDNN_STATUS", "CUBLAS_STATUS", "HIP error")


def device_of(model: nn.Module) -> torch.device:
    return next(model.parameters()).device


def is_device_error(error: BaseException) -> bool:
    """It says nothing about the task or a row, and the process may be of no more use."""
    return isinstance(error, RuntimeError) and any(text in str(error) for text in _DEVICE_ERRORS)


@contextmanager
def tolerated() -> Iterator[None]:
    """Suppresses what a user's code raises, but no error of a device."""
    try:
        yield
    except Exception as error:
        if is_device_error(error):
            raise


def host_copy(model: nn.Module) -> nn.Module:
    """The model itself, if it is on the CPU."""
    if device_of(model).type == "cpu":
        return model
    with torch._C.DisableTorchFunction():  # `on_host` would hide where its tensors are
        return copy.deepcopy(model).cpu()


def on_host(*models: nn.Module | None) -> AbstractContextManager[object]:
    """Meanwhile all is computed on the CPU, even by a loss that moves its batch to the device of these models."""
    has_device = any(device_of(each).type != "cpu" for each in models if each is not None)
    has_device |= torch.cuda.is_initialized()  # type: ignore[no-untyped-call]
    return _OnHost() if has_device else nullcontext()


def ranges_checked(model: nn.Module) -> AbstractContextManager[object]:
    """Meanwhile a value out of range raises, as on a CPU. A compiled model is left to run as it was compiled."""
    return nullcontext() if device_of(model).type == "cpu" or hasattr(model, "_orig_mod") else _RangeChecks()  # type: ignore[no-untyped-call]


class _OnHost(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None) -> Any:
        if func is Tensor.cuda:
            return args[0].cpu()
        if func is Tensor.to and len(args) > 1 and isinstance(args[1], str | int):
            args = (args[0], "cpu", *args[2:])
        if kwargs and kwargs.get("device") is not None:
            kwargs = kwargs | {"device": "cpu"}
        if getattr(func, "__name__", "") not in ("__get__", "__set__"):  # an attribute
            args, kwargs = _to_host(args), kwargs and {name: _to_host(each) for name, each in kwargs.items()}
        return func(*args, **(kwargs or {}))


def _to_host(value: Any) -> Any:
    if isinstance(value, Tensor):
        return value if value.is_cpu or value.is_meta else value.cpu()
    if type(value) in (list, tuple):
        return type(value)(map(_to_host, value))
    return torch.device("cpu") if isinstance(value, torch.device) else value


class _RangeChecks(TorchDispatchMode):  # type: ignore[no-untyped-call]
    supports_higher_order_operators = True

    def __torch_dispatch__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        name = getattr(func, "overloadpacket", func).__name__.strip("_")
        if (check := _CHECKS.get(name)) and not check(*args):
            raise IndexError(f"a value is out of range in {name}")
        return func(*args, **(kwargs or {}))


def _within(values: Tensor, least: int, most: int) -> bool:
    return bool(((least <= values) & (values <= most)).all())


def _along(values: Tensor, axis: int, indexes: Tensor, *_: object) -> bool:
    return not values.ndim or _within(indexes, 0, values.shape[axis] - 1)


def _in_table(table: Tensor, indexes: Tensor, *_: object) -> bool:
    return _along(table, 0, indexes)


def _labels(scores: Tensor, labels: Tensor, _: object, __: object, ignored: int) -> bool:
    return _along(scores, min(1, scores.ndim - 1), labels.masked_fill(labels == ignored, 0))


def _chances(chances: Tensor, targets: Tensor, *_: object) -> bool:
    return _within(chances, 0, 1) and _within(targets, 0, 1)


def _subscripts(values: Tensor, subscripts: Sequence[Tensor | None], *_: object) -> bool:
    sizes = iter(values.shape)
    for each in subscripts:
        is_mask = each is not None and each.dtype in (torch.bool, torch.uint8)
        spanned = [next(sizes, 0) for _ in range(each.ndim if each is not None and is_mask else 1)]
        if each is not None and not is_mask and not _within(each, -spanned[0], spanned[0] - 1):
            return False
    return True


_CHECKS: dict[str, Callable[..., bool]] = {
    **dict.fromkeys(("embedding", "embedding_renorm", "embedding_bag", "embedding_bag_forward_only"), _in_table),
    **dict.fromkeys(("index_select", "index_add", "gather", "scatter", "scatter_add", "scatter_reduce"), _along),
    **dict.fromkeys(("nll_loss_forward", "nll_loss2d_forward"), _labels),
    **dict.fromkeys(("index", "index_put"), _subscripts),
    "binary_cross_entropy": _chances,
}
