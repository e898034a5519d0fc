"""The rows of `tones` with a transformer of 50 million parameters, the size of a real run's model. It needs a GPU."""

import torch
from torch import Tensor, nn

from skerry.workloads.tones import CLASSES, READINGS, SENSORS, heldout, site_data, site_heldout

__all__ = ["build_model", "heldout", "site_data", "site_heldout"]

PATCH, HEAD_WIDTH = 2, 64  # the readings in a token, and the width of a head


class Listener(nn.Module):
    def __init__(self, width: int, depth: int) -> None:
        super().__init__()
        self.embed = nn.Linear(PATCH * SENSORS, width)
        self.places = nn.Parameter(0.3 * torch.randn(READINGS // PATCH, width))
        self.layers = nn.Sequential(
            *(
                nn.TransformerEncoderLayer(width, width // HEAD_WIDTH, 4 * width, 0, batch_first=True, norm_first=True)
                for _ in range(depth)
            )
        )
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, CLASSES))

    def forward(self, records: Tensor) -> Tensor:
        tokens = self.embed(records.reshape(len(records), READINGS // PATCH, PATCH * SENSORS)) + self.places
        logits: Tensor = self.head(self.layers(tokens).mean(1))
        return logits


def build_model(width: int = 1024, depth: int = 4) -> nn.Module:
    return Listener(width, depth)
