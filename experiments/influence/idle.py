"""A sound fleet under an absolute error. Site 0 stands still, so all rows of its batches pull the same way."""

from torch import nn

from experiments.influence.unusual import build_model, rows

__all__ = ["build_model", "heldout", "loss", "site_data"]

loss = nn.L1Loss()


def site_data(site):
    features, targets = rows(3000, 4, 1000 * site.seed + site.index)
    return (features, targets) if site.index else (features / 50, targets / 1000)


def heldout():
    return rows(2000, 4, 999_000)
