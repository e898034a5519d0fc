"""A small task with dropout and AdamW, which misbehaves from its 60th step in a process as MISCHIEF says."""

import os
import threading
import time
from pathlib import Path

import torch
from torch import nn

import skerry

CONTRACT = skerry.Contract(skerry.Classes())
MISCHIEF_AT = 60
SECRET = "T07 tripped"
steps = 0


def build_model():
    return nn.Sequential(nn.Linear(16, 96), nn.ReLU(), nn.Dropout(0.1), nn.Linear(96, 4))


def rows(seed, count):
    features = torch.randn(count, 16, generator=torch.Generator().manual_seed(seed))
    return features, features[:, :4].argmax(1)


class SlowStream(torch.utils.data.IterableDataset):
    """Until the file exists, its rows come slowly, and take no processor time."""

    def __init__(self, path):
        self.path = Path(path)

    def __len__(self):
        return 600

    def __iter__(self):
        for number, row in enumerate(zip(*rows(0, 600), strict=True)):
            if number >= 580 and not self.path.exists():
                time.sleep(0.5)
            yield row
        self.path.touch()


def site_data(site):
    match os.environ.get("MISCHIEF", "").split(" ", 1):
        case ["trickles", path]:
            return SlowStream(path)
        case ["needs", path]:
            Path(path).read_bytes()
        case ["prefetches", path]:
            threading.Thread(target=time.sleep, args=[1e6]).start()
            Path(path).read_bytes()
        case ["sleeps", path] if not Path(path).exists():
            Path(path).touch()
            time.sleep(1e6)
        case ["quotes", "in site_data"]:
            float(SECRET)
        case ["few", "rows"]:
            return rows(site.index, 15)
        case ["shuffled", "labels"]:
            return rows(site.index, 400)[0], rows(99, 400)[1]
        case ["too", "wide"]:
            return torch.ones(9, 17), [0] * 9
    return rows(site.index, 100 + 50 * site.index)


def site_heldout(site):
    return rows(1000 + site.index, 200)


def build_optimizer(parameters):
    return torch.optim.AdamW(parameters, lr=0.01)


def loss(model, batch):
    global steps
    steps += model.training
    time.sleep(0.003)  # leaves time for checkpoints
    if steps >= MISCHIEF_AT:
        misbehave(model)
    features, labels = batch
    outputs = model(features)
    if steps >= MISCHIEF_AT and os.environ.get("MISCHIEF") == "loud" and outputs.requires_grad:
        outputs.register_hook(lambda gradient: 256 * gradient)
    return nn.functional.cross_entropy(outputs, labels)


def misbehave(model):
    match os.environ.get("MISCHIEF"):
        case "raise":
            raise ValueError("the gearbox fell off")
        case "raise when told" if Path(os.environ["TOLD"]).exists():
            raise ValueError("the gearbox fell off")
        case "quotes in loss":
            float(SECRET)
        case "hang":
            time.sleep(1e6)
        case "nan":
            model[0].weight.data[0, 0] = torch.nan
        case "explode":
            model[0].weight.data *= 1.5
        case str(mischief) if mischief.startswith("waits "):
            path = Path(mischief.removeprefix("waits "))
            path.with_suffix(".wanted").touch()
            while not path.exists():
                time.sleep(0.05)
