"""`pumps` with a quarter of its weights and makes, and half of its rows."""

from skerry.workloads import pumps

pumps.MAKES, pumps.MEDIAN_ROWS = 12, 6000
site_data, site_heldout, heldout = pumps.site_data, pumps.site_heldout, pumps.heldout


def build_model():
    return pumps.build_model(128, 4)
