"""Targets that are rarely far from the others train if they are real, and stay out if they are one site's fault."""

import pytest
import torch
from torch import nn

from skerry.tasks.conversion import screen_of, screened
from skerry.trainer.tree import flatten, unflatten
from tests.learning.test_scales import fleet, play, scales


def stops(lost=lambda: 300 + 3000 * torch.rand(64, 1), pitch=60.0, noise=2.0, share=0.03):
    """In a few rows the second feature marks a stop, and the target is not just noise."""

    def source():
        is_stopped, x = torch.rand(64, 1) < share, 10 + 3 * torch.randn(64, 2)
        return x + is_stopped * torch.tensor([0, pitch]), torch.where(is_stopped, lost(), noise * torch.randn(64, 1))

    return source


def largest_target(site, source):
    return max(abs(screened(site.model, source())[1].numpy()).max() for _ in range(30))


@pytest.mark.parametrize("noise", [2, 0.01])
@pytest.mark.parametrize("stopping", [4, 3])
def test_rare_far_targets_train_if_their_features_mark_them_at_most_sites(stopping, noise):
    source = stops(noise=noise)
    sites = fleet(*[source] * stopping, *[stops(lambda: torch.zeros(64, 1), 0, noise)] * (4 - stopping))
    for site in sites:
        site.optimizer = torch.optim.Adam(site.model.parameters(), 0.01)
    play(sites, range(30))
    x, y = map(torch.cat, zip(*(source() for _ in range(64)), strict=True))
    assert nn.functional.mse_loss(sites[0].model.eval()(x), y) < 0.4 * y.var()
    assert all(site.mixer.may_contribute for site in sites)
    screen_of(sites[0].model).load_state_dict(unflatten(flatten(screen_of(sites[0].model).state_dict())))
    assert largest_target(sites[0], source) > 3000
    for spike in (-9999, 1e6):
        assert largest_target(sites[0], stops(lambda spike=spike: torch.full((64, 1), spike), noise=noise)) < 20


SOUND = stops(lambda: torch.zeros(64, 1), 0)
FAULTS = {
    "at one site, in one weather": [stops(pitch=9), *[SOUND] * 3],
    "at half of the sites": [stops(), stops(), SOUND, SOUND],
    "at one site, beside codes at all": [stops(), *[stops(lambda: torch.full((64, 1), -9999))] * 3],
    "at random": [stops(pitch=0)] * 4,
    "one value in each stop": [stops(lambda: torch.full((64, 1), -1000))] * 4,
}


@pytest.mark.parametrize("name", FAULTS)
def test_wild_targets_that_few_sites_have_or_no_feature_marks_are_left_out(name):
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
