"""The part of a plan that says how sites align their models before the commit."""

from msgspec import Struct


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
