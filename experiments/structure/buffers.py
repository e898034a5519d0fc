"""What becomes of buffers that training changes. See journal/buffers.md. This file is also the task that it trains.

Usage: python experiments/structure/buffers.py MODEL DESIGN [FIELD=VALUE ...], with the fields of a simulated trial.

The models: `spectral` norm; a `codebook` of 64 entries for 40 clusters; and one of 300, whose spare entries `churn`,
at sites with skewed clusters. The designs: buffers left `alone`, `averaged` by gossip, or also `held`, as shipped.
"""

import os
import sys

import msgspec
import torch
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Trial
from skerry.learning.statistics.buffers import FleetBuffers

commitments = []  # of the last forward pass


class Quantizer(nn.Module):
    """Entries follow their inputs by moving averages, and unused ones restart from the batch."""

    def __init__(self, entries):
        super().__init__()
        self.register_buffer("book", torch.randn(entries, 8))
        self.register_buffer("uses", torch.ones(entries))

    def forward(self, z):
        nearest = torch.cdist(z, self.book).argmin(1)
        chosen = self.book[nearest]
        if self.training:
            self._follow(z.detach(), F.one_hot(nearest, len(self.book)).float())
        commitments[:] = [F.mse_loss(z, chosen)]
        return z + (chosen - z).detach()

    def _follow(self, z, hits):
        totals = 0.98 * self.book * self.uses[:, None] + 0.02 * hits.T @ z
        self.book.copy_(totals / self.uses.lerp_(hits.sum(0), 0.02)[:, None])
        unused = self.uses < 0.1
        self.book[unused], self.uses[unused] = z[torch.randint(len(z), (int(unused.sum()),))], 0.5


def build_model():
    if os.environ["MODEL"] == "spectral":
        hidden = [
            m for _ in range(4) for m in (nn.utils.parametrizations.spectral_norm(nn.Linear(256, 256)), nn.ReLU())
        ]
        return nn.Sequential(nn.Linear(32, 256), nn.ReLU(), *hidden, nn.Linear(256, 32))
    quantizer = Quantizer(300 if os.environ["MODEL"] == "churn" else 64)
    encoder, decoder = ([nn.Linear(a, 128), nn.ReLU(), nn.Linear(128, b)] for a, b in ((32, 8), (8, 32)))
    return nn.Sequential(*encoder, quantizer, *decoder)


def build_optimizer(parameters):
    return torch.optim.Adam(parameters, 2e-3)


CONTRACT = skerry.Contract(skerry.Quantities())


def loss(model, batch):
    return F.mse_loss(model(batch[0]), batch[1]) + 0.25 * sum(commitments)


def rows(seed, mix):
    centres, random = (
        torch.randn(40, 32, generator=torch.Generator().manual_seed(7)),
        torch.Generator().manual_seed(seed),
    )
    x = centres[torch.multinomial(mix, 4000, True, generator=random)] + 0.1 * torch.randn(4000, 32, generator=random)
    return x, x


def site_data(site):
    skew = 9.0 if os.environ["MODEL"] == "churn" else 0.0
    return rows(1 + site.index, 1 + skew * torch.rand(40, generator=torch.Generator().manual_seed(site.index)).round())


def heldout():
    return rows(0, torch.ones(40))


def metrics(model, data):
    x, _ = heldout()
    return {"mse": F.mse_loss(model(x), x)}


def main(model, design, *fields):
    os.environ["MODEL"] = model
    if design != "held":
        FleetBuffers.after_step = lambda *_: None
    if design == "alone":
        FleetBuffers.encode = lambda *_: b""
    settings = {"task": __file__, "sites": 4, "steps": 1024, "batch": 64, "gossip": 2 if model == "spectral" else 20}
    figures = run(msgspec.convert(settings | dict(field.split("=") for field in fields), Trial, strict=False))
    print(model, design, *fields, f"| average {figures['mse']:.4g}, a site's own {figures['site_mse']:.4g}")


if __name__ == "__main__":
    main(*sys.argv[1:])
