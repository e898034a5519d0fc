"""The control: a residual network whose weights start as PyTorch starts them."""

from benchmarks.zoo.residual import residual
from benchmarks.zoo.rows import STATES, source, window

site_data, heldout = source(window, STATES)


def build_model():
    return residual(0.083, 0.048)
