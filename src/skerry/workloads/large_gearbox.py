"""`gearbox` with nine times the parameters, makes and rows, so that a model of 10M has as much to store in each."""

from torch import nn

from skerry.workloads import gearbox
from skerry.workloads.workload import data_hooks


def build_model() -> nn.Module:
    return gearbox.build_model(width=768)


class LargeFarm(gearbox.Farm):
    makes, makes_a_site, median_rows = 9 * gearbox.MAKES, 9 * gearbox.MAKES_A_SITE, 9 * gearbox.MEDIAN_ROWS


ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = data_hooks(LargeFarm, gearbox.SITE_HELDOUT_ROWS, gearbox.HELDOUT_ROWS)
