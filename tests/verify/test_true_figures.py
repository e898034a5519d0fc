"""A figure is of what it names, and says which rows it is from and how exact it is."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from skerry.formats.intervals import pr_auc, pr_auc_bounds
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import pooled_report
from skerry.formats.score import Metric
from skerry.formats.withheld import pool
from skerry.verify.findings import columns_of, falls, not_judged
from skerry.verify.wording import seal_rows
from tests.verify.cards import average_precision, fleet_of, judged, outputs_for
from tests.verify.test_whole_scorecard import by_name, seeded  # noqa: F401

SHARED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="classes that are 1,024 apart share a line")


def shown(sites, **options):
    """The rows of `status` and of `fetch`."""
    fleet = fleet_of(sites, **options)
    scores = pooled_report(pool(x.summing.sums(x.tried) for x in sites), TrainingPlan(1, 32, 1.0), fleet.names)
    return SimpleNamespace(status=dict(seal_rows(scores, None)), fetch=dict(seal_rows(scores, None, fleet.card)))


@pytest.mark.parametrize("width", [300, 1000, pytest.param(1100, marks=SHARED)])
def test_the_seal_gives_each_class_its_own_rows(width):
    labels = torch.arange(width).repeat(3)
    sealed = fleet_of([judged(labels, {"final": outputs_for(labels, width)})]).sealed
    assert {each.rows for each in sealed.classes} == {3}


def test_a_line_that_classes_share_names_them_and_has_their_rows():
    labels = torch.arange(1100).repeat(3)
    sealed = fleet_of([judged(labels, {"final": (outputs := outputs_for(labels, 1100))})]).sealed
    named = {each: [*map(int, each.name.split("+"))] for each in sealed.classes}
    assert sorted(number for each in named.values() for number in each) == [*range(1100)]
    for line, classes in named.items():
        right = (outputs.argmax(1) == labels)[torch.isin(labels, torch.tensor(classes))]
        assert (line.rows, line.final) == (
            3 * len(classes),
            pytest.approx(100 * right.double().mean().item(), abs=0.01),
        )


@pytest.mark.parametrize(
    ("width", "lost", "name"), [(1024, 3, "3"), (1025, 1024, "0+1024"), (3100, 1027, "3+1027+…+3075")]
)
def test_status_blames_no_single_class_for_the_loss_of_another(width, lost, name):
    labels = torch.arange(width).repeat(2)
    rows = shown([judged(labels, {"final": outputs_for(labels, width, 20) - 99 * (torch.arange(width) == lost)})])
    assert rows.status["Worst classes"].startswith(f"by recall, {name}: ")
    assert ("classes singly" in rows.status["Not judged"]) == (width > 1024)
    assert rows.fetch["Worst classes"].startswith(f"by recall, {lost}: 0.0%")


@pytest.mark.parametrize("width", [50, 64, 65, 200, 1100])
def test_a_flags_line_is_that_flags_without_the_sites_counts(width):
    flags, outputs = (torch.rand(900, width) < 0.2).float(), torch.randn(900, width)
    card = fleet_of([judged(flags, {"final": outputs}, "flags")], most_bytes=200).card
    for line in card.classes:
        found = outputs[flags[:, int(line.name)] == 1, int(line.name)] > 0
        assert (line.rows, line.final) == (len(found), pytest.approx(100 * found.double().mean().item(), abs=0.01))
    said = [
        each.partition(",")[0] for each in not_judged(card, has_parent=False) if "single" in each or "singly" in each
    ]
    assert said == [f"{width - len(card.classes)} classes singly"] * (width > 1024)


@pytest.mark.parametrize("width", [100, 1000, 1100])
def test_the_worst_of_many_flags_is_named_or_the_line_says_that_it_may_not_be(width):
    flags = (torch.rand(200, width) < 0.2).float()
    outputs = (2 * flags - 1).index_fill(1, torch.tensor([37]), -1)
    said = shown([judged(flags, {"final": outputs}, "flags")], most_bytes=200).status["Worst classes"]
    assert said.startswith("by recall, 37: 0.0%") if width <= 1024 else said.endswith("only among the seal's lines")


def test_flags_that_are_never_up_do_not_raise_the_balanced_accuracy():
    flags = torch.zeros(200, 10).index_put((torch.arange(50), torch.tensor(0)), torch.tensor(1.0))
    rows = judged(flags, {"final": -torch.ones(200, 10), "average": 2 * flags - 1}, "flags")
    sums = rows.summing.sums(rows.tried)
    assert sums.scores(sums.final)["balanced_accuracy"] == 50
    assert sums.lead_over(sums.average, Metric.named("balanced_accuracy")).standard_errors == pytest.approx(-(50**0.5))


def test_rows_of_flags_that_differ_in_length_give_no_line_under_one_flags_name():
    sites = [judged(torch.ones(60, n), {"final": torch.randn(60, n)}, "flags", i) for i, n in enumerate((5, 7))]
    sealed = fleet_of(sites).sealed
    assert not sealed.classes and sealed.unjudged.lineless == 7


def test_status_and_fetch_give_the_same_recalls_however_the_rows_are_weighted():
    labels = torch.arange(2).repeat(100)
    outputs, shares = outputs_for(torch.cat([labels[:100], 0 * labels[100:]]), 2, 20), torch.tensor([0.5, 1.5])
    sites = [judged(labels, {"final": outputs}, shares=shares.repeat_interleave(100))]
    rows = shown(sites)
    assert "1: 50.0% (100 rows)" in rows.status["Worst classes"] == rows.fetch["Worst classes"]


@pytest.mark.parametrize("kind", ["classes", "flags"])
def test_the_seal_and_fetch_set_the_same_figures_beside_the_parent(kind):
    def site(index, models):
        labels = torch.randint(3, (rows := 100 * 3**index,))
        targets = labels if kind == "classes" else torch.eye(3)[labels]
        return judged(targets, {x: outputs_for(labels, 3, 1) for x in models}, kind, index, shares=torch.rand(rows))

    def figures(card):
        return [(x.name, x.rows, x.final, x.average, x.parent, x.paired, x.parent_lead) for x in card.classes]

    fleet = fleet_of([site(index, ["final", "average", "parent"][: 2 + bool(index)]) for index in range(3)])
    assert figures(fleet.sealed) == figures(fleet.card)


def test_the_bounds_of_a_pr_auc_hold_for_repeated_rows_and_for_ties():
    own, others = np.array([0, 0.25, 0]), np.array([9, 0, 0.25])
    least, most = pr_auc_bounds(own, others, 1)
    assert least <= pr_auc(own, others, 1) == 50 <= most
    assert pr_auc_bounds(np.array([10.0, 0]), np.array([0, 10.0]), 1)[1] >= 50


@pytest.mark.parametrize("scale", [0.05, 1, 3])
@pytest.mark.parametrize("faults", [1, 16, 300])
def test_the_exact_pr_auc_is_within_its_bounds_and_within_five_points_of_a_lone_figure(faults, scale):
    flags = (torch.arange(2000)[:, None] < faults).float().expand(-1, 20)
    outputs = {x: scale * (torch.randn(2000, 20) + 3 * flags - 2) for x in ("final", "average", "parent")}
    column = columns_of(fleet_of([judged(flags, outputs, "flags")], most_bytes=3000).card)[2]
    assert len(column.scores) == 20
    for name, figure in column.scores:
        for model, odds in outputs.items():
            exact = average_precision(flags[:, 0] == 1, odds[:, int(name)], torch.ones(2000))
            least, most = getattr(figure.bounds, model)
            assert least - 0.1 <= exact <= most + 0.1
            assert " to " in column.shown(figure, model) or abs(getattr(figure, model) - exact) <= 5.1


def test_a_model_that_ranks_as_its_parent_but_is_less_sure_is_not_listed_for_its_pr_auc():
    flags = (torch.arange(8000)[:, None] < 400).float()
    parent = torch.randn(8000, 1) + 3 * flags
    timid, worse = (
        fleet_of([judged(flags, {"final": final, "parent": parent - 2}, "flags")]).card
        for final in (0.005 * parent - 3, parent - 2 - 2 * flags)
    )
    assert ["PR-AUC" in {each.column.words for each in falls(card)} for card in (timid, worse)] == [False, True]
    assert "the PR-AUC of class 0 to within 5 points" in "".join(not_judged(timid, has_parent=True))
