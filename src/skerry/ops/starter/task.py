"""What the fleet trains. Replace the model and the made-up data with your own."""

import torch
from torch import Tensor, nn

from skerry.tasks.loading import SiteInfo

FEATURES, CLASSES = 32, 6


def build_model() -> nn.Module:
    return nn.Sequential(nn.Linear(FEATURES, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, CLASSES))


def site_data(site: SiteInfo) -> tuple[Tensor, Tensor]:
    """One site's training rows: (features, labels), or a torch Dataset.

    `site.data` is the site's cell in the `data` column of sites.csv, such as the path of its files.
    """
    class_mix = torch.ones(CLASSES)
    class_mix[site.index % CLASSES] = 10  # each site mostly sees one class
    return _made_up_rows(2000, class_mix, seed=1 + site.index)


def heldout() -> tuple[Tensor, Tensor]:
    """Optional: the rows on which the final model is scored."""
    return _made_up_rows(2000, torch.ones(CLASSES), seed=0)


# Also optional: site_heldout(site), build_optimizer(parameters), loss(model, batch) and metrics(model, data).
# A loss of your own needs a CONTRACT, which says what the labels mean. `skerry plan` prints the line to add.


def _made_up_rows(count: int, class_mix: Tensor, seed: int) -> tuple[Tensor, Tensor]:
    centres = 0.6 * torch.randn(CLASSES, FEATURES, generator=torch.Generator().manual_seed(2027))
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(class_mix, count, replacement=True, generator=random)
    return centres[labels] + torch.randn(count, FEATURES, generator=random), labels
