import copy
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn.functional import cross_entropy, mse_loss

from skerry.learning.align.aligner import Aligner
from skerry.planning.align import plan_align
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tensors.addends import add, decode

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
    """Sites whose own models are the initial one plus noise."""

    def __init__(self, start, rows=None, loss=classification, passes=60, models=4.0, noise=0.02, slices=2):
        self.start, self.rows, self.loss, layout = start, rows or one_class_each(), loss, layout_of(start)
        plan = plan_align(layout, max(int(models * layout.model_bytes), 2600 * passes), passes)
        self.plan = replace(plan, each_pass=replace(plan.each_pass, slices=slices))
        self.models = [copy.deepcopy(start) for _ in range(SITES)]
        for parameter in (p for model in self.models for p in model.parameters() if p.requires_grad):
            parameter.data += noise * torch.randn_like(parameter)
        self.own = [state_of(model) for model in self.models]
        self.sites = [self.aligner(model) for model in self.models]
        self.log = []

    def aligner(self, model, **options):
        return Aligner(self.plan, model, state_of(self.start), rows=ROWS, seed=1, **options)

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
        while not self.sites[0].done:
            round, addends = self.sites[0].round, [self.addends(site, withheld) for site in range(SITES)]
            size = self.plan.each_pass if round else self.plan.preview
            parts = [[a[s] for k, a in enumerate(addends) if a and holds(round, s, k)] for s in range(size.slices)]
            assert all(len(part) <= size.addend_bytes // size.slices for each in parts for part in each)
            self.log.append(([add(each, size.total_bytes // size.slices) for each in parts], round / self.plan.passes))
            for site in self.sites:
                site.apply(*self.log[-1])
        return self

    def final(self):
        states, model = [site.corrected(in_preview=True) for site in self.sites], copy.deepcopy(self.start)
        means = {name: np.mean([state[name].astype(np.float64) for state in states], axis=0) for name in states[0]}
        load_state(model, {name: np.asarray(mean) for name, mean in means.items()})
        return model.eval()

    def worst_accuracy(self):
        model = self.final()
        return min(float((model(x).argmax(1) == y).float().mean()) for x, y in self.rows)


def test_sites_with_one_class_each_end_with_a_model_of_all_classes():
    fleet = Fleet(classifier()).run()
    report = fleet.sites[0].report()
    assert fleet.worst_accuracy() > 0.95
    assert report.loss_after < report.loss_before / 10
    assert all(site.report() == report for site in fleet.sites)


def test_a_site_in_the_preview_contributes_the_best_pass_and_another_adds_its_own_difference():
    fleet = Fleet(classifier(nn.BatchNorm1d(64))).run(holds=lambda round, _, site: round or site < 3)
    first, second, late = (fleet.sites[site].corrected(in_preview=site < 3) for site in (0, 1, 3))
    assert all(np.array_equal(first[name], second[name]) for name in first)
    preview = np.mean([own["0.weight"] for own in fleet.own[:3]], axis=0)
    assert np.abs(first["0.weight"] - preview).max() > 0.02
    np.testing.assert_allclose(late["0.weight"] - first["0.weight"], fleet.own[3]["0.weight"] - preview, atol=0.003)


def test_a_tensor_with_a_side_longer_than_a_pass_is_aligned_in_blocks():
    torch.manual_seed(0)
    rows = [(5000 * site + torch.randint(20, (ROWS,)), torch.full((ROWS,), site)) for site in range(SITES)]
    fleet = Fleet(nn.Embedding(20_000, SITES), rows, passes=150, models=1.5, noise=0)
    assert fleet.plan.each_pass.total_bytes < 2000
    assert fleet.run().worst_accuracy() > 0.95


def test_a_restarted_site_gets_the_same_correction_from_the_totals_alone():
    fleet = Fleet(classifier(nn.BatchNorm1d(64))).run()
    model = copy.deepcopy(fleet.start)
    load_state(model, fleet.own[2])
    again = fleet.aligner(model)
    for totals, progress in fleet.log:
        again.apply(totals, progress)
    assert again.report() == fleet.sites[2].report()
    assert all(
        np.array_equal(values, fleet.sites[2].corrected(in_preview=True)[name])
        for name, values in again.corrected(in_preview=True).items()
    )


def test_a_processor_that_rounds_differently_stays_with_the_fleet(monkeypatch):
    fleet = Fleet(classifier(nn.BatchNorm1d(64))).run()
    again = fleet.aligner(copy.deepcopy(fleet.start), sound=False)
    for name in ("addmm_", "__matmul__"):
        exact = getattr(torch.Tensor, name)

        def rough(*args, exact=exact, **kwargs):
            product = exact(*args, **kwargs)
            return product.mul_(1 + 1e-6 * torch.randn_like(product))

        monkeypatch.setattr(torch.Tensor, name, rough)
    for totals, progress in fleet.log:
        again.apply(totals, progress)
    monkeypatch.undo()
    theirs = fleet.aligner(copy.deepcopy(fleet.start), sound=False)
    for totals, progress in fleet.log:
        theirs.apply(totals, progress)
    gaps = [
        np.abs(values - theirs.corrected(in_preview=True)[name]).max()
        for name, values in again.corrected(in_preview=True).items()
    ]
    assert again.report() == theirs.report()
    assert 0 < max(gaps) < 1e-3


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
    assert fleet.sites[0].report().best_pass == 0
    assert fleet.sites[0].report().passes < 0.8 * fleet.plan.passes
    assert all(
        np.allclose(values, fleet.own[1][name], atol=1e-6)
        for name, values in fleet.sites[1].corrected(in_preview=True).items()
    )


def test_a_site_with_a_high_loss_does_not_make_a_pass_look_good_by_dying():
    class Harmed(Fleet):
        def withheld_loss(self, site):
            return 100 * (site == 0) + 1 + self.sites[site].round / 100

    fleet = Harmed(classifier()).run(holds=lambda round, _, site: site or round < 12)
    assert fleet.sites[1].report().best_pass == 0


def test_one_sites_bad_withheld_row_does_not_veto_the_passes():
    class BadRow(Fleet):
        def withheld_loss(self, site):
            return super().withheld_loss(site) if site else float("nan")

    report = BadRow(classifier(), passes=20).run().sites[0].report()
    assert report.loss_after < report.loss_before < 10


def test_without_withheld_rows_the_last_pass_is_kept():
    fleet = Fleet(classifier()).run(withheld=False)
    assert fleet.worst_accuracy() > 0.95
    assert fleet.sites[0].report().loss_before is None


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


def test_slices_may_miss_sites_or_be_empty():
    def holds(round, slice, site):
        return not round or ((round + slice) % 7 and (round + 3 * slice + site) % 11)

    assert Fleet(classifier(nn.BatchNorm1d(64))).run(holds=holds).worst_accuracy() > 0.9


def test_an_empty_preview_leaves_every_model_as_it_was():
    fleet = Fleet(classifier()).run(holds=lambda *_: False)
    assert len(fleet.log) == 1
    assert all(
        np.array_equal(values, fleet.own[0][name]) for name, values in fleet.sites[0].corrected(in_preview=True).items()
    )


@pytest.mark.parametrize("factor", [math.nan, math.inf, -1e12])
def test_a_sites_unsound_gradients_do_not_spoil_the_passes(factor):
    class Unsound(Fleet):
        def after_backward(self, site):
            for parameter in self.models[site].parameters():
                parameter.grad *= factor if site == 0 and self.sites[site].round % 10 == 5 else 1

    assert Unsound(classifier()).run().worst_accuracy() > 0.95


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


def test_weights_that_only_faded_cost_nothing_in_the_preview():
    fleet = Fleet(nn.Linear(200, 100), noise=0)
    fleet.models[0].weight.data *= 0.37
    fleet.models[0].weight.data[:10] += torch.randn(10, 200)
    (addend,) = fleet.aligner(fleet.models[0]).addends()
    assert np.count_nonzero(decode(addend).rounded) <= 2000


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
    for name, values in fleet.sites[0].corrected(in_preview=False).items():
        own = fleet.own[0][name]
        assert (values.dtype, values.shape) == (own.dtype, own.shape)
        if name.startswith(("unused", "frozen", "mask")):
            is_rounded = dtype == torch.bfloat16 and name.startswith("unused")
            assert np.allclose(values.astype(np.float64), own.astype(np.float64), atol=1e-3 if is_rounded else 1e-6)
