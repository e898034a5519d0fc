"""What sites find on their withheld rows, pooled as the seal pools it."""

import copy
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import IterableDataset

from skerry.daemon.snapshot import suspects_of
from skerry.data.batches import Rows, as_data, in_order
from skerry.formats.class_shares import decode_shares
from skerry.formats.layout import Layout
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import scorecard
from skerry.formats.score import Metric
from skerry.formats.withheld import Withheld, pool
from skerry.merge.align.contradiction import contradicting
from skerry.passes.judge.pass_record import PassRecord
from skerry.passes.source.fit import task_fit
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.contract import PLAIN, Contract, Other, Quantities
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import state_of
from skerry.tasks.objective import Objective
from skerry.trainer.aligning import judging
from skerry.trainer.class_counter import ClassCounter
from skerry.validation.split import NO_CUT, Withholding
from skerry.verify.wording import seal_rows
from tests.merge import verdicts
from tests.merge.verdicts import NAMES, Standing, improves, prefers_parent, report, verdict
from tests.validation.logs import cut_of, withholding


def linear(weight, bias=0.0):
    weight = torch.tensor(weight, dtype=torch.float32)
    model = nn.Linear(*weight.T.shape)
    model.weight.data, model.bias.data = weight, torch.zeros(len(weight)) + torch.tensor(bias)
    return model


@pytest.fixture
def judge(monkeypatch):
    """Takes each site's rows and the models, and returns what the sites would send."""

    def judged(sites, average, final, parent=None, loss=None, metric=None, contract=PLAIN, **hooks):
        monkeypatch.setattr("skerry.trainer.scoring.initial_weights", lambda _: state_of(parent))
        monkeypatch.setattr("skerry.trainer.scoring.withholding_of", lambda _: withholding())
        plan = SimpleNamespace(
            training=TrainingPlan(1, 32, 1.0, metric=metric, least_rows=16),
            seed=0,
            parent=parent and "last",
            layout=Layout(()),
            sites=sites,
        )
        task, model, found = load_task("skerry.tasks.tiny"), linear(average.weight.tolist()), []
        task.loss, task.metrics = loss, hooks.get("metrics")
        task.contract = contract
        task._module = SimpleNamespace(**hooks)
        for index, data in enumerate(sites):
            (task := copy.copy(task)).kind = contract.predicts and contract.predicts.kind
            gradients = TaskGradients(task, model, data, SiteInfo(index, len(sites), NAMES[index], "", 0))
            bundle = SimpleNamespace(plan=plan, index=index, name=NAMES[index], data="", settings=Mock(stuck=None))
            bundle.place = index, len(sites)
            sums = judging.judge(bundle, model, len(data), gradients, state_of(average), state_of(final))
            found.append(msgspec.msgpack.decode(msgspec.msgpack.encode(sums), type=Withheld))
        return found

    torch.manual_seed(0)
    return judged


def climate(centre, rows=2000, noise=0.1):
    """The target is ten times the feature, which hardly varies within a site."""
    features = centre + 0.01 * torch.randn(rows, 1)
    return Rows(features, 10 * features + noise * torch.randn(rows, 1))


def one_class(label, rows=2000):
    return Rows(torch.eye(3)[[label] * rows] + 0.3 * torch.randn(rows, 3), torch.full((rows,), label))


class Stream(IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __len__(self):
        return len(self.rows)

    def __iter__(self):
        return zip(self.rows.features, self.rows.labels, strict=True)


def test_r2_is_of_the_pooled_rows_and_names_the_worst_site(judge):
    sites = [climate(0), climate(1), climate(2, noise=2), climate(3)]
    pooled = pool(judge(sites, linear([[8]]), linear([[10]], 0.5)))
    scores = report(pooled)
    assert (scores.metric, scores.constant, scores.beats_constant, improves(pooled)) == ("r2", 0, True, True)
    judged = (rows.take(torch.from_numpy(cut_of(rows, site=index).judging)) for index, rows in enumerate(sites))
    x, y = map(torch.cat, zip(*judged, strict=True))
    right = [100 * float(1 - (guess - y).square().mean() / y.var(correction=0)) for guess in (10 * x + 0.5, 8 * x)]
    assert [scores.final, scores.average] == pytest.approx(right, abs=0.01)  # 99 and 88, but for the draw
    assert (scores.worst[0].site, scores.worst[0].score) == ("c", pytest.approx(2, rel=0.2))
    assert report(pooled.without_candidate()).final == scores.average


@pytest.mark.parametrize("order", [1, -1])
def test_idle_sites_whose_targets_look_like_flags_judge_a_regression_with_the_others(judge, order):
    idle = Rows(0.01 * torch.randn(2000, 1), torch.zeros(2000, 1))
    pooled = pool(
        judge([idle, idle, idle, climate(1)], linear([[8]]), linear([[10]]), contract=Contract(Quantities()))[::order]
    )
    scores = report(pooled)
    assert improves(pooled) and scores.metric == "r2" and scores.final > 99
    assert len(scores.worst) == 4 and not scores.unchecked


@pytest.mark.parametrize("order", [1, -1])
def test_a_site_with_another_kind_of_targets_is_named_and_does_not_replace_the_others_sums(judge, order):
    odd = Rows(torch.randn(2000, 1), torch.randint(2, (2000, 1)).float())
    found = judge([odd, *map(climate, range(3))], linear([[8]]), linear([[10]]))
    scores = report(pool(found[::order]))
    assert (scores.metric, scores.rows) == ("r2", pool(found[1:]).rows) and scores.unchecked[0].startswith("a took")


def test_a_site_that_judged_by_few_rows_has_no_score_and_is_named(judge):
    sites = [climate(0), climate(1, 100, noise=2), climate(2), climate(3)]
    scores = report(pool(judge(sites, linear([[8]]), linear([[10]]))), least_rows=16)
    assert {each.site for each in scores.worst} == {"a", "c", "d"} and scores.unjudged.sites == ("b",)
    assert not scores.sampled_rows


def test_a_site_sends_no_sums_of_fewer_withheld_rows_than_least_rows(judge):
    found = judge([climate(centre, 100) for centre in range(1, 5)], linear([[8]]), linear([[10]]))
    for sent in found:
        assert sent.rows >= 16 > sent.vote.rows > 0 and not sent.by_site
        assert (2 * sent.vote.lead.standard_errors).is_integer() and np.log2(sent.vote.lead.error).is_integer()
    assert verdicts.judged(pool(found)).is_clear and report(pool(found)).sampled_rows


def test_small_sites_vote_down_a_model_that_knows_their_training_rows_by_heart(judge):
    sites = [climate(centre, 100) for centre in range(1, 5)]
    for index, rows in enumerate(sites):
        trained = np.setdiff1d(range(100), cut_of(rows, site=index).judging)
        rows.labels[trained] *= 1.2
    pooled = pool(judge(sites, linear([[10]]), linear([[12]])))
    assert report(pooled).final > report(pooled).average and not improves(pooled)


def test_the_constant_is_the_fleets_and_rows_count_by_their_sites_size(judge):
    sites = [one_class(0, 60_000), one_class(1, 120_000), one_class(2, 20_000)]
    good, lazy = linear(torch.eye(3).tolist()), linear(torch.zeros(3, 3).tolist(), [0, 1.0, 0])
    scores = report(pool(judge(sites, lazy, good)))
    assert (scores.constant, scores.average, scores.beats_constant) == (pytest.approx(60), pytest.approx(60), True)
    worse = pool(judge(sites, good, lazy))
    assert not improves(worse) and report(worse).beats_constant is False


def test_a_surer_model_that_makes_fewer_errors_wins_although_its_loss_is_higher(judge):
    sites = [
        Rows(rows.features, torch.where(torch.rand(2000) < 0.1, 0, rows.labels)) for rows in map(one_class, range(3))
    ]
    pooled = pool(judge(sites, linear((2 * torch.eye(3)).tolist(), [1.5, 0, 0]), linear((90 * torch.eye(3)).tolist())))
    assert pooled.final.loss > pooled.average.loss and improves(pooled)


def test_outputs_that_mean_something_else_to_the_loss_are_judged_by_it_alone(judge):
    def in_tens(model, batch):
        return (model(batch[0]) - batch[1] / 10).square().mean()

    def plain(model, batch):
        return (model(batch[0]) - batch[1]).abs().mean()

    sites = [climate(centre) for centre in range(1, 5)]
    pooled = pool(judge(sites, linear([[1.5]]), linear([[1]]), loss=in_tens, contract=Contract(Other())))
    scores = report(pooled)
    assert improves(pooled) and (scores.metric, scores.beats_constant) == ("loss", None)
    assert report(pool(judge(sites, linear([[1.5]]), linear([[1]]), loss=plain))).beats_constant is False


@pytest.mark.parametrize(("rows", "ships"), [(150, False), (20_000, True)])
def test_a_model_that_is_only_surer_of_the_same_guesses_needs_many_rows(judge, rows, ships):
    sites = [one_class(label, rows) for label in range(3)]
    pooled = pool(judge(sites, linear(torch.eye(3).tolist()), linear((4 * torch.eye(3)).tolist())))
    assert pooled.saving > 0.5 and improves(pooled) is ships


@pytest.mark.parametrize(("slope", "ships"), [(1.0, True), (1.5, False), (2.0, False)])
def test_two_small_sites_can_prove_a_gain_by_their_own_loss_alone(judge, slope, ships):
    def in_tens(model, batch):
        return (model(batch[0]) - batch[1] / 10).square().mean()

    pooled = pool(
        judge(
            [climate(1, 130), climate(2, 130)],
            linear([[1.5]]),
            linear([[slope]]),
            loss=in_tens,
            contract=Contract(Other()),
        )
    )
    assert pooled.final.tally is None and pooled.rows < 40 and improves(pooled) is ships


def test_a_model_that_suits_only_the_rows_that_picked_it_does_not_ship(judge):
    sites = [climate(centre) for centre in range(1, 5)]
    for index, rows in enumerate(sites):
        rows.labels[cut_of(rows, site=index).steering] *= 1.2
    assert not improves(pool(judge(sites, linear([[10]]), linear([[12]]))))


def test_a_fleet_of_700_rows_does_not_throw_away_a_gain_of_14_points(judge):
    def ships():
        features = (torch.randn(rows, 4) for rows in (100, 150, 200, 250))
        rough, exact = linear(torch.eye(4).tolist(), [0.57, 0, 0, 0]), linear(torch.eye(4).tolist())
        return improves(pool(judge([Rows(each, each.argmax(1)) for each in features], rough, exact)))

    assert all(ships() for _ in range(20))


def verdicts_on_622_rows(judge):
    """Each model is misled by other features. On fresh rows the average scores 74.4, and the candidate 72.4."""

    def found():
        features = (torch.randn(rows, 12) for rows in (100, 137, 174, 211))
        average, worse = (torch.kron(torch.tensor([each]), 2 * torch.eye(4)) for each in ([1, 0.5, 0], [1, 0.3, 0.46]))
        sites = [Rows(each, each[:, :4].argmax(1)) for each in features]
        return verdicts.judged(pool(judge(sites, linear(average.tolist()), linear(worse.tolist()))))

    return (found() for _ in range(100))


def test_a_fleet_of_622_rows_seldom_ships_a_loss_of_two_points_and_does_not_call_it_a_gain(judge):
    draws = list(verdicts_on_622_rows(judge))
    assert sum(each.ships for each in draws) <= 10 and sum(each.is_clear for each in draws) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="74 rows can favour the worse of two models by chance")
def test_a_fleet_of_622_rows_does_not_ship_a_loss_of_two_points(judge):
    assert not any(each.ships for each in verdicts_on_622_rows(judge))


def test_a_site_whose_own_code_blows_up_the_weights_abstains(judge):
    def exploding(model, batch):
        model.weight.data *= 1e6
        return (model(batch[0]) - batch[1]).square().mean()

    (found,) = judge([climate(1)], linear([[8]]), linear([[10]]), loss=exploding)
    assert found.final is None and found.sites == 1


def test_a_model_that_is_not_finite_loses(judge):
    assert not improves(pool(judge([climate(0), climate(1)], linear([[8]]), linear([[float("nan")]]))))


@pytest.mark.parametrize("column", ["features", "labels"])
def test_a_wild_reading_among_the_withheld_rows_counts_in_the_score_and_does_not_turn_the_verdict(judge, column):
    sites = [climate(centre, noise=1) for centre in range(4)]
    getattr(sites[1], column)[cut_of(sites[1], site=1).judging[0]] = 999_999
    pooled = pool(parts := judge(sites, linear([[8]]), linear([[10]])))
    assert parts[1].average.loss > 1e9
    assert improves(pooled) and report(pooled).final < 1 and report(pooled).worst[0].site == "b"


@pytest.mark.parametrize(("slope", "trails"), [(9.99, False), (9.9, True), (7, True)])
def test_only_a_clearly_worse_model_trails_its_parent(judge, slope, trails):
    sites, model = [climate(centre) for centre in range(4)], linear([[slope]])
    scores = report(pool(judge(sites, model, model, parent=linear([[10]]))))
    assert scores.parent > scores.final and scores.trails_parent is trails


def test_a_stream_is_judged_on_rows_that_have_not_trained(judge):
    good = linear(torch.eye(3).tolist())
    scores = report(pool(judge([as_data(Stream(one_class(0, 640)), ""), one_class(1)], good, good)))
    assert 0 == scores.sampled_rows < scores.rows and scores.final > 90


def test_training_rows_stand_in_only_if_no_site_withheld_any(judge, monkeypatch):
    good, lazy = linear(torch.eye(3).tolist()), linear(torch.zeros(3, 3).tolist(), [0, 1.0, 0])
    sites = [one_class(label) for label in range(3)]
    withheld = judge(sites, good, lazy)
    monkeypatch.setattr(Withholding, "cut", lambda *_: NO_CUT)
    sampled = judge(sites, good, lazy)
    assert pool(sampled).sampled_rows == pool(sampled).rows > 0 and not improves(pool(sampled))
    mixed = pool([sampled[0], withheld[1], sampled[2]])
    assert (mixed.rows, mixed.sampled_rows, mixed.weight) == (withheld[1].rows, 0, 6000)


def test_a_large_fleet_does_not_seal_a_model_that_has_forgotten_the_class_of_its_few_absent_sites(judge):
    average, final = linear(torch.eye(3).tolist(), [0.4, 0, 0]), linear(torch.eye(3).tolist(), [0, 0, -9.0])
    sites = [one_class(label) for label in range(3)]
    *present, absent = judge(sites, average, final)
    judges = pool(273 * present)
    everybody = pool([judges, *54 * [absent]])
    scores = report(everybody)
    shares = [shares_of(in_order(each, 500)) for each in sites]
    mixes = 273 * shares[:2] + 54 * shares[2:]

    def ships(away):
        sites = [Standing(2000, site not in away, site not in away, mix) for site, mix in enumerate(mixes)]
        return verdict(judges, None, sites).ships

    assert scores.final < scores.average and not ships(range(546, 600))
    assert ships(range(54)), "as many sites with ordinary classes may be away"


def shares_of(batches, kind="classes"):
    counter = ClassCounter()
    for batch in batches:
        counter.see(batch, Objective(kind))
    return counter.shares


@pytest.mark.parametrize(
    ("form", "kind", "shares"),
    [
        (lambda labels: labels, "classes", [0.5, 0, 0.5]),
        (lambda labels: labels.float(), "classes", [0.5, 0, 0.5]),
        (lambda labels: labels[:, None].repeat(1, 5), "classes", [0.5, 0, 0.5]),
        (lambda labels: torch.eye(3)[labels], "flags", [0.5, 0, 0.5]),
        (lambda labels: torch.eye(3)[labels].bool(), "flags", [0.5, 0, 0.5]),
        (lambda labels: (labels == 2).float(), "flags", [0.5, 0, 0]),
        (lambda labels: labels + 0.5, "quantities", [0, 0, 0]),
    ],
    ids=["classes", "as floats", "sequences", "flags", "booleans", "one flag", "quantities"],
)
def test_a_site_counts_its_classes_or_flags_in_any_form(form, kind, shares):
    assert decode_shares(shares_of([(torch.ones(8, 2), form(torch.tensor(4 * [0, 2])))], kind), 3).tolist() == shares


def test_rare_rows_that_every_model_misses_count_in_the_score(judge):
    """The turbine stands still in one row of 70, in any wind."""
    torch.manual_seed(0)
    sites = [Rows(wind := torch.rand(20_000, 1), 10 * wind + 0.01 * torch.randn(20_000, 1)) for _ in range(4)]
    for site in sites:
        site.labels[::70] = 0
    pooled = pool(judge(sites, linear([[9.9]]), linear([[10]])))
    assert improves(pooled) and 90 < report(pooled).final < 97


def faults(rows=20_000, share=0.02):
    labels = (torch.rand(rows) < share).long()
    return Rows(torch.randn(rows, 2) + torch.tensor([4.0, 0]) * labels[:, None], labels)


FINDS, BLIND = linear([[0, 0], [1, 0]], [0, -3.0]), linear([[0, 0], [0, 1]], [0, -9.0])


def test_a_fault_that_the_model_never_finds_is_reported_beside_its_accuracy(judge):
    pooled = pool(judge([faults() for _ in range(4)], FINDS, BLIND, parent=FINDS))
    scores, card = report(pooled), scorecard(pooled, TrainingPlan(1, 32, 1.0), NAMES)
    fault = card.classes[0]
    assert scores.final > 97 and (fault.name, fault.final) == ("1", 0) and fault.parent == fault.average > 70
    assert fault.parent_lead > 4 and fault == scores.weakest_classes[0] and len(card.sites) == 4
    assert ("Warning", f"the final model found no row of class 1 ({fault.rows} rows)") in seal_rows(scores, None)
    kept = scorecard(pooled.without_candidate(), TrainingPlan(1, 32, 1.0), NAMES).classes[0]
    assert (kept.final, kept.parent_lead) == (fault.average, 0)


def precision_at_the_top(model, data):
    odds = model(data.features).diff()[:, 0]
    return {"top": data.labels[odds.topk(max(1, int(data.labels.sum()))).indices].float().mean().item()}


@pytest.mark.parametrize("ranks_well", [False, True])
def test_the_tasks_own_headline_decides_and_is_what_the_sites_are_scored_by(judge, ranks_well):
    """The model that ranks well raises no alarm, and has the higher loss."""
    chosen, ranking, rough = (
        Metric.named("top"),
        linear([[0, 0], [1, 0]], [0, -30.0]),
        linear([[0, 0], [1, 1]], [0, -5.0]),
    )
    models = (rough, ranking) if ranks_well else (ranking, rough)
    pooled = pool(judge([faults(share=0.05) for _ in range(4)], *models, metric=chosen, metrics=precision_at_the_top))
    scores = report(pooled, chosen)
    assert improves(pooled, chosen) is ranks_well is (pooled.saving < 0) is (scores.final > scores.average)
    assert {scores.metric, *(each.metric for each in scores.worst)} == {"top"} and len(scores.worst) == 4


def test_a_headline_that_no_site_can_compute_is_listed_as_unjudged(judge):
    chosen = Metric.named("top")
    pooled = pool(judge([faults(2000)], BLIND, FINDS, metric=chosen, metrics=lambda model, data: data.nothing))
    assert (report(pooled, chosen).metric, report(pooled, chosen).unjudged.metric) == ("accuracy", "top")


@pytest.mark.parametrize(("heldout_rows", "ships"), [(15, True), (300, False)])
def test_a_sites_held_out_rows_judge_too_if_they_are_enough_to_hide_one(judge, heldout_rows, ships):
    def site_heldout(site):
        return (rows := climate(1 + site.index, heldout_rows)).features, 0.8 * rows.labels

    sites = [climate(centre) for centre in range(1, 5)]
    pooled = pool(judge(sites, linear([[8]]), linear([[10]]), site_heldout=site_heldout))
    assert improves(pooled) is ships is (report(pooled).heldout is None)


def test_the_parent_is_compared_only_at_the_sites_that_can_score_it(judge):
    sites, model = [climate(1), climate(2), climate(3), climate(4, noise=30)], linear([[10]])
    mixed = judge(sites, model, model, parent=model)[:3] + judge(sites, model, model)[3:]
    for pooled in (pool(mixed), pool(mixed[::-1])):
        assert report(pooled).final < 50 < report(pooled).parent and report(pooled).trails_parent is False
        assert scorecard(pooled, TrainingPlan(1, 32, 1.0), NAMES).sites_beside_parent == 3


def test_rows_with_copies_in_training_do_not_judge_but_held_out_ones_do(judge, monkeypatch):
    monkeypatch.setattr("skerry.passes.source.task_gradients.Withholding", partial(Withholding, checks_copies=True))
    sites = [Rows(rows.features.repeat(3, 1), torch.cat([rows.labels] * 3)) for rows in map(climate, range(4))]
    assert not pool(judge(sites, linear([[8]]), linear([[10]]))).final
    assert improves(pool(judge(sites, linear([[8]]), linear([[10]]), site_heldout=lambda site: climate(site.index))))


@pytest.mark.parametrize("random_rows", [0, 6000])
def test_a_site_whose_newest_labels_are_random_is_a_suspect(judge, random_rows):
    labels = torch.multinomial(torch.tensor([0.94, 0.02, 0.02, 0.02]).expand(4, 4), 18_000, replacement=True)
    features, model = torch.eye(4)[labels] + 0.2 * torch.randn(4, 18_000, 4), linear(torch.eye(4).tolist())
    labels[3, 18_000 - random_rows :] = torch.randint(4, (random_rows,))
    pooled = pool(judge(list(map(Rows, features, labels)), model, model, parent=model))
    card = scorecard(pooled, TrainingPlan(1, 32, 1.0), NAMES)
    assert [each.site for each in suspects_of([], card)] == ["d"] * bool(random_rows), card.sites


@pytest.mark.parametrize("sign", [1, -1])
def test_a_flipped_site_does_not_outweigh_the_gain_of_the_sound_ones(judge, sign):
    features = torch.randn(4, 4000, 1)
    sites = [Rows(each, each * factor) for each, factor in zip(features, (1, 1, 1, sign), strict=True)]
    task, records = load_task("skerry.tasks.tiny"), [PassRecord() for _ in sites]
    for number, model in enumerate(linear([[slope]]) for slope in (0.6, 0.7, 0.8)):
        each = (
            TaskGradients(task, model, x, SiteInfo(n, 4, "", "", 0), 256, withholding(n)) for n, x in enumerate(sites)
        )
        found = contradicting({site: task_fit(x, model, 16, (number, site)) for site, x in enumerate(each)})
        for site, record in enumerate(records):
            record.add(found.get(site))
    sent = map(PassRecord.counted, records, judge(sites, linear([[0.5]]), linear([[1.0]])))
    assert verdicts.judged(sums := pool(sent)).ships
    assert len(report(sums).worst) > 1 and not report(sums).unjudged.sites


def test_a_short_frost_between_the_withheld_blocks_speaks_against_the_parent(judge):
    def month(site, frost):
        features = torch.randn(4000, 2, generator=torch.Generator().manual_seed(site)) * torch.tensor([1, 0])
        features[:frost, 1] = 8  # no block lies so early
        return Rows(features, features.sum(1, keepdim=True))

    new, parent = linear([[1.02, 1]]), linear([[1.01, 0]])
    for frost in 0, 80:
        sums = pool(judge([month(site, frost) for site in range(4)], new, new, parent=parent))
        assert report(sums).parent > report(sums).final and prefers_parent(sums, None) == (not frost)
