"""A row that breaks its batch costs only itself: in training, in both kinds of passes, and in judging."""

import math
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
import torch
from torch import nn
from torch.utils.data import Dataset

from skerry.data.batches import Rows, as_data
from skerry.data.sifting import Drawn
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.withheld import pool
from skerry.learning.recipe import Recipe
from skerry.merge.align.whole.steering import Steering
from skerry.merge.seal.verdict import BREAKS
from skerry.passes.judge.judging import Judging
from skerry.passes.sketched.feeder import Feeder
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.task_source import TaskSource
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import state_of
from skerry.trainer.stepper import Stepper
from tests.merge.verdicts import judged, report
from tests.trainer.test_judging import Stream, linear

CODE = 999.0
WEAK, GOOD = linear([[0.1, 0, 0], [0, 0, 0], [0, 0, 0]]), linear((4 * torch.eye(3)).tolist())


def rows(count=4000, every=0):
    torch.manual_seed(count + every)
    labels = torch.randint(3, (count,))
    features = torch.eye(3)[labels] + 0.3 * torch.randn(count, 3)
    if every:
        features[every - 1 :: every, 1] = CODE
    return Rows(features, labels)


def raising(model, batch):
    assert batch[0].max() < CODE
    return nn.functional.cross_entropy(model(batch[0]), batch[1])


def undefined(model, batch):
    return nn.functional.cross_entropy(model(batch[0] + 0 * (CODE - 1 - batch[0]).log()), batch[1])


def log_of_chances(model, batch):
    return nn.functional.nll_loss(model(batch[0]).softmax(1).log(), batch[1])


def task_with(loss, metrics=None, **hooks):
    task = load_task("skerry.tasks.tiny")
    task.loss, task.metrics, task._module = loss, metrics, SimpleNamespace(**hooks)
    return task


def gradients_of(task, data, model=None, site=0):
    return TaskGradients(task, model or linear(WEAK.weight.tolist()), data, SiteInfo(site, 4, "a", "", 0), 64)


def sums_of(task, data, site=0, metric=None, final=GOOD, average=WEAK):
    gradients = gradients_of(task, data, model := linear(WEAK.weight.tolist()), site)
    states, training = {"average": state_of(average), "final": state_of(final)}, TrainingPlan(1, 32, 1.0, metric=metric)
    judging = Judging(SiteInfo(site, 4, "a", "", 0), len(data), training, model, states)
    return judging.by_task(gradients)


def stream(data):
    return as_data(Stream(data), "a stream")


@pytest.mark.parametrize("bad", [[], [0], [7, 8, 40], list(range(1, 64, 2))])
def test_just_the_rows_that_break_a_batch_are_found(bad):
    drawn = Drawn.of_batch({"row": torch.arange(64), "name": [str(each) for each in range(64)]})
    faults = drawn.faults(lambda batch: "bad" if {*map(int, batch["name"])} & {*bad} else None)
    assert sorted(faults) == bad and drawn.without(faults).batch["row"].tolist() == sorted({*range(64)} - {*bad})


@pytest.mark.parametrize("loss", [raising, undefined])
def test_training_keeps_the_other_rows_of_a_streams_batch(loss):
    model, data = linear(WEAK.weight.tolist()), stream(rows(640, every=32))
    stepper = Stepper(model, Recipe(model, None, None, loss), data)
    assert (
        all(stepper.add(some, data.take(some)) for some in torch.arange(640).split(64)) and stepper.skipped.count == 20
    )


@pytest.mark.parametrize("loss", [raising, undefined])
@pytest.mark.parametrize("form", ["tensors", "stream"])
def test_bad_rows_are_counted_and_the_others_judge(loss, form):
    task = task_with(loss, site_heldout=lambda site: rows(1000, every=100))
    data = rows(every=50)
    sums = sums_of(task, stream(data) if form == "stream" else data)
    scores = report(sums)
    assert judged(sums).ships and scores.final > 95 and math.isfinite(scores.final_loss) and not sums.gaps
    assert scores.heldout.rows == 990 and scores.skipped_rows > 10


@pytest.mark.parametrize("loss", [raising, undefined])
@pytest.mark.parametrize("form", [lambda data: data, stream])
def test_whole_passes_get_gradients_and_steer_although_every_batch_has_a_bad_row(loss, form):
    gradients = gradients_of(task_with(loss), form(rows(every=8)))
    source = TaskSource(gradients, gradients.model, 0, None)
    assert source.begin_pass(Steering(), 64) and 40 < source.backward().rows < 64
    assert gradients.model.weight.grad.isfinite().all()
    assert (steering := source.steering_loss()).rows and math.isfinite(steering.sum)
    assert source.fit(16)


@pytest.mark.parametrize("is_whole", [False, True])
def test_a_batch_that_fails_does_not_end_a_pass(is_whole):
    def loss(model, batch):
        """Raises for every row of the third batch that is drawn."""
        seen.append(some := set(batch[0][:, 0].tolist()))
        if len(seen) > 2 and some & seen[2]:
            raise ValueError("a bad row")
        return raising(model, batch)

    seen, errors, data = [], [], rows()
    data.features[:, 0] = torch.arange(4000) / 1000
    gradients = gradients_of(task_with(loss), stream(data))
    source, aligner = TaskSource(gradients, gradients.model, 0, None), MagicMock(wanted_rows=64, round=0)
    assert gradients.objective  # whose checks call the loss
    seen, gradients.on_error, feeder = [], errors.append, Feeder(gradients)
    for _ in range(10):
        if is_whole:
            assert source.begin_pass(Steering(), 64) and source.backward().rows == 64
        else:
            feeder.add_to(aligner)
    assert len(seen[2]) == 64 and len(errors) == 1
    assert len(set().union(*seen)) == 11 * 64  # so no batch came twice
    assert [call.args[0] for call in aligner.add_gradient.call_args_list] == [64] * 10 * (not is_whole)


@pytest.mark.parametrize(("part", "gap"), [("features", math.nan), ("labels", -100)])
def test_a_row_with_a_gap_does_not_end_the_balancing_of_classes(part, gap):
    getattr(data := rows(), part)[::100] = gap
    gradients = gradients_of(task_with(None), as_data((data.features, data.labels), "rows"))
    source = TaskSource(gradients, gradients.model, 0, Metric.named("balanced_accuracy"))
    assert 0.98 < sum(source.classes.values()) / len(gradients.training_rows) < 1
    source.begin_pass(Steering(classes=(1000, 1000, 1)), 64)
    assert (source._chances > 0).sum() == sum(source.classes.values())


@pytest.mark.parametrize(("spiked", "every", "ships"), [(1, 20, True), (4, 20, True), (4, 1, False)])
def test_rows_that_only_the_correction_cannot_score_count_against_it_and_are_no_veto(spiked, every, ships):
    task = task_with(log_of_chances)
    sums = pool(sums_of(task, rows(1000, every * (site < spiked)), site) for site in range(4))
    assert judged(sums)[:2] == (ships, None if ships else BREAKS)
    assert report(sums).unchecked[0].startswith("a left out" if spiked == 1 else "a, b, c, d left out")


def test_a_correction_that_mends_an_average_without_a_finite_loss_ships():
    broken = linear(torch.zeros(3, 3).tolist(), [math.nan, 0, 0])
    sums = sums_of(task_with(raising), rows(1000), average=broken)
    assert judged(sums).ships and not sums.gaps


def test_a_site_says_that_it_could_not_read_its_held_out_rows(tmp_path):
    sums = sums_of(task_with(None, site_heldout=lambda site: torch.load(tmp_path / "away.pt")), rows(), site=2)
    assert sums.final and sums.unread == (2,) and report(sums).unchecked == ("c could not read site_heldout()",)


class Readings(Dataset):
    def __init__(self, data):
        self.x, self.y, self.is_away = data.features, data.labels, False

    def __len__(self):
        return len(self.y)

    def __getitem__(self, index):
        if self.is_away:
            raise FileNotFoundError
        return self.x[index], self.y[index]


def test_a_site_says_that_it_could_not_read_its_withheld_rows():
    gradients = gradients_of(task_with(None), as_data(readings := Readings(rows()), "rows"))
    assert gradients.objective.kind
    readings.is_away, training = True, TrainingPlan(1, 32, 1.0)
    judging = Judging(SiteInfo(0, 4, "a", "", 0), 4000, training, gradients.model, {"average": state_of(WEAK)})
    assert judging.by_task(gradients).unread == (0,)


def test_a_metric_that_reads_the_arrays_of_its_own_dataset_judges():
    def metrics(model, data):
        return {"cost": (model(data.x).argmax(1) != data.y).float().mean().item()}

    cost = Metric("cost", "lower")
    scores = report(sums := sums_of(task_with(None, metrics), as_data(Readings(rows()), "rows"), metric=cost), cost)
    assert scores.metric == "cost" and scores.final == pytest.approx(1 - report(sums).final / 100, abs=0.005)


def test_the_loss_and_not_the_accuracy_stands_in_for_a_metric_that_fails_and_the_report_says_so():
    def loss(model, batch):
        return nn.functional.cross_entropy(
            model(batch[0]), batch[1], torch.tensor([1.0, 1, 300]), reduction="none"
        ).mean()

    (data := rows()).labels[data.labels == 1] = 0
    data.labels[::4] = data.labels[1::4] = 0
    cost, alarming = Metric("cost", "lower"), linear(torch.zeros(3, 3).tolist(), [0, -9.0, 4])
    sums = sums_of(task_with(loss, lambda model, data: data.nothing), data, metric=cost, final=alarming)
    assert report(sums).final < report(sums).average - 10
    assert judged(sums, cost).ships and not judged(sums, cost).is_clear
    assert "training.metric" in report(sums, cost).unchecked[0]
