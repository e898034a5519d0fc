"""A site's own model gains where the site differs, keeps the faults that it lacks, and is otherwise the final one."""

import copy
from functools import cache

import pytest
import torch
from torch import nn

from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, load_state
from skerry.tasks.scoring import Prediction
from skerry.trainer.personal import choosing, stand_ins, tuning
from skerry.trainer.personal.choosing import personalised
from skerry.validation.sums import Summing, Trial
from tests.contracts import stating

SITE = SiteInfo(0, 16, "site-0", "", 0)
TASK = """
import torch
from torch import nn

CENTRES = 0.8 * torch.randn(6, 16, generator=torch.Generator().manual_seed(1))

def build_model():
    return nn.Sequential(nn.Linear(16, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 6))

def rows(classes, seed, shift=0.0, count=4000):
    random = torch.Generator().manual_seed(seed)
    labels = torch.tensor(classes)[torch.randint(len(classes), (count,), generator=random)]
    readings = CENTRES[labels] + torch.randn(count, 16, generator=random) + shift * (CENTRES[1] - CENTRES[0])
    one_hot = nn.functional.one_hot(labels, 6).float()
    return readings, {"classes": labels, "flags": one_hot, "quantities": 3 * one_hot - 0.5}[KIND]

def site_data(site):
    return rows([0, 1], 2, SHIFT, 20_000)
"""
LOSSES = {"classes": nn.CrossEntropyLoss(), "flags": nn.BCEWithLogitsLoss(), "quantities": nn.MSELoss()}


class Site:
    """It has two of the six classes, and its sensors are off by `shift`."""

    def __init__(self, folder, kind="classes", shift=0.35, more="", least_rows=1):
        (path := folder / "task.py").write_text(text := f"KIND, SHIFT = {kind!r}, {shift}\n{TASK}\n{more}")
        exec(text, names := {})
        self.rows, self.shift, task = names["rows"], shift, load_task(path)
        self.final = initial_model(task, 0, None).eval()
        self.final.load_state_dict(fleets_weights(kind))
        training = TrainingPlan(None, 32, 1.0, least_rows=least_rows)
        self.outcome, self.state = personalised(task, copy.deepcopy(self.final), task.site_data(SITE), SITE, training)
        self.own = copy.deepcopy(self.final)
        if self.state:
            load_state(self.own, self.state)
        self.kind = kind

    def gain(self, classes, shift):
        """In points of recall or R², on new rows."""
        readings, targets = self.rows(classes, 3, shift)

        def points(outputs):
            if self.kind == "quantities":
                return 100 * (1 - (outputs - targets).square().mean() / targets.var())
            found = outputs[targets == 1] > 0 if self.kind == "flags" else outputs.argmax(1) == targets
            return 100 * found.float().mean()

        return (points(self.own(readings)) - points(self.final(readings))).item()


@cache
def fleets_weights(kind):
    exec(f"KIND = {kind!r}\n{TASK}", names := {})
    torch.manual_seed(0)
    model = names["build_model"]()
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, 600)
    for step in range(600):
        readings, targets = names["rows"](range(6), 10 + step, count=256)
        optimizer.zero_grad()
        LOSSES[kind](model(readings), targets).backward()
        optimizer.step()
        schedule.step()
    return model.state_dict()


@pytest.mark.parametrize("kind", LOSSES)
def test_a_site_that_differs_gains_and_keeps_the_faults_that_it_has_never_seen(tmp_path, kind):
    site = Site(tmp_path, kind)
    assert site.outcome.kept == "tuned" and site.outcome.tuned > site.outcome.final
    assert site.gain([0, 1], site.shift) > 1
    assert min(site.gain([2, 3, 4, 5], shift) for shift in (0, site.shift)) > (-2 if kind == "quantities" else -1)
    assert site.own[1].running_mean.equal(site.final[1].running_mean)


def test_without_stand_ins_it_would_forget_them(tmp_path, monkeypatch):
    monkeypatch.setattr(stand_ins.StandIns, "loss", lambda *_: torch.zeros((), requires_grad=True))
    monkeypatch.setattr(stand_ins.StandIns, "forgetting", lambda _: 0)
    assert Site(tmp_path).gain([2, 3, 4, 5], 0) < -1


@pytest.mark.parametrize("rate", [3.0, 1e30])
def test_tuning_that_wrecks_the_model_leaves_the_final_one(tmp_path, monkeypatch, rate):
    monkeypatch.setattr(tuning, "RATE", rate)
    site = Site(tmp_path)
    assert site.state is None and "forgot" in site.outcome.reason


def test_a_site_like_the_fleet_keeps_the_final_model(tmp_path):
    site = Site(tmp_path, more="def site_data(site): return rows(range(6), 2, 0, 20_000)")
    assert site.state is None and "no gain beyond chance" in site.outcome.reason and site.outcome.rows > 100


@pytest.mark.parametrize("size", [1e-4, 1e4])
def test_the_size_of_a_tasks_loss_does_not_matter(tmp_path, size):
    more = (
        stating("Classes()")
        + f"def loss(model, batch): return {size} * nn.functional.cross_entropy(model(batch[0]), batch[1])"
    )
    (tmp_path / "plain").mkdir()
    gains = [each.gain([0, 1], each.shift) for each in (Site(tmp_path, more=more), Site(tmp_path / "plain"))]
    assert gains[0] == pytest.approx(gains[1], abs=0.1)


def test_constraints_hold(tmp_path):
    bound = float(fleets_weights("classes")["3.weight"].abs().max()) * 0.9
    site = Site(tmp_path, more=f"def project(model): model[3].weight.clamp_(-{bound}, {bound})")
    assert site.state and site.own[3].weight.abs().max() <= bound


def test_no_score_of_too_few_rows_is_given(tmp_path):
    outcome = Site(tmp_path, least_rows=5000).outcome
    assert outcome.kept == "tuned" and (outcome.rows, outcome.final, outcome.tuned) == (0, None, None)


def test_a_stream_has_rows_to_judge_by(tmp_path):
    more = """
class Stream(torch.utils.data.IterableDataset):
    def __len__(self): return 20_000
    def __iter__(self): return zip(*rows([0, 1], 2, SHIFT, 20_000))
def site_data(site): return Stream()
"""
    site = Site(tmp_path, more=more)
    assert site.state is not None


def test_outputs_that_only_the_loss_understands_are_not_tuned(tmp_path):
    more = """
def site_data(site): return [{"x": x, "y": y} for x, y in zip(*rows([0, 1], 2, SHIFT, 500))]
import skerry
CONTRACT = skerry.Contract(skerry.Other())
def loss(model, batch): return nn.functional.cross_entropy(model(batch["x"]), batch["y"])
"""
    site = Site(tmp_path, more=more)
    assert site.state is None and "could not be checked" in site.outcome.reason


def test_nor_is_a_model_whose_loss_changes_the_rows_first(tmp_path):
    more = """
def site_data(site): return (lambda x, y: (-x, y))(*rows([0, 1], 2, SHIFT, 20_000))
import skerry
CONTRACT = skerry.Contract(skerry.Other())
def loss(model, batch): return nn.functional.cross_entropy(model(-batch[0]), batch[1])
"""
    site = Site(tmp_path, more=more)
    assert site.state is None and "could not be checked" in site.outcome.reason


@pytest.mark.parametrize("name", ["alarms", "echoes", "flags", "modes", "signals", "temperatures"])
def test_other_kinds_of_model_take_their_steps(name, monkeypatch):
    for module, limit in (tuning, "STEPS"), (stand_ins, "TUNING_BATCHES"), (stand_ins, "CHECKING_BATCHES"):
        monkeypatch.setattr(module, limit, 1)
    monkeypatch.setattr(stand_ins, "FEWEST_FOUND", 0)
    task = load_task(f"skerry.tasks.{name}")
    model, final = initial_model(task, 0, None), initial_model(task, 0, None)
    assert tuning.tune(model, TaskGradients(task, model, task.site_data(SITE), SITE), 0, balances=True) is None
    assert not all(map(torch.equal, model.parameters(), final.parameters()))


def kept(metric, *false_alarms):
    """Of sets of 1,000 rows with two faults, each with the false alarms before tuning and after it."""
    labels, training = (
        torch.tensor([1] * 2 + [0] * 998)[:, None],
        TrainingPlan(None, 32, 1.0, metric=Metric.named(metric)),
    )

    def trial(count):
        return Trial(1.0, [], [Prediction((torch.arange(1000) < 2 + count).long()[:, None], labels, 2)])

    summing = Summing(0, 1000, 1000, "classes", training.metric)
    sets = [summing.sums({"average": trial(before), "final": trial(after)}) for before, after in false_alarms]
    return choosing._outcome(sets, [], training).kept


def test_fewer_false_alarms_are_no_gain_in_balanced_accuracy_while_a_fault_has_two_rows_to_judge_by():
    assert (kept("accuracy", (20, 0)), kept("balanced_accuracy", (20, 0))) == ("tuned", "final")


def test_a_set_of_rows_that_gets_worse_outvotes_the_other_but_one_row_does_not():
    assert (kept("accuracy", (100, 0), (0, 4)), kept("accuracy", (100, 0), (0, 1))) == ("final", "tuned")
