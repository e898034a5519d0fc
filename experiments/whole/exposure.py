"""How well an owner can read a row in one member's gradient. See journal/gradients-show-rows.md.

Usage: python -m experiments.whole.exposure [chosen]

The owner's guesses are the rows and the directions of the first layer's message. The figures are the share of messages
in which some guess has a cosine above 0.95 with some row, and the median of the best cosines.
"""

import itertools
import sys
from functools import partial

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy, normalize

from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.merge.align.whole import gradients
from skerry.merge.align.whole.blocks import cut
from skerry.passes.whole.choosing import Pool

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


def bounded(errors):
    """No row counts for more than the 16th loudest."""
    lengths = errors.norm(dim=1, keepdim=True)
    return errors * (lengths.flatten().topk(16).values[-1] / (lengths + 1e-30)).clamp_max(1)


def blurred(errors, strength):
    """Each row's error is also given to the others of its batch, with random weights whose mean is 0."""
    return torch.cat([e + strength * torch.randn(len(e), len(e)) @ e / len(e) ** 0.5 for e in errors.split(64)])


WAYS = {"plain": lambda errors: errors, "bounded": bounded}
WAYS |= {f"blurred by {each}": partial(blurred, strength=each) for each in (1, 2)}


def guesses(model, features, labels, way):
    outputs = model(features)
    (errors,) = torch.autograd.grad(cross_entropy(outputs, labels), outputs, retain_graph=True)
    (gradient,) = torch.autograd.grad(outputs, model[0].weight, way(errors))
    (block,) = cut({"weight": model[0].weight.detach().numpy()}, WholeSettings(UNITS**2))
    got = torch.from_numpy(gradients.read(block, gradients.Sender(block, CodingSettings()).send(gradient.numpy())))
    return torch.cat([got, torch.linalg.svd(got, full_matrices=False).Vh[:16]])


def sketched(model, features, labels):
    """What a sketched pass shows a site's parent in a tree, here along four random directions."""
    return torch.randn(4, UNITS) @ torch.autograd.grad(cross_entropy(model(features), labels), model[0].weight)[0]


def figures(found, rows):
    cosines = [float((normalize(a) @ normalize(b).T).abs().max()) for a, b in zip(found, rows, strict=True)]
    return f"{np.mean(np.array(cosines) > READ):.0%}, {np.median(cosines):.2f}"


def main():
    print("features", "accuracy", "rows", *WAYS, "sketched", "other rows", sep=" | ")
    for features, (apart, steps) in itertools.product((32, 256), [(3, 0), (2, 400), (3, 400), (4.5, 400)]):
        torch.manual_seed(0)
        model = trained(centres := apart * normalize(torch.randn(CLASSES, features)), steps)
        others, labels = rows_of(4096, centres)
        accuracy = (model(others).argmax(1) == labels).float().mean()
        for count in (48, 256, 1024):
            batches = [rows_of(count, centres) for _ in range(TRIALS)]
            found = [[guesses(model, *batch, way) for batch in batches] for way in WAYS.values()]
            found.append([sketched(model, *batch) for batch in batches])
            cells = [figures(each, [rows for rows, _ in batches]) for each in found]
            print(features, f"{accuracy:.0%}", count, *cells, figures(found[0], [others[:count]] * TRIALS), sep=" | ")


def chosen_from(model, centres, count, pool, progress):
    features, labels = rows_of(pool * count, centres)
    losses = cross_entropy(model(features), labels, reduction="none").detach().double().numpy()
    (batch,) = Pool(torch.arange(len(losses)), losses).chosen(1, count, (int(labels.sum()),), "classes", progress)
    return features[batch.numbers], labels[batch.numbers], batch.weights[:, None]


def main_with_chosen_rows():
    """For each way, the pool over the rows of a pass, the progress, and the blur."""
    ways = {"in turn": (1, 1, 0), "none to spare, early": (1, 0, 0), "chosen, early": (6, 0, 0)}
    ways |= {"chosen, last": (6, 1, 0), "chosen, last, blurred by 1": (6, 1, 1)}
    print("accuracy", "rows", *ways, sep=" | ")
    for apart in (3, 4.5, 5.5):
        torch.manual_seed(0)
        model = trained(centres := apart * normalize(torch.randn(CLASSES, 256)), 400)
        others, labels = rows_of(16384, centres)
        for count in (48, 256, 2048):
            cells = []
            for pool, progress, blur in ways.values():
                batches = [chosen_from(model, centres, count, pool, progress) for _ in range(TRIALS)]
                found = [guesses(model, x, y, lambda e, w=w, blur=blur: blurred(w * e, blur)) for x, y, w in batches]
                cells.append(figures(found, [rows for rows, *_ in batches]))
            print(f"{(model(others).argmax(1) == labels).float().mean():.1%}", count, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main_with_chosen_rows() if sys.argv[1:] == ["chosen"] else main()
