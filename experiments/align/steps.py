"""Other sketches and other optimizers for the passes, on pooled rows, with no rounding and no faults.

python experiments/align/steps.py --sketch power --optimizer adam --momentum 0.7 --rate 0.003

It trains `provinces` from its initial weights, with 6 values for each weight over all passes. Vectors go whole and
free. journal/aligning.md has the results.
"""

import argparse

import torch
from torch.nn.functional import cross_entropy

from skerry.tasks import provinces
from skerry.tasks.loading import FleetInfo, SiteInfo

PASSES, ROWS, VALUES_A_WEIGHT = 256, 2048, 6


def basis(columns):
    return torch.linalg.qr(columns / (columns.square().mean().sqrt() + 1e-30) + 0.003 * torch.randn_like(columns))[0]


def orthogonalised(matrix):
    """Muon's step, at the size of Adam's."""
    left, _, right = torch.linalg.svd(matrix, full_matrices=False)
    return 0.3 * max(matrix.shape) ** 0.5 * left @ right


class Matrix:
    def __init__(self, weight, rank, options):
        self.weight, self.options, self.steps = weight, options, 0
        self.remainder, self.momentum, self.squares = (torch.zeros_like(weight) for _ in range(3))
        if weight.ndim > 1:
            self.left, self.right = (basis(torch.randn(side, rank)) for side in weight.shape)

    def sketched(self):
        """Only `power` takes two sums for a step."""
        remainder, kind = self.remainder, self.options.sketch
        if kind == "none" or remainder.ndim == 1:
            return remainder.clone()
        if kind == "power":
            self.left = basis(remainder @ self.right)
        sent, along_right, along_left = torch.zeros_like(remainder), None, None
        if kind == "both" or (kind == "alternate" and self.steps % 2):
            along_right = remainder @ self.right
            sent += along_right @ self.right.T
        if kind != "alternate" or not self.steps % 2:
            along_left = (remainder - sent).T @ self.left
            sent += self.left @ along_left.T
        self.left = self.left if along_right is None else basis(along_right)
        self.right = self.right if along_left is None else basis(along_left)
        return sent

    def step(self, rate):
        self.steps += 1
        self.remainder += self.weight.grad
        gradient = self.sketched()
        self.remainder -= gradient
        self.momentum.lerp_(gradient, 1 - self.options.momentum)
        self.squares.lerp_(gradient.square(), max(0.1, 1 / self.steps))
        is_muon = self.options.optimizer == "muon" and gradient.ndim > 1
        self.weight -= rate * (
            orthogonalised(self.momentum) if is_muon else self.momentum / (self.squares.sqrt() + 1e-12)
        )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--sketch", choices=["none", "power", "alternate", "both"], default="both")
    parser.add_argument("--optimizer", choices=["adam", "muon"], default="adam")
    parser.add_argument("--momentum", type=float, default=0.0)
    parser.add_argument("--rate", type=float, default=0.01)
    options = parser.parse_args()
    torch.manual_seed(0)
    torch.set_num_threads(1)
    model = provinces.build_model()
    rows, labels = map(torch.as_tensor, provinces.site_data(SiteInfo(0, 1, "", "", 1)))
    weights = list(model.parameters())
    room = VALUES_A_WEIGHT * sum(weight.numel() for weight in weights) / PASSES
    sides = sum(sum(weight.shape) for weight in weights if weight.ndim > 1) / (
        2 if options.sketch == "alternate" else 1
    )
    matrices = [Matrix(weight, max(1, round(room / sides)), options) for weight in weights]
    for step in range(PASSES):
        batch = torch.randint(len(labels), (ROWS,))
        model.zero_grad()
        cross_entropy(model(rows[batch]), labels[batch]).backward()
        with torch.no_grad():
            for matrix in matrices:
                matrix.step(options.rate * min(1, (step + 1) / 12, (1 - step / PASSES) / 0.4))
    rows, labels = map(torch.as_tensor, provinces.heldout(FleetInfo(1, 1)))
    print(vars(options), f"{100 * (model(rows).argmax(1) == labels).float().mean():.1f}")


if __name__ == "__main__":
    main()
