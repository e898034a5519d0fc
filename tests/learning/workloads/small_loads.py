"""`loads`, for a model with half the width and a quarter of the depth."""

from skerry.workloads import loads
from skerry.workloads.loads import heldout, site_data  # noqa: F401


def build_model():
    return loads.build_model(width=128, depth=1)
