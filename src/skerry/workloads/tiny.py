"""The turbine data with a model of 43,000 parameters, for tests and quick rehearsals."""

from torch import nn

from skerry.workloads import turbine
from skerry.workloads.turbine import heldout, site_data, site_heldout

__all__ = ["build_model", "heldout", "site_data", "site_heldout"]


def build_model() -> nn.Module:
    return turbine.build_model(hidden=(184, 128))
