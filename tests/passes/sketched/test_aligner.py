import copy
import math

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy, mse_loss

from skerry.formats.align import AlignPlan, Course, SumSize, Turn
from skerry.merge.align.turns.course import after, next_turn
from skerry.passes.sketched.aligner import Aligner
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tensors.addends import add
from skerry.tensors.correction import apply

SITES, ROWS, WITHHELD = 4, 300, 50


def classifier(*middle):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(20, 64), *middle, nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, SITES))


def one_class_each():
    random = torch.Generator().manual_seed(1)
    centres = torch.randn(SITES, 20, generator=random)
    return [(centres[k] + torch.randn(ROWS, 20, generator=random), torch.full((ROWS,), k)) for k in range(SITES)]


def classification(model, x, y):
    return cross_entropy(model(x).float(), y)


class Fleet:
    """`start` is the average. With laps, sites 0 and 1 are one cell, and 2 and 3 another."""

    def __init__(self, start, rows=None, loss=classification, passes=60, models=4.0, slices=2, laps=0):
        self.start, self.rows, self.loss, self.average = start, rows or one_class_each(), loss, state_of(start)
        size = max(int(models * layout_of(start).model_bytes / 2 / passes), 1300)
        self.plan = AlignPlan(SumSize(slices, size, size), laps, 12, passes, 1, 5.0, 0)
        self.cells = [(0, 1), (2, 3)] if laps else [range(SITES)]
        self.models = [copy.deepcopy(start) for _ in range(SITES)]
        self.sites = [self.aligner(model) for model in self.models]
        self.log, self.handed, self.reports = [], ([], []), []

    def aligner(self, model):
        return Aligner(self.plan, model, self.average, self.average, rows=ROWS, seed=1, sites=SITES)

    def addends(self, site, withheld=True):
        aligner, model, (x, y) = self.sites[site], self.models[site], self.rows[site]
        if aligner.wanted_rows:
            loss = self.loss(model, x[WITHHELD:], y[WITHHELD:])
            loss.backward()
            self.after_backward(site)
            aligner.add_gradient(ROWS - WITHHELD, loss.item())
        return aligner.addends((lambda: (WITHHELD * self.withheld_loss(site), WITHHELD)) if withheld else None)

    def after_backward(self, site):
        pass

    def withheld_loss(self, site):
        return float(self.loss(self.models[site], *(part[:WITHHELD] for part in self.rows[site])))

    def run(self, withheld=True, holds=lambda round, slice, site: True):
        course, size, cells = Course(), self.plan.each_pass, len(self.cells)
        while turn := next_turn(self.plan, course, cells):
            members = {site: self.sites[site] for cell in turn.cells for site in self.cells[cell]}
            self.begun, self.log, first = (turn, *self.handed), [], members[min(members)]
            for member in members.values():
                member.begin(*self.begun)
            while not first.done:
                round, addends = first.round, {site: self.addends(site, withheld) for site in members}
                parts = [[a[s] for k, a in addends.items() if a and holds(round, s, k)] for s in range(size.slices)]
                assert all(len(part) <= size.addend_bytes // size.slices for each in parts for part in each)
                totals = [add(each, size.total_bytes // size.slices) for each in parts]
                self.log.append((totals, (round + 1) / turn.passes))
                for site, member in members.items():
                    member.apply(*self.log[-1], [s for s in range(size.slices) if not holds(round, s, site)])
            *self.handed, self.report = first.end()
            self.reports.append(self.report)
            course = after(self.plan, course, turn, self.report, cells)
        return self

    def replayed(self):
        """The last turn, by a site that has followed nothing before it."""
        again = self.aligner(copy.deepcopy(self.start))
        again.begin(*self.begun)
        for totals, progress in self.log:
            again.apply(totals, progress)
        return again.end()

    def corrected(self, correction=None):
        return apply(self.average, correction or self.handed[0], layout_of(self.start))

    def final(self):
        load_state(model := copy.deepcopy(self.start), self.corrected())
        return model.eval()

    def is_unchanged(self):
        return all(np.array_equal(values, self.average[name]) for name, values in self.corrected().items())

    def worst_accuracy(self):
        model = self.final()
        return min(float((model(x).argmax(1) == y).float().mean()) for x, y in self.rows)


def test_sites_with_one_class_each_end_with_a_model_of_all_classes():
    fleet = Fleet(classifier()).run()
    assert fleet.worst_accuracy() > 0.95
    assert fleet.report.loss_out < fleet.report.average_loss / 10
    assert all(site.end() == (*fleet.handed, fleet.report) for site in fleet.sites)


def test_cells_that_take_turns_tell_what_was_forgotten_since_their_last():
    fleet = Fleet(classifier(nn.BatchNorm1d(64)), laps=1).run()
    first, second, again = fleet.reports
    assert first.earlier_in is None
    assert again.earlier_in == pytest.approx((first.loss_in + second.loss_in) / 2, rel=1e-3)
    assert again.earlier_out == pytest.approx((first.loss_out + second.loss_out) / 2, rel=1e-3)
    assert again.loss_in > again.earlier_out
    assert fleet.worst_accuracy() > 0.95


@pytest.mark.parametrize("seed", [0, 1, 3])
def test_a_tensor_with_a_side_longer_than_a_pass_is_aligned_in_blocks(seed):
    torch.manual_seed(seed)
    rows = [(5000 * site + torch.randint(20, (ROWS,)), torch.full((ROWS,), site)) for site in range(SITES)]
    fleet = Fleet(nn.Embedding(20_000, SITES), rows, passes=150, models=1.2)
    assert fleet.plan.each_pass.total_bytes < 2000
    assert fleet.run().worst_accuracy() > 0.95


def test_a_site_that_followed_no_earlier_turn_gets_the_same_correction_from_the_totals_alone():
    fleet = Fleet(classifier(nn.BatchNorm1d(64)), laps=1).run()
    assert fleet.replayed() == (*fleet.handed, fleet.report)


def test_a_processor_that_rounds_differently_stays_with_the_fleet(monkeypatch):
    fleet = Fleet(classifier(nn.BatchNorm1d(64)), laps=1).run()
    roughened = []
    for name in ("addmm_", "__matmul__"):
        exact = getattr(torch.Tensor, name)

        def rough(*args, exact=exact, **kwargs):
            roughened.append(product := exact(*args, **kwargs))
            return product.mul_(1 + 1e-6 * torch.randn_like(product))

        monkeypatch.setattr(torch.Tensor, name, rough)
    correction, _, report = fleet.replayed()
    ours, theirs = (np.concatenate([v.ravel() for v in fleet.corrected(each).values()]) for each in (correction, None))
    assert report == fleet.report
    assert roughened and np.mean(ours != theirs) < 0.02
    for name, values in fleet.corrected().items():
        changes = np.abs(values - fleet.average[name]).astype(float)
        spacing = min(changes[changes > 0], default=0)
        assert np.abs(fleet.corrected(correction)[name] - values).max() <= 1.01 * spacing


def test_weights_that_a_loop_clamps_after_the_last_pass_stay_within_their_bounds():
    fleet = Fleet(classifier()).run()
    assert np.abs(fleet.corrected()["0.weight"]).max() > 0.25
    fleet.models[1][0].weight.data.clamp_(-0.23, 0.23)
    assert np.abs(fleet.corrected(fleet.sites[1].end().correction)["0.weight"]).max() <= 0.23


@pytest.mark.parametrize("scale", [1e-6, 1e9])
def test_the_scale_of_the_loss_does_not_matter(scale):
    assert Fleet(classifier(), loss=lambda *args: scale * classification(*args)).run().worst_accuracy() > 0.95


def test_the_rate_rises_where_weights_have_far_to_go_but_not_far_without_withheld_rows():
    torch.manual_seed(0)
    truth, inputs = 2 * torch.randn(20, 4), torch.randn(SITES, ROWS, 20)
    start, rows, losses = nn.Linear(20, 4), [(x, x @ truth) for x in inputs], {}
    for withheld in True, False:
        fleet = Fleet(start, rows, lambda m, x, y: mse_loss(m(x), y), passes=150).run(withheld)
        losses[withheld] = mse_loss(fleet.final()(inputs), inputs @ truth).item()
    before = mse_loss(start(inputs), inputs @ truth).item()
    assert losses[True] < before / 10
    assert losses[False] > before / 5


def test_passes_that_only_do_harm_are_dropped_and_stop_early():
    rows = [(x, torch.cat([(y[:WITHHELD] + 1) % SITES, y[WITHHELD:]])) for x, y in one_class_each()]
    fleet = Fleet(classifier(), rows).run()
    assert fleet.is_unchanged()
    assert fleet.report.passes < 0.8 * fleet.plan.closing_passes
    assert fleet.report.undone == fleet.report.passes - 1
    assert not fleet.report.is_falling


def test_a_site_with_a_high_loss_does_not_make_a_pass_look_good_by_dying():
    class Harmed(Fleet):
        def withheld_loss(self, site):
            return 100 * (site == 0) + 1 + self.sites[site].round / 100

    fleet = Harmed(classifier()).run(holds=lambda round, _, site: site or round < 12)
    assert fleet.is_unchanged()


def test_weights_fade_in_a_small_fleet_that_overfits_but_not_while_it_lacks_a_site():
    def unused_weight(holds):
        rows = [(torch.cat([x[:, 1:], torch.zeros(ROWS, 1)], 1), y) for x, y in one_class_each()]
        fleet = Fleet(classifier(), rows)
        fleet.withheld_loss = lambda site: 100 / (1 + fleet.sites[site].round)
        return np.abs(fleet.run(holds=holds).corrected()["0.weight"][:, -1]).mean()

    assert unused_weight(lambda *_: True) < unused_weight(lambda round, _, site: site) / 4


@pytest.mark.parametrize(("run_passes", "fades"), [(1000, False), (4000, True)])
def test_a_layer_before_batchnorm_fades_only_in_a_long_run(run_passes, fades):
    rows = [(torch.cat([x[:, 1:], torch.zeros(ROWS, 1)], 1), y) for x, y in one_class_each()]
    fleet = Fleet(classifier(nn.BatchNorm1d(64)), rows, models=400)
    fleet.withheld_loss = lambda site: 100.0
    site, unused = fleet.sites[0], fleet.models[0][0].weight.detach()[:, -1]
    before = unused.clone()
    site.begin(Turn(0, (0,), 40, 0.0, 40 / run_passes, is_closing=False))
    while not site.done:
        site.apply(fleet.addends(0), (site.round + 1) / 40)
    assert (unused @ before < 0.97 * before @ before) == fades


def test_one_sites_bad_withheld_row_does_not_veto_the_passes():
    class BadRow(Fleet):
        def withheld_loss(self, site):
            return super().withheld_loss(site) if site else float("nan")

    report = BadRow(classifier(), passes=20).run().sites[0].report()
    assert report.loss_out < report.average_loss < 10


def test_without_withheld_rows_the_last_pass_is_kept():
    fleet = Fleet(classifier()).run(withheld=False)
    assert fleet.worst_accuracy() > 0.95
    assert fleet.sites[0].report().average_loss is None and not fleet.report.undone


def test_without_withheld_rows_passes_go_through_the_rows_only_a_few_times():
    wanted = {True: [], False: []}
    for withheld, rows in wanted.items():
        fleet = Fleet(classifier())
        fleet.after_backward = lambda site, fleet=fleet, rows=rows: rows.append(fleet.sites[site].wanted_rows)
        fleet.run(withheld)
    assert sum(wanted[False]) < 7 * SITES * ROWS < sum(wanted[True]) / 5


def test_autocast_around_the_whole_loop_does_not_reach_the_aligner():
    with torch.autocast("cpu", cache_enabled=False):
        fleet = Fleet(classifier()).run()
    assert fleet.worst_accuracy() > 0.95


def test_a_loss_that_uses_autocast_scores_the_weights_that_are_asked_for():
    def loss(model, x, y):
        with torch.autocast("cpu"):
            return classification(model, x, y)

    report = Fleet(classifier(), loss=loss, laps=1).run().reports[1]
    plain = Fleet(classifier(), laps=1).run().reports[1]
    assert abs(plain.loss_in - plain.average_loss) > 0.3
    assert report.loss_in == pytest.approx(plain.loss_in, rel=0.1)


def test_slices_may_miss_sites_or_be_empty():
    def holds(round, slice, site):
        return (round + slice) % 7 and (round + 3 * slice + site) % 11

    assert Fleet(classifier(nn.BatchNorm1d(64))).run(holds=holds).worst_accuracy() > 0.9


def test_empty_totals_leave_the_average_as_it_was():
    assert Fleet(classifier()).run(holds=lambda *_: False).is_unchanged()


@pytest.mark.parametrize("factor", [math.nan, math.inf, -1e12])
def test_a_sites_unsound_gradients_do_not_spoil_the_passes(factor):
    class Unsound(Fleet):
        def after_backward(self, site):
            for parameter in self.models[site].parameters():
                parameter.grad *= factor if site == 0 and self.sites[site].round % 10 == 5 else 1

    assert Unsound(classifier()).run().worst_accuracy() > 0.95


@pytest.mark.parametrize("in_weights", [True, False])
def test_a_site_whose_weights_or_loss_explode_does_not_forfeit_the_passes(in_weights):
    def loss(model, x, y):
        is_exploding = model is fleet.models[0] and fleet.sites[0].round > 4
        model[0].weight.data *= 1e6 if is_exploding and in_weights else 1
        return classification(model, x, y) * (1e6 if is_exploding and not in_weights else 1)

    x, y = (torch.stack(part, 1).flatten(0, 1).split(ROWS) for part in zip(*one_class_each(), strict=True))
    fleet = Fleet(classifier(), list(zip(x, y, strict=True)), loss)
    assert fleet.run().worst_accuracy() > 0.95


def test_batchnorm_statistics_that_do_not_suit_the_average_are_measured_anew():
    start = classifier(nn.BatchNorm1d(64))
    start[1].running_mean += 30
    start[1].running_var *= 1000
    fleet = Fleet(start).run()
    norm, inputs = fleet.final()[1], torch.cat([x for x, _ in fleet.rows])
    values = (fleet.final()[0](inputs) - norm.running_mean) / norm.running_var.sqrt()
    assert 0.5 < values.square().mean() < 10
    assert fleet.worst_accuracy() > 0.95
    assert not any(module._forward_pre_hooks for model in fleet.models for module in model.modules())


class Odd(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        self.table, self.unused = nn.Embedding(SITES, 20, sparse=True), nn.Linear(30, 30)
        self.first, self.tied, self.frozen = nn.Linear(20, 20), nn.Linear(20, 20), nn.Linear(20, 20)
        self.tied.weight, self.temperature = self.first.weight, nn.Parameter(torch.tensor(1.0))
        self.frozen.requires_grad_(False)
        self.register_buffer("mask", torch.tensor([0.0, -math.inf]))
        self.to(dtype)

    def forward(self, x):
        x = self.frozen(self.tied(self.first(x.to(self.first.weight.dtype)).tanh()))
        return self.temperature * x @ self.table(torch.arange(SITES)).T


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_tied_frozen_unused_sparse_and_scalar_weights(dtype):
    torch.manual_seed(0)
    fleet = Fleet(Odd(dtype)).run()
    assert fleet.worst_accuracy() > 0.9
    for name, values in fleet.corrected().items():
        before = fleet.average[name]
        assert (values.dtype, values.shape) == (before.dtype, before.shape)
        assert np.array_equal(values, before) or not name.startswith(("unused", "frozen", "mask"))
