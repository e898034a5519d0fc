"""Wild readings are kept out of batches, and honest ones pass untouched."""

import copy
from collections import UserDict

import pytest
import torch
from torch import nn

from skerry.data.nested import leaves
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of
from skerry.tasks.scaling.screen import Screen
from skerry.tasks.scaling.tamed import with_gaps
from skerry.tasks.tracing.layout import traced


def batch(seed, rows=32):
    random = torch.Generator().manual_seed(seed)
    x = torch.tensor([8.0, 1400, 2e-4]) + torch.tensor([3, 200, 5e-5]) * torch.randn(rows, 3, generator=random)
    return x, 100 * x[:, :1]


@pytest.mark.parametrize("at", [0, 5, 300])
@pytest.mark.parametrize("code", [999999, -9999, 3e38])
def test_a_wild_feature_is_pulled_in_and_nothing_else_changes(at, code):
    screen = Screen()
    for seed in range(at):
        screen(batch(seed))
    x, y = batch(at)
    spoiled = x.clone()
    spoiled[7:11, 0] = code
    tamed, targets = screen((spoiled, y))
    assert torch.from_numpy(tamed.numpy() != x.numpy()).nonzero().tolist() == [
        [row, 0] for row in range(7, 11)
    ] and targets.equal(y)
    assert (abs(tamed[7:11, 0].numpy() - 8) < 30).all() and spoiled[7, 0] == code
    assert (screen.wild_rows, screen.name(*screen.first_wild, [["wind", "rpm", "shift"]])) == (4, "the feature wind")


def test_an_error_code_in_a_fifth_of_the_rows_stays_wild_and_out_of_the_moments():
    screen = Screen()
    screen.measuring = True
    for seed in range(100):
        x, y = batch(seed)
        y[::5] = -9999
        tamed = screen({"x": x, "y": y})
        assert tamed["y"].equal(100 * tamed["x"][:, :1])  # whole rows have taken their places
    assert screen.columns[-1].moments.spread == pytest.approx(300, rel=0.1)


def test_one_zero_of_a_coarse_sensor_is_wild():
    hertz = (50 + 0.05 * torch.randn(32, 1)).round(decimals=1).index_fill(0, torch.tensor(4), 0)
    assert Screen()([hertz, torch.zeros(32, dtype=torch.long)])[0][4].item() > 48


@pytest.mark.parametrize(
    ("readings", "effect", "passes"),
    [((500, 900), 2000, True), ((500, 900), -700, True), ((500, 900), 0, False), ((1e6, 1e9), 2000, False)],
)
def test_wild_readings_are_real_once_unusual_targets_go_with_them(readings, effect, passes):
    torch.manual_seed(0)
    screen = Screen()
    screen.measuring = True
    for seed in range(200):
        x, y = batch(seed)
        x[0, 0], x[1, 0], y[:2] = torch.empty(()).uniform_(*readings), 9999, y[:2] + effect
        tamed = screen((x, y))[0].numpy()
    assert (tamed[0, 0] == x[0, 0].item()) == passes and tamed[1, 0] < 40
    assert screen.columns[-2].moments.spread[0] == pytest.approx(3, rel=0.1)


def with_shocks(seed, classes):
    """Row 0 has a shock, and one of these classes. The others have one of the first two."""
    x, labels = batch(seed)[0], torch.randint(2, (32,))
    x[0, 0], labels[0] = torch.empty(()).uniform_(500, 900), classes[seed % len(classes)]
    return x, labels


@pytest.mark.parametrize(
    "form",
    [
        lambda x, labels: (x, labels),
        lambda x, labels: (x, labels, torch.ones(32)),
        lambda x, labels: {"labels": labels, "x": x},
    ],
)
@pytest.mark.parametrize(("classes", "passes"), [([2], True), (range(2, 8), True), ([0, 1], False)])
def test_wild_readings_are_real_once_unusual_classes_go_with_them(form, classes, passes):
    torch.manual_seed(0)
    screen = Screen()
    screen.has_own_loss = True
    for seed in range(100):
        screened = screen(given := form(*with_shocks(seed, classes)))
    assert (screened is given) == passes


FIRST_SIGHT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a tensor's use shows only after it is screened"
)


@pytest.mark.parametrize("order", [(0, 1, 2), (0, 2, 1)])
@pytest.mark.parametrize("has_weighed", [False, pytest.param(True, marks=FIRST_SIGHT, id="from the first batch")])
def test_the_weights_of_rows_pass_and_codes_in_their_place_do_not(order, has_weighed):
    torch.manual_seed(0)
    screen = Screen()
    screen.has_own_loss = True
    for seed in range(100):
        labels = torch.multinomial(torch.tensor([0.7, 0.29, 0.01]), 32, replacement=True)
        parts = batch(seed)[0], labels, torch.tensor([1, 2.4, 300])[labels]
        seen = screen(given := [parts[at] for at in order])
        assert seen is given or not has_weighed
        has_weighed |= seen is not given
        x, labels, weights = (seen[at] for at in order)
        (nn.functional.cross_entropy(nn.Linear(3, 3)(x), labels, reduction="none") * weights).sum() / weights.sum()
    parts[2][0] = -9999
    assert screen(given)[order[2]].min().item() > -100


@pytest.mark.parametrize("weight", [999, 2000, 1e6])
def test_a_rare_class_keeps_its_rows_if_they_weigh_2000_times_the_usual(weight):
    torch.manual_seed(0)
    screen, given, kept = Screen(), 0, 0
    screen.has_own_loss = True
    for seed in range(200):
        labels = torch.multinomial(torch.tensor([0.7, 0.29, 0.01]), 32, replacement=True)
        x, seen, weights = screen([batch(seed)[0], labels, torch.tensor([1, 2.4, weight])[labels]])
        nn.functional.cross_entropy(nn.Linear(3, 3)(x), seen, reduction="none").mul(weights)
        given, kept = given + int((labels == 2).sum()), kept + int((weights.numpy() == weight).sum())
    assert kept >= given - 2
    for code in (-9999, 3e38) if weight > 2000 else (-9999, 65535, 999999, 3e38):
        weights = torch.ones(32).index_fill(0, torch.tensor(0), code)
        assert abs(copy.deepcopy(screen)([x, labels, weights])[2].numpy()).max() <= 2 * weight


BY_HAND = {
    "gathered": lambda z, y: -z.log_softmax(1).gather(1, y[:, None])[:, 0],
    "soft labels": lambda z, y: -(torch.eye(3)[y] * z.softmax(1).log()).sum(1),
    "summed exponentials": lambda z, y: z.logsumexp(1) + (-z)[range(32), y],
    "flags": lambda z, y: -torch.where(y == 2, z[:, 0], -z[:, 0]).sigmoid().log(),
    "margins": lambda z, y: nn.functional.softplus(-(y - 1) * z[:, 0]).flatten(),
}


@pytest.mark.parametrize("loss", BY_HAND)
def test_weights_are_known_beside_a_loss_that_is_written_by_hand(loss):
    screen, labels = Screen(), torch.tensor([2] + [0, 1] * 15 + [0])
    screen.has_own_loss = True
    for seed in range(4):
        x, y, weights = screen([batch(seed)[0], labels, torch.tensor([1, 2, 100.0])[labels]])
        (BY_HAND[loss](nn.Linear(3, 3)(x), y) * weights).mean()
    assert y.equal(labels) and weights[0].item() == 100


@pytest.mark.parametrize(("keys", "first"), [("xy", 0), ("yx", 1), ("x", 0), pytest.param("yx", 0, marks=FIRST_SIGHT)])
def test_no_row_is_dropped_for_a_code_in_its_features_wherever_they_stand(keys, first):
    screen = Screen()
    screen.has_own_loss = True
    for seed in range(20):
        parts = dict(zip("xy", batch(seed), strict=True))
        parts["x"][::4, 1] = -9999
        seen = screen({key: parts[key] for key in keys})["x"]
        nn.Linear(3, 1)(torch.where(seen == -9999, 0, seen))
        assert ((seen == -9999).equal(parts["x"] == -9999) or seed < first) and seen.min().item() > -100


FORMS = {
    "two inputs": (lambda x, y: (x[:, :2], x[:, 2:], y), lambda a, b, y: (torch.cat([a, b], 1), y)),
    "wide targets": (lambda x, y: {"x": x, "y": y.repeat(1, 24)}, lambda x, y: (x, y)),
}


@pytest.mark.parametrize("name", FORMS)
@pytest.mark.parametrize("loss", [nn.functional.mse_loss, lambda out, y: ((y - out).abs() * y).mean()])
@pytest.mark.parametrize("reading", [65535.5, -9999])
def test_rows_with_wild_targets_are_left_out_whatever_else_a_batch_holds(name, loss, reading):
    screen, (form, parts) = Screen(), FORMS[name]
    screen.has_own_loss = True
    for seed in range(20):
        x, y = batch(seed)
        y[3] = reading
        x, y = parts(*leaves(screen(form(x, y))))
        loss(nn.Linear(3, y.shape[1])(x), y)
        assert (y == 100 * x[:, :1]).all()
    assert "target" in screen.name(*screen.first_wild, [])


@pytest.mark.parametrize("at", [1, 2])
def test_a_spike_in_a_second_input_or_in_targets_beside_weights_is_pulled_in(at):
    screen = Screen()
    screen.has_own_loss = True
    for seed in range(20):
        given = [batch(seed)[0], batch(seed + 100)[1], batch(seed + 200)[1], torch.ones(32, 1)]
        given[at][3] = 65535.5
        x, second, y, weights = seen = screen(given)
        ((nn.Linear(4, 1)(torch.cat([x, second], 1)) - y) ** 2 * weights).mean()
        assert seen[at].max().item() < 5000


LOSSES = {
    "plain": lambda out, y: nn.functional.mse_loss(out, y),
    "by hand": lambda out, y: (y - out).abs().mean(),
    "masked after": lambda out, y: ((out - y).square() * (y != -9999)).mean(),
    "masked before": lambda out, y: nn.functional.mse_loss(out[y > -9000], y[y > -9000]),
}


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("keys", ["yx", "xyw"])
@pytest.mark.parametrize("is_scaled", [False, True])
def test_a_row_with_a_wild_target_is_left_out_if_the_targets_come_first(loss, keys, is_scaled):
    """Unless the loss masks it, since the row's other targets may be sound."""
    screen, model = Screen(), nn.Linear(3, 1)
    screen.has_own_loss = True
    if is_scaled:
        convert(model, traced(layout_of(model), model))
    for seed in range(20):
        parts = dict(zip("xy", batch(seed), strict=True), w=torch.ones(32))
        parts["y"][3::8] = -9999
        seen = screen({key: parts[key] for key in keys})
        LOSSES[loss](model(seen["x"]), seen["y"]).backward()
        if seed and "masked" in loss:
            assert seen["x"].equal(parts["x"]) and (seen["y"] == parts["y"]).all()
        elif seed:
            assert (seen["y"] == 100 * seen["x"][:, :1]).all() and screen.name(*screen.first_wild, []) == "the target"


@pytest.mark.parametrize("link", [lambda out: out, lambda out: nn.functional.softplus(out).log()])
def test_a_spike_in_targets_that_the_loss_only_multiplies_is_screened(link):
    screen = Screen()
    screen.has_own_loss = True
    for seed in range(20):
        x, counts = batch(seed)[0], torch.rand(32, 1, generator=torch.Generator().manual_seed(seed))
        counts[3] = 200
        a, b, counts = screen([x[:, :2], x[:, 2:], counts])
        rates = link(nn.Linear(3, 1)(torch.cat([a, b], 1)))
        (rates.exp() - counts * rates).mean()
    assert counts.max().item() < 100


def test_a_code_that_a_feature_has_in_most_rows_is_its_usual_value():
    assert code_passes(0.8)


def test_a_code_in_a_fifth_of_the_rows_trains_as_the_final_model_will_meet_it():
    assert code_passes(0.2, has_room=True) and code_passes(0.05, has_room=True)


@pytest.mark.xfail(strict=True, reason="only a fleet's first batches can make room in its scales for a rarer code")
@pytest.mark.parametrize(("share", "has_room"), [(0.015, True), (0.2, False)])
def test_a_rare_or_late_code_trains_as_the_final_model_will_meet_it(share, has_room):
    assert code_passes(share, has_room=has_room)


def test_a_code_that_passes_lets_no_other_wild_reading_through():
    screen = Screen()
    for seed in range(20):
        x, y = batch(seed)
        x[8:, 1] = -9999
        if seed == 19:
            x[0, 1], x[1, 0] = 1e6, -9999
        seen = screen((x, y))[0].numpy()
    assert (seen[8:, 1] == -9999).all() and abs(seen[:8]).max() < 5000


def test_a_code_that_hid_the_range_in_the_first_batches_leaves_no_mark_on_the_moments():
    screen = Screen()
    screen.measuring = True
    for seed in range(32):
        x, y = batch(seed)
        x[1:, 1] = -9999
        screen((x, y))
    assert screen.columns[-2].moments.spread == pytest.approx([3, 200, 5e-5], rel=0.4)


def code_passes(share, *, has_room=False):
    torch.manual_seed(0)
    screen, passed = Screen(), []
    screen.has_room = has_room
    for seed in range(50):
        x, y = batch(seed)
        x[torch.rand(32) < share, 0] = 999
        passed.append((screen((x, y))[0].numpy() == x.numpy()).all())
    return all(passed[32:])


HONEST = {
    "rare flags": lambda _: (torch.rand(32, 50) < 0.002).float(),
    "rain": lambda _: (torch.rand(32, 2) < 0.03) * torch.empty(32, 2).exponential_(0.5),
    "pixels": lambda _: (torch.rand(32, 8, 8) < 0.02) * torch.rand(32, 8, 8),
    "at rest": lambda _: (torch.rand(32, 2) < 0.6) * (1500 + 5 * torch.randn(32, 2)),
    "skewed": lambda _: torch.empty(32, 4).log_normal_(0, 0.7),
    "a night and then a day": lambda step: torch.rand(32, 1) * 3000 * (step > 40),
    "of any length": lambda step: 1400 + 200 * torch.randn(32, 5 + step % 7, 3),
    "gaps": lambda _: torch.randn(32, 3).masked_fill(torch.rand(32, 3) < 0.5, torch.nan),
}


@pytest.mark.parametrize("name", HONEST)
def test_honest_readings_pass_untouched(name):
    torch.manual_seed(0)
    screen = Screen()
    for step in range(200):
        given = [HONEST[name](step), torch.zeros(32, dtype=torch.long)]
        assert screen(given) is given


def test_a_batch_with_a_wild_reading_keeps_its_own_class():
    class Batch(UserDict):
        def features(self):
            return self["x"]

    screen = Screen()
    for seed in range(40):
        screen(Batch(zip("xy", batch(seed), strict=True)))
    wild = Batch(zip("xy", batch(40), strict=True))
    wild["x"][3, 0] = 999999
    assert screen(wild).features()[3, 0].item() < 100
    assert wild["x"][3, 0] == 999999


@pytest.mark.parametrize(
    ("has_own_loss", "share", "passes"), [(True, 0.2, True), (False, 0.2, False), (True, 0.002, False)]
)
def test_a_code_that_marks_gaps_in_most_rows_reaches_a_users_own_loss(has_own_loss, share, passes):
    screen, random = Screen(), torch.Generator().manual_seed(0)
    screen.has_own_loss = has_own_loss
    for seed in range(40):
        x, y = batch(seed)[0], torch.randn(32, 48, generator=random)
        y[torch.rand(y.shape, generator=random) < share] = -9999
        seen = screen((x, y))[1]
        assert seen.min().item() > -100 and with_gaps(seen).isnan().equal(seen == -9999)
        assert (seen == -9999).equal(y == -9999) or not passes


def in_place(x):
    x = x.clone()
    x[:, 1][x[:, 1] < 0] = 1400
    return x


FILL = nn.Parameter(torch.tensor([8.0, 1400, 0]))
MEANS = nn.Parameter(FILL.detach().clone(), requires_grad=False)
MASKS = {
    "where": lambda x: torch.where(x == -9999, 0, x),
    "with its mask": lambda x: torch.cat([x.masked_fill(gaps := x < -999, 0), gaps.float()], 1),
    "a product": lambda x: x.double() * (x != -9999),
    "a clamp": lambda x: x.clamp(min=0),
    "by way of NaN": lambda x: x.masked_fill(torch.isin(x, torch.tensor([-9999.0, 9999])), torch.nan).nan_to_num(),
    "after scaling": lambda x: (z := (x.T - 1400) / 200).where(z.abs() < 50, 0).T,
    "in place": in_place,
    "on a copy": lambda x: MASKS["where"](copy.deepcopy(x)),
    "compiled": lambda x: torch.compile(MASKS["where"], backend="aot_eager")(x),
    "after dropout": lambda x: nn.functional.dropout(x, 0.3).relu(),
    "a threshold": lambda x: nn.functional.threshold(x, -9000, 0),
    "in a parameter's type": lambda x: MASKS["where"](x.to(FILL).type_as(FILL)),
    "behind a token": lambda x: MASKS["where"](torch.cat([FILL[None], x])),
    "the second of two learned fills": lambda x: torch.where((y := torch.where(x == 999, FILL, x)) == -9999, FILL, y),
    "after frozen means": lambda x: (z := (x - MEANS) / 200).where(z > -50, 0),
    "a clamp after a learned shift": lambda x: ((x - FILL.view(1, 3)) / 200).clamp(-5, 5),
    "on inputs with a gradient": lambda x: MASKS["where"](x.clone().requires_grad_()),
}


def with_codes(screen, seed, code=-9999):
    x, y = batch(seed)
    x[::5, 1] = code
    return x, screen((x, y))[0]


@pytest.mark.parametrize("name", MASKS)
def test_weights_meet_what_the_users_own_code_makes_of_a_code(name):
    check_mask(MASKS[name], Screen())


def into_a_plain_tensor(x):
    padded = torch.zeros(40, 3)
    padded[:32] = x
    return MASKS["where"](padded)


LEAVING = [
    lambda x: MASKS["where"](torch.from_numpy(x.numpy())),
    into_a_plain_tensor,
    lambda x: torch.jit.trace(MASKS["where"], torch.ones(32, 3))(x),
]


@pytest.mark.parametrize("mask", LEAVING)
def test_a_mask_sees_a_code_after_the_readings_have_left_their_tensor(mask):
    screen = Screen()
    screen.has_room = True
    with_codes(screen, 8)
    check_mask(mask, screen)


@pytest.mark.xfail(strict=True, reason="only the pulled-in readings get out of a batch's tensor")
@pytest.mark.parametrize("mask", LEAVING[:2])
@pytest.mark.parametrize("has_room", [False, pytest.param(True, id="a frequent code's first batch")])
def test_a_mask_sees_a_rare_or_late_code_after_the_readings_have_left_their_tensor(mask, has_room):
    screen = Screen()
    screen.has_room = has_room
    check_mask(mask, screen)


def check_mask(mask, screen):
    for seed in range(8):
        results, gradients = [], []
        for x in with_codes(screen, seed):
            torch.manual_seed(0)
            masked = mask(x)
            layer = nn.Linear(masked.shape[1], 4, dtype=masked.dtype)
            results.append(layer(masked))
            gradients.append(torch.autograd.grad(results[-1].sum(), [layer.weight, FILL], materialize_grads=True))
        assert type(results[1]) is torch.Tensor and results[1].equal(results[0])
        torch.testing.assert_close(*gradients)


def test_a_model_that_only_scales_each_reading_learns_from_the_pulled_in_ones():
    (_, tamed), gain = with_codes(Screen(), 0), nn.Parameter(torch.ones(3))
    loss = (tamed * gain).mean()
    loss.backward()
    assert loss.item() == pytest.approx(tamed.numpy().mean())
    torch.testing.assert_close(gain.grad, torch.from_numpy(tamed.numpy()).mean(0) / 3)


def test_a_mask_for_one_code_lets_no_other_through():
    _, tamed = with_codes(Screen(), 0, code=999999)
    assert nn.functional.linear(MASKS["where"](tamed), nn.Parameter(torch.eye(3))).max() < 5000


def test_a_norm_without_weights_meets_a_wild_batch_once_and_pulled_in():
    (_, tamed), norms = with_codes(Screen(), 0), [nn.BatchNorm1d(3, affine=False) for _ in range(2)]
    assert norms[0](tamed).equal(norms[1](torch.from_numpy(tamed.numpy())))
    torch.testing.assert_close(norms[0].state_dict(), norms[1].state_dict())
