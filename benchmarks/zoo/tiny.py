"""Both layers of each branch start far too small, and so does the last layer."""

from benchmarks.zoo.residual import residual
from benchmarks.zoo.rows import STATES, source, window

site_data, heldout = source(window, STATES)


def build_model():
    return residual(0.002, 0.002, head=0.0001)
