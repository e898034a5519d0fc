"""Whether hiding a first layer's gradient would hide a row. See journal/gradients-show-rows.md.

Usage: python -m experiments.whole.deeper_exposure

The owner of a deeper block takes the strongest direction of a message for a row's activations. Like every member it
has the model, so it searches for the row that gives them. The figures are those of `exposure`.
"""

import itertools

import torch
from torch import nn
from torch.nn.functional import cross_entropy, normalize

from experiments.whole.exposure import CLASSES, figures, rows_of
from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.merge.align.whole import gradients
from skerry.merge.align.whole.blocks import cut

TRIALS, FEATURES, UNITS, BLOCK_UNITS, PASSES = 20, 32, 256, 128, 6


def trained(centres):
    sizes = [FEATURES, UNITS, UNITS, UNITS, UNITS]
    hidden = [each for pair in itertools.pairwise(sizes) for each in (nn.Linear(*pair), nn.ReLU())]
    model = nn.Sequential(*hidden, nn.Linear(UNITS, CLASSES))
    optimizer = torch.optim.Adam(model.parameters(), 1e-3)
    for features, labels in (rows_of(128, centres) for _ in range(400)):
        optimizer.zero_grad()
        cross_entropy(model(features), labels).backward()
        optimizer.step()
    return model


def gradient(model, layer, features, labels):
    return torch.autograd.grad(cross_entropy(model(features), labels), model[layer].weight)[0][:BLOCK_UNITS]


def last_message(model, layer, batches):
    """It carries what the earlier ones left out."""
    (block,) = cut({"weight": model[layer].weight[:BLOCK_UNITS].detach().numpy()}, WholeSettings(UNITS**2))
    sender = gradients.Sender(block, CodingSettings())
    sent = [sender.send(gradient(model, layer, *batch).numpy()) for batch in batches]
    return torch.from_numpy(gradients.read(block, sent[-1]))


def guesses(layers, messages):
    """One for each message."""
    ways = torch.linalg.svd(torch.stack(messages), full_matrices=False).Vh[:, 0]
    if not len(layers):
        return ways[:, None]
    ways, rows = ways * ways.sum(1, keepdim=True).sign(), torch.randn(len(ways), FEATURES).requires_grad_()
    optimizer = torch.optim.Adam([rows], 0.1)
    for _ in range(300):
        (rows.grad,) = torch.autograd.grad((normalize(layers(rows)) - ways).norm(dim=1).sum(), rows)
        optimizer.step()
    return rows.detach()[:, None]


def main():
    print("accuracy", "rows", "as", *(f"layer {n}" for n in range(1, 6)), "other rows", sep=" | ")
    for apart in (3, 4.5):
        torch.manual_seed(0)
        model = trained(centres := apart * normalize(torch.randn(CLASSES, FEATURES)))
        others, labels = rows_of(8192, centres)
        accuracy = (model(others).argmax(1) == labels).float().mean()
        for count, members in [(48, 1), (256, 1), (48, 4), (48, 30)]:
            trials = [[rows_of(count * members, centres) for _ in range(PASSES)] for _ in range(TRIALS)]
            found = []
            for n in range(0, len(model), 2):
                got = [
                    last_message(model, n, each) if members == 1 else gradient(model, n, *each[-1]) for each in trials
                ]
                found.append(guesses(model[:n], got))
            cells = [figures(each, [batches[-1][0] for batches in trials]) for each in found]
            cells.append(figures(found[1], [others[: count * members]] * TRIALS))
            print(f"{accuracy:.0%}", count, f"a sum of {members}" if members > 1 else "sent", *cells, sep=" | ")


if __name__ == "__main__":
    main()
