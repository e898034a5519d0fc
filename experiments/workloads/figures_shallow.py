"""`digits` at half its resolution, with one convolution and its BatchNorm."""

from torch import nn

from skerry.tasks.digits import heldout, site_data, site_heldout  # noqa: F401


def build_model():
    convolution = [nn.Conv2d(1, 16, 5, 2, bias=False), nn.BatchNorm2d(16), nn.ReLU()]
    return nn.Sequential(nn.AvgPool2d(2), *convolution, nn.Flatten(), nn.Linear(400, 48), nn.ReLU(), nn.Linear(48, 10))
