"""`echoes`, for a model with a third of the depth."""

from skerry.workloads import echoes
from skerry.workloads.echoes import heldout, site_data  # noqa: F401


def build_model():
    return echoes.build_model(depth=2)
