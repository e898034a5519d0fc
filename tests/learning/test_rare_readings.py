"""Readings and targets that are rarely far from the others, whether they are real or faults."""

import pytest
import torch
from torch import nn

from skerry.tasks.conversion import screened
from tests.learning.test_scales import fleet, play, scales


def stops(lost=lambda: 300 + 3000 * torch.rand(64, 1), pitch=60.0, share=0.03):
    """In a few rows the second feature marks a stop, and the target is not just noise."""

    def source():
        is_stopped, x = torch.rand(64, 1) < share, 10 + 3 * torch.randn(64, 2)
        return x + is_stopped * torch.tensor([0, pitch]), torch.where(is_stopped, lost(), 2 * torch.randn(64, 1))

    return source


def derated(share=0.02):
    """The second feature is a set point, which is rarely lowered. The target's mean is much the same in those rows."""

    def source():
        is_lowered, x = torch.rand(64) < share, torch.tensor([1500, 3600]) + torch.tensor([500, 3]) * torch.randn(64, 2)
        x[:, 1] = torch.where(is_lowered, 1000 + 2000 * torch.rand(64), x[:, 1])
        return x, x.amin(1, keepdim=True)

    return source


def largest_target(site, source):
    return max(abs(screened(site.model, source())[1].numpy()).max() for _ in range(30))


def unexplained(source):
    """The share of the targets' variance, for a fleet whose sites all have such rows."""
    sites = fleet(*[source] * 4)
    for site in sites:
        site.optimizer = torch.optim.Adam(site.model.parameters(), 0.01)
    play(sites, range(30))
    x, y = map(torch.cat, zip(*(source() for _ in range(64)), strict=True))
    return nn.functional.mse_loss(sites[0].model.eval()(x), y) / y.var()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells them from a fault that goes with a stop")
def test_rare_far_targets_train_if_they_are_real():
    assert unexplained(stops()) < 0.4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their targets' mean does not show that they are real")
def test_a_features_rare_far_readings_train_as_they_are_if_most_sites_have_them():
    assert unexplained(derated()) < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a profile leaves out a site's wild readings")
def test_a_site_with_a_few_more_of_those_readings_is_not_far_from_the_fleet():
    sites = fleet(*[derated(0.02)] * 3, derated(0.08))
    play(sites, range(12))
    assert sites[-1].mixer.may_contribute


def counter_resets():
    """In a tenth of the stops."""
    return (torch.rand(64, 1) < 0.1) * (-20_000 - 400_000 * torch.rand(64, 1))


SOUND = stops(lambda: torch.zeros(64, 1), 0)
FAULTS = {
    "at one site, in one weather": [stops(pitch=9), *[SOUND] * 3],
    "at half of the sites": [stops(), stops(), SOUND, SOUND],
    "at one site, beside codes at all": [stops(), *[stops(lambda: torch.full((64, 1), -9999))] * 3],
    "at random": [stops(pitch=0)] * 4,
    "one value in each stop": [stops(lambda: torch.full((64, 1), -1000))] * 4,
    "in some stops of all sites": [stops(counter_resets)] * 4,
}


@pytest.mark.parametrize("name", FAULTS)
def test_faulty_targets_are_left_out_whatever_state_they_go_with(name):
    sites = fleet(*FAULTS[name])
    play(sites, range(30))
    for site in sites:
        assert site.mixer.may_contribute and scales(site)[1, -1] < 4 and largest_target(site, site.source) < 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the range leaves out only a twentieth of the values")
def test_varied_wild_targets_in_a_few_more_of_one_sites_rows_stay_out_too():
    sites = fleet(*[SOUND] * 4)
    play(sites, range(12))
    faulty = stops(pitch=0, share=0.045)
    assert max(largest_target(sites[0], faulty) for _ in range(10)) < 20
