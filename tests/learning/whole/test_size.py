"""One cause of the gap of large models, whose matrices are cut into blocks: see journal/size.md."""

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy

from skerry.formats.whole import CodingSettings
from skerry.tasks.loading import SiteInfo
from skerry.whole import gradients
from skerry.whole.blocks import cut
from skerry.workloads import gearbox


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each block sends the same directions again")
def test_a_gradient_in_eight_blocks_arrives_nearly_as_well_as_in_one():
    torch.manual_seed(0)
    model, (x, y) = gearbox.build_model(), map(torch.from_numpy, gearbox.site_data(SiteInfo(0, 600, "", "", 1)))
    cross_entropy(model(x), y).backward()
    gradient = {"matrix": max(model.parameters(), key=torch.numel).grad.numpy()}

    def lost(block):
        message = gradients.Sender(block, CodingSettings()).send(block.base)
        return np.square(gradients.read(block, message) - block.base).sum()

    assert sum(map(lost, cut(gradient, 128))) < 1.25 * sum(map(lost, cut(gradient, 512)))
