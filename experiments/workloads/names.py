"""`places` with a narrow model: a quick task for the learning simulator."""

import torch
from torch import nn

from skerry.tasks.places import BUCKETS, COUNTRIES, POSITIONS, NameReader, heldout, site_data, site_heldout  # noqa: F401


def build_model():
    model = NameReader()
    model.letters, model.positions = nn.Embedding(BUCKETS, 32), nn.Parameter(torch.zeros(POSITIONS, 32))
    nn.init.normal_(model.letters.weight, std=0.1)
    model.layers = nn.ModuleList([nn.TransformerEncoderLayer(32, 2, 64, 0.0, batch_first=True, norm_first=True)])
    model.head = nn.Sequential(nn.LayerNorm(32), nn.Linear(32, 256), nn.GELU(), nn.Linear(256, COUNTRIES))
    return model
