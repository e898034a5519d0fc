"""How well an owner can read a row in one member's gradient. See journal/gradients-show-rows.md.

Usage: python -m experiments.whole.exposure

The owner's guesses are the rows and the directions of the first layer's message. Each figure is the share of messages
in which some guess has a cosine above 0.95 with some row. In brackets it is the same for rows that were not in it.
"""

import itertools

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy, normalize

from skerry.formats.whole import CodingSettings
from skerry.whole import gradients
from skerry.whole.blocks import cut

TRIALS, READ, CLASSES, UNITS = 40, 0.95, 8, 512


def rows_of(count, centres):
    labels = torch.randint(CLASSES, (count,))
    return centres[labels] + torch.randn(count, centres.shape[1]), labels


def trained(centres, steps):
    model = nn.Sequential(nn.Linear(centres.shape[1], UNITS), nn.ReLU(), nn.Linear(UNITS, CLASSES))
    optimizer = torch.optim.Adam(model.parameters(), 2e-3)
    for _ in range(steps):
        features, labels = rows_of(128, centres)
        optimizer.zero_grad()
        cross_entropy(model(features), labels).backward()
        optimizer.step()
    return model


def guesses(model, features, labels, loudest):
    """No row counts for more than the one with that rank."""
    outputs = model(features)
    (errors,) = torch.autograd.grad(cross_entropy(outputs, labels), outputs, retain_graph=True)
    lengths = errors.norm(dim=1, keepdim=True)
    bounded = errors * (lengths.flatten().topk(loudest).values[-1] / (lengths + 1e-30)).clamp_max(1)
    (gradient,) = torch.autograd.grad(outputs, model[0].weight, bounded)
    (block,) = cut({"weight": model[0].weight.detach().numpy()}, UNITS)
    got = torch.from_numpy(gradients.read(block, gradients.Sender(block, CodingSettings()).send(gradient.numpy())))
    return torch.cat([got, torch.linalg.svd(got, full_matrices=False).Vh[:16]])


def shows(guesses, rows):
    return float((normalize(guesses, dim=1) @ normalize(rows, dim=1).T).abs().max()) > READ


def main():
    print("features | accuracy | rows | plain | bounded by the 4th loudest row | by the 16th")
    for features, (apart, steps) in itertools.product((32, 256), [(3, 0), (2, 400), (3, 400), (4.5, 400)]):
        torch.manual_seed(0)
        model = trained(centres := apart * normalize(torch.randn(CLASSES, features)), steps)
        others, labels = rows_of(4096, centres)
        accuracy = (model(others).argmax(1) == labels).float().mean()
        for count in (48, 256, 1024):
            batches, cells = [rows_of(count, centres) for _ in range(TRIALS)], []
            for loudest in (1, 4, 16):
                found = [(guesses(model, *batch, loudest), batch[0]) for batch in batches]
                shares = np.mean([(shows(each, rows), shows(each, others[:count])) for each, rows in found], axis=0)
                cells.append("{:.0%} ({:.0%})".format(*shares))
            print(features, f"{accuracy:.1%}", count, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
