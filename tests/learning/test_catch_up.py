"""Which sites hold the fleet's model, and what the others fetch."""

import copy

import msgspec
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from skerry.formats.gossip import GossipPlan
from skerry.planning.gossip import CATCH_UP_PARTS
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from tests.learning.fleet import Site, exchange, mlp, plan_for
from tests.learning.test_mixer import distance, veterans


def late(gossip, progress=0.5, start=None, **place):
    site = Site(start or mlp(), gossip, **place)
    site.mixer.resume(progress)
    return site


def fetch(site, peer, times=CATCH_UP_PARTS):
    for _ in range(times):
        if site.mixer.behind:
            exchange(site.mixer, peer.mixer, 0)


def train(site, begin, end):
    site.mixer.resume(begin)
    for progress in torch.linspace(begin, end, 100).tolist():
        site.mixer.after_step(progress)


def test_a_wiped_site_fetches_the_model_however_few_the_rounds():
    gossip, (peer, _) = veterans(share=0.7, rounds=10, round_bytes=30_000)
    wiped = late(gossip, 0.7)
    far = distance(wiped, peer)
    assert gossip.rounds <= 12 and not wiped.mixer.may_contribute
    fetch(wiped, peer)
    assert wiped.mixer.may_contribute and distance(wiped, peer) < 0.1 * far


def test_a_site_remembers_that_it_has_fetched_the_model_and_one_that_went_ahead_may_contribute():
    gossip, (peer, _) = veterans()
    wiped, founder, restarted = late(gossip), late(gossip), late(gossip)
    fetch(founder, wiped)
    fetch(wiped, peer)
    assert not restarted.mixer.may_contribute
    restarted.mixer.load_state_dict(copy.deepcopy(wiped.mixer.state_dict()))
    assert restarted.mixer.may_contribute and founder.mixer.may_contribute


def test_without_gossip_a_late_site_contributes_only_if_it_has_made_up_enough():
    early, last = late(GossipPlan(), 0.4), late(GossipPlan(), 0.9)
    train(early, 0.4, 1)
    train(last, 0.9, 1)
    assert early.mixer.may_contribute and not last.mixer.may_contribute


def test_late_sites_go_ahead_only_as_a_quorum():
    gossip = plan_for(mlp())
    a, b, c = (late(gossip, site=site, is_quorum=lambda peers: len(peers) >= 2) for site in range(3))
    fetch(a, b, 50)
    assert not a.mixer.may_contribute
    fetch(a, c, 3)
    assert a.mixer.may_contribute


def test_a_peer_that_has_never_trained_counts_towards_that_quorum():
    site = late(plan_for(mlp()), is_quorum=lambda peers: 5 in peers)
    for _ in range(3):
        next(turns := site.mixer.lead(0))
        with pytest.raises(StopIteration):
            turns.send(msgspec.msgpack.encode(5))
    assert site.mixer.may_contribute


def test_sites_that_went_ahead_together_contribute_nothing_once_they_hear_of_the_fleets_model():
    gossip, (holder, _) = veterans()
    a, b = late(gossip), late(gossip)
    fetch(a, b)
    fetch(b, a)
    a.wander(0.02, 1)
    assert len(exchange(a.mixer, b.mixer, 50)) == 4
    exchange(holder.mixer, a.mixer, 51)
    assert not a.mixer.may_contribute


def test_a_site_that_trained_on_time_goes_on_and_contributes_whole_whomever_it_has_met():
    gossip, (peer, _) = veterans(share=0.6)
    alone = Site(mlp(), gossip)
    train(alone, 0, 0.6)
    restarted = Site(mlp(), gossip)
    restarted.mixer.load_state_dict(copy.deepcopy(alone.mixer.state_dict()))
    restarted.mixer.resume(0.62)
    assert not restarted.mixer.behind

    before = alone.weights
    exchange(peer.mixer, alone.mixer, 60)
    fetch(alone, peer, CATCH_UP_PARTS - 1)
    assert alone.mixer.may_contribute and torch.equal(alone.weights, before)
    assert alone.mixer.behind and not alone.mixer.lacks_model


def test_buffers_teachers_and_what_lies_outside_the_core_are_fetched_too():
    start = nn.Sequential(nn.Embedding(2000, 256), nn.Linear(256, 8), nn.BatchNorm1d(8))
    start.append(nn.Linear(8, 4096).requires_grad_(False))
    layout = traced(layout_of(start), start).unscaled
    teacher = (replace(spec, changes=spec.changes or spec.name.startswith("3.")) for spec in layout.tensors)
    gossip, (peer, _) = veterans(convert(start, replace(layout, tensors=tuple(teacher))), core=True)
    table = peer.model[0].weight
    outside = peer.mixer.core.outside(table, table.data)
    assert outside
    for view, initial in zip(outside, peer.mixer.core.outside(table, start[0].weight.data), strict=True):
        view.copy_(0.01 * initial)
    peer.model[3].weight.normal_()
    peer.model[2](1e-3 * torch.randn(4, 8))

    wiped = late(gossip, start=start)
    fetch(wiped, peer)
    for (name, ours), theirs in zip(wiped.model.state_dict().items(), peer.model.state_dict().values(), strict=True):
        assert (ours - theirs).float().norm() <= 0.05 * theirs.float().norm(), name


def test_a_fleet_that_was_down_does_not_take_the_model_of_a_site_that_went_on_alone():
    gossip, (survivor, peer) = veterans(share=0.55)
    for site in (survivor, peer):
        site.mixer.resume(0.55, 0.0)  # both began on time
    train(survivor, 0.55, 0.98)
    peer.mixer.resume(0.98)
    exchange(peer.mixer, survivor.mixer, int(0.98 * gossip.rounds))
    assert not peer.mixer.behind and not survivor.mixer.behind


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a model that trained alone may be better, or far worse")
def test_a_fleet_that_was_down_for_most_of_the_run_takes_the_model_of_a_site_with_like_data():
    gossip, (survivor, peer) = veterans(share=0.25)
    for site in (survivor, peer):
        site.mixer.resume(0.25, 0.0)
    train(survivor, 0.25, 0.98)
    peer.mixer.resume(0.98)
    exchange(peer.mixer, survivor.mixer, int(0.98 * gossip.rounds))
    assert peer.mixer.behind
