"""The simulator's way to `skerry.validation`."""

from torch.utils.data import Subset

from skerry.data.batches import Data
from skerry.tasks.loading import SiteInfo
from skerry.validation.split import Withholding

BLOCK = 25


def split_rows(data: Data, *, site: int, sites: int, seed: int, heldout: object = None) -> tuple[Data, Data]:
    cut = Withholding(SiteInfo(site, sites, "", "", seed)).cut(data)
    return cut.training(data), Subset(data, cut.steering.tolist())


def own_heldout(*_: object) -> object:
    return None
