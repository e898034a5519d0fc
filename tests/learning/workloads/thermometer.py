"""`temperatures` with a narrow LSTM of one layer."""

from skerry.tasks import temperatures
from skerry.tasks.temperatures import heldout, site_data, site_heldout  # noqa: F401


def build_model():
    return temperatures.build_model(width=32, depth=1)
