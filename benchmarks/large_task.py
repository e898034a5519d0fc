"""The turbine data with a model of the real size: 50 million parameters, 200 MB."""

from torch import nn

from skerry.tasks import turbine
from skerry.tasks.turbine import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout

__all__ = ["ANY_CLASS_ANYWHERE", "build_model", "heldout", "site_data", "site_heldout"]


def build_model() -> nn.Module:
    return turbine.build_model(hidden=(7168, 6880))
