"""`wakes` with a quarter of its weights."""

from skerry.workloads import wakes
from skerry.workloads.wakes import heldout, site_data, site_heldout  # noqa: F401


def build_model():
    return wakes.build_model(width=128)
