"""Initial weights that are the same, bit for bit, on every machine.

Sites never send each other the initial weights, so each must derive them. A seed is not enough: torch picks its
kernels by the CPU, and `uniform_`, `normal_`, `linspace` and `pow` round differently with and without vector
instructions, as the QR of an orthogonal start does from one thread count or BLAS to the next.

So, while a model is built, random values come from NumPy in float64, scaled by one correctly rounded operation at a
time. Other inexact operations run in float64, where machines differ some 2**29 times less than float32 can show.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from skerry.tasks.dispatch import EagerMode

INEXACT = frozenset(
    {"pow", "exp", "expm1", "log", "log1p", "sin", "cos", "tanh", "sigmoid", "erfinv", "sqrt", "rsqrt"}
    | {"sum", "mean", "std", "var", "linalg_vector_norm", "norm", "mm", "mv", "dot", "bmm"}
)
RANGES = frozenset({"linspace", "logspace", "arange"})
QR_GRID = 2.0**-18  # QR's errors are absolute, so its small entries need a coarser rounding than float32's


class PortableArithmetic(EagerMode):  # type: ignore[no-untyped-call]
    """Within this context, in this thread, torch's results depend on the seed and not on the machine."""

    def __init__(self, seed: int) -> None:
        super().__init__()
        self._random = np.random.Generator(np.random.PCG64(seed))

    def __torch_dispatch__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        name, kwargs = func.overloadpacket.__name__, kwargs or {}
        floats = bool(args) and isinstance(args[0], Tensor) and args[0].is_floating_point()
        if floats and name == "uniform_":
            return self._uniform(*args)
        if floats and name == "normal_":
            return self._normal(*args)
        if floats and name == "linalg_qr":
            factors = _in_float64(func, args, kwargs)
            return tuple(((factor / QR_GRID).round() * QR_GRID).to(args[0].dtype) for factor in factors)
        if floats and name.endswith("_") and name[:-1] in INEXACT:
            return args[0].copy_(_in_float64(func, args, kwargs))

        result = func(*args, **kwargs)
        if not (isinstance(result, Tensor) and result.is_floating_point()):
            return result
        if name in ("rand", "rand_like"):
            return self._uniform(result)
        if name in ("randn", "randn_like"):
            return self._normal(result)
        if name == "normal":
            return self._normal(result, *args[:2])
        if name in RANGES:
            return result.copy_(func(*args, **{**kwargs, "dtype": torch.float64}))
        if name in INEXACT and not kwargs.keys() & {"out", "dtype"}:
            return result.copy_(_in_float64(func, args, kwargs))
        return result

    def _uniform(self, into: Tensor, low: float = 0.0, high: float = 1.0) -> Tensor:
        return into.copy_(torch.from_numpy(self._random.random(tuple(into.shape))).mul_(high - low).add_(low))

    def _normal(self, into: Tensor, mean: float | Tensor = 0.0, deviation: float | Tensor = 1.0) -> Tensor:
        return into.copy_(torch.from_numpy(self._random.standard_normal(tuple(into.shape))).mul_(deviation).add_(mean))


def _in_float64(func: Callable[..., Any], args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
    return func(*(arg.double() if isinstance(arg, Tensor) else arg for arg in args), **kwargs)
