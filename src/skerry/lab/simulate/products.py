"""Quicker matrix products, where oneDNN uses AVX-512 and MKL does not. See journal/learning-simulator.md."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache

import torch

from skerry.formats.layout import Layout

LEAST_VALUES = 500_000  # of a model. Each call costs more, so a small one would lose


def quick_products(layout: Layout) -> AbstractContextManager[None]:
    return _by_onednn() if layout.size >= LEAST_VALUES and _keeps_float32() else nullcontext()


@cache
def _keeps_float32() -> bool:
    """PyTorch calls oneDNN only with leave to round to bfloat16, which it takes up only with AMX. A GPU would too."""
    if torch.cpu._is_amx_tile_supported() or torch.cuda.is_available() or not torch.cpu._is_avx512_bf16_supported():
        return False
    values = torch.linspace(1, 2, 256 * 256).view(256, 256)
    with _by_onednn():
        return (values @ torch.eye(256)).equal(values)


@contextmanager
def _by_onednn() -> Iterator[None]:
    before = torch.get_float32_matmul_precision()
    torch.set_float32_matmul_precision("medium")
    try:
        yield
    finally:
        torch.set_float32_matmul_precision(before)
