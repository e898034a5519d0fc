"""Raw readings train exactly as standardised ones do, and the folded model takes raw readings in plain PyTorch."""

import copy
import io
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.data.types import BatchTypes
from skerry.tasks.conversion import scalers_of
from skerry.tasks.loading import Task
from skerry.tasks.model import describe, initial_model, layout_of, restore, state_of
from skerry.tasks.objective import Objective
from skerry.tensors.scales import fold, is_identity
from skerry.verify.units import as_averaged
from tests.tasks.test_tracing import Net

L = nn.Linear
MEAN, SPREAD = torch.tensor([1500.0, 60, 0, 50]), torch.tensor([200.0, 8, 0.002, 0.05])
TARGET_MEAN, TARGET_SPREAD = torch.tensor([2000.0, 0.004]), torch.tensor([800.0, 0.001])


def rows(count, seed):
    x = torch.randn(count, 1, 4, generator=torch.Generator().manual_seed(seed)).expand(-1, 6, -1)
    y = torch.stack([x[:, 0, 0] - x[:, 0, 2], x[:, 0, 1] + x[:, 0, 3]], 1) / 2**0.5
    return MEAN + SPREAD * x, TARGET_MEAN + TARGET_SPREAD * y


def planned(build, data=rows, **hooks):
    """With the scales that `plan` takes from these rows."""
    module = SimpleNamespace(__file__="task.py", build_model=build, site_data=lambda _: data(1024, 0), **hooks)
    return initial_model(Task("task.py", module, False), 0).train()


def in_spreads(model, x, y):
    return F.mse_loss(model(x) / y.std(0), y / y.std(0))


def train(model, loss=in_spreads, steps=300, data=rows):
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    for step in range(steps):
        optimizer.param_groups[0]["lr"] = 0.01 * (1 - step / steps)
        optimizer.zero_grad()
        loss(model, *data(64, step)).backward()
        optimizer.step()
    return model.eval()


def worst_r2(outputs, targets):
    return float(1 - ((outputs.detach() - targets).square().mean(0) / targets.var(0)).max())


def mlp():
    return nn.Sequential(nn.Flatten(), L(24, 16), nn.ReLU(), L(16, 2))


def convolving(*layers):
    return Net(lambda m, x: m.head(m.first(x.transpose(1, 2)).mean(2)), first=nn.Sequential(*layers), head=L(16, 2))


def packed(m, x):
    sequences = nn.utils.rnn.pack_padded_sequence(x, [x.shape[1]] * len(x), batch_first=True)
    return m.head(m.first(sequences)[1].sum(0))


def with_an_embedding(m, x):
    return m.head(m.first(torch.cat([x[:, 0], m.table(torch.zeros(len(x), dtype=torch.long))], 1)))


MODELS = {
    "linear": mlp,
    "detached inputs": lambda: Net(lambda m, x: m.rest(x.detach()), rest=mlp()),
    "one layer": lambda: nn.Sequential(nn.Flatten(), L(24, 2)),
    "no biases": lambda: nn.Sequential(nn.Flatten(), L(24, 16, bias=False), nn.BatchNorm1d(16), L(16, 2)),
    "convolution": lambda: convolving(nn.Conv1d(4, 16, 3)),
    "padded": lambda: convolving(nn.Conv1d(4, 16, 3, padding=1)),
    "causal": lambda: convolving(nn.ZeroPad1d((2, 0)), nn.Conv1d(4, 16, 3)),
    "padded and normed": lambda: convolving(nn.Conv1d(4, 16, 3, 2, 1, bias=False), nn.BatchNorm1d(16)),
    "grouped": lambda: convolving(nn.Conv1d(4, 16, 3, groups=2)),
    "lstm": lambda: Net(lambda m, x: m.head(m.r(x)[0][:, -1]), r=nn.LSTM(4, 16, 2, batch_first=True), head=L(16, 2)),
    "packed": lambda: Net(packed, first=nn.GRU(4, 16, bidirectional=True), head=L(16, 2)),
    "embedding": lambda: Net(with_an_embedding, table=nn.Embedding(1, 3), first=L(7, 16), head=L(16, 2)),
    "two heads": lambda: Net(
        lambda m, x: torch.stack([m.a(h := m.first(x[:, 0])).squeeze(1), m.b(h)[:, 0].relu()], 1),
        first=L(4, 16),
        a=L(16, 1),
        b=L(16, 1),
    ),
}


@pytest.mark.parametrize("name", MODELS)
def test_raw_readings_train_and_the_plain_model_computes_the_same(name):
    torch.manual_seed(0)
    model, (x, y) = train(planned(MODELS[name])), rows(500, 999)
    scaled, layout, state = model(x), layout_of(model), state_of(model)
    restore(model)
    assert worst_r2(model(x), y) > 0.97
    assert worst_r2(model(x), scaled.detach()) > 0.9999
    assert not any(module._forward_hooks or module._forward_pre_hooks for module in model.modules())

    back, slack = as_averaged(layout, *fold(layout, state))
    assert slack and not [name for name in state if (np.abs(back[name] - state[name]) > slack.get(name, 0)).any()]


def test_a_layer_with_no_bias_and_no_norm_of_its_own_loses_only_the_feature_that_is_furthest_from_zero():
    torch.manual_seed(0)

    def build():
        layers = {"first": L(4, 16, bias=False), "norm": nn.BatchNorm1d(16), "head": L(16, 2)}
        return Net(lambda m, x: m.head(m.norm(h := m.first(x[:, 0])) + h), **layers)

    model = train(planned(build))
    x, y = rows(500, 999)
    scaled = model(x).detach()
    restore(model)
    assert worst_r2(model(x), scaled) > 0.9999 and worst_r2(model(x)[:, :1], y[:, :1]) > 0.97


def test_an_autoencoder_rebuilds_every_sensor_however_small_its_units():
    def build():
        return Net(lambda m, x: m.b(m.a(x.mT)).mT, a=nn.Conv1d(4, 8, 1), b=nn.ConvTranspose1d(8, 4, 1))

    model = planned(build, lambda *size: (rows(*size)[0],) * 2)
    train(model, lambda model, x, _: Objective("quantities").loss(model, [x]))
    restore(model)
    x, _ = rows(500, 999)
    assert worst_r2(model(x), x) > 0.99


@pytest.mark.parametrize(
    "loss",
    [
        lambda model, x, y: ((model(x) - y) / TARGET_SPREAD).abs().sum(1).mean(),
        lambda model, x, y: ((model(x) - y) / TARGET_SPREAD).square().mean(),
    ],
)
def test_a_loss_may_allow_for_the_units_itself(loss):
    hooks = {
        "loss": lambda model, batch: loss(model, *batch),
        "CONTRACT": skerry.Contract(skerry.Quantities()),
    }
    model, (x, y) = train(planned(mlp, **hooks), loss), rows(500, 999)
    restore(model)
    assert worst_r2(model(x), y) > 0.97


def test_readings_that_are_about_standard_and_rare_flags_train_bit_for_bit_as_without_skerry():
    def data(count, seed):
        x = 0.5 * torch.randn(count, 6, 4, generator=torch.Generator().manual_seed(seed)) + 0.5
        x[..., 3] = (x[..., 3] > 1.9).float()
        return x, x[:, 0, :2].clone()

    (plain := mlp()).load_state_dict((model := planned(mlp, data)).state_dict())
    train(model, steps=50, data=data)
    assert all(is_identity(scaler.values.numpy()) for scaler in scalers_of(model))
    assert all(
        a.equal(b) for a, b in zip(model.parameters(), train(plain, steps=50, data=data).parameters(), strict=True)
    )


def test_a_frozen_teacher_reads_in_its_students_units():
    def forward(m, x):
        with torch.no_grad():
            for slow, fast in zip(m.teacher.parameters(), m.student.parameters(), strict=True):
                slow.lerp_(fast, 0.1 * m.training)
        return (m.student if m.training else m.teacher)(x)

    def build():
        return Net(forward, student=(student := mlp()), teacher=copy.deepcopy(student).requires_grad_(False))

    model = train(planned(build))
    restore(model)
    x, y = rows(500, 999)
    assert worst_r2(model(x), y) > 0.97


def test_a_compiled_model_trains_on_raw_readings_without_a_break_in_its_graph():
    model = planned(mlp)
    compiled = torch.compile(model, backend="aot_eager", fullgraph=True)
    train(model, lambda _, x, y: in_spreads(compiled, x, y))
    x, y = rows(500, 999)
    assert worst_r2(model(x), y) > 0.97


def test_a_restored_model_carries_nothing_of_skerrys():
    model = train(planned(MODELS["no biases"]), steps=3)
    restore(model)
    BatchTypes.detach(model)
    x, saved = rows(4, 0)[0], io.BytesIO()
    torch.save(model, saved)
    assert b"skerry" not in saved.getvalue()
    for other in (torch.jit.script(model), torch.export.export(model, (x,)).module(), copy.deepcopy(model)):
        assert other(x).equal(model(x))


@pytest.mark.parametrize(("then", "scaled"), [("pass", 2), ("model[0].weight.data = torch.arange(32.0).view(8, 4)", 1)])
def test_a_layer_that_build_model_loads_keeps_its_units(tmp_path, then, scaled):
    (tmp_path / "task.py").write_text(
        "import torch\nfrom torch import nn\nsite_data = print\ndef build_model():\n    torch.manual_seed(0)\n"
        f"    model = nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 1))\n    {then}\n    return model\n"
    )
    assert len(describe(tmp_path / "task.py", 0)[0].scalings) == scaled
