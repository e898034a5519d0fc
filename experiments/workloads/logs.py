"""`alarms` with a narrow model: a quick task for the learning simulator."""

from torch import nn

from skerry.tasks.alarms import LogReader, heldout, site_data, site_heldout  # noqa: F401


def build_model():
    model = LogReader()
    model.embedding, model.memory = nn.Embedding(4096, 32), nn.GRU(32, 48, batch_first=True)
    model.head = nn.Sequential(nn.Linear(48, 128), nn.ReLU(), nn.Linear(128, 96), nn.ReLU(), nn.Linear(96, 8))
    return model
