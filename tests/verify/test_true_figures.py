"""A figure is of what it names, and says which rows it is from and how exact it is."""

from types import SimpleNamespace

import pytest
import torch

from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import pooled_report
from skerry.formats.withheld import pool
from skerry.verify.findings import columns_of, falls, not_judged
from skerry.verify.wording import seal_rows
from tests.verify.cards import average_precision, fleet_of, judged, outputs_for
from tests.verify.test_whole_scorecard import by_name, seeded  # noqa: F401


def shown(sites, **options):
    """The rows of `status` and of `fetch`."""
    fleet = fleet_of(sites, **options)
    scores = pooled_report(pool(x.summing.sums(x.tried) for x in sites), TrainingPlan(1, 32, 1.0), fleet.names)
    return SimpleNamespace(status=dict(seal_rows(scores, None)), fetch=dict(seal_rows(scores, None, fleet.card)))


def test_the_seal_gives_each_of_300_classes_its_own_rows():
    labels = torch.arange(300).repeat(3)
    sealed = fleet_of([judged(labels, {"final": (outputs := outputs_for(labels, 300))})]).sealed
    named = {each: [*map(int, each.name.split("+"))] for each in sealed.classes}
    assert sorted(number for each in named.values() for number in each) == [*range(300)]
    for line, classes in named.items():
        right = (outputs.argmax(1) == labels)[torch.isin(labels, torch.tensor(classes))]
        assert (line.rows, line.final) == (
            3 * len(classes),
            pytest.approx(100 * right.double().mean().item(), abs=0.01),
        )


@pytest.mark.parametrize(("width", "lost", "name"), [(256, 3, "3"), (257, 256, "0+256"), (1100, 515, "3+259+…+1027")])
def test_status_blames_no_single_class_for_the_loss_of_another(width, lost, name):
    labels = torch.arange(width).repeat(2)
    rows = shown([judged(labels, {"final": outputs_for(labels, width, 20) - 99 * (torch.arange(width) == lost)})])
    assert rows.status["Worst classes"].startswith(f"by recall, {name}: ")
    assert ("classes singly" in rows.status["Not judged"]) == (width > 256)
    assert rows.fetch["Worst classes"].startswith(f"by recall, {lost}: 0.0%")


@pytest.mark.parametrize("width", [50, 64, 65, 200])
def test_a_flags_line_is_that_flags_without_the_sites_counts(width):
    flags, outputs = (torch.rand(900, width) < 0.2).float(), torch.randn(900, width)
    card = fleet_of([judged(flags, {"final": outputs}, "flags")], most_bytes=200).card
    for line in card.classes:
        found = outputs[flags[:, int(line.name)] == 1, int(line.name)] > 0
        assert (line.rows, line.final) == (len(found), pytest.approx(100 * found.double().mean().item(), abs=0.01))
    said = [
        each.partition(",")[0] for each in not_judged(card, has_parent=False) if "single" in each or "singly" in each
    ]
    assert said == [f"{width - len(card.classes)} classes singly"] * (width > 64)


def test_rows_of_flags_that_differ_in_length_give_no_line_under_one_flags_name():
    sites = [judged(torch.ones(60, n), {"final": torch.randn(60, n)}, "flags", i) for i, n in enumerate((5, 7))]
    sealed = fleet_of(sites).sealed
    assert not sealed.classes and sealed.unjudged.lineless == 7


def test_recalls_that_differ_between_status_and_fetch_each_say_how_their_rows_count():
    labels = torch.arange(2).repeat(100)
    outputs, shares = outputs_for(torch.cat([labels[:100], 0 * labels[100:]]), 2, 20), torch.tensor([0.5, 1.5])
    sites = [judged(labels, {"final": outputs}, shares=shares.repeat_interleave(100))]
    rows = shown(sites)
    assert "1: 25.0% (100 rows)" in rows.status["Worst classes"] and "1: 50.0% (100" in rows.fetch["Worst classes"]
    assert "weighted by its training rows" in rows.status["Their rows"]
    assert "each counted once" in rows.fetch["Their rows"]
    assert shown(sites, most_bytes=200).fetch["Their rows"] == rows.status["Their rows"]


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
