"""The part of a plan that says how sites align their models before the commit."""

from msgspec import Struct

from skerry.formats.layout import Layout, TensorSpec

LARGEST_EXACT_BUFFER = 4096  # values


class SumSize(Struct, frozen=True):
    """One fleet-wide sum. It is cut into slices, and each slice is added up along a tree of its own.

    The sizes are for all slices together, and are limits.
    """

    slices: int
    addend_bytes: int  # of one site's own addend, and of a partial sum on its way up a tree
    total_bytes: int  # of the finished sum, on its way down


class AlignPlan(Struct, frozen=True):
    """Round 0 is the preview, and each later round is one pass."""

    preview: SumSize
    each_pass: SumSize
    passes: int


class AlignReport(Struct, frozen=True):
    """The same at every site that has applied the same totals."""

    passes: int
    best_pass: int  # 0 means no correction
    loss_before: float | None  # the fleet's, on withheld rows; None if no site had any
    loss_after: float | None


def preview_parts(layout: Layout) -> tuple[list[TensorSpec], list[TensorSpec]]:
    """The tensors that the preview carries exactly, which are the small buffers, and those that it rounds."""
    floats = [tensor for tensor in layout.tensors if tensor.is_float and tensor.size]
    exact = [tensor for tensor in floats if not tensor.trainable and tensor.size <= LARGEST_EXACT_BUFFER]
    return exact, [tensor for tensor in floats if tensor.trainable or tensor.size > LARGEST_EXACT_BUFFER]
