"""`loads` with a quarter of its weights, and half of its designs."""

from skerry.workloads import loads
from skerry.workloads.loads import heldout, site_data, site_heldout  # noqa: F401

loads.DESIGNS = 80


def build_model():
    return loads.build_model(width=128)
