import copy

import msgspec
import pytest
import torch
from torch import nn

from skerry.formats.gossip import GossipPlan
from skerry.learning.core import Core
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.optimizer import FleetSGD
from skerry.planning.core import LEAST_COLUMNS, LEAST_WIDTH
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from tests.learning.fleet import Site, mlp, plan_for, play_round
from tests.tasks.test_tracing import Net

OPTIMIZERS = [
    FleetSGD,
    lambda model: torch.optim.AdamW(model.parameters(), weight_decay=0),
    lambda model: torch.optim.Adam(model.parameters(), weight_decay=1e-4),
]


def wired(model):
    """Only a traced model has a core."""
    return convert(model, traced(layout_of(model), model).unscaled)


def shapes(model, most_values):
    core = Core(wired(model), most_values)
    return [tuple(core.of(p).shape) for p in model.parameters() if p.ndim > 1]


def test_hidden_layers_keep_as_many_units_as_the_allowance_pays_for():
    assert shapes(mlp(512), 20 * 200 + 200 * 200 + 200 * 4) == [(200, 20), (200, 200), (4, 200)]
    assert shapes(mlp(512), 1) == [(LEAST_WIDTH, 20), (LEAST_WIDTH, LEAST_WIDTH), (4, LEAST_WIDTH)]
    assert shapes(mlp(512), 10**6) == shapes(mlp(512), None) == [(512, 20), (512, 512), (4, 512)]


def test_inputs_and_classes_are_whole_even_if_they_are_as_wide_as_a_hidden_layer():
    model = nn.Sequential(nn.Linear(300, 300), nn.ReLU(), nn.Linear(300, 300))
    assert shapes(model, 1) == [(LEAST_WIDTH, 300), (300, LEAST_WIDTH)]


def test_a_flattened_convolution_keeps_every_position_of_its_first_channels():
    model = nn.Sequential(nn.Conv1d(2, 256, 3), nn.Flatten(), nn.Linear(256 * 5, 10))
    assert shapes(model, 1) == [(LEAST_WIDTH, 2, 3), (10, LEAST_WIDTH * 5)]


def test_a_large_table_keeps_every_row_and_the_columns_that_half_of_the_allowance_pays_for():
    def table(most_values, sparse=False):
        return shapes(nn.Sequential(nn.Embedding(1000, 100, sparse=sparse), nn.Linear(100, 2)), most_values)[0]

    assert [table(80_000), table(1), table(1, sparse=True)] == [(1000, 40), (1000, LEAST_COLUMNS), (1000, 100)]


def test_tied_tables_gates_and_fused_projections_are_whole():
    table, head = nn.Embedding(400, 200), nn.Linear(200, 400)
    head.weight = table.weight

    def forward(m, tokens):
        query, key, value = m.fused(m.gates(m.table(tokens))[0]).chunk(3, -1)
        return m.head(m.back(m.hidden(query * key + value)))

    layers = {"gates": nn.GRU(200, 200), "fused": nn.Linear(200, 600), "hidden": nn.Linear(200, 200)}
    model = Net(forward, table=table, **layers, back=nn.Linear(200, 200), head=head)
    assert shapes(model, 1)[:5] == [(400, 200), (600, 200), (600, 200), (600, 200), (LEAST_WIDTH, 200)]


@pytest.mark.parametrize("build_optimizer", OPTIMIZERS)
def test_weights_outside_the_core_never_train(build_optimizer):
    model = wired(mlp(512))
    start, optimizer = copy.deepcopy(model), build_optimizer(model)
    mixer = Mixer(plan_for(model, core=True), 0, model, optimizer, 100)

    def changed_after(progresses):
        for progress in progresses:
            model(torch.randn(64, 20)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
            mixer.after_step(progress)
        return model[2].weight != start[2].weight

    changed = changed_after([0.1, 0.5, 0.9, 0.999, 1.0])
    assert changed[:LEAST_WIDTH, :LEAST_WIDTH].float().mean() > 0.9
    assert not changed[LEAST_WIDTH:].any() and not changed[:, LEAST_WIDTH:].any()


def test_gossip_brings_cores_together_and_leaves_the_rest_to_the_merge():
    start = wired(mlp(512))
    sites = [Site(start, plan_for(start, core=True)) for _ in range(2)]
    for seed, site in enumerate(sites):
        site.wander(0.01, seed)

    def difference():
        return (sites[0].model[2].weight - sites[1].model[2].weight).detach()

    before = difference()
    for round in range(100):
        play_round([site.mixer for site in sites], round)
    core = slice(LEAST_WIDTH), slice(LEAST_WIDTH)
    assert difference()[core].norm() < 0.1 * before[core].norm()
    assert difference()[LEAST_WIDTH:].equal(before[LEAST_WIDTH:])


def test_weights_that_a_step_gives_other_memory_still_gossip_and_keep_to_the_core():
    """As a hand-written optimizer does with `p.data = p.data - rate * p.grad`."""
    start = wired(mlp(512))
    in_place, assigned = ([Site(start, plan_for(start, core=True)) for _ in range(2)] for _ in range(2))
    for round in range(8):
        for weight in (weight for site in assigned for weight in site.model.parameters()):
            weight.data = weight.data.clone()
        for sites in (in_place, assigned):
            for index, site in enumerate(sites):
                site.wander(0.01, 2 * round + index)
                site.mixer.after_step(round / 100)
            play_round([site.mixer for site in sites], round)
    assert assigned[0].weights.equal(in_place[0].weights)


def test_a_plan_from_before_cores_keeps_its_bytes_and_trains_everything():
    stored = b'{"method":"sketch","rounds":100,"round_bytes":2500,"turn_bytes":9000}'
    plan, model = msgspec.json.decode(stored, type=GossipPlan), mlp(512)
    assert msgspec.json.encode(plan) == stored
    assert Site(model, plan).mixer.core.of(model[2].weight).shape == (512, 512)
