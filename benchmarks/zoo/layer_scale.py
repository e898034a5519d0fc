"""LayerScale: each branch is multiplied by gains that start at a millionth."""

from benchmarks.zoo.residual import residual
from benchmarks.zoo.rows import STATES, source, window

site_data, heldout = source(window, STATES)


def build_model():
    return residual(0.02, 0.02, gain=1e-6)
