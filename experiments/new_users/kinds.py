"""Models, loops and bad data as a new user might bring them. KIND names one, and this file is then its task.

`try_kinds.py` runs them. Rows are made up, and each of the four sites has a climate of its own.
"""

import copy
import os
from types import SimpleNamespace

import torch
from torch import nn
from torch.nn import functional as F

MEAN = torch.tensor([8.0, 10, 1400, 5, 690, 180, 60, 30])
SPREAD = torch.tensor([3.0, 7, 200, 4, 30, 10, 8, 5])
CLIMATES = 0.6 * torch.tensor([[1.0, 1], [1, -1], [-1, 1], [-1, -1]])
ROWS, KINDS = 4000, {}


def mlp(inputs=8, outputs=1):
    return nn.Sequential(nn.Linear(inputs, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, outputs))


def load(z):
    return ((1.5 * z[:, 0]).tanh() + 0.4 * z[:, 1] * z[:, 2] + 0.3 * z[:, 3].abs() + 0.6 * z[:, 2] + 0.5 * z[:, 5])[
        :, None
    ]


def classes(z):
    return (z[:, :6] + 0.5 * z[:, 2:].abs()).argmax(1)


def r2(guesses, targets):
    return 100 * float(1 - (guesses - targets).square().mean() / targets.var())


class Net(nn.Module):
    def __init__(self, run, **parts):
        super().__init__()
        self.run = run
        for name, part in parts.items():
            setattr(self, name, part)

    def forward(self, x):
        return self.run(self, x)


class Kind:
    """`rows` makes a site's rows from standard readings. A kind with a `loop` is trained by that."""

    def __init_subclass__(cls):
        KINDS[cls.__name__] = cls()

    def rows(self, z, site):
        return z, load(z) + 0.05 * torch.randn(len(z), 1)

    def model(self):
        return mlp()

    def score(self, model, x, y):
        return r2(model(x), y) if y.is_floating_point() else 100 * float((model(x).argmax(1) == y).float().mean())


def step(optimizer, loss):
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()


def with_codes(z):
    return (MEAN + SPREAD * z).masked_fill(torch.rand(z.shape) < 0.05, -9999), load(z)


class masks_a_code(Kind):
    def rows(self, z, site):
        return with_codes(z)

    def model(self):
        def run(m, x):
            return m.rest(torch.cat([torch.where(gaps := x == -9999, 0, (x - MEAN) / SPREAD), gaps.float()], 1))

        return Net(run, rest=mlp(16))


class masks_compiled(masks_a_code):
    def model(self):
        return torch.compile(super().model(), backend="aot_eager")


class masks_in_the_loop(Kind):
    def rows(self, z, site):
        return with_codes(z)

    def prepared(self, x):
        return torch.where(x < -999, 0, (x - MEAN) / SPREAD)

    def loop(self, model, optimizer, batches):
        for x, y in batches:
            step(optimizer, F.mse_loss(model(self.prepared(x)), y))

    def score(self, model, x, y):
        return r2(model(self.prepared(x)), y)


class mixup(Kind):
    def rows(self, z, site):
        return z, classes(z)

    def model(self):
        return mlp(8, 6)

    def loop(self, model, optimizer, batches):
        for x, y in batches:
            share, order = torch.distributions.Beta(1.0, 1.0).sample(), torch.randperm(len(y))
            out = model(share * x + (1 - share) * x[order])
            step(optimizer, share * F.cross_entropy(out, y) + (1 - share) * F.cross_entropy(out, y[order]))


class clamped_scalar(Kind):
    def model(self):
        return Net(lambda m, x: m.rest(x).tanh() * m.gain, rest=mlp(), gain=nn.Parameter(torch.tensor(1.0)))

    def loop(self, model, optimizer, batches):
        for x, y in batches:
            step(optimizer, F.mse_loss(model(x), y))
            self.project(model)

    def project(self, model):
        model.gain.data.clamp_(max=1.7)

    def score(self, model, x, y):
        return r2(model(x), y) if model.gain <= 1.7 else -1.0


class heavy_tails(Kind):
    """Counts of particles in oil span six powers of ten, and the model takes their logarithm."""

    def rows(self, z, site):
        return (3 * z).exp(), load(z)

    def model(self):
        return Net(lambda m, x: m.rest(x.log() / 3), rest=mlp())


class heavy_targets(Kind):
    """The cost of a repair, by a loss on its logarithm."""

    def rows(self, z, site):
        return z, (2.5 * load(z)).exp()

    def loss(self, model, batch):
        return F.mse_loss(model(batch[0]), batch[1].log())

    def score(self, model, x, y):
        return r2(model(x), y.log())


class poisson_counts(Kind):
    def rows(self, z, site):
        return z, torch.poisson((2 + load(z).clamp(max=3)).exp()).long()

    def loss(self, model, batch):
        return F.poisson_nll_loss(model(batch[0]), batch[1].float())

    def score(self, model, x, y):
        return r2(model(x).exp(), y.float())


class routed_experts(Kind):
    def model(self):
        def run(m, x):
            share, chosen = m.gate(x).softmax(1).max(1)
            out = x.new_zeros(len(x), 1)
            for number, expert in enumerate(m.experts):
                if (rows := chosen == number).any():
                    out[rows] = expert(x[rows]) * share[rows, None]
            return out

        return Net(run, gate=nn.Linear(8, 4), experts=nn.ModuleList(mlp() for _ in range(4)))


class turbine_embedding(Kind):
    """Each turbine has an offset of its own, and only one site ever reads its row of the table."""

    OFFSETS = torch.randn(40, 1, generator=torch.Generator().manual_seed(5))

    def rows(self, z, site):
        turbine = torch.randint(40, (len(z),)) if site is None else 10 * site + torch.randint(10, (len(z),))
        return torch.cat([turbine[:, None], z], 1), load(z) + self.OFFSETS[turbine]

    def model(self):
        def run(m, x):
            return m.rest(torch.cat([x[:, 1:], m.table(x[:, 0].long())], 1))

        return Net(run, table=nn.Embedding(40, 4), rest=mlp(12))


class alarm_numbers(turbine_embedding):
    """Alarm 999 is an alarm like any other."""

    def rows(self, z, site):
        alarm = torch.randint(10, (len(z),))
        return torch.cat([alarm.masked_fill(alarm == 9, 999)[:, None], z], 1), load(z) + 2 * self.OFFSETS[alarm]

    def model(self):
        model = super().model()
        model.table = nn.Embedding(1000, 4)
        return model


class rare_trips(Kind):
    """One row in 200 is a trip, which shows as a shock far beyond all other readings, and costs as much."""

    def rows(self, z, site):
        shock = (torch.rand(len(z), 1) < 0.005) * (100 + 100 * torch.rand(len(z), 1))
        return torch.cat([z[:, :7], z[:, 7:] + shock], 1), load(z) + shock / 10


class spikes_for_a_day(Kind):
    """For 100 rows of one climate, each site's wind is 100 times too large. The scored rows are sound."""

    def rows(self, z, site):
        x = MEAN + SPREAD * z
        if site is not None:
            x[z[:, 2].argsort()[-1000::10], 0] *= 100
        return x, 1500 + 600 * load(z)


class ranking(Kind):
    def loss(self, model, batch):
        out, y = model(batch[0]), batch[1]
        return F.softplus(-(out - out.T) * (y - y.T).sign()).mean()

    def score(self, model, x, y):
        out = model(x)
        return 100 * float(((out - out.roll(1, 0)) * (y - y.roll(1, 0)) > 0).float().mean())


class two_heads_in_a_dict(Kind):
    def rows(self, z, site):
        return MEAN + SPREAD * z, torch.cat([1500 + 600 * load(z), classes(z)[:, None]], 1)

    def model(self):
        def run(m, x):
            return {"power": m.power(shared := m.rest(x).relu()), "fault": m.fault(shared)}

        return Net(run, rest=mlp(8, 64), power=nn.Linear(64, 1), fault=nn.Linear(64, 6))

    def loss(self, model, batch):
        out, y = model(batch[0]), batch[1]
        return F.mse_loss(out["power"], y[:, :1]) / 600**2 + F.cross_entropy(out["fault"], y[:, 1].long())

    def score(self, model, x, y):
        out = model(x)
        return min(r2(out["power"], y[:, :1]), 100 * float((out["fault"].argmax(1) == y[:, 1]).float().mean()))


class running_scaler(Kind):
    """The model standardises its own inputs, by buffers that it updates as it trains."""

    def rows(self, z, site):
        return MEAN + SPREAD * z, load(z)

    def model(self):
        def run(m, x):
            if m.training:
                m.count += 1
                m.mean += (x.mean(0) - m.mean) / m.count
                m.variance += ((x - m.mean).square().mean(0) - m.variance) / m.count
            return m.rest((x - m.mean) / (m.variance + 1e-6).sqrt())

        return Net(
            run,
            rest=mlp(),
            mean=nn.Buffer(torch.zeros(8)),
            variance=nn.Buffer(torch.ones(8)),
            count=nn.Buffer(torch.zeros(())),
        )


class scaler_from_the_first_batch(running_scaler):
    """As ActNorm does, or a model that keeps its scaler in plain attributes."""

    def model(self):
        def run(m, x):
            if not m.is_set and m.training:
                m.mean.copy_(x.mean(0)), m.spread.copy_(x.std(0)), m.is_set.fill_(True)
            return m.rest((x - m.mean) / m.spread)

        return Net(
            run,
            rest=mlp(),
            mean=nn.Buffer(torch.zeros(8)),
            spread=nn.Buffer(torch.ones(8)),
            is_set=nn.Buffer(torch.tensor(False)),
        )


class random_features(Kind):
    """A fixed random projection that is no part of the state dict."""

    def model(self):
        return Net(lambda m, x: m.rest((x @ m.projection).sin()), rest=mlp(32), projection=0.3 * torch.randn(8, 32))


class unlabelled_rows(Kind):
    """Nine rows in ten have the label -1, and one site has no labels at all."""

    def rows(self, z, site):
        hidden = torch.rand(len(z)) < {None: 0, 3: 1}.get(site, 0.9)
        return z, classes(z).masked_fill(hidden, -1)

    def model(self):
        return mlp(8, 6)

    def loss(self, model, batch):
        return F.cross_entropy(model(batch[0]), batch[1], ignore_index=-1)


class gaps_in_all(Kind):
    """NaN in a tenth of the features and a third of the targets, which the model and the loss mask."""

    def rows(self, z, site):
        gaps = torch.rand(len(z), 1) < (0 if site is None else 0.3)
        x = (MEAN + SPREAD * z).masked_fill(torch.rand(z.shape) < 0.1, torch.nan)
        return x, (1500 + 600 * load(z)).masked_fill(gaps, torch.nan)

    def model(self):
        return Net(lambda m, x: m.rest(torch.where(x.isnan(), MEAN, x)), rest=mlp())

    def loss(self, model, batch):
        known = batch[1].isfinite()
        return F.mse_loss(model(batch[0])[known], batch[1][known])


class clock_as_a_feature(Kind):
    def rows(self, z, site):
        return torch.cat([MEAN + SPREAD * z, 1.7e9 + 600 * torch.arange(len(z))[:, None]], 1), 1500 + 600 * load(z)

    def model(self):
        return mlp(9)


class one_site_flips_a_sign(Kind):
    """It logs generated power as negative."""

    def rows(self, z, site):
        return MEAN + SPREAD * z, (1500 + 600 * load(z)) * (-1 if site == 2 else 1)


class scales_in_the_loop(Kind):
    def rows(self, z, site):
        return MEAN + SPREAD * z, 1500 + 600 * load(z)

    def loop(self, model, optimizer, batches):
        for x, y in batches:
            step(optimizer, F.mse_loss(model((x - MEAN) / SPREAD), (y - 1500) / 600))

    def score(self, model, x, y):
        return r2(1500 + 600 * model((x - MEAN) / SPREAD), y)


class scales_its_targets(Kind):
    def rows(self, z, site):
        return z, 1500 + 600 * load(z)

    def loop(self, model, optimizer, batches):
        for x, y in batches:
            step(optimizer, F.smooth_l1_loss(model(x), (y - 1500) / 600))

    def score(self, model, x, y):
        return r2(1500 + 600 * model(x), y)


class unfreezes_later(Kind):
    def loop(self, model, optimizer, batches):
        for number, (x, y) in enumerate(batches):
            model[:4].requires_grad_(number > 300)
            step(optimizer, F.mse_loss(model(x), y))


class adversarial(mixup):
    def loop(self, model, optimizer, batches):
        for x, y in batches:
            x.requires_grad = True
            (slope,) = torch.autograd.grad(F.cross_entropy(model(x), y), x)
            step(optimizer, F.cross_entropy(model(x.detach() + 0.05 * slope.sign()), y))


class goes_back_to_its_best(Kind):
    """In raw units. It keeps the weights that validate best, and loads them whenever it has got worse."""

    def rows(self, z, site):
        return MEAN + SPREAD * z, 1500 + 600 * load(z)

    def loop(self, model, optimizer, batches):
        least, best, checked = torch.inf, None, self.rows(torch.randn(300, 8), None)
        for number, (x, y) in enumerate(batches):
            step(optimizer, F.mse_loss(model(x), y))
            if number % 50 == 49:
                if (loss := F.mse_loss(model(checked[0]), checked[1]).item()) < least:
                    least, best = loss, copy.deepcopy(model.state_dict())
                else:
                    model.load_state_dict(best)


class head_outside_the_model(mixup):
    """An embedding that learns through class centres which only the loop holds. Nearest neighbours score it."""

    def model(self):
        return mlp(8, 16)

    def loop(self, model, optimizer, batches):
        optimizer.add_param_group({"params": [centres := nn.Parameter(torch.randn(6, 16))]})
        for x, y in batches:
            step(optimizer, F.cross_entropy(10 * F.normalize(model(x)) @ F.normalize(centres).T, y))

    def score(self, model, x, y):
        out = F.normalize(model(x))
        return 100 * float((y[:2000][(out[2000:] @ out[:2000].T).argmax(1)] == y[2000:]).float().mean())


class drops_its_worst_rows(Kind):
    """It also skips a batch whose loss is far above the last ones."""

    def loop(self, model, optimizer, batches):
        usual = 10.0
        for x, y in batches:
            loss = (model(x) - y).square().flatten().sort().values[: len(y) * 9 // 10].mean()
            if loss < 5 * usual:
                step(optimizer, loss)
            usual += 0.1 * (loss.item() - usual)


class strains_and_pascals(Kind):
    """Some columns are near 1e-7, and others near 1e7. The output cannot be negative."""

    def rows(self, z, site):
        return (MEAN + SPREAD * z) * 10 ** torch.linspace(-8, 6, 8), 3000 + 600 * load(z)

    def model(self):
        return nn.Sequential(*mlp(), nn.Softplus())


class one_site_swaps_columns(Kind):
    def rows(self, z, site):
        x = MEAN + SPREAD * z
        return x[:, [0, 1, 4, 3, 2, 5, 6, 7]] if site == 1 else x, 1500 + 600 * load(z)


class lazy_and_orthogonal(Kind):
    def rows(self, z, site):
        return MEAN + SPREAD * z, classes(z)

    def model(self):
        turn = nn.utils.parametrizations.orthogonal(nn.Linear(64, 64))
        model = nn.Sequential(nn.LazyLinear(64), nn.ReLU(), turn, nn.ReLU(), nn.Linear(64, 6), nn.LogSoftmax(1))
        model(MEAN[None])
        return model


class lowers_its_rate_on_a_plateau(mixup):
    """It also adds up four batches for a step, with a sum for a loss."""

    def loop(self, model, optimizer, batches):
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=50)
        for number, (x, y) in enumerate(batches):
            (loss := F.cross_entropy(model(x), y, reduction="sum")).backward()
            if number % 4 == 3:
                optimizer.step(), optimizer.zero_grad(), plateau.step(loss.item())


class steps_by_hand(Kind):
    def loop(self, model, optimizer, batches):
        for x, y in batches:
            slopes = torch.autograd.grad(F.mse_loss(model(x), y), list(model.parameters()))
            for weight, slope in zip(model.parameters(), slopes, strict=True):
                weight.data -= 0.05 * slope


def rows_of(kind, site):
    with torch.random.fork_rng():
        torch.manual_seed(99 if site is None else site)
        z = torch.randn(ROWS, 8)
        z[:, :2] = z[:, :2] if site is None else 0.8 * z[:, :2] + CLIMATES[site]
        return kind.rows(z, site)


if chosen := KINDS.get(os.environ.get("KIND")):
    build_model = chosen.model
    if hasattr(chosen, "loss"):
        loss = chosen.loss


def site_data(site: SimpleNamespace):
    return rows_of(chosen, site.index)
