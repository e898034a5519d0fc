"""`init_from` goes on from what its file computes, also once that was saved again or the model has grown."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import asdict
from safetensors.torch import save_file
from torch import nn

from skerry.data.batches import Rows
from skerry.errors import BadInput
from skerry.formats.lineage import Form, Names
from skerry.formats.manifest import Manifest
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.conversion import is_scaled
from skerry.tasks.lineage import parent
from skerry.tasks.loading import Task
from skerry.tasks.model import _described, initial_model, layout_of, parent_of, restore, state_of
from skerry.tasks.ranges.measuring import sampled
from skerry.tensors.scales import fold
from tests.tasks.test_ranges import manifest_with
from tests.tasks.test_scaling import planned, rows, train, worst_r2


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
    model, path = (
        train(planned(net, flat_rows), data=flat_rows),
        tmp_path_factory.mktemp("parent") / "start.safetensors",
    )
    scales = fold(layout_of(model), state_of(model))[1]
    restore(model)
    save_file(model.state_dict(), path)
    manifest = manifest_with(scales)
    return SimpleNamespace(model=model, path=path, scales=scales, manifest=manifest)


@pytest.mark.parametrize(
    ("has_manifest", "sensors", "targets"), [(True, 4, 2), (True, 5, 2), (True, 5, 3), (False, 4, 2)]
)
def test_a_child_starts_as_its_parent_and_learns_what_is_new(trained, monkeypatch, has_manifest, sensors, targets):
    if has_manifest:  # and then only new columns need rows
        named = asdict(trained.manifest) | {"form": Form(Names(tuple("abcd")))}
        monkeypatch.setattr(parent, "read_manifest", lambda _: Manifest(**named))
    (task := task_of(sensors, targets, has_rows=not has_manifest or sensors > 4)).names = [Names((*"abcde"[:sensors],))]
    model = initial_model(task, 0, trained.path)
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
    assert "skerry cannot scale the layer 0" in str(
        site_refusal(model, task.objective(model, data), sampled(data), "a")
    )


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
    assert bool(site_refusal(model, task.objective(model, data), sampled(data), "a")) == (mean > 6)


@pytest.mark.parametrize("has_manifest", [True, False])
def test_a_layer_that_was_frozen_for_a_month_still_reads_as_it_did(trained, monkeypatch, has_manifest):
    monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest if has_manifest else None)
    (frozen := task_of())._module.build_model = lambda: nn.Sequential(net()[0].requires_grad_(False), *net()[1:])
    layout = _described(frozen, initial_model(frozen, 0, trained.path), trained.path)[0]
    june = asdict(trained.manifest) | {"form": layout.form, "scales": {x.name: x.given for x in layout.scalings}}
    monkeypatch.setattr(parent, "read_manifest", lambda _: Manifest(**june))
    model, data = initial_model(task_of(has_rows=not has_manifest), 0, trained.path), Rows(*flat_rows(2000, 0))
    assert is_scaled(model) and worst_r2(model(data.features), trained.model(data.features).detach()) > 0.99


def test_what_starts_anew_is_named_and_another_models_file_is_refused(trained):
    assert parent_of(net(), trained.path).changes == ""
    changes = parent_of(net(targets=3), trained.path).changes
    assert "the end of 2.weight ([3, 32]; the file has [2, 32])" in changes and "0.weight" not in changes
    with pytest.raises(BadInput, match="does not fit the model"):
        parent_of(nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 2)), trained.path)


# What becomes of a column with that spread, and what `plan` says to it.
CHANGES = {
    "a storm": (lambda x, _: x.mean() + 10 * (x - x.mean()), None),
    "a calm": (lambda x, _: x.mean() + (x - x.mean()) / 200, None),
    "spikes": (lambda x, spread: x + (torch.arange(len(x)) % 50 == 0) * 400 * spread, r"skerry.clamped\(model"),
    "a smaller unit": (lambda x, _: 1000 * x, "the parent would misread it"),
    "a unit that is four times smaller": (lambda x, _: 4 * x, "the parent would misread it"),
    "a larger unit": (lambda x, _: x / 1000, "the parent would misread it"),
    "another zero": (lambda x, spread: x + 90 * spread, "the parent would misread it"),
    "a stuck sensor": (lambda x, spread: 0 * x + x.mean() + 20 * spread, "If the sensor is dead"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_parents_scales_never_change_and_readings_that_it_would_misread_are_refused(trained, monkeypatch, change):
    monkeypatch.setattr(parent, "read_manifest", lambda _: trained.manifest)
    (changed, refusal), (usual, y), task = CHANGES[change], flat_rows(2048, 0), task_of()
    (x := usual.clone())[:, 0] = changed(usual[:, 0], usual[:, 0].std())
    task._module.site_data = lambda site: (x, y)
    with pytest.raises(BadInput, match=refusal) if refusal else nullcontext():
        model = initial_model(task, 0, trained.path)
        assert fold(layout_of(model), state_of(model))[1] == trained.scales
