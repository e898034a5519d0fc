"""Rounds a matrix a column at a time. Later columns make up for the errors of earlier ones where the loss is steep.

This is the rounding of GPTQ (Frantar et al. 2023). It costs no bytes, since a reader need not know of it.
"""

import numpy as np

from skerry.merge.align.whole.blocks import spread
from skerry.tensors.addends import Values

RUN = 32  # columns, whose errors reach all later ones in one product


def shaped(values: Values, steep: Values, ridge: float, dead_zone: float) -> Values:
    """Whole numbers near the values. An error counts by its product with each row of `steep`, which must not be 0."""
    steep = steep / np.float32(spread(steep))
    curvature = (steep.T @ steep / len(steep)).astype(np.float64)
    curvature[np.diag_indices(len(curvature))] += ridge
    upper = np.linalg.cholesky(curvature[::-1, ::-1])[::-1, ::-1]
    pulls = np.ascontiguousarray((upper / upper.diagonal()).T, np.float32)
    wanted = np.ascontiguousarray(values.T)
    points, errors, zone = np.empty_like(wanted), np.empty_like(wanted), np.float32(dead_zone)
    for start in range(0, len(wanted), RUN):
        run = wanted[start : start + RUN] + pulls[start : start + RUN, :start] @ errors[:start]
        for at, column in enumerate(run, start):
            column += pulls[at, start:at] @ errors[start:at]
            column -= np.minimum(np.maximum(column, -zone), zone)
            np.subtract(wanted[at], np.rint(column, out=points[at]), out=errors[at])
    return np.ascontiguousarray(points.T)
