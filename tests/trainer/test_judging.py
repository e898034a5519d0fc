"""What sites find on their withheld rows, pooled as the seal pools it."""

from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import IterableDataset

from skerry.data.batches import Rows, in_order
from skerry.data.skipping import GuardedStream
from skerry.formats.class_shares import encode_shares, forgettable
from skerry.formats.plan import TrainingPlan
from skerry.formats.tally import Tally
from skerry.formats.traces import Meeting, Trace, Traces
from skerry.formats.withheld import Paired, Scored, Withheld, pool
from skerry.learning.align.recall import Recall
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.align.withheld import withheld_rows
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import state_of
from skerry.trainer.aligning import judging
from skerry.trainer.class_counter import ClassCounter

NAMES = ["a", "b", "c", "d"]


def linear(weight, bias=0.0):
    weight = torch.tensor(weight, dtype=torch.float32)
    model = nn.Linear(*weight.T.shape)
    model.weight.data, model.bias.data = weight, torch.zeros(len(weight)) + torch.tensor(bias)
    return model


@pytest.fixture
def judge(monkeypatch):
    """Takes each site's rows and the models, and returns what the sites would send."""

    def judged(sites, average, final, parent=None, loss=None):
        monkeypatch.setattr(judging, "initial_weights", lambda _: state_of(parent))
        monkeypatch.setattr("skerry.trainer.scoring.recall_of", lambda _: Recall())
        plan = SimpleNamespace(
            training=TrainingPlan(1, 32, 1.0, least_rows=16), seed=0, parent=parent and "last", sites=sites
        )
        task, model, found = load_task("skerry.tasks.tiny"), linear(average.weight.tolist()), []
        task.loss = loss
        for index, data in enumerate(sites):
            gradients = TaskGradients(task, model, data, SiteInfo(index, len(sites), NAMES[index], "", 0))
            for batch in in_order(data, 32) if isinstance(data, IterableDataset) else ():
                gradients.see(batch, 32)
            bundle = SimpleNamespace(plan=plan, index=index, name=NAMES[index], data="", settings=Mock(stuck=None))
            with pytest.raises(StopIteration) as end:
                next(judging.judge(bundle, model, len(data), gradients, state_of(average), state_of(final)))
            found.append(msgspec.msgpack.decode(msgspec.msgpack.encode(end.value.value), type=Withheld))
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
    scores = pooled.scores(None, NAMES)
    assert (scores.metric, scores.constant, scores.beats_constant, pooled.improves) == ("r2", 0, True, True)
    assert (scores.final, scores.average) == pytest.approx((99.0, 88.0), abs=1)
    assert (scores.worst[0].site, scores.worst[0].score) == ("c", pytest.approx(2, rel=0.2))
    assert pooled.without_candidate().scores(None, NAMES).final == scores.average


def test_a_site_that_judged_by_few_rows_is_ranked_without_its_score(judge):
    pooled = pool(judge([climate(0), climate(1, 200, noise=2)], linear([[8]]), linear([[10]])))
    few, many = pooled.scores(None, NAMES, 48).worst
    assert (few.site, few.score) == ("b", None) and few.rows < 48 <= many.rows and many.score > 0
    assert pooled.scores(None, NAMES, few.rows).worst[0].score > many.score


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without them, small sites could seal nothing")
def test_a_site_sends_no_sums_of_fewer_withheld_rows_than_least_rows(judge):
    for sent in judge([climate(centre, 100) for centre in range(4)], linear([[8]]), linear([[10]])):
        assert not sent.final or sent.rows >= 16


def test_the_constant_is_the_fleets_and_rows_count_by_their_sites_size(judge):
    sites = [one_class(0, 60_000), one_class(1, 120_000), one_class(2, 20_000)]
    good, lazy = linear(torch.eye(3).tolist()), linear(torch.zeros(3, 3).tolist(), [0, 1.0, 0])
    scores = pool(judge(sites, lazy, good)).scores(None, NAMES)
    assert (scores.constant, scores.average, scores.beats_constant) == (pytest.approx(60), pytest.approx(60), True)
    worse = pool(judge(sites, good, lazy))
    assert not worse.improves and worse.scores(None, NAMES).beats_constant is False


def test_a_surer_model_that_makes_fewer_errors_wins_although_its_loss_is_higher(judge):
    sites = [
        Rows(rows.features, torch.where(torch.rand(2000) < 0.1, 0, rows.labels)) for rows in map(one_class, range(3))
    ]
    pooled = pool(judge(sites, linear((2 * torch.eye(3)).tolist(), [1.5, 0, 0]), linear((90 * torch.eye(3)).tolist())))
    assert pooled.final.loss > pooled.average.loss and pooled.improves


def test_outputs_that_mean_something_else_to_the_loss_are_judged_by_it_alone(judge):
    def in_tens(model, batch):
        return (model(batch[0]) - batch[1] / 10).square().mean()

    def plain(model, batch):
        return (model(batch[0]) - batch[1]).abs().mean()

    sites = [climate(centre) for centre in range(1, 5)]
    pooled = pool(judge(sites, linear([[1.5]]), linear([[1]]), loss=in_tens))
    scores = pooled.scores(None, NAMES)
    assert pooled.improves and (scores.metric, scores.beats_constant) == ("loss", None)
    assert pool(judge(sites, linear([[1.5]]), linear([[1]]), loss=plain)).scores(None, NAMES).beats_constant is False


def leading(standard_errors, rows, loss=0.5, **others):
    sums = {"final": Scored(loss), "average": Scored(1.0), "lead": Paired(standard_errors, 1.0)}
    return Withheld(weight=rows, rows=rows, squared_weights=rows, **sums, **others)


@pytest.mark.parametrize(
    ("rows", "loss", "too_little", "enough"),
    [
        (24, 0.5, 1.8, 2.1),
        (24, 1.5, 3.9, 4.1),
        (144, 0.5, 0.0, 0.5),
        (400, 0.5, -0.3, -0.1),
        (8192, 0.5, -1.0, 0.0),
        (8192, 1.5, 1.0, 2.0),
    ],
)
def test_the_fewer_the_rows_the_clearer_a_lead_must_be(rows, loss, too_little, enough):
    assert not leading(too_little, rows, loss).improves and leading(enough, rows, loss).improves


@pytest.mark.parametrize(("sites", "lead", "ships"), [(8, 1.5, False), (8, 2.5, True), (600, 0.5, True)])
def test_a_small_fleet_doubts_a_small_gain_in_a_loss_that_is_adjusted_for_each_sites_classes(sites, lead, ships):
    assert leading(lead, 8192, sites=sites, wanted=Tally("classes", [[1, 1], [1, 1]])).improves is ships


@pytest.mark.parametrize(("rows", "ships"), [(150, False), (20_000, True)])
def test_a_model_that_is_only_surer_of_the_same_guesses_needs_many_rows(judge, rows, ships):
    sites = [one_class(label, rows) for label in range(3)]
    pooled = pool(judge(sites, linear(torch.eye(3).tolist()), linear((4 * torch.eye(3)).tolist())))
    assert pooled.gain > 0.5 and pooled.improves is ships


@pytest.mark.parametrize(("slope", "ships"), [(1.0, True), (1.5, False), (2.0, False)])
def test_two_small_sites_can_prove_a_gain_by_their_own_loss_alone(judge, slope, ships):
    def in_tens(model, batch):
        return (model(batch[0]) - batch[1] / 10).square().mean()

    pooled = pool(judge([climate(1, 130), climate(2, 130)], linear([[1.5]]), linear([[slope]]), loss=in_tens))
    assert pooled.final.tally is None and pooled.rows < 40 and pooled.improves is ships


def test_a_model_that_suits_only_the_rows_that_picked_it_does_not_ship(judge):
    sites = [climate(centre) for centre in range(1, 5)]
    for index, rows in enumerate(sites):
        rows.labels[withheld_rows(rows, site=index, sites=4, seed=0)[0]] *= 1.2
    assert not pool(judge(sites, linear([[10]]), linear([[12]]))).improves


def test_a_fleet_of_700_rows_does_not_throw_away_a_gain_of_14_points(judge):
    def ships():
        features = (torch.randn(rows, 4) for rows in (100, 150, 200, 250))
        rough, exact = linear(torch.eye(4).tolist(), [0.57, 0, 0, 0]), linear(torch.eye(4).tolist())
        return pool(judge([Rows(each, each.argmax(1)) for each in features], rough, exact)).improves

    assert all(ships() for _ in range(20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="74 rows can favour the worse of two models by chance")
def test_a_fleet_of_622_rows_does_not_ship_a_loss_of_two_points(judge):
    """Each model is misled by other features. On fresh rows the average scores 74.4, and the candidate 72.4."""

    def ships():
        features = (torch.randn(rows, 12) for rows in (100, 137, 174, 211))
        average, worse = (torch.kron(torch.tensor([each]), 2 * torch.eye(4)) for each in ([1, 0.5, 0], [1, 0.3, 0.46]))
        sites = [Rows(each, each[:, :4].argmax(1)) for each in features]
        return pool(judge(sites, linear(average.tolist()), linear(worse.tolist()))).improves

    assert not any(ships() for _ in range(100))


def test_rows_that_only_fill_up_a_batch_are_no_more_evidence(judge, monkeypatch):
    def found(copies):
        parts = [], copies * [0, 1, 2, 3], []
        monkeypatch.setattr("skerry.learning.align.withheld.withheld_rows", lambda *_, **__: parts)
        (sums,) = judge([Rows(torch.eye(3)[[0, 0, 0, 1] * 25], torch.tensor([0, 0, 0, 1] * 25))], lazy, good)
        return sums.rows, sums.lead.standard_errors

    good, lazy = linear(torch.eye(3).tolist()), linear(torch.zeros(3, 3).tolist(), [1.0, 0, 0])
    assert found(8) == found(1) == (4, 1)


@pytest.mark.parametrize(
    ("sites", "unseen", "covers"), [(3, 0.25, False), (3, 0, True), (15, 0.06, True), (570, 0.05, True)]
)
def test_a_gain_of_four_points_does_not_make_up_for_one_unseen_site_of_four(sites, unseen, covers):
    final, average = (Scored(1.0, Tally("classes", [[right] * 4, [100] * 4])) for right in (95, 91))
    assert Withheld(sites=sites, final=final, average=average).covers(unseen) is covers


def test_healthy_judges_cannot_vouch_for_an_unseen_site_that_may_have_all_the_faults():
    final, average = (Scored(1.0, Tally("classes", [[950, *[right] * 5], [950, *[10] * 5]])) for right in (7, 0))
    assert not Withheld(sites=3, final=final, average=average).covers(0.25)


@pytest.mark.parametrize(("faults_found", "ships"), [(93, True), (86, False)])
def test_a_gain_on_rare_faults_can_make_up_for_one_dead_site_of_twenty(faults_found, ships):
    final, average = (Scored(1.0, Tally("classes", [[9900, right], [9900, 100]])) for right in (faults_found, 85))
    assert Withheld(sites=19, final=final, average=average).covers(0.05) == ships


def test_a_site_whose_own_code_blows_up_the_weights_abstains(judge):
    def exploding(model, batch):
        model.weight.data *= 1e6
        return (model(batch[0]) - batch[1]).square().mean()

    (found,) = judge([climate(1)], linear([[8]]), linear([[10]]), loss=exploding)
    assert found.final is None and found.sites == 1


def test_a_model_that_is_not_finite_loses(judge):
    assert not pool(judge([climate(0), climate(1)], linear([[8]]), linear([[float("nan")]]))).improves


@pytest.mark.parametrize("column", ["features", "labels"])
def test_a_wild_reading_among_the_withheld_rows_moves_no_score(judge, column):
    sites = [climate(centre, noise=1) for centre in range(4)]
    getattr(sites[1], column)[withheld_rows(sites[1], site=1, sites=4, seed=0).judging[0]] = 999_999
    pooled = pool(parts := judge(sites, linear([[8]]), linear([[10]])))
    assert parts[1].average.loss > 1e9
    assert pooled.improves and pooled.scores(None, NAMES).final > 98


@pytest.mark.parametrize(("slope", "trails"), [(9.9, False), (7, True)])
def test_only_a_clearly_worse_model_trails_its_parent(judge, slope, trails):
    sites, model = [climate(centre) for centre in range(4)], linear([[slope]])
    scores = pool(judge(sites, model, model, parent=linear([[10]]))).scores(None, NAMES)
    assert scores.parent > scores.final and scores.trails_parent is trails


def test_the_sums_of_one_withheld_row_do_not_give_its_target_away(judge, monkeypatch):
    monkeypatch.setattr("skerry.learning.align.withheld.FEW_FLEET_ROWS", 0)
    sites = [Rows(torch.zeros(25, 1), torch.randn(25, 1))]
    (found,) = judge(sites, linear([[1]]), linear([[2]]))
    count, _, _, total, squares = (row[0] for row in found.final.tally.sums)
    assert found.rows == 1 and squares / count - (total / count) ** 2 > 0.3


def test_a_stream_is_judged_on_sampled_rows_and_says_so(judge):
    good = linear(torch.eye(3).tolist())
    scores = pool(judge([GuardedStream(Stream(one_class(0, 640)), "", None, False), one_class(1)], good, good)).scores(
        None, NAMES
    )
    assert 0 < scores.sampled_rows < scores.rows and scores.final > 90


def test_training_rows_stand_in_only_if_no_site_withheld_any(judge, monkeypatch):
    good, lazy = linear(torch.eye(3).tolist()), linear(torch.zeros(3, 3).tolist(), [0, 1.0, 0])
    sites = [one_class(label) for label in range(3)]
    withheld = judge(sites, good, lazy)
    monkeypatch.setattr("skerry.learning.align.withheld.withheld_rows", lambda *_, **__: ([], [], []))
    sampled = judge(sites, good, lazy)
    assert pool(sampled).sampled_rows == pool(sampled).rows > 0 and not pool(sampled).improves
    mixed = pool([sampled[0], withheld[1], sampled[2]])
    assert (mixed.rows, mixed.sampled_rows, mixed.weight) == (withheld[1].rows, 0, 6000)


def test_a_gain_of_one_point_does_not_make_up_for_an_unseen_quarter_of_a_large_fleet():
    final, average = (Scored(1.0, Tally("classes", [[right] * 4, [100] * 4])) for right in (92, 91))
    assert not Withheld(sites=450, final=final, average=average).covers(0.25)


@pytest.mark.parametrize("wanted", [None, Tally("classes", [[1, 1, 1, 0]] * 2)])
@pytest.mark.parametrize(("unseen", "before", "after"), [(0.45, 15, 60), (0.3, 26, 56)])
def test_an_average_that_is_poor_for_the_judges_may_still_be_good_for_the_unseen_site(unseen, before, after, wanted):
    final, average = (
        Scored(loss, Tally("classes", [[right] * 3 + [0], [100] * 3 + [0]]))
        for loss, right in ((0.1, after), (2, before))
    )
    assert not Withheld(sites=3, final=final, average=average, wanted=wanted).covers(unseen)


@pytest.mark.parametrize(
    ("unseen", "judged_rows", "covers"), [(0.05, 100, True), (0.05, 0, True), (0.2, 100, True), (0.2, 0, False)]
)
def test_a_large_fleet_seals_a_gain_unless_many_are_away_and_no_judge_has_some_class(unseen, judged_rows, covers):
    final, average = (
        Scored(1.0, Tally("classes", [[right] * 3 + [right * judged_rows / 100], [100] * 3 + [judged_rows]]))
        for right in (90, 80)
    )
    assert Withheld(sites=round(600 * (1 - unseen)), final=final, average=average).covers(unseen) is covers


def test_a_large_fleet_does_not_seal_a_model_that_has_forgotten_the_class_of_its_few_absent_sites(judge):
    average, final = linear(torch.eye(3).tolist(), [0.4, 0, 0]), linear(torch.eye(3).tolist(), [0, 0, -9.0])
    sites = [one_class(label) for label in range(3)]
    *present, absent = judge(sites, average, final)
    judges = pool(273 * present)
    everybody = pool([judges, *54 * [absent]])
    scores = everybody.scores(None, NAMES)
    shares = [shares_of(in_order(each, 500)) for each in sites]
    fleet = dict(enumerate((2000, each) for each in 273 * shares[:2] + 54 * shares[2:]))

    def ships(away):
        at_risk = forgettable(fleet, away, evenly=judges.is_balanced(None))
        return judges.improves and judges.covers(1 - judges.weight / everybody.weight, 0, at_risk)

    assert scores.final < scores.average and not ships(range(546, 600))
    assert ships(range(54)), "as many sites with ordinary classes may be away"


@pytest.mark.parametrize("evenly", [False, True])
@pytest.mark.parametrize(("classes", "alike"), [(10, 0.1), (10, 0.01), (100, 0.05), (1000, 0.002)])
def test_600_sites_with_skewed_classes_seal_40_points_though_30_have_died(classes, alike, evenly):
    random = np.random.default_rng(0)
    mixes = random.dirichlet([alike] * classes, 600)
    sites = {site: (3200, encode_shares(mix)) for site, mix in enumerate(mixes)}
    rows, weight = sum(random.multinomial(32, mix) for mix in mixes[30:]), 570 * 3200
    final, average = (
        Scored(1 - recall, Tally("classes", [random.binomial(rows, recall).tolist(), rows.tolist()]).times(100))
        for recall in (0.9, 0.5)
    )
    judges = Withheld(weight, 570, 570 * 32, 0, weight, 100 * weight, final, average)
    traces = Traces({site: Trace(0, Meeting(3200, random.random(), sites[site][1])) for site in range(30)})
    lost = sum(traces.weights({site: sites[site] for site in range(30, 600)}, judges).values())
    at_risk = forgettable(sites, range(30), evenly=evenly, judged=judges.tally, recalls=judges.recalls)
    assert judges.covers(lost / (lost + weight), 0, at_risk)


def shares_of(batches):
    counter = ClassCounter()
    for batch in batches:
        counter.see(batch)
    return counter.shares


@pytest.mark.parametrize(
    ("form", "at_risk"),
    [
        (lambda labels: labels, 1 / 3),
        (lambda labels: labels.float(), 1 / 2),
        (lambda labels: labels[:, None].repeat(1, 5), 1 / 3),
        (lambda labels: torch.eye(3)[labels], 1 / 3),
        (lambda labels: torch.eye(3)[labels].bool(), 1 / 3),
        (lambda labels: (labels == 2).float(), 1),
        (lambda labels: labels + 0.5, 0),
    ],
    ids=["classes", "as floats", "sequences", "flags", "booleans", "one flag", "quantities"],
)
def test_a_class_or_flag_of_one_site_is_at_risk_and_one_that_all_have_hardly_is(form, at_risk):
    usual, lone = (shares_of([(torch.ones(8, 2), form(torch.tensor(4 * each)))]) for each in ([0, 1], [0, 2]))
    fleet = {site: (100, usual if site else lone) for site in range(100)}
    assert forgettable(fleet, [0], evenly=True) == pytest.approx(at_risk, abs=0.001)
    assert forgettable(fleet, [1], evenly=True) < 0.001


@pytest.mark.parametrize(("rows", "right", "ships"), [(500, 85, True), (500, 55, False), (24, 85, False)])
def test_the_adjusted_loss_of_one_forgotten_class_does_not_outvote_a_far_higher_accuracy(rows, right, ships):
    final = Scored(0.6, Tally("classes", [[right] * 7 + [0], [100] * 8]))
    average, wanted = Scored(0.58, Tally("classes", [[42] * 8, [100] * 8])), Tally("classes", [[1] * 8] * 2)
    sums = {"final": final, "average": average, "wanted": wanted, "lead": Paired(-0.1, 1.0)}
    assert Withheld(weight=rows, sites=7, rows=rows, squared_weights=rows, **sums).improves is ships


MAY_MASK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a loop's loss may mask such rows unseen")


@pytest.mark.parametrize("is_loop", [False, pytest.param(True, marks=MAY_MASK)])
def test_rare_rows_that_every_model_misses_count_in_the_score(judge, monkeypatch, is_loop):
    """The turbine stands still in one row of 70, in any wind."""
    if is_loop:  # whose guesses are summed by the same code
        monkeypatch.setattr("skerry.learning.align.judging.TaskGradients", type("NoTask", (), {}))
    torch.manual_seed(0)
    sites = [Rows(wind := torch.rand(20_000, 1), 10 * wind + 0.01 * torch.randn(20_000, 1)) for _ in range(4)]
    for site in sites:
        site.labels[::70] = 0
    pooled = pool(judge(sites, linear([[9.9]]), linear([[10]])))
    assert pooled.improves and 90 < pooled.scores(None, NAMES).final < 97
