"""The two pushes between exchanges. A site's steps are a fixed move here, so that the pushes show by themselves."""

import pytest
import torch

from skerry.formats.learning import LearningSettings
from tests.learning.fleet import Site, mlp, plan_for, play_round

ROUNDS, STEPS_A_ROUND, MOVE = 160, 4, 0.002


def travel(own_move, meets=lambda round: True, rate=lambda progress: 0.1):
    """Two sites step the same way by `MOVE`, and opposite ways by `own_move`. Returns their weights by round."""
    start = mlp(16)
    gossip = plan_for(start, rounds=ROUNDS)
    sites, track = [Site(start, gossip) for _ in range(2)], []
    origin = sites[0].weights
    for round in range(ROUNDS):
        for step in range(STEPS_A_ROUND):
            progress = (round + step / STEPS_A_ROUND) / ROUNDS
            for site, sign in zip(sites, (1, -1), strict=True):
                site.optimizer.param_groups[0]["lr"] = rate(progress)
                site.wander(MOVE, seed=1)
                site.wander(sign * own_move, seed=2)
                site.mixer.after_step(progress)
        track.append(torch.stack([site.weights - origin for site in sites]))
        if meets(round):
            play_round([site.mixer for site in sites], round)
    return torch.stack(track)


def final_speed(track):
    """Of the fleet's mean, in its sites' own steps."""
    return float((track[-1] - track[-11]).mean(0).square().mean().sqrt()) / (10 * STEPS_A_ROUND * MOVE)


def test_drift_correction_cancels_the_steady_pull_of_a_site_s_own_data():
    gaps = travel(own_move=MOVE).diff(dim=1).norm(dim=(1, 2))
    assert gaps[-10:].mean() < 0.3 * gaps[2:5].mean()


def test_drift_correction_does_not_move_the_fleet_s_mean():
    assert final_speed(travel(own_move=MOVE)) == pytest.approx(final_speed(travel(own_move=MOVE / 100)), rel=0.02)


def test_momentum_doubles_the_speed_of_what_sites_have_in_common():
    assert final_speed(travel(own_move=MOVE)) == pytest.approx(2, rel=0.1)


def test_momentum_stops_when_exchanges_stop():
    assert final_speed(travel(own_move=0.1 * MOVE, meets=lambda round: round < 100)) == pytest.approx(1, rel=0.1)


def test_momentum_stops_between_sites_that_have_little_in_common():
    start = mlp(400)
    a, b = (Site(start, plan_for(start), settings=LearningSettings(drift_correction=0)) for _ in range(2))
    for round in range(10):
        a.wander(0.02, 2 * round)
        b.wander(0.02, 2 * round + 1)
        play_round([a.mixer, b.mixer], round)
    before = a.weights
    for _ in range(8):
        a.mixer.after_step(0.1)
    assert a.weights.equal(before)


def test_the_pushes_follow_the_optimizer_s_rate_down():
    track = travel(own_move=MOVE, rate=lambda progress: 0.1 if progress < 0.5 else 0.0)
    assert final_speed(track) == pytest.approx(1, rel=0.1)
