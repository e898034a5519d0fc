"""A model that has changed since its parent gives the parent's outputs, is refused by name, or is not compared."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.formats.lineage import Form
from skerry.formats.manifest import Manifest
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.conversion import convert, scalers_of
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import (
    _described,
    initial_model,
    initial_state,
    layout_of,
    load_state,
    restore,
    state_of,
    unconverted_model,
)
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.tracing.probe import difference
from skerry.tensors.files import write_state
from skerry.tensors.scales import fold

MEANS = {"Wind": 9, "Power": 1500, "Rpm": 300, "Air": -40, "Pitch": 70, "Oil": 55, "Bearing": 80}
OLD, LAST, MIDDLE = ["Wind", "Power", "Rpm"], ["Wind", "Power", "Rpm", "Air"], ["Wind", "Air", "Power", "Rpm"]
SITE = SiteInfo(0, 1, "site-0", "", 0)


def flat(features, window=4, outputs=1, width=16, middle=nn.ReLU):
    return nn.Sequential(nn.Flatten(), nn.Linear(window * features, width), middle(), nn.Linear(width, outputs))


class Net(nn.Module):
    def __init__(self, compute, *layers):
        super().__init__()
        self.compute, self.layers = compute, nn.ModuleList(layers)

    def forward(self, rows):
        return self.compute(rows, *self.layers)


def recurrent(features, width=8):
    return Net(lambda x, a, b: b(a(x)[0][:, -1]), nn.LSTM(features, width, batch_first=True), nn.Linear(width, 1))


MODELS = {
    "flattened": flat,
    "transposed": lambda n: Net(lambda x, a: a(x.mT), flat(n)),
    "pooled": lambda n: Net(lambda x, a: a(torch.cat([x.mean(1), x.amax(1)], 1)), flat(n, 2)),
    "normalised": lambda n: nn.Sequential(nn.Flatten(), nn.BatchNorm1d(4 * n), *flat(n)[1:]),
    "convolved": lambda n: Net(lambda x, a, b: b(a(x.mT).relu().flatten(1)), nn.Conv1d(n, 8, 3), nn.Linear(16, 1)),
    "recurrent": recurrent,
    "wrapped": lambda n: skerry.Standardized(flat(n), n, 1),
}


@pytest.fixture
def months(tmp_path):
    values = np.array([*MEANS.values()]) + np.random.default_rng(0).normal(size=(600, len(MEANS)))
    np.savetxt(file := tmp_path / "rows.csv", values, "%.3f", ",", header=",".join(MEANS), comments="")

    def task(build, features=OLD, targets=("Oil",), window=4, change=None, source=file):
        def site_data(site):
            return skerry.read_rows(source, targets, features=features, window=window, regression=True, cache=tmp_path)

        if change:  # the task hands over tensors that it has made itself
            x, y = site_data(SITE).take(torch.arange(500))
            site_data = lambda site: (change(x), y)  # noqa: E731
        return Task("task.py", SimpleNamespace(__file__="task.py", build_model=build, site_data=site_data), False)

    def run(march, april, *, has_facts=True):
        model = initial_model(march, 0)
        layout = _described(march, model, None)[0]
        state, scales = fold(layout, state_of(model))
        blank = dict.fromkeys(["parent", "bits"]) | dict.fromkeys(["plan", "initial_digest", "model_digest"], "")
        form = layout.form if has_facts else Form()
        manifest = Manifest(run="march", contributors=(), excluded=(), scales=scales, form=form, **blank)
        write_state(path := tmp_path / "march.safetensors", layout, state, manifest)
        restore(model)
        planned, child = layout_of(initial_model(april, 1, path)), unconverted_model(april, 1)
        state = initial_state(child, planned, path)  # as a site builds it from the plan
        load_state(convert(child, planned), state)
        assert difference(child, None, planned.probe) is None
        return SimpleNamespace(inherited=layout_of(child).inherited, parent=model.eval(), child=child.eval())

    def is_alike(march, april, read=None, **options):
        found, rows = run(march, april, **options), [each.site_data(SITE) for each in (march, read or april)]
        old, new = (each.take(torch.arange(len(each) - 9, len(each)))[0] for each in rows)
        wanted = found.parent(old)
        assert not found.inherited.unlike
        return torch.allclose(
            found.child(new)[:, : wanted.shape[1]], wanted, atol=0.02 * float(wanted.detach().std(0).min())
        )

    return SimpleNamespace(task=task, run=run, is_alike=is_alike)


@pytest.mark.parametrize("features", [LAST, MIDDLE])
@pytest.mark.parametrize("kind", MODELS)
def test_a_new_sensor_leaves_the_parents_outputs_as_they_were(months, kind, features):
    assert months.is_alike(months.task(lambda: MODELS[kind](3)), months.task(lambda: MODELS[kind](4), features))


@pytest.mark.parametrize("features", [LAST, MIDDLE])
def test_a_new_sensor_takes_its_stated_range(months, features):
    def task(names):
        ranges = [(MEANS[name] - 2, MEANS[name] + 2) for name in names]
        return months.task(lambda: skerry.Standardized(flat(len(names)), ranges, [(53, 57)]), names)

    april = task(features)
    assert months.is_alike(task(OLD), april)
    child, rows = months.run(task(OLD), april).child, april.site_data(SITE).take(torch.arange(500))[0]
    assert child.inputs(rows).std((0, 1)).tolist() == pytest.approx([1] * 4, abs=0.1)
    assert child.inputs(rows).mean((0, 1)).abs().max() < 0.2 and scalers_of(child)[0].values[0].tolist() == [
        MEANS[x] for x in features
    ]


@pytest.mark.parametrize("kind", MODELS)
def test_a_new_sensor_is_refused_if_the_parent_has_no_record_of_its_own(months, kind):
    march, april = months.task(lambda: MODELS[kind](3)), months.task(lambda: MODELS[kind](4), LAST)
    with pytest.raises(BadInput, match=r"only names can show.*widened yourself"):
        months.run(march, april, has_facts=False)


def test_names_place_a_new_sensor_and_a_longer_window_where_no_rows_can_be_read(months):
    march, april = months.task(lambda: flat(3)), {"build": lambda: flat(4, 6), "features": MIDDLE, "window": 6}
    assert months.is_alike(march, months.task(**april, source="elsewhere"), read=months.task(**april))


@pytest.mark.parametrize("kind", [*MODELS, "a target"])
def test_a_new_sensor_trains_with_the_printed_line_where_no_rows_can_be_read(months, kind):
    if kind in MODELS:
        march, grown, columns = months.task(lambda: MODELS[kind](3)), lambda: MODELS[kind](4), {"features": MIDDLE}
    else:
        march, grown, columns = (
            months.task(lambda: flat(3)),
            lambda: flat(3, outputs=2),
            {"targets": ("Oil", "Bearing")},
        )
    readable = months.task(grown, **columns)
    batches = sampled(rows := readable.site_data(SITE))
    objective = readable.objective(readable.build_model(), rows)
    child = months.run(march, months.task(grown, **columns, source="elsewhere")).child
    if refusal := site_refusal(child, objective, batches, "north"):
        line = str(refusal).partition("End build_model with: return ")[2]
        april = months.task(lambda: eval(line, {"skerry": skerry, "model": grown()}), **columns, source="elsewhere")
        assert months.is_alike(march, april, read=readable)
        child = months.run(march, april).child
    assert not site_refusal(child, objective, batches, "north")
    assert refusal or kind == "normalised"


@pytest.mark.parametrize("features", [LAST, MIDDLE])
def test_so_is_one_in_rows_that_have_no_names(months, features):
    """Nothing tells these two apart."""
    march, april = (months.task(lambda x=x: flat(len(x)), x, change=torch.clone) for x in (OLD, features))
    with pytest.raises(BadInput, match="only names can show"):
        months.run(march, april)


UNSEEN = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it reads like a month of other weather")


@pytest.mark.parametrize("factor", [3.6, pytest.param(1.944, marks=UNSEEN)], ids=["km an hour", "knots"])
def test_a_sensor_whose_unit_has_changed_is_refused(months, factor):
    march = months.task(lambda: flat(3), change=torch.clone)
    with pytest.raises(BadInput, match="the parent would misread it"):
        months.run(march, months.task(lambda: flat(3), change=lambda x: x * torch.tensor([factor, 1, 1])))


def test_hidden_units_may_be_added_although_the_rows_have_no_names(months):
    assert months.is_alike(*(months.task(lambda n=n: flat(3, width=n), change=torch.clone) for n in (16, 24)))


def test_new_targets_and_hidden_units_leave_the_old_targets_alone(months):
    march, april = months.task(lambda: flat(3)), months.task(lambda: flat(3, 4, 2, 24), targets=["Oil", "Bearing"])
    assert months.is_alike(march, april) and months.run(march, april).inherited.outputs == (1, 2)


def test_a_random_mask_does_not_make_an_unchanged_model_another(months):
    def masked():
        (holder := nn.Module()).register_buffer("mask", torch.rand(4, 3) < 0.7)
        return Net(lambda x, a, b: b(x * a.mask), holder, flat(3))

    assert months.is_alike(months.task(masked), months.task(masked))


def two_towers(width):
    towers = flat(3, outputs=width), flat(3, outputs=4)
    return Net(lambda x, a, b, c: c(torch.cat([a(x), b(x)], 1)), *towers, nn.Linear(width + 4, 1))


REFUSED = {
    "stacked gates": ({"build": lambda: recurrent(3)}, {"build": lambda: recurrent(3, 12)}, "cannot be placed"),
    "a wider norm": (
        *({"build": lambda n=n: flat(3, width=n, middle=lambda: nn.LayerNorm(n))} for n in (16, 24)),
        "cannot be placed",
    ),
    "a wider first tower": ({"build": lambda: two_towers(4)}, {"build": lambda: two_towers(6)}, "cannot be placed"),
    "windows that the task flattens": (
        *({"build": lambda x=x: flat(len(x)), "features": x, "change": nn.Flatten()} for x in (OLD, LAST)),
        "only names can show",
    ),
}


@pytest.mark.parametrize("has_facts", [True, False])
@pytest.mark.parametrize("change", REFUSED)
def test_a_model_that_would_scramble_its_parent_is_refused(months, change, has_facts):
    march, april, words = REFUSED[change]
    with pytest.raises(BadInput, match=words):
        months.run(months.task(**march), months.task(**april), has_facts=has_facts)


@pytest.mark.parametrize(
    ("april", "words"),
    [
        ({"build": lambda: flat(3), "features": OLD[::-1]}, '"Wind" is feature 1 of march, and feature 3'),
        ({"build": lambda: flat(3, 4, 2), "targets": ["Bearing", "Oil"]}, '"Oil" is output 1 of march, and output 2'),
    ],
)
def test_a_name_that_has_moved_is_refused(months, april, words):
    with pytest.raises(BadInput, match=words):
        months.run(months.task(lambda: flat(3)), months.task(**april))


@pytest.mark.parametrize(
    ("april", "words"),
    [
        ({"build": lambda: flat(3, middle=nn.Tanh)}, "does not give the parent's outputs"),
        ({"build": lambda: nn.Sequential(*flat(3), nn.Linear(1, 1))}, "4.weight starts anew"),
        ({"build": lambda: flat(3), "features": ["Wind", "Power", "Pitch"]}, 'feature "Rpm" is gone'),
        ({"build": lambda: flat(3), "targets": ["Bearing"]}, 'output "Oil" is gone'),
        ({"build": lambda: flat(4, 3), "features": LAST, "window": 3}, "grown by the new features"),
    ],
)
def test_a_model_that_is_not_its_parent_is_not_taken_for_it(months, april, words):
    assert words in months.run(months.task(lambda: flat(3)), months.task(**april)).inherited.unlike


def test_a_new_class_wins_no_row_from_the_old_ones_and_sites_build_the_planned_model(tmp_path):
    torch.manual_seed(0)
    rows, path = (3 * torch.randn(500, 12), torch.arange(500) % 3), tmp_path / "march.safetensors"
    save_file((parent := flat(3, outputs=2)).state_dict(), path)
    hooks = SimpleNamespace(__file__="task.py", build_model=lambda: flat(3, outputs=3), site_data=lambda site: rows)
    child = initial_model(Task("task.py", hooks, False), 1, path)
    assert child(rows[0]).argmax(1).equal(parent(rows[0]).argmax(1))
    assert difference(child, None, layout_of(child).probe) is None
