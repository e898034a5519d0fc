"""The scorecard that the observer completes from the sites' evidence, and what `verify` reads in it."""

import copy
from types import SimpleNamespace

import msgspec
import pytest
import torch

from skerry.data.batches import Rows
from skerry.formats.completing import completed, with_suspects
from skerry.formats.evidence import MODELS, MOST_BYTES
from skerry.formats.intervals import lead_of_quarters
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.scorecard import FEW, Scorecard, Suspect
from skerry.formats.setbacks import setbacks
from skerry.passes.judge.judging import OWN_PARTS, Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.contract import PLAIN, Classes, Contract
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import state_of
from skerry.tasks.objective import Objective
from skerry.validation.evidence import evidence_of
from skerry.verify.findings import falls, not_judged
from skerry.verify.use import use_checks
from tests.trainer.test_judging import linear
from tests.verify.cards import average_precision, check_class, fleet_of, judged, outputs_for

SHARES = torch.tensor([0.9, 0.06, 0.04])


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def labels_of(rows, shares=SHARES):
    return torch.multinomial(shares, rows, True)


def sites_of(targets, outputs, count, kind="classes"):
    return [
        judged(targets[site::count], {name: each[site::count] for name, each in outputs.items()}, kind, site)
        for site in range(count)
    ]


def by_name(card):
    return {each.name: each for each in card.classes}


@pytest.mark.parametrize(
    ("form", "contract"),
    [
        (torch.clone, PLAIN),
        (lambda x: 10 * x, PLAIN),
        (lambda x: x.softmax(1), Contract(Classes(), outputs=torch.log)),
        (lambda x: x.log_softmax(1), PLAIN),
    ],
)
def test_summed_counts_give_the_figures_of_the_pooled_rows(form, contract):
    labels = labels_of(8000)
    outputs = {name: form(outputs_for(labels, 3, lead)) for name, lead in zip(MODELS, (3, 2, 1), strict=True)}
    objective, identity = Objective("classes", contract=contract), linear(torch.eye(3).tolist())
    scores = {name: objective.outputs(identity, objective.parts((each, labels))) for name, each in outputs.items()}
    card = fleet_of(sites_of(labels, scores, 4)).card
    assert len(card.classes) == 3 and msgspec.json.decode(msgspec.json.encode(card), type=Scorecard) == card
    for model, each in outputs.items():
        logs = each.log() if each.min() >= 0 else each
        for number in range(3):
            odds = logs[:, number] - logs[:, torch.arange(3) != number].logsumexp(1)
            line = by_name(card)[str(number)]
            check_class(line, model, labels == number, each.argmax(1) == number, odds, torch.ones(8000))


def test_each_of_a_hundred_flags_has_its_own_line_of_the_rows_that_have_it():
    flags = (torch.rand(4000, 100) < 0.1).float()
    outputs = {name: torch.randn(4000, 100) + 3 * flags - 2 for name in MODELS}
    flags[:1000, 99] = torch.nan
    lines, odds = by_name(fleet_of(sites_of(flags, outputs, 2, "flags")).card), outputs["parent"][1000:, 99]
    check_class(lines["99"], "parent", flags[1000:, 99] == 1, odds > 0, odds, torch.ones(3000))
    assert len(lines) == 100


def test_labels_for_each_step_of_a_sequence_count_unless_they_are_ignored():
    outputs, is_known = outputs_for(labels := labels_of(6000), 3), torch.rand(6000) < 0.8
    site = judged(labels.masked_fill(~is_known, -100).view(600, 10), {"final": outputs.view(600, 10, 3)})
    labels, outputs = labels[is_known], outputs[is_known]
    line = by_name(fleet_of([site]).card)["2"]
    check_class(line, "final", labels == 2, outputs.argmax(1) == 2, outputs.softmax(1)[:, 2], torch.ones(len(labels)))


def judging_of(data, heldout=None):
    task, model, site = load_task("skerry.tasks.tiny"), linear(torch.eye(3).tolist()), SiteInfo(0, 600, "a", "", 0)
    task._module = SimpleNamespace(site_heldout=lambda _: heldout) if heldout else SimpleNamespace()
    states = {"average": state_of(copy.deepcopy(model))}
    judging = Judging(site, len(data), TrainingPlan(1, 32, 1.0, least_rows=48), model, states)
    judging.by_task(TaskGradients(task, model, data, site))
    return judging


def rows_of(count, shares=SHARES):
    return Rows(outputs_for(labels := labels_of(count, shares), 3, 2.0), labels)


def test_a_rare_fault_that_is_withheld_more_often_gets_the_pr_auc_of_its_true_share():
    data = rows_of(600_000, torch.tensor([0.992, 0.004, 0.004]))
    report = evidence_of(judging_of(data).judged, "average", (), MOST_BYTES)
    line = by_name(completed(None, {"a": report}, ["a"]))["1"]
    true = average_precision(data.labels == 1, data.features.softmax(1)[:, 1], torch.ones(len(data)))
    assert line.rows > 5 * 0.004 * line.pr_auc.rows and line.pr_auc.low < true < line.pr_auc.high < 60


@pytest.mark.parametrize(("rows", "heldout", "sets"), [(100, 47, 0), (100, 48, 1), (4000, 47, 1), (4000, 48, 2)])
def test_no_set_of_fewer_than_least_rows_is_in_the_evidence(rows, heldout, sets):
    found = judging_of(rows_of(rows), rows_of(heldout)).judged
    assert len(found) == sets and all(each.summing.rows >= 48 for each in found)


@pytest.mark.parametrize("lead", [2, 5])
def test_the_intervals_of_a_class_and_a_site_hold_the_true_scores(lead):
    def figures(rows):
        labels = labels_of(rows)
        site = judged(labels, {"final": outputs_for(labels, 3, lead)}, metric=Metric.named("balanced_accuracy"))
        line = by_name(card := fleet_of([site]).card)["1"]
        return line, line.false_alarms, line.pr_auc, card.sites[0]

    for true, *drawn in zip(figures(400_000), *(figures(500) for _ in range(100)), strict=True):
        assert sum(each.low <= true.final <= each.high for each in drawn) >= 88
        assert true.high - true.low < 6 and max(each.high - each.low for each in drawn) < 55


def test_a_regression_has_each_sites_error_with_its_interval():
    targets = torch.randn(20_000, 1)
    outputs = {name: targets + noise * torch.randn(20_000, 1) for name, noise in zip(MODELS, (2, 3, 4), strict=True)}
    card = fleet_of(sites_of(targets, outputs, 100, "quantities")).card
    assert 88 <= sum(each.low < 2 < each.high for each in card.sites) < 100
    assert not (card.classes or falls(card) or list(not_judged(card, has_parent=True)))


def test_one_lost_class_among_1500_fails_the_model_though_the_seal_folds_it_into_others():
    labels = torch.arange(1500).repeat(8)
    labels[-40:] = 1400
    final = (parent := outputs_for(labels, 1500, 6)) - 20 * (torch.arange(1500) == 1400)
    fleet = fleet_of(sites_of(labels, {"final": final, "parent": parent}, 3), most_bytes=15_000)
    assert "1400" not in by_name(fleet.sealed) and len(fleet.card.classes) == 1500
    assert "class 1400 is 0.0% against" in setbacks(fleet.card)[0] and max(map(len, fleet.reports.values())) <= 15_000
    assert any("the PR-AUC of class 1400" in each for each in not_judged(fleet.card, has_parent=True))


@pytest.mark.parametrize(
    ("kind", "width", "is_said"),
    [("classes", 300, 0), ("classes", 1100, 1), ("classes", 200, 0), ("flags", 1025, 1), ("flags", 65, 0)],
)
def test_the_seals_lines_are_said_to_be_shared_or_missing_until_counts_come(kind, width, is_said):
    targets = torch.arange(900) % width if kind == "classes" else (torch.rand(900, width) < 0.2).float()
    fleet = fleet_of([judged(targets, {"final": torch.randn(900, width)}, kind)])
    lacking = fleet_of([judged(targets, {"final": torch.randn(900, width)}, kind)], most_bytes=200)
    cards = fleet.sealed.first(FEW), lacking.card, fleet.card
    said = ["classes singly" in "".join(not_judged(each, has_parent=False)) for each in cards]
    assert said == [is_said, is_said, False]


@pytest.mark.parametrize(("most_bytes", "has_counts", "has_ranks"), [(1100, 1, 1), (450, 1, 0), (250, 0, 0)])
def test_evidence_keeps_to_its_bytes_and_says_what_it_left_out(most_bytes, has_counts, has_ranks):
    labels = labels_of(4000)
    fleet = fleet_of(sites_of(labels, {name: outputs_for(labels, 3) for name in MODELS}, 2), most_bytes)
    line = fleet.card.classes[0]
    assert max(map(len, fleet.reports.values())) <= most_bytes
    assert (bool(line.false_alarms), bool(line.pr_auc), not fleet.card.uncounted) == (has_counts, has_ranks, has_counts)
    assert has_ranks == (not list(not_judged(fleet.card, has_parent=True)))


def listed_by_own_metric(factor, sites=8):
    """Each model's errors are drawn anew, and the final one's are `factor` times larger at the first site."""

    def p95(errors):
        return [float(each.abs().quantile(0.95)) for each in (errors, *errors.chunk(OWN_PARTS))]

    fleet, labels = [], labels_of(700)
    for site in range(sites):
        rows = judged(labels, dict.fromkeys(MODELS, outputs_for(labels, 3)), site=site, metric=Metric("p95", "lower"))
        for name, trial in rows.tried.items():
            rows.tried[name] = trial._replace(own=p95(torch.randn(700) * factor ** (name == "final" and not site)))
        fleet.append(rows)
    return {(each.name, each.rival) for each in falls(fleet_of(fleet).card)}


def test_a_site_that_got_worse_by_the_tasks_own_metric_is_listed_and_others_seldom():
    torch.manual_seed(0)
    assert {("site-0", "average"), ("site-0", "parent")} <= listed_by_own_metric(3)
    leads = [lead_of_quarters(float(each.mean()), each.tolist()) for each in torch.randn(4000, 4)]
    assert 25 < sum(each > 2.326 for each in leads) < 55  # one in a hundred


def test_lines_that_the_seal_had_no_bytes_for_come_back():
    labels = labels_of(4000)
    fleet = fleet_of(sites_of(labels, {"final": outputs_for(labels, 3)}, 20))
    assert fleet.sealed.first(FEW).left_out and len(fleet.card.sites) == 20
    assert {*completed(fleet.sealed.first(FEW), fleet.reports, fleet.names).sites} == {*fleet.card.sites}


@pytest.mark.parametrize("spoil", [lambda _: b"", lambda x: x[:-9], lambda x: x[:-9] + bytes(9)])
def test_a_class_lost_at_a_site_whose_evidence_has_not_come_still_fails_the_model(spoil):
    sites = []
    for site, shares in enumerate(([0.9, 0.1, 0], [0.9, 0.1, 0], [0.9, 0, 0.1])):
        parent = outputs_for(labels := labels_of(1000, torch.tensor(shares)), 3)
        sites.append(judged(labels, {"final": parent - torch.tensor([0, 0, 20]), "parent": parent}, site=site))
    fleet = fleet_of(sites, labels=["ok", "gear", "ice"])
    card = completed(fleet.sealed, fleet.reports | {"site-2": spoil(fleet.reports["site-2"])}, fleet.names)
    check = use_checks(
        SimpleNamespace(parent="last", is_unjudged=False, unheard=None, cut_short=None, unlike_parent=""),
        None,
        None,
        None,
        trusted=False,
        card=card,
    )[1]
    assert check.status == "failed" and "class 2 ice is 0.0%" in check.detail
    assert card.uncounted == ("site-2",) and "the classes at site-2" in "".join(not_judged(card, has_parent=True))


def test_wrong_labels_at_a_suspect_do_not_hide_that_a_class_is_lost_elsewhere():
    parent = outputs_for(labels := labels_of(4000), 3, 5)
    outputs = {"final": parent - torch.tensor([0, 5, 0]), "parent": parent}
    fleet = fleet_of([judged(labels, outputs), judged((labels + 1) % 3, outputs, site=1)])
    card = with_suspects(fleet.card, (Suspect("site-1", "its labels"),), fleet.reports)
    assert not setbacks(fleet.card) and "class 1" in setbacks(card)[0] and "without the suspects" in setbacks(card)[0]


def test_the_parent_is_compared_only_on_the_rows_that_scored_it():
    outputs = outputs_for(labels := labels_of(4000), 3, 4)
    hard = judged(labels, {"final": outputs_for(labels, 3, 0.5)}, site=1)
    card = fleet_of([judged(labels, {"final": outputs, "parent": outputs}), hard]).card
    for each in (line := by_name(card)["1"], line.false_alarms, line.pr_auc):
        assert each.paired == each.parent != each.final and each.rows == 2 * each.paired_rows
    assert not falls(card) and "site-1 beside the parent" in "".join(not_judged(card, has_parent=True))


def test_more_false_alarms_and_one_worse_site_are_listed_though_neither_fails_the_model():
    final = (parent := outputs_for(labels := labels_of(40_000), 3, 5)).clone()
    final[3::20, 1] += 4
    card = fleet_of(sites_of(labels, {"final": final, "parent": parent}, 20), labels=["ok", "gear", "ice"]).card
    listed = {(each.name, each.column.words) for each in falls(card)}
    assert {("1 gear", "false alarms"), ("site-3", "accuracy")} <= listed and not setbacks(card)
    assert {name for name, _ in listed} <= {"0 ok", "1 gear", "2 ice", "site-3"}


def test_a_model_that_is_no_worse_is_seldom_listed_however_many_lines_it_has():
    def listed():
        labels = torch.randint(50, (4000,))
        return falls(fleet_of(sites_of(labels, {x: outputs_for(labels, 50) for x in ("final", "parent")}, 8)).card)

    assert sum(bool(listed()) for _ in range(20)) <= 4
