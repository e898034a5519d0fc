"""Sites agree on the fleet's means and spreads, whenever they join and whatever is lost."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.tasks.conversion import convert, scalers_of
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.tracing.layout import traced
from tests.learning.fleet import Site, exchange, plan_for, play_round

ROUNDS = 100


def fleet(means, rows):
    model = nn.Sequential(nn.Linear(2, 16), nn.ReLU(), nn.Linear(16, 1))
    convert(model, traced(layout_of(model), model))
    sites = [Site(model, plan_for(model, ROUNDS), count) for count in rows]
    for site, mean in zip(sites, means, strict=True):
        site.mean = mean
    return sites


def train(site, round, spread=10):
    site.mixer.resume(round / ROUNDS)
    for _ in range(4):
        site.optimizer.zero_grad()
        x = site.mean + spread * torch.randn(64, 2)
        nn.functional.mse_loss(site.model(x), 2 * x[:, :1]).mul(0.1).backward()
        site.optimizer.step()
        site.mixer.after_step(round / ROUNDS)


def play(sites, rounds, **how):
    for round in rounds:
        for site in sites:
            train(site, round, **how)
        play_round([site.mixer for site in sites], round)


def scales(site):
    return np.hstack([scaler.values.numpy() for scaler in scalers_of(site.model)])


def test_all_sites_reach_the_moments_of_all_rows():
    torch.manual_seed(0)
    means, rows = np.array([1000, 1020, 1040, 1100]), np.array([100, 100, 600, 200])
    sites = fleet(means.tolist(), rows.tolist())
    play(sites, range(40))
    mean = np.average(means, weights=rows)
    spread = np.sqrt(100 + np.average((means - mean) ** 2, weights=rows))
    assert np.abs(scales(sites[0]) - np.outer([mean, spread], [1, 1, 2])).max() < 0.05 * spread
    assert max(np.abs(scales(site) - scales(sites[0])).max() for site in sites) < 0.02 * spread


@pytest.mark.parametrize("trained_alone", [False, True])
def test_a_late_or_cut_off_site_takes_the_fleets_scales_and_leaves_them_as_they_are(trained_alone):
    *sites, late = fleet([1000, 1020, 5000], [100, 100, 10_000])
    play(sites, range(40))
    for round in range(40) if trained_alone else ():
        train(late, round)
    settled = scales(sites[0])
    late.mixer.resume(0.4)
    for _ in range(12):
        exchange(late.mixer, sites[0].mixer, 40)
    assert not late.mixer.behind
    play([sites[0], late], range(41, 43))
    assert np.allclose(scales(late), settled, rtol=1e-4) and np.allclose(scales(sites[0]), settled, rtol=1e-4)


def test_a_restarted_site_goes_on_from_the_moments_in_its_checkpoint():
    site, restarted = fleet([1000, 1000], [100, 100])
    train(site, 0)
    load_state(restarted.model, state_of(site.model))
    restarted.mixer.load_state_dict(copy.deepcopy(site.mixer.state_dict()))
    for each in (site, restarted):
        torch.manual_seed(1)
        train(each, 1)
    assert np.array_equal(scales(site), scales(restarted))


def test_readings_that_need_no_scaling_cost_no_bytes():
    site, _ = sites = fleet([0, 0], [100, 100])
    play(sites, range(2), spread=1)
    assert site.mixer.scales.offer() == b""
