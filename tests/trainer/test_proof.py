"""Raw readings are standardised where that is right, left alone where they train well, and otherwise refused."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.errors import BadInput
from skerry.learning.recipe import Recipe
from skerry.learning.statistics.panel import Profile
from skerry.learning.statistics.scales import FleetScales
from skerry.tasks.conversion import measure_scales, scalers_of
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import Task
from skerry.tasks.model import initial_model, restore
from skerry.trainer import proof
from tests.tasks.test_tracing import Net

L = nn.Linear
MEAN, SPREAD = torch.tensor([8.0, 1400, 690]), torch.tensor([3.0, 200, 6])


def rows(seed):
    """Six readings of three signals, and the two that follow."""
    random = torch.Generator().manual_seed(seed)
    phases = 6.3 * torch.rand(2000, 1, 3, generator=random)
    readings = MEAN + SPREAD * 1.4 * (0.3 * torch.arange(8.0)[:, None] + phases).sin()
    return readings[:, :6], readings[:, 6:]


def mlp(*first):
    return nn.Sequential(*first, nn.Flatten(), L(18, 32), nn.ReLU(), L(32, 6), nn.Unflatten(1, (2, 3)))


def fed_back(m, x):
    first = m.out(state := m.cell(x[:, -1], m.start(x.flatten(1))))
    return torch.stack([first, m.out(m.cell(first, state))], 1)


def variational_loss(model, batch):
    mean, log_variance = model.encode(batch[0].flatten(1)).chunk(2, 1)
    rebuilt = model.decode(mean + torch.randn_like(mean) * (log_variance / 2).exp()).view(-1, 2, 3)
    return F.mse_loss(rebuilt, batch[1]) + 1e-3 * (mean.square() + log_variance.exp() - log_variance).mean()


def variational(m, x):
    return m.decode(m.encode(x.flatten(1))[:, :8]).view(-1, 2, 3)


PROVEN = {
    "perceptron": {"build_model": mlp},
    "variational": {
        "build_model": lambda: Net(variational, encode=L(18, 16), decode=L(8, 6)),
        "loss": variational_loss,
    },
    "a root of squares, by SGD": {
        "build_model": mlp,
        "loss": lambda model, batch: F.mse_loss(model(batch[0]), batch[1]).sqrt(),
        "build_optimizer": lambda parameters: torch.optim.SGD(parameters, 0.02, momentum=0.9),
    },
}
REFUSED = {
    "summed heads": {"build_model": lambda: Net(lambda m, x: m.a(x) + m.b(x), a=mlp(), b=mlp())},
    "fed back": {"build_model": lambda: Net(fed_back, start=L(18, 16), cell=nn.RNNCell(3, 16), out=L(16, 3))},
    "input dropout": {"build_model": lambda: mlp(nn.Dropout(0.05))},
}


def checked(**hooks):
    """A task with its own loss says the least that it can, unless it is given a contract."""
    hooks = {"CONTRACT": skerry.Contract(skerry.Other() if "loss" in hooks else None)} | hooks
    task = Task("task.py", SimpleNamespace(__file__="task.py", **{"site_data": lambda site: rows(0)} | hooks), False)
    model, data = initial_model(task, 0), task.site_data(SimpleNamespace(name="a", data=""))
    objective = check_fit(task, model, data, "a")
    return task, model, objective, proof.is_better_unscaled(task, model, objective, proof.sampled(data))


def final_r2(task, model, objective, unscaled=False, form=lambda *parts: parts):
    scales, recipe = FleetScales(model.train()), Recipe(model, None, task.build_optimizer, objective.loss)
    (x, y), steps = rows(0), 400
    scales.vote(Profile(0, 0, {}, unscaled=unscaled))
    scales.before_step(0)
    for step in range(steps):
        chosen = torch.randint(len(x), (32,))
        recipe.step([part[chosen] for part in form(x, y)], step / steps)
        scales.after_step(step / steps)
    restore(model)
    plain, (x, y) = task.build_model().eval(), rows(1)
    plain.load_state_dict(model.state_dict())
    return float(1 - ((plain(x).detach() - y).square().mean(0) / y.var(0)).max())


@pytest.mark.parametrize("name", PROVEN)
def test_a_model_that_gets_the_same_gradient_as_by_hand_needs_no_trial(name, monkeypatch):
    monkeypatch.setattr(proof, "TRIAL_STEPS", None)
    *parts, unscaled = checked(**PROVEN[name])
    assert not unscaled and final_r2(*parts) > 0.97


def test_a_parent_that_had_other_scales_than_this_months_rows_needs_no_trial(monkeypatch):
    """A trial of weights that have little left to learn is mostly chance, and may refuse a plain model."""
    task, model, objective, _ = checked(build_model=mlp)
    for scaler in scalers_of(model):
        given = torch.stack([MEAN + SPREAD, SPREAD]).repeat(1, scaler.scaling.size // 3)
        scaler.scaling = replace(scaler.scaling, given=tuple(map(tuple, scaler.values.copy_(given).tolist())))
    monkeypatch.setattr(proof, "Recipe", trial := Mock())
    batches = proof.sampled(task.site_data(SimpleNamespace(name="a", data="")))
    assert not proof.is_better_unscaled(task, model, objective, batches) and not trial.called


def test_a_network_that_all_signals_share_is_left_on_raw_readings():
    def build_model():
        return Net(
            lambda m, x: m.along(x.transpose(1, 2) - x[:, :1].transpose(1, 2)).transpose(1, 2) + x[:, :1], along=L(6, 2)
        )

    *parts, unscaled = checked(build_model=build_model)
    assert unscaled and final_r2(*parts, unscaled) > 0.97


@pytest.mark.parametrize("name", REFUSED)
def test_a_model_that_would_train_badly_is_refused_with_a_remedy(name, monkeypatch):
    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    with pytest.raises(BadInput, match=r"raw units.*return skerry.Standardized\(model, features=3, targets=3\)"):
        checked(**REFUSED[name])


@pytest.mark.parametrize("name", [*PROVEN, *REFUSED])
def test_the_remedy_works_for_any_model_and_loss(name):
    hooks = (PROVEN | REFUSED)[name]
    wrapped = hooks | {"build_model": lambda: skerry.Standardized(hooks["build_model"](), features=3, targets=3)}
    *parts, unscaled = checked(**wrapped)
    assert not unscaled and final_r2(*parts) > 0.95


def test_the_remedy_names_the_axis_of_the_signals():
    def site_data(site):
        return rows(0)[0].mT, rows(0)[1][:, 0]

    def build_model():
        return nn.Sequential(nn.Dropout(0.05), nn.Conv1d(3, 16, 6), nn.Flatten(), L(16, 3))

    with pytest.raises(BadInput, match=r"features=3, axis=-2, targets=3\)"):
        checked(build_model=build_model, site_data=site_data)
    assert not checked(build_model=lambda: skerry.Standardized(build_model(), 3, 3, axis=-2), site_data=site_data)[-1]


def test_a_model_that_reads_a_category_from_a_column_is_not_refused_for_failing_on_standardised_rows():
    def forward(m, x):
        return m.rest(x) + m.table((x[:, 0, 1] // 200).long().clamp_max(9))[:, None]

    assert not checked(build_model=lambda: Net(forward, rest=mlp(), table=nn.Embedding(10, 3)))[-1]


def under_autocast(m, x):
    with torch.autocast("cpu", torch.bfloat16):
        return m.rest(x).float()


def test_autocast_is_refused_where_the_final_model_would_lose_the_readings_to_it():
    """690 ± 6 V has steps of 4 in bfloat16."""
    with pytest.raises(BadInput, match=r"autocast.*return skerry.Standardized\(model, features=3, targets=3\)"):
        checked(build_model=lambda: Net(under_autocast, rest=mlp()))
    *parts, _ = checked(build_model=lambda: skerry.Standardized(Net(under_autocast, rest=mlp()), 3, 3))
    assert final_r2(*parts) > 0.97

    def wide(site):
        return tuple(each - 0.9 * MEAN for each in rows(0))

    assert not checked(build_model=lambda: Net(under_autocast, rest=mlp()), site_data=wide)[-1]


def squares(model, x, y):
    return (model(x) - y).square().mean((1, 2))


WEIGHTS = torch.arange(2000.0) % 50 + 10
THIRDS = {
    "weights last": (lambda x, y: (x, y, WEIGHTS), lambda m, b: (squares(m, b[0], b[1]) * b[2]).mean() / 35),
    "a mask last": (lambda x, y: (x, y, WEIGHTS > 20), lambda m, b: F.mse_loss(m(b[0])[b[2]], b[1][b[2]])),
    "a mask on both": (
        lambda x, y: (x, y, (WEIGHTS > 20).float().view(-1, 1, 1)),
        lambda m, b: F.mse_loss(m(b[0]) * b[2], b[1] * b[2]),
    ),
    "targets last": (lambda x, y: (x, WEIGHTS, y), lambda m, b: (squares(m, b[0], b[2]) * b[1]).mean() / 35),
}


@pytest.mark.parametrize("name", THIRDS)
def test_the_remedy_standardises_the_targets_wherever_they_stand(name):
    form, loss = THIRDS[name]
    task, model, objective, _ = checked(
        build_model=lambda: skerry.Standardized(mlp(), 3, 3),
        site_data=lambda site: torch.utils.data.TensorDataset(*form(*rows(0))),
        loss=loss,
        CONTRACT=skerry.Contract(skerry.Other(), split=lambda batch: (batch[0], batch[2 if "targets" in name else 1])),
    )
    assert final_r2(task, model, objective, form=form) > 0.95


def test_it_is_refused_until_the_contract_says_where_they_stand():
    form, loss = THIRDS["weights last"]
    with pytest.raises(BadInput, match=r"split=lambda batch: \(batch\[0\], batch\[1\]\)"):
        checked(
            build_model=lambda: skerry.Standardized(mlp(), 3, 3),
            site_data=lambda site: torch.utils.data.TensorDataset(*form(*rows(0))),
            loss=loss,
        )


RATED = torch.tensor([25.0, 1700, 50])
IN_UNITS = {
    "shares of a rating": lambda out, y: F.mse_loss(out / RATED, y / RATED),
    "by hand": lambda out, y: (1 / RATED * out - y / RATED).abs().mean(),
    "a mask": lambda out, y: F.mse_loss(out * (y < MEAN + 2 * SPREAD), y * (y < MEAN + 2 * SPREAD)),
}


def test_the_remedy_begins_with_what_an_own_loss_must_change(monkeypatch):
    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    with pytest.raises(BadInput, match=r"First take out of your loss any constant.*features=3, targets=3\)$"):
        checked(build_model=mlp, loss=lambda model, batch: IN_UNITS["shares of a rating"](model(batch[0]), batch[1]))


def test_a_mask_that_is_subtracted_from_tempered_logits_is_no_target():
    def site_data(site):
        x, y = rows(0)
        return x, (y[:, 0, 0] > MEAN[0]).long()

    def loss(model, batch):
        barred = (torch.arange(6) > 1) & (batch[0][:, :, 0] > MEAN[0])
        return F.cross_entropy(model(batch[0]).flatten(1) / 2 - barred * 1e9, batch[1])

    _, model, objective, _ = checked(build_model=mlp, site_data=site_data, loss=loss)
    measure_scales(model, objective.loss, [site_data(None)] * 4)
    assert model(rows(1)[0]).abs().max() < 100


@pytest.mark.parametrize("name", IN_UNITS)
def test_a_loss_that_divides_or_masks_its_outputs_and_targets_alike_is_refused_until_its_constants_are_gone(
    name, monkeypatch
):
    def loss(model, batch):
        return IN_UNITS[name](model(batch[0]), batch[1])

    def wrapped():
        return skerry.Standardized(mlp(), features=3, targets=3)

    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    for build_model in (mlp,) if name == "a mask" else (mlp, wrapped):  # which hides none of these rows
        with pytest.raises(BadInput, match="constant in the targets' units"):
            checked(build_model=build_model, loss=loss)
    assert final_r2(*checked(build_model=wrapped, loss=loss if name == "a mask" else nn.MSELoss())) > 0.9


def test_a_mask_that_hides_every_standardised_target_does_not_excuse_learning_nothing(monkeypatch):
    def site_data(site):
        x, y = rows(0)
        return x, 50 + 0.02 * (y - MEAN) / SPREAD

    def loss(model, batch):
        return F.mse_loss(model(batch[0]) * (batch[1] > 45), batch[1] * (batch[1] > 45))

    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    with pytest.raises(BadInput, match=r"scored (9\d|100) on standardised rows"):
        checked(build_model=mlp, site_data=site_data, loss=loss)


def in_logarithms(model, batch):
    return F.mse_loss(model(batch[0]), batch[1].log1p())


def test_a_loss_that_takes_the_logarithm_of_its_targets_is_not_refused_or_told_to_standardise_them(monkeypatch):
    def site_data(site):
        x, y = rows(0)
        return x, (3 + 2 * (y - MEAN) / SPREAD).expm1().clamp(min=0)

    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    assert not checked(build_model=mlp, site_data=site_data, loss=in_logarithms)[-1]
    with pytest.raises(BadInput, match=r"Standardized\(model, features=3\)"):
        checked(build_model=lambda: mlp(nn.Dropout(0.05)), site_data=site_data, loss=in_logarithms)


def power_curve(seed, spikes):
    random = torch.Generator().manual_seed(seed)
    wind, air = 16 * torch.rand(6000, generator=random), 8 + 5 * torch.randn(6000, generator=random)
    power = (3600 * ((wind - 3).relu() / 9) ** 2).clamp_max(3600)
    is_spike = torch.rand(6000, generator=random) < spikes
    wind = torch.where(is_spike, 6553.5 * torch.rand(6000, generator=random), wind)
    return torch.stack([wind, air], 1), power[:, None]


@pytest.mark.parametrize("seed", [0, 4, 5])
def test_spikes_in_four_percent_of_the_rows_get_no_plain_model_refused(seed, monkeypatch):
    monkeypatch.setattr(proof.is_better_unscaled, "__defaults__", (float("inf"), None))  # no clock cuts a trial short
    *_, is_unscaled = checked(
        build_model=lambda: nn.Sequential(L(2, 64), nn.ReLU(), L(64, 64), nn.ReLU(), L(64, 1)),
        site_data=lambda site: power_curve(seed, spikes=0.04),
    )
    assert not is_unscaled


def fine_rows(features=0.0, targets=0.0):
    x = torch.randn(2000, 3, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
    return torch.as_tensor(features) + 10 * x, targets + 10 * (x[:, :1] + x[:, 1:2].abs())


def small():
    return nn.Sequential(L(3, 32), nn.ReLU(), L(32, 1))


@pytest.mark.parametrize("part", ["features", "targets"])
def test_float64_readings_that_vary_in_their_ninth_digit_are_refused_by_name(part, monkeypatch):
    monkeypatch.setattr(proof, "TRIAL_STEPS", (128,))
    with pytest.raises(BadInput, match=f"{'feature 0' if part == 'features' else 'the target'} varies.*Subtract"):
        checked(build_model=lambda: small().double(), site_data=lambda _: fine_rows(**{part: 1e9}))


def test_such_readings_are_taken_if_the_model_subtracts_their_offset_or_does_not_need_them():
    def subtracting():
        return Net(lambda m, x: m.rest(x - 1e9), rest=small()).double()

    assert not checked(build_model=subtracting, site_data=lambda _: fine_rows(1e9))[-1]
    assert not checked(build_model=lambda: small().double(), site_data=lambda _: fine_rows([0, 0, 1e9]))[-1]


def test_a_useless_latitude_in_a_few_noisy_rows_gets_no_task_refused(monkeypatch):
    monkeypatch.setattr(proof.is_better_unscaled, "__defaults__", (float("inf"), None))  # no clock cuts a trial short
    x = torch.randn(400, 4, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
    *_, is_unscaled = checked(
        build_model=lambda: nn.Sequential(L(3, 64), nn.ReLU(), L(64, 64), nn.ReLU(), L(64, 1)).double(),
        site_data=lambda _: (torch.cat([x[:, :2], 55.7 + 1e-5 * x[:, 2:3]], 1), x[:, :1] + x[:, 3:]),
    )
    assert not is_unscaled


@pytest.mark.parametrize("loss", [None, lambda model, batch: F.mse_loss(model(batch[0]), batch[1])])
def test_a_bfloat16_model_can_be_standardized(loss):
    hooks = {"loss": loss} if loss else {}
    assert final_r2(*checked(build_model=lambda: skerry.Standardized(mlp().bfloat16(), 3, 3), **hooks)) > 0.95
