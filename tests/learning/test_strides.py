"""A site holds what its own steps do to its weights to what its peers' steps do to theirs."""

import pytest
import torch
from torch import nn

from skerry.learning.core import Core
from skerry.learning.gossip.blocks import blocks_of
from skerry.learning.gossip.strides import Strides
from skerry.trainer.tree import flatten, unflatten
from tests.learning.fleet import Site, mlp, plan_for, play_round

ROUNDS, STEPS = 16, 8


def fleet_after(step, start=None, rounds=ROUNDS):
    """Four sites that wander alike, and are then given to `step` with their number and the run's step."""
    start = start or mlp()
    plan = plan_for(start)
    sites = [Site(start, plan, site=number) for number in range(4)]
    for count in range(rounds * STEPS):
        for number, site in enumerate(sites):
            site.wander(0.001, 4 * count + number)
            step(site, number, count)
            site.mixer.after_step(count / STEPS / plan.rounds)
        if count % STEPS == STEPS - 1:
            play_round([site.mixer for site in sites], count // STEPS)
    return sites


def grow(site, factor):
    for parameter in site.model.parameters():
        parameter.data *= factor


def growth(site, start):
    return float(site.weights.norm() / nn.utils.parameters_to_vector(start.parameters()).detach().norm())


def named(sites):
    return [number for number, site in enumerate(sites) if site.mixer.suspicion]


@pytest.mark.parametrize("factor", [1.02, 0.98])
def test_weights_that_swell_from_the_first_step_are_stopped_before_they_triple(factor):
    torch.manual_seed(0)
    start, most = nn.Sequential(nn.Linear(300, 300), nn.BatchNorm1d(300)), []

    def step(site, number, count):
        grow(site, 1 if number else factor)
        most.append(growth(site, start))

    sites = fleet_after(step, start)
    assert min(most) > 1 / 3 and max(most) < 3
    assert all(0.9 < growth(site, start) < 1.1 for site in sites)
    assert named(sites) == [0] and "swell or shrink" in sites[0].mixer.suspicion


def test_weights_may_swell_if_every_sites_do():
    sites = fleet_after(lambda site, number, count: grow(site, 1.005 + 0.002 * number))
    assert growth(sites[0], mlp()) > 1.005 ** (ROUNDS * STEPS)
    assert not named(sites) and all(site.mixer.report().exchanges >= ROUNDS - 2 for site in sites)


@pytest.mark.parametrize("onset", [0, 40])
@pytest.mark.parametrize("size", [0.016, 0.25])
def test_weights_that_run_off_in_a_new_direction_reach_no_peer(size, onset):
    sound = fleet_after(lambda site, number, count: None)
    sites = fleet_after(lambda site, number, count: number or count < onset or site.wander(size, 10**6 + count))
    start = nn.utils.parameters_to_vector(mlp().parameters()).detach()
    assert max((site.weights - start).norm() for site in sites) < 1.5 * (sound[0].weights - start).norm()
    assert named(sites) == [0] and "far longer" in sites[0].mixer.suspicion


def test_a_last_stride_that_no_peer_has_seen_stays_out_of_the_average():
    sites = fleet_after(lambda site, number, count: None, rounds=3)
    for site, size in zip(sites, (0.25, 0.001), strict=False):
        before = site.weights
        site.wander(size, 0)
        site.mixer.after_step(0.03)
        stepped = site.weights
        site.mixer.strides.finish()
        assert (site.weights - before).norm() < 0.2 and torch.equal(site.weights, stepped) == (size == 0.001)


def test_a_restarted_site_is_still_held_and_named():
    sites = fleet_after(lambda site, number, count: grow(site, 1 if number else 1.02))
    again = Site(mlp(), plan_for(mlp()))
    again.mixer.load_state_dict(unflatten(flatten(sites[0].mixer.state_dict())))
    again.mixer.resume(0.2)
    grow(again, 1.02)
    again.mixer.after_step(0.2)
    assert growth(again, mlp()) == pytest.approx(1, abs=1e-3)
    assert again.mixer.suspicion == sites[0].mixer.suspicion


def test_a_site_may_step_as_far_as_its_peers_did_before_it_lost_its_disk():
    """Their rates have fallen since, and its own schedule begins again."""
    sites = fleet_after(lambda site, number, count: count < 40 and site.wander(0.01, 10**6 + 4 * count + number))
    plan, weights = plan_for(mlp()), sites[0].model.state_dict()
    sites[0] = Site(mlp(), plan)
    sites[0].model.load_state_dict(weights)
    sites[0].mixer.strides.restart()
    for round in range(12):
        sites[0].wander(0.01, round)
        sites[0].mixer.strides.after_step()
        assert sites[0].mixer.strides.meet(sites[1 + round % 3].mixer.strides.own)


def test_a_loop_is_not_held_to_the_warm_up_of_its_peers_tasks():
    loop, task = (Site(mlp(), plan_for(mlp())) for _ in range(2))
    task.mixer.strides = Strides(blocks_of(task.model, Core(task.model)), bounds_length=False)
    for round in range(4):
        for site, size in ((loop, 0.01), (task, 0.0001)):
            site.wander(size, round)
            site.mixer.strides.after_step()
            site.mixer.strides.hold()
        assert loop.mixer.strides.meet(task.mixer.strides.own) and task.mixer.strides.meet(loop.mixer.strides.own)
