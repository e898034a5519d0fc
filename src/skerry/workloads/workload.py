"""What the built-in workloads have in common."""

import importlib.util
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.tasks.loading import FleetInfo, SiteInfo

Labels = NDArray[np.int64]
Arrays = tuple[NDArray[Any], NDArray[Any]]  # features and labels
Hooks = tuple[Callable[[SiteInfo], Arrays], Callable[[SiteInfo], Arrays], Callable[[FleetInfo], Arrays]]


class Source(ABC):
    """One site's generator of rows. Published figures depend on the order of the draws."""

    size: int  # its number of training rows
    site_stream = 3  # of `site_heldout`. It must be another if fewer rows of one stream are the first of more

    def __init__(self, index: int, fleet: FleetInfo) -> None:
        self.index, self.fleet = index, fleet
        self.draw_site(np.random.default_rng([fleet.seed, 1, index]))

    @abstractmethod
    def draw_site(self, rng: Generator) -> None:
        """Its size, and whatever else sets it apart from the other sites."""

    @abstractmethod
    def draw_rows(self, count: int, rng: Generator, is_heldout: bool) -> Arrays: ...

    def training_rows(self) -> Arrays:
        return self.draw_rows(self.size, np.random.default_rng([2, self.fleet.seed, self.index]), False)

    def heldout_rows(self, count: int, stream: int = 3) -> Arrays:
        return self.draw_rows(count, np.random.default_rng([stream, self.fleet.seed, self.index]), True)


class Residual(nn.Sequential):
    def forward(self, states: Tensor) -> Tensor:
        change: Tensor = super().forward(states)  # type: ignore[no-untyped-call]
        return states + change


def residual_blocks(width: int, depth: int) -> list[nn.Module]:
    return [
        Residual(nn.LayerNorm(width), nn.Linear(width, 2 * width), nn.GELU(), nn.Linear(2 * width, width))
        for _ in range(depth)
    ]


def draw_labels(mix: NDArray[np.float64], count: int, rng: Generator, is_heldout: bool) -> Labels:
    """Held-out rows have any label at any site, so that recognising the site is no shortcut to the label."""
    return rng.integers(len(mix), size=count) if is_heldout else rng.choice(len(mix), count, p=mix)


def long_tail(count: int) -> NDArray[np.float64]:
    """Shares that add up to 1, of which the first is about nine times the last."""
    shares = 1 / (np.arange(count) + count / 8)
    return np.asarray(shares / shares.sum())


def data_hooks(source: Callable[[int, FleetInfo], Source], site_heldout_rows: int, heldout_rows: int) -> Hooks:
    """A task's three functions for rows. The fleet's held-out rows come from each site in proportion to its size."""

    def site_data(site: SiteInfo) -> Arrays:
        return source(site.index, FleetInfo(site.count, site.seed)).training_rows()

    def site_heldout(site: SiteInfo) -> Arrays:
        own = source(site.index, FleetInfo(site.count, site.seed))
        return own.heldout_rows(site_heldout_rows, own.site_stream)

    def heldout(fleet: FleetInfo) -> Arrays:
        sources = [source(index, fleet) for index in range(fleet.count)]
        total = sum(each.size for each in sources)
        parts = [each.heldout_rows(math.ceil(heldout_rows * each.size / total)) for each in sources]
        return np.concatenate([features for features, _ in parts]), np.concatenate([labels for _, labels in parts])

    return site_data, site_heldout, heldout


def giant_count(sites: int) -> int:
    """How many sites, from index 0, together hold a third of all rows in the workloads that have giants."""
    return min(5, max(1, sites // 32))


def package_file(package: str, path: str) -> Path:
    """A data file of an optional package, found without importing the package's code."""
    spec = importlib.util.find_spec(package)
    if spec is None or spec.origin is None:
        raise BadInput(f"This workload's data is in the package {package}. Run: pip install {package}")
    return Path(spec.origin).parent / path
