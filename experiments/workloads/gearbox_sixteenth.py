"""`gearbox` with about a sixteenth of its weights, signatures and rows, for 192 rows a pass."""

from skerry.workloads import gearbox
from skerry.workloads.gearbox import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout  # noqa: F401

gearbox.FAULTS, gearbox.CAUSES, gearbox.MEDIAN_ROWS, gearbox.HELDOUT_ROWS = 20, 1, 190, 10_000


def build_model():
    return gearbox.build_model(width=64)
