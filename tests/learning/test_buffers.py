"""The average of buffers that training changes suits the average of the weights."""

import copy
import warnings

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn.utils.parametrizations import spectral_norm

from skerry.errors import BadInput
from skerry.learning.spectral_norms import SpectralNorms
from skerry.planning.buffers import check_buffers_fit, check_buffers_settled
from skerry.planning.gossip import plan_gossip
from skerry.tasks.model import layout_of, state_of
from skerry.tasks.observers import start_observers
from skerry.tasks.tracing.layout import traced
from tests.learning.fleet import Site, plan_for, play_round


def averaged(sites):
    model = copy.deepcopy(sites[0].model).eval()
    states = [site.model.state_dict() for site in sites]
    model.load_state_dict({name: sum(state[name] for state in states) / len(states) for name in states[0]})
    return model


def test_spectral_norm_still_normalises_although_sites_found_vectors_of_opposite_signs():
    torch.manual_seed(0)
    start = spectral_norm(nn.Linear(32, 32))
    sites = [Site(start, plan_for(start)) for _ in range(4)]
    for site in sites[:2]:
        for vector in site.model.buffers():
            vector.neg_()
    for round in range(30):
        for seed, site in enumerate(sites):
            site.wander(0.002, 4 * round + seed)
            site.model(torch.ones(1, 32))
        play_round([site.mixer for site in sites], round)
    assert abs(torch.linalg.matrix_norm(averaged(sites).weight, 2).item() - 1) < 0.05


@pytest.mark.parametrize("count", [1, 4])
def test_the_average_keeps_a_spectral_norm_although_the_weights_move_while_its_vectors_are_held(count):
    torch.manual_seed(0)
    start = spectral_norm(nn.Linear(32, 32))
    sites = [Site(start, plan_for(start)) for _ in range(count)]
    for step in range(100):
        for number, site in enumerate(sites):
            site.wander(0.05, count * step + number)
            site.model(torch.ones(1, 32))
            site.mixer.after_step(step / 100)
        if count > 1:
            play_round([site.mixer for site in sites], step)
    for site in sites:
        site.mixer.finish()
    assert abs(torch.linalg.matrix_norm(averaged(sites).weight, 2).item() - 1) < 0.05


@pytest.mark.parametrize("norm", [spectral_norm, nn.utils.spectral_norm])
@pytest.mark.parametrize("layer", [nn.Conv1d(4, 6, 3), nn.ConvTranspose1d(4, 6, 3), nn.Conv1d(4, 1, 3)])
def test_binding_leaves_a_layer_alone_whose_vectors_fit(norm, layer):
    norms, rows = SpectralNorms(model := norm(copy.deepcopy(layer)).eval()), torch.ones(1, 4, 5)
    norms.refit()
    before = model(rows)
    norms.bind()
    assert torch.allclose(model(rows), before, atol=0.02)


def test_a_buffer_too_large_for_one_round_is_mixed_in_parts_and_a_constant_one_costs_nothing():
    start = nn.Linear(20, 20)
    start.register_buffer("book", torch.zeros(1000))
    start.register_buffer("constant", torch.ones(10_000))
    sites = [Site(start, plan_for(start)) for _ in range(2)]
    for value, site in enumerate(sites, 1):
        site.model.book += value
    for round in range(100):
        for site in sites:
            site.wander(0.01, round)
        play_round([site.mixer for site in sites], round)
    assert all((site.model.book == 1.5).all() and (site.model.constant == 1).all() for site in sites)


def test_sites_end_with_one_sites_codebook_however_often_each_draws_a_new_one():
    start = nn.Sequential(nn.Linear(20, 20))
    start[0].register_buffer("book", torch.zeros(1000))
    sites = [Site(start, plan_for(start), rows) for rows in (100, 100, 300, 100, 100, 100)]
    for round in range(100):
        for seed, site in enumerate(sites):
            site.wander(0.01, 6 * round + seed)
            site.model[0].book.fill_(seed + 1)
            site.mixer.after_step(round / 100)
        play_round([site.mixer for site in sites], round)
    assert all((site.model[0].book == 3).all() and not site.model[0].training for site in sites)

    restarted = Site(start, plan_for(start))
    restarted.model.load_state_dict(sites[0].model.state_dict())
    restarted.mixer.load_state_dict(sites[0].mixer.state_dict())
    restarted.model[0].book.fill_(9)
    restarted.mixer.after_step(0.99)
    assert (restarted.model[0].book == 3).all()
    restarted.mixer.stop()
    assert restarted.model[0].training


def test_a_run_is_not_finished_early_before_its_sites_agree_on_a_buffer():
    model, plain = spectral_norm(nn.Linear(32, 32)), nn.Linear(32, 32)
    check_buffers_settled(traced(layout_of(plain), plain), plan_for(plain), 0.5)
    with pytest.raises(BadInput, match=r"parametrizations\.weight\.0\._u.*50% is over.*--anyway"):
        check_buffers_settled(traced(layout_of(model), model), plan_for(model), 0.5)


def test_a_plan_with_too_little_gossip_to_agree_on_a_buffer_is_refused_by_its_name():
    model = spectral_norm(nn.Linear(32, 32))
    layout = traced(layout_of(model), model)
    check_buffers_fit(layout, plan_for(model))
    with pytest.raises(BadInput, match=r"parametrizations\.weight\.0\._u"):
        check_buffers_fit(layout, plan_for(model, method="none"))


def test_bytes_are_enough_to_agree_on_a_buffer_that_outweighs_the_weights():
    class Drifting(nn.Linear):
        def forward(self, features):
            if self.training:
                self.book.lerp_(features.detach().mean(0), 0.1)
            return super().forward(features + self.book.mean(0))

    model = Drifting(20, 20)
    model.register_buffer("book", torch.zeros(1000, 20))
    layout = traced(layout_of(model), model)
    assert "book" in layout.structure.held
    link = {"round_trip_s": 0.01, "up_bytes_s": 1e7}
    check_buffers_fit(layout, plan_gossip(layout, "sketch", 2_000_000, training_s=30, steps=1024, **link))


def test_quantization_observers_start_finite_and_keep_their_shapes():
    with warnings.catch_warnings(action="ignore"):
        from torch.ao import quantization

        model = nn.Sequential(quantization.QuantStub(), nn.Linear(8, 4))
        model.qconfig = quantization.get_default_qat_qconfig("x86")
        start_observers(quantization.prepare_qat(model, inplace=True))
    layout = traced(layout_of(model), model)
    assert all(torch.as_tensor(values).isfinite().all() for values in state_of(model).values())
    assert any(spec.changes and spec.name.endswith("max_val") for spec in layout.tensors)
    assert not layout.structure.held


@pytest.mark.filterwarnings("ignore")
def test_a_quantizer_that_is_off_starts_with_known_values():
    from torch.ao import quantization

    model = nn.Sequential(nn.Linear(8, 40))
    model.qconfig = quantization.get_default_qat_qconfig("x86")
    start_observers(quantization.prepare_qat(model, inplace=True).apply(quantization.disable_fake_quant))
    assert (model[0].weight_fake_quant.scale == 1).all() and not model[0].weight_fake_quant.zero_point.any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site does not know which chunks its peer lacks")
def test_sixteen_sites_agree_on_a_codebook_in_the_fewest_rounds_that_a_plan_allows():
    start = nn.Sequential(nn.Linear(20, 20))
    start[0].register_buffer("book", torch.zeros(4096))
    sites = [Site(start, replace(plan_for(start), round_bytes=8000, rounds=18), 100) for _ in range(16)]
    for round in range(18):
        for seed, site in enumerate(sites):
            site.wander(0.01, 16 * round + seed)
            site.model[0].book.fill_(seed + 1)
            site.mixer.after_step(round / 18)
        play_round([site.mixer for site in sites], round)
    assert all(site.model[0].book.equal(sites[0].model[0].book) for site in sites)
