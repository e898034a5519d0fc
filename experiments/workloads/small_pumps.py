"""`pumps` with a quarter of the weights, makes and rows."""

from skerry.workloads import pumps
from skerry.workloads.pumps import heldout, site_data, site_heldout  # noqa: F401

pumps.MAKES, pumps.MEDIAN_ROWS = 12, 3000


def build_model():
    return pumps.build_model(width=128)
