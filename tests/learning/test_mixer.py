import copy
import gc
import random

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from skerry.learning.gossip.mixer import BadTurn
from skerry.planning.gossip import CATCH_UP_PARTS
from tests.learning.fleet import Site, exchange, mlp, plan_for, play_round


def apart(start=None, rows=(100, 100), **plan):
    """Two sites that have come a long way together and a short way alone."""
    start = start or mlp()
    gossip = plan_for(start, **plan)
    sites = [Site(start, gossip, each) for each in rows]
    for index, site in enumerate(sites):
        site.wander(0.2, seed=100)
        site.wander(0.02, seed=index)
    return gossip, sites


def distance(a, b):
    return float((a.weights - b.weights).norm())


def test_exchanges_bring_sites_together_and_keep_their_mean():
    _, (a, b) = apart()
    mean, before = (a.weights + b.weights) / 2, distance(a, b)
    for round in range(40):
        play_round([a.mixer, b.mixer], round)
    assert distance(a, b) < 0.1 * before
    assert torch.allclose((a.weights + b.weights) / 2, mean, atol=1e-5)


def test_a_mixer_at_rest_holds_no_copy_of_the_weights_and_still_reports():
    def copies():
        return sum(type(each) is torch.Tensor and each.shape == (397, 397) for each in gc.get_objects())

    _, sites = apart(mlp(397))
    play_round([site.mixer for site in sites], 0)
    reports = [site.mixer.report() for site in sites]
    assert copies()
    for site in sites:
        site.mixer.rest()
    assert not copies() and [site.mixer.report() for site in sites] == reports


def test_a_difference_in_one_direction_goes_in_a_few_exchanges():
    _, (a, _) = apart(mlp(400))
    b = Site(mlp(400), plan_for(mlp(400)))
    b.model.load_state_dict(a.model.state_dict())
    b.model[2].weight.data += 0.05 * torch.outer(torch.randn(400), torch.randn(400))
    before = distance(a, b)
    for round in range(4):
        play_round([a.mixer, b.mixer], round)
    assert distance(a, b) < 0.4 * before


def test_a_site_with_more_rows_moves_less():
    _, (small, large) = apart(rows=(10, 1000))
    small_before, large_before = small.weights, large.weights
    exchange(small.mixer, large.mixer, 0)
    assert (small.weights - small_before).norm() > 2 * (large.weights - large_before).norm() > 0
    assert small.mixer.typical_weight == large.mixer.typical_weight == 505


def test_a_run_that_began_with_whole_gossip_goes_on_with_sketches():
    plan = replace(plan_for(start := mlp()), method="whole")
    a, b = sites = [Site(start, plan) for _ in range(2)]
    for index, site in enumerate(sites):
        site.wander(0.02, seed=index)
        site.mixer.load_state_dict({name: x for name, x in site.mixer.state_dict().items() if name != "allotment"})
    before = (a.weights - b.weights).norm()
    for number in range(8):
        exchange(a.mixer, b.mixer, number)
    assert (a.weights - b.weights).norm() < 0.9 * before


class Assorted(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.head = nn.Embedding(50, 8), nn.Linear(8, 50)
        self.head.weight = self.embedding.weight
        self.convolution = nn.Conv2d(4, 8, 3).to(memory_format=torch.channels_last)
        self.norm, self.memory = nn.BatchNorm2d(8), nn.GRU(8, 8)
        self.half_sized, self.brain = nn.Linear(16, 16).half(), nn.Linear(16, 1).bfloat16()
        self.double_sized, self.frozen = nn.Linear(8, 8).double(), nn.Linear(8, 8).requires_grad_(False)
        self.temperature, self.nothing = nn.Parameter(torch.tensor(1.0)), nn.Parameter(torch.zeros(0, 3))


@pytest.mark.parametrize("device", ["cpu", "cuda"])
def test_every_kind_of_trained_tensor_is_mixed_and_nothing_else(device):
    if device == "cuda" and not torch.cuda.is_available():
        pytest.skip("no GPU")
    _, (a, b) = apart(Assorted().to(device))
    a.model.frozen.weight += 1
    before = copy.deepcopy([a.model.state_dict(), b.model.state_dict()])
    random_state = torch.get_rng_state()
    with torch.autocast(device, torch.bfloat16):
        for round in range(40):
            play_round([a.mixer, b.mixer], round)
    assert torch.equal(random_state, torch.get_rng_state())
    for (name, ours), theirs in zip(a.model.named_parameters(), b.model.parameters(), strict=True):
        if not ours.requires_grad:
            assert torch.equal(ours, before[0][name])
        elif ours.numel() > 1:
            assert (ours - theirs).float().norm() < 0.3 * (before[0][name] - before[1][name]).float().norm(), name


def test_sites_that_have_not_moved_stay_where_they_are():
    a, b = (Site(mlp(), plan_for(mlp())) for _ in range(2))
    before = a.weights
    for round in range(4):
        play_round([a.mixer, b.mixer], round)
    assert torch.allclose(a.weights, before, atol=1e-6)


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_an_exchange_that_breaks_off_moves_nobody(lost):
    _, (a, b) = apart()
    before = a.weights, b.weights
    exchange(a.mixer, b.mixer, 0, lambda number, turn: None if number == lost else turn)
    assert torch.equal(a.weights, before[0])
    assert torch.equal(b.weights, before[1])


def test_steps_between_turns_are_kept():
    _, (a, b) = apart()
    _, (still_a, still_b) = apart()
    exchange(still_a.mixer, still_b.mixer, 0, lambda _, turn: [s.wander(1e-3, 9) for s in (still_a, still_b)] and None)
    step = still_a.weights - a.weights
    mean = (a.weights + b.weights) / 2
    exchange(a.mixer, b.mixer, 0, lambda _, turn: [site.wander(1e-3, 9) for site in (a, b)] and turn)
    assert torch.allclose((a.weights + b.weights) / 2, mean + 4 * step, atol=1e-5)


def test_a_damaged_turn_is_refused_or_does_bounded_harm():
    for seed in range(150):
        _, (a, b) = apart(mlp(16), round_bytes=6000)
        rng = random.Random(seed)

        def damage(number, turn, rng=rng, target=seed % 4):
            data = bytearray(turn)
            if number == target:
                data[int(len(data) * rng.random() ** 3)] = rng.randrange(256)
            return bytes(data)

        before = a.weights.norm()
        try:
            exchange(a.mixer, b.mixer, 0, damage)
        except BadTurn:
            continue
        finally:
            assert max(a.weights.norm(), b.weights.norm()) < 10 * before, seed


def test_no_site_sends_more_than_planned_and_little_is_left_over():
    start = mlp(200)
    gossip = plan_for(start, rounds=40, round_bytes=4000)
    a, b = Site(start, gossip), Site(start, gossip)
    sent = {a: 0, b: 0}
    for round in range(gossip.rounds):
        a.wander(0.01, round)
        leader, follower = (a, b) if round % 2 else (b, a)
        turns = exchange(leader.mixer, follower.mixer, round)
        assert max(map(len, turns), default=0) <= gossip.turn_bytes
        sent[leader] += sum(map(len, turns[::2]))
        sent[follower] += sum(map(len, turns[1::2]))
    for total in sent.values():
        assert 0.9 < total / (gossip.rounds * gossip.round_bytes) <= 1


def test_a_restored_mixer_goes_on_exactly_as_the_original():
    gossip, (a, b) = apart()

    def go_on(sites, rounds):
        for round in rounds:
            for step in range(4):
                sites[0].wander(0.01, 4 * round + step)
                for site in sites:
                    site.mixer.after_step((round + step / 4) / gossip.rounds)
            play_round([site.mixer for site in sites], round)

    go_on([a, b], range(5))
    twins = [Site(mlp(), gossip) for _ in range(2)]
    for twin, site in zip(twins, (a, b), strict=True):
        twin.model.load_state_dict(site.model.state_dict())
        twin.mixer.load_state_dict(copy.deepcopy(site.mixer.state_dict()))
    go_on([a, b], range(5, 10))
    go_on(twins, range(5, 10))
    assert torch.equal(twins[0].weights, a.weights)


def veterans(start=None, share=0.3, **plan):
    gossip, sites = apart(start, **plan)
    for round in range(int(gossip.rounds * share)):
        for site in sites:
            site.mixer.after_step((round + 1) / gossip.rounds, momentum=False)
        play_round([site.mixer for site in sites], round)
    return gossip, sites


@pytest.mark.parametrize("knows_it_is_late", [True, False])
def test_a_wiped_site_takes_its_peers_model_without_pulling_on_them(knows_it_is_late):
    gossip, peers = veterans()
    wiped, before = Site(mlp(), gossip), [peer.weights for peer in peers]
    far = distance(wiped, peers[0])
    if knows_it_is_late:
        wiped.mixer.resume(0.3)
    else:
        exchange(peers[0].mixer, wiped.mixer, 30)
    exchange(peers[1].mixer, wiped.mixer, 30)
    for part in range(CATCH_UP_PARTS):
        assert wiped.mixer.behind
        assert not wiped.mixer.may_contribute
        exchange(wiped.mixer, peers[part % 2].mixer, 31)
    assert not wiped.mixer.behind
    assert wiped.mixer.may_contribute
    assert distance(wiped, peers[0]) < 0.1 * far
    assert all(torch.equal(peer.weights, weights) for peer, weights in zip(peers, before, strict=True))
    assert len(exchange(wiped.mixer, peers[0].mixer, 32)) == 4


def test_a_fleet_that_starts_late_as_a_whole_goes_ahead():
    _, (a, b) = apart()
    for site in (a, b):
        site.mixer.resume(0.5)
    for _ in range(CATCH_UP_PARTS):
        for leader, follower in ((a, b), (b, a)):
            if leader.mixer.behind:
                exchange(leader.mixer, follower.mixer, 50)
    assert a.mixer.may_contribute
    assert b.mixer.may_contribute


def test_two_wiped_sites_do_not_take_each_other_for_the_fleet():
    gossip, _ = veterans()
    a, b = Site(mlp(), gossip), Site(mlp(), gossip)
    for site in (a, b):
        site.mixer.resume(0.3)
    exchange(a.mixer, b.mixer, 30)
    assert a.mixer.behind


def test_sites_far_apart_say_so_and_name_the_remedy():
    start = mlp(400)
    a, b = (Site(start, plan_for(start)) for _ in range(2))
    for round in range(20):
        for index, site in enumerate((a, b)):
            site.wander(0.02, 2 * round + index)
            site.mixer.after_step(round / 100)
        play_round([a.mixer, b.mixer], round)
    assert a.mixer.report().drift > 1
    assert "budget" in a.mixer.report().warning
    assert veterans()[1][0].mixer.report().warning is None
