"""Raw readings get the plan's scales where those suit the model. Otherwise the line that `plan` prints mends it."""

from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from safetensors.torch import save_file
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.learning.recipe import Recipe
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.conversion import scalers_of
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import initial_model, layout_of, restore, state_of
from skerry.tasks.ranges.advice import line_for, pooled, ranges_in
from skerry.tasks.ranges.measuring import sampled
from skerry.tensors.scales import fold
from tests.tasks.test_tracing import Net

L = nn.Linear
MEAN, SPREAD = torch.tensor([8.0, 1400, 690]), torch.tensor([3.0, 200, 6])
RANGES = [(3, 13), (1100, 1700), (680, 700)]
SITES = [SiteInfo(index, 8, f"site-{index}", "", 0) for index in range(8)]
QUANTITIES, OTHER = (skerry.Contract(each) for each in (skerry.Quantities(), skerry.Other()))


def rows(seed):
    """Six readings of three signals, and the two that follow."""
    phases = 6.3 * torch.rand(2000, 1, 3, generator=torch.Generator().manual_seed(seed))
    readings = MEAN + SPREAD * 1.4 * (0.3 * torch.arange(8.0)[:, None] + phases).sin()
    return readings[:, :6].clone(), readings[:, 6:].clone()


def mlp(*first):
    return nn.Sequential(*first, nn.Flatten(), L(18, 32), nn.ReLU(), L(32, 6), nn.Unflatten(1, (2, 3)))


def task_of(**hooks):
    hooks = {"site_data": lambda site: rows(site.index), "build_model": mlp} | hooks
    hooks = {"CONTRACT": QUANTITIES if "loss" in hooks else skerry.Contract()} | hooks
    return Task("task.py", SimpleNamespace(__file__="task.py", **hooks), False)


def planned(parent=None, **hooks):
    model = initial_model(task := task_of(**hooks), 0, parent, SITES[0], others=SITES[1:])
    check_fit(task, model, task.site_data(SITES[0]), "a")
    return task, model


def mended(**hooks):
    """The hooks with the line that the refusal prints."""
    with pytest.raises(BadInput, match="End build_model with: return ") as refusal:
        planned(**hooks)
    line, build = str(refusal.value).rpartition("return ")[2], hooks.get("build_model", mlp)
    return hooks | {"build_model": lambda: eval(line, {"skerry": skerry, "model": build()})}


def shipped(task, model, form=lambda *parts: parts, data=rows):
    """In the user's own class, after 400 steps."""
    recipe, (x, y) = Recipe(model.train(), None, task.build_optimizer, task.meaning.loss), data(0)
    for step, chosen in enumerate(torch.randint(len(x), (400, 32), generator=torch.Generator().manual_seed(0))):
        recipe.step([part[chosen] for part in form(x, y)], step / 400)
    restore(model)
    (plain := task.build_model().eval()).load_state_dict(model.state_dict())
    return plain


def worst_r2(model):
    x, y = rows(99)
    return float(1 - ((model(x).detach() - y).square().mean(0) / y.var(0)).max())


def fed_back(m, x):
    first = m.out(state := m.cell(x[:, -1], m.start(x.flatten(1))))
    return torch.stack([first, m.out(m.cell(first, state))], 1)


def under_autocast(m, x):
    with torch.autocast("cpu", torch.bfloat16):
        return m.rest(x).float()


def by_sgd(parameters):
    return torch.optim.SGD(parameters, 0.02, momentum=0.9)


def of_errors(loss):
    return lambda model, batch: loss(model(batch[0]), batch[1])


ACCEPTED = {
    "perceptron": {},
    "a change since the last reading": {"build_model": lambda: Net(lambda m, x: x[:, -1:] + m.a(x), a=mlp())},
    "a feature that the model computes": {"build_model": lambda: Net(lambda m, x: m.a(x**3), a=mlp())},
    "a model that scales for itself": {
        "build_model": lambda: Net(lambda m, x: m.a((x - MEAN) / SPREAD) * SPREAD + MEAN, a=mlp()),
        "loss": of_errors(lambda out, y: ((out - y) / SPREAD).square().mean()),
    },
    "the default loss, by SGD": {"build_optimizer": by_sgd},
    "a loss that allows for the units, by SGD": {
        "loss": of_errors(lambda out, y: ((out - y) / SPREAD).square().mean()),
        "build_optimizer": by_sgd,
    },
}
REFUSED = {
    "summed heads": {"build_model": lambda: Net(lambda m, x: m.a(x) + m.b(x), a=mlp(), b=mlp())},
    "fed back": {"build_model": lambda: Net(fed_back, start=L(18, 16), cell=nn.RNNCell(3, 16), out=L(16, 3))},
    "input dropout": {"build_model": lambda: mlp(nn.Dropout(0.05))},
    "a norm across the signals": {"build_model": lambda: mlp(nn.LayerNorm([6, 3]))},
    "one network for all signals": {"build_model": lambda: Net(lambda m, x: m.a(x.mT).mT, a=L(6, 2))},
    "autocast": {"build_model": lambda: Net(under_autocast, rest=mlp())},  # 690 ± 6 V has steps of 4 in bfloat16
}


@pytest.mark.parametrize("name", ACCEPTED)
def test_a_model_whose_layers_can_take_the_scales_needs_no_ranges(name):
    assert worst_r2(shipped(*planned(**ACCEPTED[name]))) > 0.97


@pytest.mark.parametrize("name", REFUSED)
def test_any_other_is_refused_and_trains_with_the_printed_line(name):
    assert worst_r2(shipped(*planned(**mended(**REFUSED[name])))) > 0.95


@pytest.mark.parametrize("loss", [F.mse_loss, F.l1_loss, lambda out, y: F.mse_loss(out, y).sqrt()])
@pytest.mark.parametrize("build", [mlp, lambda: skerry.Standardized(mlp(), RANGES, RANGES)], ids=["plain", "wrapped"])
def test_a_loss_that_sees_only_the_largest_unit_is_refused_and_trains_with_the_printed_spreads(loss, build):
    hooks = {"build_model": build, "build_optimizer": by_sgd}
    with pytest.raises(BadInput, match="unlike units") as refusal:
        planned(**hooks, loss=of_errors(loss) if loss is F.mse_loss or "lambda" in str(loss) else loss)
    spreads = eval(str(refusal.value).rpartition(" by ")[2])
    assert worst_r2(shipped(*planned(**hooks, loss=of_errors(lambda out, y: loss(out / spreads, y / spreads))))) > 0.95


def test_a_variational_model_trains_in_the_wrapper():
    def variational(m, x):
        return m.decode(m.encode(x.flatten(1))[:, :8]).view(-1, 2, 3)

    def loss(model, batch):
        mean, log_variance = model.model.encode(model.inputs(batch[0]).flatten(1)).chunk(2, 1)
        rebuilt = model.model.decode(mean + torch.randn_like(mean) * (log_variance / 2).exp()).view(-1, 2, 3)
        errors = (model.targets(rebuilt) - batch[1]) / SPREAD
        return errors.square().mean() + 1e-3 * (mean.square() + log_variance.exp() - log_variance).mean()

    def build_model():
        return skerry.Standardized(Net(variational, encode=L(18, 16), decode=L(8, 6)), RANGES, RANGES)

    assert worst_r2(shipped(*planned(build_model=build_model, loss=loss, CONTRACT=OTHER))) > 0.95


@pytest.mark.parametrize("ranges", [3, RANGES], ids=["counts", "ranges"])
@pytest.mark.parametrize(
    "hooks",
    [{}, {"loss": of_errors(lambda out, y: F.mse_loss(out / SPREAD, y / SPREAD))}],
    ids=["default loss", "own loss"],
)
def test_a_bfloat16_model_can_be_standardized(ranges, hooks):
    built = planned(build_model=lambda: skerry.Standardized(mlp().bfloat16(), ranges, ranges), **hooks)
    assert worst_r2(shipped(*built)) > 0.95


def test_stated_ranges_need_no_rows_and_the_shipped_model_clamps():
    def unreadable(site):
        raise FileNotFoundError

    task = task_of(build_model=lambda: skerry.Standardized(mlp(), RANGES, RANGES), site_data=unreadable)
    model = initial_model(task, 0)
    assert scalers_of(model)[0].values.tolist() == [pytest.approx([8, 1400, 690]), pytest.approx([2.5, 150, 5])]
    final, (x, _) = shipped(task, model), rows(1)
    assert worst_r2(final) > 0.97
    assert final(x.index_fill(2, torch.tensor(0), 1e9)).equal(final(x.index_fill(2, torch.tensor(0), 15.5)))
    for other in torch.jit.trace(final, x), torch.export.export(final, (x,)).module():
        assert other(1e3 * x).equal(final(1e3 * x))


@pytest.mark.parametrize(
    ("mean", "spread", "is_refused"),
    [(8, 3, True), (0, 0.002, True), (1, 0.01, True), (0.5, 0.3, False), ([0, 0, 2], [1, 1, 0.01], False)],
    ids=str,
)
def test_a_site_refuses_mildly_raw_readings_if_plan_has_seen_none(mean, spread, is_refused):
    task = task_of(
        build_model=lambda: nn.Sequential(L(3, 8), L(8, 1)), site_data=lambda _: Path("no such file").read_text()
    )
    model, z = initial_model(task, 0), torch.randn(8, 32, 3, generator=torch.Generator().manual_seed(0))
    batches = list(zip(torch.tensor(mean) + torch.tensor(spread) * z, z[..., :1], strict=True))
    assert (
        "made without any rows" in str(site_refusal(model, task.objective_for(batches[0]), batches, "a"))
    ) == is_refused


@pytest.mark.parametrize("before", [3, RANGES], ids=["counts", "ranges"])
def test_wider_ranges_keep_what_last_months_file_computes(tmp_path, before):
    may = shipped(*planned(build_model=lambda: skerry.Standardized(mlp(), before, before)))
    save_file(may.state_dict(), path := tmp_path / "may.safetensors")
    wider, (x, _) = [(0, 25), (0, 2200), (600, 800)], rows(1)
    _, june = planned(path, build_model=lambda: skerry.Standardized(mlp(), wider, wider))
    torch.testing.assert_close(june(x), may(x), rtol=1e-4, atol=1e-2)


def manifest_with(scales):
    blank = dict.fromkeys(["parent", "bits"]) | dict.fromkeys(["plan", "initial_digest", "model_digest"], "")
    return Manifest(run="may", contributors=(), excluded=(), scales=scales, **blank)


def test_a_sensor_that_read_nothing_last_month_gets_its_scale_when_it_comes_alive(tmp_path, monkeypatch):
    _, may = planned(site_data=lambda site: (rows(0)[0] * torch.tensor([1, 1, 0]), rows(0)[1]))
    state, scales = fold(layout_of(may), state_of(may))
    save_file({name: torch.from_numpy(values) for name, values in state.items()}, path := tmp_path / "may.safetensors")
    monkeypatch.setattr("skerry.tasks.lineage.parent.read_manifest", lambda _: manifest_with(scales))
    task, june = planned(path)
    assert "new scale" in layout_of(june).inheritance.unlike and worst_r2(shipped(task, june)) > 0.97


def spiked(seed):
    x, y = rows(seed)
    x[::50, :, 0] = torch.linspace(5e4, 1e6, 40)[:, None]
    return x, y


def test_far_values_are_refused_and_cost_the_other_rows_nothing_with_the_printed_line():
    hooks = {"site_data": lambda site: spiked(site.index)}
    with pytest.raises(BadInput, match=r"feature 0 has far values.*If they are real, widen the range to \("):
        planned(**hooks)
    assert worst_r2(shipped(*planned(**mended(**hooks)), data=spiked)) > 0.97


@pytest.mark.xfail(strict=True, reason="the printed ranges clamp both")
def test_two_faults_that_differ_only_in_far_values_are_told_apart_with_the_printed_line():
    def faults(seed):
        x, y = rows(seed)[0][:, 0], (torch.arange(2000) % 100 + 1) * (torch.arange(2000) % 100 < 2)
        x[:, 0] += torch.tensor([0, 400, 1200])[y]
        return x, y

    hooks = {"site_data": lambda site: faults(site.index)}
    hooks = mended(**hooks, build_model=lambda: nn.Sequential(L(3, 32), nn.ReLU(), L(32, 3)))
    x, y = faults(99)
    is_right = shipped(*planned(**hooks), data=faults)(x).argmax(1) == y
    assert min(is_right[y == fault].float().mean() for fault in range(3)) > 0.9


def test_a_plain_parent_that_meets_far_values_goes_on_with_the_printed_line(tmp_path):
    save_file((may := shipped(*planned())).state_dict(), path := tmp_path / "may.safetensors")
    task, june = planned(**mended(parent=path, site_data=lambda site: spiked(site.index)))
    torch.testing.assert_close(june(rows(1)[0]), may(rows(1)[0]), rtol=1e-4, atol=1e-2)
    final = shipped(task, june, data=spiked)
    assert worst_r2(final) > 0.97 and final(spiked(1)[0]).abs().max() < 5000
    assert final.state_dict().keys() == may.state_dict().keys()


@pytest.mark.parametrize("build", [mlp, lambda: skerry.Standardized(mlp(), 3, 3)], ids=["plain", "counts"])
def test_a_sensor_that_is_dead_at_all_sites_since_last_month_trains_with_the_printed_line(tmp_path, monkeypatch, build):
    def dead(seed):
        return rows(seed)[0] * torch.tensor([1, 1, 0]), rows(seed)[1]

    task, may = planned(build_model=build)
    scales = fold(layout_of(may), state_of(may))[1]
    save_file((may := shipped(task, may)).state_dict(), path := tmp_path / "may.safetensors")
    monkeypatch.setattr("skerry.tasks.lineage.parent.read_manifest", lambda _: manifest_with(scales))
    task, june = planned(**mended(parent=path, build_model=build, site_data=lambda site: dead(site.index)))
    assert not site_refusal(june, task.meaning, sampled(task.site_data(SITES[1])), "a")
    torch.testing.assert_close(june(rows(1)[0]), may(rows(1)[0]), rtol=1e-4, atol=1e-2)
    x, y = dead(99)
    assert ((shipped(task, june, data=dead)(x) - y).square().mean(0) / y.var(0))[:, :2].max() < 0.03


@pytest.mark.parametrize("ranges", [[], [(1, 1)], [(5, 0)], (0, 25), [(0, float("inf"))], "wind"], ids=str)
def test_ranges_that_are_none_are_refused(ranges):
    with pytest.raises(ValueError, match="with low under high"):
        skerry.Standardized(mlp(), ranges)


def test_the_line_names_the_axis_of_the_signals():
    def build_model():
        return nn.Sequential(nn.Dropout(0.05), nn.Conv1d(3, 16, 6), nn.Flatten(), L(16, 3))

    hooks = mended(build_model=build_model, site_data=lambda site: (rows(0)[0].mT, rows(0)[1][:, 0]))
    assert planned(**hooks)[1].clamp.axis == -2


def in_units(features, targets):
    def site_data(site):
        x, y = rows(site.index)
        return (x * torch.tensor([1, features, 1]), y * targets) if site.index == 0 else (x, y)

    return site_data


@pytest.mark.parametrize("ranges", [None, RANGES], ids=["measured", "stated"])
@pytest.mark.parametrize(
    ("units", "named"),
    [
        ((1000, 1), "most of feature 1 is out of range"),
        ((0.001, 1), "feature 1 is"),
        ((1, 1000), "most of target 0 is out of range"),
        ((1, 0.001), "target [012] is"),
    ],
    ids=str,
)
def test_a_site_in_another_unit_sets_no_scale_and_is_refused_alone(ranges, units, named):
    wrapped = {"build_model": lambda: skerry.Standardized(mlp(), ranges, ranges)} if ranges else {}
    task, model = planned(site_data=in_units(*units), **wrapped)
    refusals = [site_refusal(model, task.meaning, sampled(task.site_data(site)), site.name) for site in SITES]
    assert [index for index, refusal in enumerate(refusals) if refusal] == [0]
    with pytest.raises(BadInput, match=named):
        raise refusals[0]
    assert "features=[" in refusals[0].args[0] and "features=[" not in refusals[0].args[1]
    assert worst_r2(shipped(task, model)) > 0.97


def test_the_sites_ranges_show_no_reading_and_pool_to_a_line_without_the_far_site():
    task = task_of(site_data=in_units(1000, 1), CONTRACT=QUANTITIES)
    found = [ranges_in(mlp(), task.meaning, sampled(task.site_data(site)), 16) for site in SITES]
    assert found[1].features.ranges == tuple(wide := [(1, 15), (900, 1900), (676, 704)])
    ranges, far = pooled(found)
    assert far == [0] and f"clamped(model, features={wide}, targets={[wide[0], (950, 1900), wide[2]]})" in line_for(
        ranges
    )


def test_ranges_that_miss_most_of_a_column_are_refused_where_the_rows_can_be_read():
    hooks = mended(build_model=lambda: skerry.Standardized(mlp(), [(3, 13), (0, 25), (680, 700)], RANGES))
    assert hooks["build_model"]().clamp.limits[:, 1].tolist() == [950, 1850]


def squares(model, x, y):
    return ((model(x) - y) / SPREAD).square().mean((1, 2))


WEIGHTS = torch.arange(2000.0) % 50 + 10
THIRDS = {
    "weights last": (lambda x, y: (x, y, WEIGHTS), lambda m, b: (squares(m, b[0], b[1]) * b[2]).mean() / 35),
    "a mask last": (lambda x, y: (x, y, WEIGHTS > 20), lambda m, b: squares(m, b[0], b[1])[b[2]].mean()),
    "a mask on both": (
        lambda x, y: (x, y, (WEIGHTS > 20).float().view(-1, 1, 1)),
        lambda m, b: F.mse_loss(m(b[0]) * b[2] / SPREAD, b[1] * b[2] / SPREAD),
    ),
    "targets last": (lambda x, y: (x, WEIGHTS, y), lambda m, b: (squares(m, b[0], b[2]) * b[1]).mean() / 35),
}


def with_a_third(name, **contract):
    form, loss = THIRDS[name]
    return planned(
        build_model=lambda: skerry.Standardized(mlp(), 3, 3),
        site_data=lambda site: torch.utils.data.TensorDataset(*form(*rows(0))),
        loss=loss,
        CONTRACT=skerry.Contract(skerry.Other(), **contract),
    )


@pytest.mark.parametrize("name", THIRDS)
def test_the_wrapper_measures_the_targets_wherever_they_stand(name):
    built = with_a_third(name, split=lambda batch: (batch[0], batch[2 if "targets" in name else 1]))
    assert worst_r2(shipped(*built, form=THIRDS[name][0])) > 0.95


def test_it_is_refused_until_the_contract_says_where_they_stand():
    with pytest.raises(BadInput, match=r"split=lambda batch: \(batch\[0\], batch\[1\]\)"):
        with_a_third("weights last")


@pytest.mark.parametrize("convert", [torch.log, lambda y: y / 1000, lambda y: (y - 1000) / 300])
@pytest.mark.parametrize("build", [mlp, lambda: skerry.Standardized(mlp(), RANGES)], ids=["plain", "wrapped"])
def test_quantities_whose_loss_converts_them_are_refused_until_the_split_does_too(convert, build):
    hooks = {"build_model": build, "loss": of_errors(lambda out, y: F.mse_loss(out, convert(y)))}
    hooks["site_data"] = lambda site: (rows(0)[0], 1000 + even_rows(300)(0)[1])
    with pytest.raises(BadInput, match=r"the loss converts its targets.*split=.*skerry.Other\(\)"):
        planned(**hooks)
    planned(**hooks, CONTRACT=skerry.Contract(skerry.Quantities(), split=lambda batch: (batch[0], convert(batch[1]))))


def even_rows(spread):
    def data(seed):
        x, y = rows(seed)
        return x, (y - MEAN) / SPREAD * spread

    return data


@pytest.mark.parametrize("spread", [1e-4, 50.0, 1e7])
@pytest.mark.parametrize(
    "loss",
    [
        lambda out, y: 0.7 * F.mse_loss(out, y).sqrt(),
        lambda out, y: (out - y).norm(dim=-1).mean(),
        lambda out, y: ((out - y) ** 2 * (y[:, :1, :1] < y[:, :1, :1].max())).mean(),
    ],
    ids=["a weighted root", "a norm", "a square by hand with a mask"],
)
def test_any_loss_of_quantities_trains_by_sgd_in_any_unit(loss, spread):
    data, (x, y) = even_rows(spread), even_rows(spread)(99)
    hooks = {"site_data": lambda site: data(site.index), "loss": of_errors(loss), "build_optimizer": by_sgd}
    assert (shipped(*planned(**hooks), data=data)(x) - y).square().mean() < 0.02 * y.var()


def fine_rows(features=0.0, targets=0.0):
    x = torch.randn(2000, 3, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
    return torch.as_tensor(features) + 10 * x, targets + 10 * (x[:, :1] + x[:, 1:2].abs())


def small():
    return nn.Sequential(L(3, 32), nn.ReLU(), L(32, 1))


@pytest.mark.parametrize("part", ["features", "targets"])
def test_float64_readings_that_vary_in_their_ninth_digit_are_refused_by_name(part):
    with pytest.raises(BadInput, match=f"{'feature 0' if part == 'features' else 'the target'} varies.*Subtract"):
        planned(build_model=lambda: small().double(), site_data=lambda _: fine_rows(**{part: 1e9}))


def test_such_readings_are_taken_if_the_model_subtracts_their_offset():
    subtracting = lambda: Net(lambda m, x: m.rest(x - 1e9), rest=small()).double()  # noqa: E731
    assert scalers_of(planned(build_model=subtracting, site_data=lambda _: fine_rows(1e9))[1])[0].values[1].max() < 11


def flat(signals, ranges):
    """The last readings of that many signals, and the first signal's next one."""
    return {
        "build_model": lambda: skerry.Standardized(
            nn.Sequential(L(signals, 8), nn.ReLU(), L(8, 1)), ranges, RANGES[:1]
        ),
        "site_data": lambda site: (rows(0)[0][:, -1, :signals], rows(0)[1][:, 0, :1]),
    }


def test_new_ranges_do_not_hide_readings_that_the_parent_would_misread(tmp_path):
    _, may = planned(**flat(2, RANGES[:2]))
    restore(may)
    save_file(may.state_dict(), path := tmp_path / "may.safetensors")
    in_watts = flat(2, [RANGES[0], (1.1e6, 1.7e6)])
    in_watts["site_data"] = lambda site: (rows(0)[0][:, -1, :2] * torch.tensor([1, 1000]), rows(0)[1][:, 0, :1])
    with pytest.raises(BadInput, match="the parent would misread it"):
        planned(path, **in_watts)


def test_a_cold_spell_that_stated_ranges_would_clamp_is_refused_with_wider_ones():
    def site_data(site):
        x, y = rows(site.index)
        x[::3, :, 2] -= 25
        return x, y

    def build_model():
        return skerry.Standardized(mlp(), RANGES, RANGES)

    task, model = planned(build_model=build_model)
    cold = sampled(task_of(site_data=site_data).site_data(SITES[0]))
    assert "much of feature 2 would be clamped" in str(site_refusal(model, task.meaning, cold, "a"))
    task, model = planned(**mended(build_model=build_model, site_data=site_data))
    assert model.clamp.limits[0, 2] < 656 and not site_refusal(model, task.meaning, cold, "a")


def test_a_quiet_column_that_comes_alive_after_a_plain_parent_is_refused_by_no_site(tmp_path, monkeypatch):
    def site_data(site):
        x, y = rows(site.index)
        x[::3, :, 2] += 1000
        return x, y

    task, may = planned()
    scales = fold(layout_of(may), state_of(may))[1]
    save_file(shipped(task, may).state_dict(), path := tmp_path / "may.safetensors")
    monkeypatch.setattr("skerry.tasks.lineage.parent.read_manifest", lambda _: manifest_with(scales))
    task, june = planned(path, site_data=site_data)
    assert "new scale" in layout_of(june).inheritance.unlike
    assert not site_refusal(june, task.meaning, sampled(task.site_data(SITES[1])), "a")
