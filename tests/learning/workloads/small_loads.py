"""`loads`, for a model with a sixteenth of the weights."""

from skerry.workloads import loads
from skerry.workloads.loads import heldout, site_data  # noqa: F401


def build_model():
    return loads.build_model(width=128, depth=1)
