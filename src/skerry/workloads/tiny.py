"""The turbine data with a model of 43,000 parameters, for tests and quick rehearsals."""

from torch import nn

from skerry.workloads import turbine
from skerry.workloads.turbine import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout

__all__ = ["ANY_CLASS_ANYWHERE", "build_model", "heldout", "site_data", "site_heldout"]


def build_model() -> nn.Module:
    return turbine.build_model(hidden=(184, 128))
