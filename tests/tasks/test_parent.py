"""`init_from` goes on from what its file computes, also once that was saved again or the model has grown."""

import math
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from skerry.data.batches import Rows
from skerry.errors import BadInput
from skerry.formats.class_shares import FleetMix
from skerry.formats.lineage import Form, Taught
from skerry.learning.statistics.scales import FleetScales
from skerry.tasks.conversion import is_scaled, measure_scales, readings_of
from skerry.tasks.lineage import parent
from skerry.tasks.loading import Task
from skerry.tasks.model import _described, initial_model, layout_of, parent_of, restore, state_of
from skerry.tasks.scaling.units import are_stale, in_parents_units
from skerry.tensors.scales import fold
from skerry.trainer.proof import is_better_unscaled, sampled
from tests.tasks.test_scaling import converted, rows, train, worst_r2


def flat_rows(count, seed, sensors=4, targets=2):
    x, y = rows(count, seed)
    more = 690 + 6 * torch.randn(count, 1, generator=torch.Generator().manual_seed(seed + 1))
    return torch.cat([x[:, 0], more], 1)[:, :sensors], torch.cat([y, 100 * more], 1)[:, :targets]


def net(sensors=4, targets=2):
    return nn.Sequential(nn.Linear(sensors, 32), nn.ReLU(), nn.Linear(32, targets))


def task_of(sensors=4, targets=2, has_rows=True):
    def site_data(site):
        assert has_rows
        return flat_rows(2000, 0, sensors, targets)

    module = SimpleNamespace(__file__="task.py", build_model=lambda: net(sensors, targets), site_data=site_data)
    return Task("task.py", module, False)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    torch.manual_seed(0)
    model, path = train(converted(net()), data=flat_rows), tmp_path_factory.mktemp("parent") / "start.safetensors"
    scales = fold(layout_of(model), state_of(model))[1]
    restore(model)
    save_file(model.state_dict(), path)
    manifest = SimpleNamespace(
        run="may", scales=scales, form=Form(), taught=Taught(), scorecard=None, class_mix=FleetMix()
    )
    return SimpleNamespace(model=model, path=path, scales=scales, manifest=manifest)


@pytest.mark.parametrize("has_manifest", [True, False])
@pytest.mark.parametrize(("sensors", "targets"), [(4, 2), (5, 2), (5, 3)])
def test_a_child_starts_as_its_parent_and_learns_what_is_new(trained, monkeypatch, has_manifest, sensors, targets):
    if has_manifest:  # and then no rows are needed
        monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest)
    model = initial_model(task_of(sensors, targets, has_rows=not has_manifest), 0, trained.path)
    x, y = flat_rows(500, 999, sensors, targets)
    assert worst_r2(model(x)[:, :2], trained.model(x[:, :4]).detach()) > 0.9999
    assert max(weights.abs().max() for weights in model.parameters()) < 3
    train(model, data=lambda count, seed: flat_rows(count, seed, sensors, targets))
    restore(model)
    assert worst_r2(model(x), y) > 0.99


def test_a_file_without_scales_stays_in_its_units_where_no_rows_can_be_read(trained):
    model, (x, _) = initial_model(task_of(has_rows=False), 0, trained.path), flat_rows(9, 0)
    assert not is_scaled(model) and not layout_of(model).scalings and model(x).equal(trained.model(x))


def test_and_a_site_then_refuses_to_ruin_it(trained):
    model, task, data = initial_model(task_of(has_rows=False), 0, trained.path), task_of(), Rows(*flat_rows(2000, 0))
    with pytest.raises(BadInput, match="the parent's layers got no scales"):
        is_better_unscaled(task, model, task.objective(model, data), sampled(data), math.inf)


class Grouped(nn.Sequential):
    def __init__(self, features, units):
        super().__init__(nn.Linear(features, units), nn.GroupNorm(4, units))

    weight, bias = property(lambda self: self[0].weight), property(lambda self: self[0].bias)


class Dropping(nn.Linear):
    def forward(self, rows):
        return nn.functional.dropout(super().forward(rows), 0.2, self.training)


@pytest.mark.parametrize(
    ("mean", "faults", "first"),
    [
        (3, 40, nn.Linear),
        (6, 40, nn.Linear),
        (6, 40, Dropping),
        (6, 40, Grouped),
        (100, 0, Grouped),
        (100, 2, Grouped),
        *((100, faults, nn.Linear) for faults in (0, 2, 40)),
    ],
)
def test_all_sites_refuse_alike_however_few_faults_they_have(tmp_path, mean, faults, first):
    def build():
        return nn.Sequential(first(8, 64), nn.ReLU(), nn.Linear(64, 2))

    torch.manual_seed(0)
    labels, old = (torch.arange(2000) < faults).long(), build()
    data = Rows(mean + torch.randn(2000, 8) + 3 * labels[:, None], labels)
    old[0].bias.data -= mean * old[0].weight.data.sum(1)
    save_file(old.state_dict(), path := tmp_path / "old.safetensors")
    (task := task_of(has_rows=False))._module.build_model = build
    model = initial_model(task, 0, path)
    with pytest.raises(BadInput, match="the parent's layers got no scales") if mean > 6 else nullcontext():
        is_better_unscaled(task, model, task.objective(model, data), sampled(data), math.inf)


@pytest.mark.parametrize("has_manifest", [True, False])
def test_a_layer_that_was_frozen_for_a_month_still_reads_as_it_did(trained, monkeypatch, has_manifest):
    monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest if has_manifest else None)
    (frozen := task_of())._module.build_model = lambda: nn.Sequential(net()[0].requires_grad_(False), *net()[1:])
    layout = _described(frozen, initial_model(frozen, 0, trained.path), trained.path)[0]
    june = vars(trained.manifest) | {"form": layout.form, "scales": {x.name: x.given for x in layout.scalings}}
    monkeypatch.setattr(parent, "read_manifest", lambda _: SimpleNamespace(**june))
    model, data = initial_model(task_of(has_rows=not has_manifest), 0, trained.path), Rows(*flat_rows(2000, 0))
    measure_scales(model.train(), task_of().objective(model, data).loss, sampled(data)[:32])
    assert is_scaled(model) and worst_r2(model(data.features), trained.model(data.features).detach()) > 0.99


def test_what_starts_anew_is_named_and_another_models_file_is_refused(trained):
    assert parent_of(net(), trained.path).changes == ""
    changes = parent_of(net(targets=3), trained.path).changes
    assert "the end of 2.weight ([3, 32]; the file has [2, 32])" in changes and "0.weight" not in changes
    with pytest.raises(BadInput, match="does not fit the model"):
        parent_of(nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 2)), trained.path)


@pytest.mark.parametrize("spreads", [20, 50, 500])
def test_a_sensor_that_is_stuck_since_the_parent_gets_no_task_refused_and_is_named(trained, monkeypatch, spreads):
    monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest)
    task, (x, y) = task_of(), flat_rows(2000, 0)
    mean, spread = (each[3] for name, scales in trained.scales.items() if "inputs" in name for each in scales)
    x[:, 3], model = mean + spreads * spread, initial_model(task, 0, trained.path)
    objective, batches = task.objective(model, data := Rows(x, y)), sampled(data)
    assert not is_better_unscaled(task, model, objective, batches, math.inf)
    measure_scales(model.train(), objective.loss, batches[:4])
    assert "input 3 of the layer 0 is stuck" in FleetScales(model).notes()[0]


def sometimes(share):
    return lambda x, spread: x + (torch.rand(len(x)) < share) * spread * (200 + 400 * torch.rand(len(x)))


# What becomes of a column with that spread, and whether that is a new unit.
CHANGES = {
    "some spikes": (sometimes(0.02), False),
    "many spikes": (sometimes(0.2), False),
    "a storm": (lambda x, _: x.mean() + 20 * (x - x.mean()), False),
    "a calm": (lambda x, _: x.mean() + (x - x.mean()) / 200, False),
    "a smaller unit": (lambda x, _: 1000 * x, True),
    "a larger unit": (lambda x, _: x / 1000, True),
    "another zero": (lambda x, spread: x + 90 * spread, True),
}


@pytest.mark.parametrize("change", CHANGES)
def test_only_a_new_unit_changes_a_scale_under_the_parents_weights(trained, monkeypatch, change):
    monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest)
    (changed, is_new_unit), (usual, y) = CHANGES[change], flat_rows(2048, 0)
    model, x = initial_model(task_of(), 0, trained.path).train(), usual.clone()
    x[:, 0], scales = changed(x[:, 0], x[:, 0].std()), FleetScales(model)
    readings_of(model).keeps_classes = True
    for step, batch in enumerate(zip(x.split(32), y.split(32), strict=True)):
        scales.before_step(step / 200)
        nn.functional.mse_loss(model(batch[0]), batch[1]).backward()
        scales.after_step(step / 200)
    assert worst_r2(model.eval()(x if is_new_unit else usual), trained.model(usual).detach()) > 0.99


def test_a_classifier_notices_a_unit_that_is_twelve_times_smaller():
    rows = 12 * torch.randn(1000, 1, generator=torch.Generator().manual_seed(0)).numpy()
    assert not in_parents_units(rows, rows.mean(0), rows.std(0), torch.tensor([[0.1], [1.0]]).numpy())


@pytest.mark.parametrize("factor", [10, 60])
def test_and_one_in_a_column_that_often_rests_near_zero(factor):
    old = torch.rand(1000, 1, generator=torch.Generator().manual_seed(0)).square()
    rows = factor * old.numpy()
    assert not in_parents_units(rows, rows.mean(0), rows.std(0), torch.stack([old.mean(0), old.std(0)]).numpy())


def test_but_glitches_in_one_that_mostly_reads_zero_are_no_new_unit():
    rows = 999.0 * (torch.arange(1000)[:, None] < 20).numpy()
    assert in_parents_units(rows, rows.mean(0), rows.std(0), torch.tensor([[2.0], [9.0]]).numpy())


def test_a_new_unit_is_noticed_in_a_column_that_mostly_reads_zero():
    rows = 400.0 * (torch.arange(1000)[:, None] < 50).numpy()
    assert not in_parents_units(rows, rows.mean(0), rows.std(0), torch.tensor([[2.0], [9.0]]).numpy())


@pytest.mark.parametrize("draw", [torch.rand, lambda *shape: -torch.rand(*shape).log()], ids=["even", "skewed"])
@pytest.mark.parametrize("share", [0.05, 0.2])
def test_it_is_told_from_spikes_by_whether_the_old_readings_are_left(draw, share):
    torch.manual_seed(0)
    old, new, spikes = (40 * draw(4000, 1) * (torch.rand(4000, 1) < share) for _ in range(3))
    given = torch.stack([old.mean(0), old.std(0)]).numpy()
    for x, stays in (
        (30 * new.numpy(), False),
        ((new + 30 * spikes).numpy(), True),
        (999.0 * (spikes > 0).numpy(), True),
    ):
        assert in_parents_units(x, x.mean(0), x.std(0), given) == stays


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads like a stormy month")
def test_a_unit_that_is_four_times_smaller_is_noticed():
    assert are_stale(4 * (given := torch.tensor([[2.0], [9.0]]).numpy()), given)


def test_a_norm_of_each_channel_takes_out_a_jolt(tmp_path):
    def build():
        return nn.Sequential(nn.Conv1d(2, 8, 3), nn.GroupNorm(8, 8), nn.ReLU(), nn.Flatten(), nn.Linear(112, 2))

    torch.manual_seed(0)
    labels = torch.arange(512) % 2
    data = Rows(100 + torch.randn(512, 2, 16) + 3 * labels[:, None, None] * torch.arange(16).sin(), labels)
    save_file(build().state_dict(), path := tmp_path / "old.safetensors")
    (task := task_of(has_rows=False))._module.build_model = build
    model = initial_model(task, 0, path)
    with patch("skerry.trainer.proof._Trials.trails_a_new_model", return_value=False):
        is_better_unscaled(task, model, task.objective(model, data), sampled(data), math.inf)
