"""`tones_transformer` at half its width: 12.7M parameters, which a core for each site can train."""

from skerry.tasks import tones_transformer
from skerry.tasks.tones import heldout, site_data, site_heldout

__all__ = ["build_model", "heldout", "site_data", "site_heldout"]


def build_model():
    return tones_transformer.build_model(width=512)
