"""Which weights a core narrows, for models that no guess from widths and order gets right."""

import copy

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from skerry.errors import BadInput
from skerry.planning.core import with_core
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from skerry.tasks.tracing.probe import difference

L, W = nn.Linear, 128


class Net(nn.Module):
    """Its `forward` is a function of itself and its inputs."""

    def __init__(self, function, **layers):
        super().__init__()
        self.function = function
        for name, layer in layers.items():
            setattr(self, name, layer)

    def forward(self, x):
        return self.function(self, x)


class TwoInputs(Net):
    def forward(self, x, y):
        return self.function(self, x, y)


def trace(model, loss=None, batch=None):
    return traced(layout_of(model), model, loss, [] if batch is None else [lambda: batch])


def narrowed(model, **how):
    layout = with_core(trace(model, **how), 1)
    assert not layout.untraced
    return {spec.name.removesuffix(".weight"): spec.core for spec in layout.tensors if spec.core}


def attention(m, x):
    q, k, v = m.qkv(m.a(x)).chunk(3, -1)
    return m.out(m.b(F.scaled_dot_product_attention(q, k, v)).relu().mean(1))


def sampled(m, x):
    mean, spread = m.b(m.a(x).relu()).chunk(2, 1)
    return m.c(mean + spread.exp() * torch.randn_like(mean))


def branching(m, x):
    hidden = m.a(x).relu()
    return m.out(m.b(hidden) if hidden.sum() > 0 else m.never(hidden))


CASES = {
    "inputs as wide as a hidden layer": (
        lambda: Net(
            lambda m, x: m.c((m.a(x[:, :16]) + m.b(x[:, 16:])).relu()), a=L(16, 512), b=L(512, 512), c=L(512, 9)
        ),
        {"a": (W, 16), "b": (W, 512), "c": (9, W)},
    ),
    "declared backwards": (
        lambda: Net(lambda m, x: m.a(m.b(m.c(x).tanh()).relu()), a=L(300, 300), b=L(300, 300), c=L(300, 300)),
        {"a": (300, W), "b": (W, W), "c": (W, 300)},
    ),
    "a hidden layer that is also returned": (
        lambda: Net(lambda m, x: {"code": (h := m.a(x).relu()), "class": m.b(h)}, a=L(8, 300), b=L(300, 4)),
        {},
    ),
    "a residual block": (
        lambda: Net(
            lambda m, x: m.c(F.layer_norm((h := m.a(x)) + m.b(h.relu()), [200])),
            a=L(8, 200),
            b=L(200, 200),
            c=L(200, 3),
        ),
        {"a": (W, 8), "b": (W, W), "c": (3, W)},
    ),
    "a residual on the inputs": (
        lambda: Net(lambda m, x: m.c(x + m.b(m.a(x).relu())), a=L(200, 300), b=L(300, 200), c=L(200, 3)),
        {"a": (W, 200), "b": (200, W)},
    ),
    "inputs after hidden units": (
        lambda: Net(lambda m, x: m.b(torch.cat([m.a(x).relu(), x], 1)), a=L(8, 300), b=L(308, 3)),
        {"a": (W, 8)},
    ),
    "inputs before hidden units": (
        lambda: Net(lambda m, x: m.b(torch.cat([x, m.a(x).relu()], 1)), a=L(8, 300), b=L(308, 3)),
        {"a": (W, 8), "b": (3, 8 + W)},
    ),
    "a flattened convolution": (
        lambda: nn.Sequential(nn.Conv1d(2, 256, 3), nn.ReLU(), nn.MaxPool1d(2), nn.Flatten(), L(256 * 5, 10)),
        {"0": (W, 2), "4": (10, W * 5)},
    ),
    "a layer that reads inputs and hidden units in turn": (
        lambda: Net(lambda m, x: m.b(m.a(m.a(x).relu()).relu()), a=L(200, 200), b=L(200, 3)),
        {"a": (W, 200), "b": (3, W)},
    ),
    "a tied decoder": (
        lambda: Net(lambda m, x: F.linear(m.b(m.a(x).relu()).relu(), m.a.weight.T), a=L(20, 300), b=L(300, 300)),
        {"b": (W, 300)},
    ),
    "a mean and a spread from one layer": (
        lambda: Net(sampled, a=L(8, 300), b=L(300, 400), c=L(200, 8)),
        {"a": (W, 8), "b": (400, W)},
    ),
    "fused attention": (
        lambda: Net(attention, a=L(8, 200), qkv=L(200, 600), b=L(200, 300), out=L(300, 3)),
        {"a": (W, 8), "qkv": (600, W), "b": (W, 200), "out": (3, W)},
    ),
    "a transformer": (
        lambda: nn.Sequential(L(8, 160), nn.TransformerEncoderLayer(160, 4, 640, batch_first=True), L(160, 3)),
        {"1.linear1": (W, 160), "1.linear2": (160, W)},
    ),
    "a recurrent layer between a table and a head": (
        lambda: Net(
            lambda m, x: m.b(m.a(m.r(m.t(x))[0][:, -1]).relu()),
            t=nn.Embedding(99, 200),
            r=nn.LSTM(200, 200, batch_first=True),
            a=L(200, 200),
            b=L(200, 3),
        ),
        {"t": (99, 32), "a": (W, 200), "b": (3, W)},
    ),
    "a table that rescales its rows": (
        lambda: Net(lambda m, x: m.a(m.t(x).mean(1)), t=nn.Embedding(99, 200, max_norm=1.0), a=L(200, 3)),
        {},
    ),
    "a bag that rescales its rows": (
        lambda: Net(lambda m, x: m.a(m.t(x)), t=nn.EmbeddingBag(99, 200, max_norm=1.0), a=L(200, 3)),
        {},
    ),
    "tables whose product is the output": (
        lambda: Net(lambda m, x: (m.a(x[:, 0]) * m.b(x[:, 1])).sum(1), a=nn.Embedding(99, 64), b=nn.Embedding(99, 64)),
        {},
    ),
    "a branch that is never taken": (
        lambda: Net(branching, a=L(8, 200), b=L(200, 200), never=L(200, 200), out=L(200, 3)),
        {"a": (W, 8), "b": (W, W), "out": (3, W)},
    ),
    "two inputs": (
        lambda: TwoInputs(lambda m, x, y: m.c((m.a(x) * m.b(y)).relu()), a=L(200, 200), b=L(5, 200), c=L(200, 3)),
        {"a": (W, 200), "b": (W, 5), "c": (3, W)},
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_only_hidden_units_are_cut_and_no_rows_are_needed_to_find_them(name):
    torch.manual_seed(0)
    build, expected = CASES[name]
    model = build()
    before = copy.deepcopy(model.state_dict())
    assert narrowed(model) == expected
    assert all(tensor.equal(before[name]) for name, tensor in model.state_dict().items())


def test_a_model_without_forward_is_traced_through_the_loss_and_keeps_all_outputs():
    model = nn.ModuleDict({"code": L(512, 200), "decode": L(200, 512), "classify": L(512, 2)})

    def loss(m, batch):
        return F.mse_loss(m.decode(m.code(batch[0]).relu()), batch[0]) + m.classify(batch[0]).square().mean()

    assert narrowed(model, loss=loss) == {"code": (W, 512), "decode": (512, W)}


def test_a_real_batch_serves_where_no_search_finds_one_and_else_everything_trains():
    model = Net(lambda m, x: m.b(m.a(x["readings"]).relu()), a=L(8, 300), b=L(300, 3))
    assert narrowed(model, batch=({"readings": torch.ones(4, 8)}, torch.ones(4))) == {"a": (W, 8), "b": (3, W)}
    layout = with_core(trace(model), 1)
    assert layout.untraced and layout.trained == layout.size


def test_norms_are_paired_with_the_layer_that_they_read():
    norms = {"n": nn.BatchNorm1d(9), "first": nn.BatchNorm1d(9), "m": nn.BatchNorm1d(9)}
    model = Net(lambda m, x: m.m(m.a(m.n(m.b(m.first(x))).relu())), a=L(9, 9), b=L(9, 9), **norms)
    assert set(trace(model).structure.norms) == {("b", "n"), ("a", "m")}


def test_a_teacher_is_planned_to_change_as_far_as_its_student_does():
    student = nn.Sequential(L(8, 300), nn.ReLU(), L(300, 3))
    fixed = L(8, 8).requires_grad_(False)
    teacher = copy.deepcopy(student).requires_grad_(False)
    model = Net(lambda m, x: m.student(m.fixed(x)), fixed=fixed, student=student, teacher=teacher)
    moving = {spec.name: spec.moving for spec in with_core(trace(model), 1).tensors}
    assert moving["teacher.0.weight"] == moving["student.0.weight"] == W * 8
    assert moving["fixed.weight"] == 0


@pytest.mark.parametrize(
    ("start", "update"),
    [(torch.zeros(0), lambda seen, x: torch.cat([seen, x[0]])), (torch.tensor(torch.inf), torch.min)],
)
def test_a_buffer_that_no_average_could_follow_is_refused_by_name(start, update):
    def forward(m, x):
        m.seen = update(m.seen, x.detach() if not start.numel() else x.min().detach())
        return m.a(x)

    model = Net(forward, a=L(4, 2))
    model.register_buffer("seen", start)
    with pytest.raises(BadInput, match="model's seen"):
        trace(model)


def variant(activation=F.relu, dropout=0.5, zero_head=False):
    torch.manual_seed(0)
    model = Net(lambda m, x: m.b(m.d(activation(m.a(x)))), a=L(8, 32), d=nn.Dropout(dropout), b=L(32, 4))
    if zero_head:
        nn.init.zeros_(model.b.weight)
    return model


@pytest.mark.parametrize("zero_head", [False, True])
@pytest.mark.parametrize("other", [torch.sigmoid, F.gelu, F.leaky_relu, lambda h: 2 * h.relu()])
def test_the_probe_tells_another_function(other, zero_head):
    probe = trace(variant(zero_head=zero_head)).probe
    assert "off by" in difference(variant(other, zero_head=zero_head), None, probe)


def test_the_probe_accepts_other_spellings_precisions_and_draws():
    probe = trace(variant()).probe
    for same in (variant(lambda h: h.clamp_min(0), 0.1), variant().double(), variant().bfloat16()):
        assert difference(same, None, probe) is None
    noisy = CASES["a mean and a spread from one layer"][0]()
    probe = trace(noisy).probe
    torch.manual_seed(99)
    assert probe.results and difference(noisy, None, probe) is None


def by_running_spread(m, x):
    hidden = m.a(x).relu()
    if m.training:
        m.spread.lerp_(hidden.detach().std(), 0.1)
    return m.b(hidden / m.spread)


def by_clamped_gain(m, x):
    with torch.no_grad():
        m.gain.clamp_(max=100)
    return m.b(m.a(x).relu() * m.gain)


@pytest.mark.parametrize("function", [by_running_spread, by_clamped_gain])
def test_a_pass_may_write_in_place_to_what_an_earlier_pass_read(function):
    model = Net(function, a=L(8, 300), b=L(300, 3), gain=nn.Parameter(torch.ones(())))
    model.register_buffer("spread", torch.ones(()))
    assert narrowed(model) == {"a": (W, 8), "b": (3, W)}
    assert ("spread" in [spec.name for spec in trace(model).tensors if spec.changes]) == (function is by_running_spread)


def test_a_pass_may_take_a_gradient_of_its_own():
    slope = torch.func.grad(lambda x: x.sin().sum())
    model = Net(lambda m, x: m.b(m.a(slope(x)).relu()), a=L(8, 300), b=L(300, 3))
    assert narrowed(model) == {"a": (W, 8), "b": (3, W)}
