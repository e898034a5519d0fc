"""`gearbox` with a quarter of its weights, signatures and rows. With 512 rows a pass, a run costs a sixth as much."""

from skerry.workloads import gearbox
from skerry.workloads.gearbox import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout  # noqa: F401

gearbox.FAULTS, gearbox.CAUSES, gearbox.MEDIAN_ROWS = 20, 3, 500


def build_model():
    return gearbox.build_model(width=128)
