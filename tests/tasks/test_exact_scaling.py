"""Scaling is a change of variables: plain PyTorch on the shipped file is the oracle for gradients and for outputs."""

import re
from contextlib import nullcontext
from functools import partial
from itertools import product

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.data import TensorDataset

import skerry
from skerry.errors import BadInput
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.conversion import scalers_of
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import initial_model, layout_of, state_of
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.ranges.slopes import constant_of
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tensors.scales import fold
from skerry.trainer.loss_check import LossCheck
from tests.tasks.test_ranges import OTHER, QUANTITIES, SITES, mended, of_errors, planned, shipped, task_of
from tests.tasks.test_tracing import Net

L = nn.Linear
MEAN, SPREAD = torch.tensor([1400.0, 1013, 12]), torch.tensor([200.0, 10, 3])
RANGES = [(1000, 1800), (990, 1030), (6, 18)]


def signals(seed, count=2000):
    z = torch.randn(count, 4, generator=torch.Generator().manual_seed(seed))
    return MEAN + SPREAD * z[:, :3], z[:, :1].tanh() + 0.4 * z[:, 1:2] + 0.3 * z[:, 2:3], z[:, 3:]


def power(seed, mean=1500, spread=600):
    x, signal, noise = signals(seed)
    return x, mean + spread * (signal + 0.1 * noise)


def mlp(outputs=1, *last, inputs=3):
    return nn.Sequential(L(inputs, 32), nn.SiLU(), L(32, 32), nn.SiLU(), L(32, outputs), *last)


def two_heads(second=lambda values: values):
    return Net(lambda m, x: (m.a(h := m.body(x)), second(m.b(h))), body=mlp(16), a=L(16, 1), b=L(16, 1))


def with_slope(model, batch):
    outputs = first(model(x := batch[0].detach().requires_grad_()))
    return F.mse_loss(outputs, batch[1]) + torch.autograd.grad(outputs.sum(), x, create_graph=True)[0].square().mean()


def with_a_second_term(model, batch):
    result = model(batch[0])
    other = result[1] if isinstance(result, tuple) else first(model(batch[0].flip(0))) / 1000
    return F.smooth_l1_loss(first(result), batch[1], beta=200) + 100 * F.softplus(other).mean()


def first(result):
    return result[0] if isinstance(result, tuple) else result


MODELS = {
    "plain": mlp,
    "two heads": two_heads,
    "clamped": lambda: skerry.clamped(mlp(), RANGES),
    "wrapped": lambda: skerry.Standardized(two_heads(), RANGES, [(300, 2700)]),
    "wrapped targets": lambda: skerry.Standardized(mlp(), targets=[(300, 2700)]),
}
LOSSES = {
    "torch's": nn.HuberLoss(delta=300),
    "root": of_errors(lambda out, y: F.mse_loss(first(out), y).sqrt()),
    "relative": of_errors(lambda out, y: ((first(out) - y) / (y.abs() + 500)).square().mean()),
    "slope": with_slope,
    "second term": with_a_second_term,
}


def plain_twin(task, model):
    """In float64, with the file that would ship."""
    raw = fold(layout_of(model), state_of(model))[0]
    (plain := task.build_model()).load_state_dict({name: torch.from_numpy(values) for name, values in raw.items()})
    return plain.double()


@pytest.mark.parametrize(("build", "name"), [*product(MODELS, LOSSES)])
def test_the_gradient_is_the_plain_programs_times_one_constant_and_the_file_gives_all_outputs(build, name):
    """Along any direction, skerry's slope is compared with the change of the plain loss between two shipped files."""
    contract = skerry.Contract(skerry.Quantities(), outputs=first)
    hooks = {"build_model": MODELS[build], "site_data": lambda site: power(site.index), "CONTRACT": contract}
    task, model = planned(**hooks, loss=LOSSES[name])
    loss = of_errors(lambda out, y: LOSSES[name](first(out), y)) if name == "torch's" else LOSSES[name]
    batch, weights = [each[:64] for each in power(50)], [*model.parameters()]
    doubled, scale = [each.double() for each in batch], LossScale.of(model)
    torch.testing.assert_close(
        model(batch[0]), plain_twin(task, model)(doubled[0]), rtol=1e-3, atol=1e-2, check_dtype=False
    )

    of_task = torch.autograd.grad(task.meaning.loss(model, batch), weights, materialize_grads=True)
    with scale.in_loop(model, None):
        of_loop = torch.autograd.grad(loss(model, batch), weights, materialize_grads=True)
    torch.testing.assert_close(of_loop, of_task, rtol=1e-3, atol=1e-5)

    for weight, gradient in ((w, g) for w, g in zip(weights, of_task, strict=True) if g.any()):
        before, ends = weight.detach().clone(), []
        for step in (0.002, -0.002):
            weight.data = before + step * gradient / gradient.norm()
            ends.append(loss(plain_twin(task, model), doubled).item())
        weight.data = before
        is_apart = build in ("two heads", "wrapped") and weight in {*getattr(model, "model", model).b.parameters()}
        constant = 1 if is_apart else scale.constant
        assert (ends[0] - ends[1]) / 0.004 / constant == pytest.approx(float(gradient.norm()), rel=0.05, abs=2e-3)


@pytest.mark.parametrize("spread", [1e-3, 600.0])
@pytest.mark.parametrize(
    ("loss", "power_of_spread"), [(F.mse_loss, 2), (F.l1_loss, 1), (lambda out, y: F.mse_loss(out, y).sqrt(), 1)]
)
def test_a_loops_loss_gets_the_constant_of_its_own_units_at_every_site(loss, power_of_spread, spread):
    task, model = planned(build_model=mlp, site_data=lambda site: power(site.index, 3 * spread, spread))
    unit, task.loss = LossScale.of(model).constant ** 0.5, of_errors(loss)
    batches = ([each[:32] for each in power(seed, mean * spread, spread)] for seed, mean in [(1, 2), (2, 5)])
    one, other = (constant_of(model, task.meaning, batch) for batch in batches)
    assert one == other == pytest.approx(unit**power_of_spread, rel=0.01)


@pytest.mark.parametrize("aligns", [True, False])
@pytest.mark.parametrize(
    ("loss", "is_refused"),
    [(F.mse_loss, False), (lambda *x: F.mse_loss(*x) / 8, False), (lambda *x: F.mse_loss(*x).sqrt(), True)],
)
def test_a_loop_whose_loss_is_in_other_units_than_the_tasks_must_state_it(loss, is_refused, aligns):
    (task, model), (_, twin) = (planned(build_model=mlp, site_data=lambda site: power(site.index)) for _ in "ab")
    check = LossCheck(model, lambda: twin, task.meaning.loss, pytest.fail, aligns=aligns)
    with pytest.raises(UnfitTraining, match=r"of another size.*loss=") if is_refused else nullcontext():
        for batch in (power(seed) for seed in range(8)):
            with check.around(batch, 0), LossScale.of(model).in_loop(model, None):
                loss(model(batch[0]), batch[1]).backward()


def r2(outputs, targets):
    return float(1 - (outputs.detach() - targets).square().mean() / targets.var())


def coded(x):
    return x.index_put((torch.arange(0, len(x), 100), torch.tensor(2)), torch.tensor(6553.5))


def positive(seed):
    x, signal, _ = signals(seed)
    return x, 300 * (2 * signal).sigmoid()


KEYWORDS = skerry.Contract(split=lambda batch: ({"gain": torch.ones(()), "x": batch[0]}, batch[1]))


class Gained(nn.Sequential):
    def forward(self, x, gain=1.0):
        return gain * super().forward(x)


COUNTS_ON_RAW_UNITS = {
    "a softplus": {"build_model": lambda: mlp(1, nn.Softplus())},
    "its own scales": {"build_model": lambda: Net(lambda m, x: m.a((x - MEAN) / SPREAD), a=mlp())},
    "a logarithm": {"build_model": lambda: Net(lambda m, x: m.a(torch.cat([x[:, :1].log(), x[:, 1:]], 1)), a=mlp())},
    "keywords": {"build_model": lambda: Gained(*mlp()), "CONTRACT": KEYWORDS},
    "a relative error": {"build_model": mlp, "loss": of_errors(lambda out, y: ((out - y) / (y + 100)).square().mean())},
}


@pytest.mark.parametrize("name", COUNTS_ON_RAW_UNITS)
def test_the_line_for_far_values_only_clamps(name):
    def data(seed):
        return coded(positive(seed)[0]), positive(seed)[1]

    task, model = planned(**mended(**COUNTS_ON_RAW_UNITS[name], site_data=lambda site: data(site.index)))
    x, y = positive(99)
    assert not isinstance(model, skerry.Standardized) and r2(shipped(task, model, data=data)(x), y) > 0.97


class TwoInputs(nn.Module):
    def __init__(self):
        super().__init__()
        self.a, self.b, self.rest = L(1, 16), L(2, 16), mlp(inputs=16)

    def forward(self, wind, others):
        return self.rest(self.a(wind) + self.b(others))


def apart(x, y):
    return x[:, 2:], x[:, :2], y


def test_a_second_input_keeps_its_scales_with_the_line_and_is_refused_in_a_wrapper():
    def site_data(site):
        return TensorDataset(*apart(coded(positive(site.index)[0]), positive(site.index)[1]))

    with pytest.raises(BadInput, match=r"scales only the first input.*return skerry.clamped\(model, features=\[\("):
        planned(build_model=lambda: skerry.Standardized(TwoInputs(), RANGES[2:], 1), site_data=site_data)
    final = shipped(*planned(**mended(build_model=TwoInputs, site_data=site_data)), form=apart, data=positive)
    *inputs, y = apart(*positive(99))
    assert r2(final(*inputs), y) > 0.97


@pytest.mark.parametrize("loss", [{}, {"loss": nn.MSELoss()}], ids=["default", "torch's"])
def test_a_wrapper_scales_the_input_that_the_split_gives(loss):
    def form(x, y):
        return x.flip(0), x, y

    hooks = {"site_data": lambda site: TensorDataset(*form(*power(site.index))), **loss}
    hooks |= {"CONTRACT": skerry.Contract(split=lambda batch: (batch[1], batch[2]))}
    built = planned(**mended(**hooks, build_model=lambda: nn.Sequential(nn.Dropout(0.01), mlp())))
    assert r2(shipped(*built, form=form, data=power)(power(99)[0]), power(99)[1]) > 0.95


@pytest.mark.parametrize(
    "build",
    [
        lambda: nn.Sequential(nn.Dropout(0.01), mlp(1, nn.Softplus())),
        lambda: skerry.Standardized(mlp(1, nn.Softplus()), RANGES, [(0, 300)]),
    ],
    ids=["it needs the wrapper", "it has one that shifts"],
)
def test_the_printed_ranges_do_not_shift_an_output_that_is_never_negative(build):
    built = planned(**mended(build_model=build, site_data=lambda site: positive(site.index)))
    assert r2(shipped(*built, data=positive)(positive(99)[0]), positive(99)[1]) > 0.97


@pytest.mark.parametrize(("mean", "spread"), [(0.02, 0.004), (0.5, 0.04)])
def test_small_targets_behind_a_softplus_train_with_the_printed_line(mean, spread):
    data = partial(power, mean=mean, spread=spread)
    built = planned(**mended(build_model=lambda: mlp(1, nn.Softplus()), site_data=lambda site: data(site.index)))
    assert r2(shipped(*built, data=data)(data(99)[0]), data(99)[1]) > 0.95


@pytest.mark.parametrize("is_log", [True, False])
def test_counts_train_by_a_poisson_loss(is_log):
    def counts(seed):
        x, signal, _ = signals(seed)
        return x, torch.poisson(300 * (0.5 * signal).exp(), generator=torch.Generator().manual_seed(seed))

    hooks = {"build_model": lambda: mlp(1, *[nn.Softplus()] * (not is_log)), "site_data": lambda x: counts(x.index)}
    hooks |= {"loss": of_errors(lambda out, y: F.poisson_nll_loss(out, y, log_input=is_log)), "CONTRACT": OTHER}
    x, y = counts(99)
    outputs = shipped(*planned(**(hooks if is_log else mended(**hooks))), data=counts)(x)
    assert r2(outputs.exp() if is_log else outputs, y) > 0.93


def pasted_until_planned(build, **hooks):
    """Each refusal's line goes where it says."""
    added, last = [], "model"

    def build_model():
        names = {"skerry": skerry, "model": build()}
        exec("\n".join(added), names)
        return eval(last, names)

    for _ in range(3):
        try:
            return planned(build_model=build_model, **hooks)
        except BadInput as refusal:
            if line := re.search(r"before its return: (.*)", str(refusal)):
                added.append(line[1])
            else:
                last = re.search(r"End build_model with: return (.*)", str(refusal))[1]
    raise AssertionError("plan refuses its own lines")


def named():
    return Net(lambda m, x: dict(zip("ab", m.heads(x), strict=True)), heads=two_heads(F.softplus))


def normal():
    return Net(lambda m, x: torch.distributions.Normal(*m.heads(x)), heads=two_heads(torch.exp))


def side_by_side():
    return Net(lambda m, x: torch.cat(m.heads(x), 1), heads=two_heads(F.softplus))


@pytest.mark.parametrize(
    ("build", "parts", "contract"),
    [
        (lambda: two_heads(F.softplus), lambda out: out, OTHER),
        (lambda: two_heads(F.softplus), lambda out: out, skerry.Contract(skerry.Quantities(), outputs=first)),
        (side_by_side, lambda out: out.chunk(2, 1), OTHER),
        (named, lambda out: [*out.values()], OTHER),
        (normal, lambda out: (out.mean, out.variance), OTHER),
        (two_heads, lambda out: (out[0], out[1].exp()), skerry.Contract(skerry.Quantities(), outputs=first)),
    ],
    ids=["other", "quantities", "in one tensor", "in a dict", "in a distribution", "as a logarithm"],
)
def test_a_variance_ships_in_raw_units_with_the_printed_lines(build, parts, contract):
    loss = of_errors(lambda out, y: F.gaussian_nll_loss(parts(out)[0], y, parts(out)[1]))
    built = pasted_until_planned(build, site_data=lambda site: power(site.index), loss=loss, CONTRACT=contract)
    x, y = power(99)
    mean, variance = parts(shipped(*built, data=power)(x))
    assert r2(mean, y) > 0.95 and 0.9 < ((y - mean).abs() < 1.96 * variance.sqrt()).float().mean() < 0.99


def test_an_absolute_error_of_flat_outputs_is_not_taken_for_a_broadcast():
    hooks = {"build_model": lambda: mlp(1, nn.Flatten(0)), "loss": of_errors(lambda out, y: F.l1_loss(out, y[:, 0]))}
    built = planned(**mended(**hooks, site_data=lambda site: power(site.index), CONTRACT=OTHER))
    assert r2(shipped(*built, data=power)(power(99)[0])[:, None], power(99)[1]) > 0.97


def test_a_loss_that_calls_the_parts_of_a_wrapped_model_is_told_how():
    hooks = {"build_model": MODELS["wrapped"], "site_data": lambda site: power(site.index), "CONTRACT": OTHER}
    with pytest.raises(BadInput, match=r"write model.model.a\b.*model.inputs\(x\).*model.targets\(outputs\)"):
        planned(**hooks, loss=lambda model, batch: F.mse_loss(model.a(model.body(batch[0])), batch[1]))

    def loss(model, batch):
        return F.mse_loss(model.targets(model.model.a(model.model.body(model.inputs(batch[0])))), batch[1])

    assert r2(shipped(*planned(**hooks, loss=loss), data=power)(power(99)[0])[0], power(99)[1]) > 0.97


@pytest.mark.parametrize("name", ["a softplus", "its own scales", "a logarithm", "a relative error"])
def test_where_plan_reads_no_rows_a_sites_line_sets_the_scales_without_a_wrapper(name):
    def unplanned(**hooks):
        def unreadable(site):
            raise FileNotFoundError

        task = task_of(**hooks | {"site_data": unreadable, "CONTRACT": QUANTITIES})
        model, rows = (
            initial_model(task, 0),
            task_of(site_data=lambda _: positive(1)).site_data(SiteInfo(0, 1, "", "", 0)),
        )
        return task, model, site_refusal(model, task.meaning, sampled(rows), "a")

    hooks = COUNTS_ON_RAW_UNITS[name]
    line = unplanned(**hooks)[2].args[0].rpartition("return ")[2]
    task, model, refusal = unplanned(
        **hooks | {"build_model": lambda: eval(line, {"skerry": skerry, "model": hooks["build_model"]()})}
    )
    assert line.startswith("skerry.clamped(") and not refusal
    assert r2(shipped(task, model, data=positive)(positive(99)[0]), positive(99)[1]) > 0.97


def blank(share):
    """A logger that has lost its link writes 0 for every reading."""

    def data(seed):
        x, y = power(seed)
        x = torch.cat([x, 50 + 0.03 * signals(seed)[2]], 1)
        return x * (torch.arange(len(x))[:, None] % 1000 >= 1000 * share), y

    return data


@pytest.mark.parametrize("seen", [0.05, 0], ids=["at plan", "only at a site"])
def test_a_tables_rows_of_zeros_are_readings(seen):
    hooks = {"build_model": lambda: mlp(inputs=4), "site_data": lambda site: blank(seen)(site.index)}
    task, model = planned(**hooks)
    rows = sampled(task_of(site_data=lambda _: blank(0.05)(0)).site_data(SITES[0]))
    refusal = site_refusal(model, task.meaning, rows, "a")
    assert bool(refusal) != bool(seen)
    if refusal:
        line = refusal.args[0].rpartition("return ")[2]
        task, model = planned(**hooks | {"build_model": lambda: eval(line, {"skerry": skerry, "model": mlp(inputs=4)})})
        assert not site_refusal(model, task.meaning, rows, "a")
    x, y = blank(0)(99)
    assert r2(shipped(task, model, data=blank(0.05))(x), y) > 0.8


def test_a_rare_row_of_zeros_is_named():
    _, model = planned(build_model=lambda: mlp(inputs=4), site_data=lambda site: blank(0)(site.index))
    model(blank(0.001)(0)[0])
    assert scalers_of(model)[0].has_met_far()


@pytest.mark.parametrize("cell", [partial(nn.GRUCell, 2, 8), partial(L, 2, 8)], ids=["a cell", "a plain layer"])
def test_the_padding_that_a_layer_reads_step_by_step_sets_no_scale_and_is_not_far(cell):
    def windows(site):
        z = torch.randn(2000, 4, 2, generator=torch.Generator().manual_seed(site.index))
        is_real = torch.arange(4) >= torch.arange(2000)[:, None] % 3
        return (torch.tensor([690, 50]) + torch.tensor([6, 0.03]) * z) * is_real[..., None], z[:, -1, 1:]

    def forward(m, x):
        return m.head(sum(m.cell(step) * step.any(1, keepdim=True) for step in x.unbind(1)))

    task, model = planned(build_model=lambda: Net(forward, cell=cell(), head=L(8, 1)), site_data=windows)
    assert not site_refusal(model, task.meaning, sampled(task.site_data(SITES[0])), "a")
    model(windows(SITES[0])[0])
    assert scalers_of(model)[0].values[1, 1] < 1 and not scalers_of(model)[0].has_met_far()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are taken for padding")
def test_a_windows_steps_of_zeros_are_readings():
    def windows(seed):
        return blank(0.05)(seed)[0][:, None].repeat(1, 2, 1), power(seed)[1]

    hooks = {"build_model": lambda: Net(lambda m, x: m.a(x)[:, -1], a=mlp(inputs=4))}
    scales = scalers_of(planned(**hooks, site_data=lambda site: windows(site.index))[1])[0].values
    assert (scales[0] / scales[1]).max() < 12
