"""What the cut of a large model costs its gradients: see journal/size.md."""

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy

from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.merge.align.whole import gradients
from skerry.merge.align.whole.blocks import cut
from skerry.tasks.loading import SiteInfo
from skerry.workloads import gearbox


@pytest.fixture(scope="module")
def losses():
    """The squared error of a gradient that is sent in one block, in two and in eight."""
    torch.manual_seed(0)
    model, (x, y) = gearbox.build_model(), map(torch.from_numpy, gearbox.site_data(SiteInfo(0, 600, "", "", 1)))
    cross_entropy(model(x), y).backward()
    gradient = {"matrix": max(model.parameters(), key=torch.numel).grad.numpy()}

    def lost(block):
        message = gradients.Sender(block, CodingSettings()).send(block.base)
        return np.square(gradients.read(block, message) - block.base).sum()

    return [sum(map(lost, cut(gradient, WholeSettings(512 * 256 // each)))) for each in (1, 2, 8)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each block sends the same directions again")
def test_a_gradient_in_halves_arrives_nearly_as_well_as_in_one_block(losses):
    whole, halves, _ = losses
    assert halves < 1.25 * whole


def test_a_gradient_in_halves_loses_far_less_than_one_in_eight_blocks(losses):
    whole, halves, eighths = losses
    assert halves - whole < 0.3 * (eighths - whole) and eighths > 2 * whole
