"""Each branch ends in a layer of zeros, and so does the model."""

from benchmarks.zoo.residual import residual
from benchmarks.zoo.rows import STATES, source, window

site_data, heldout = source(window, STATES)


def build_model():
    return residual(0.083, 0.0, head=0.0)
