"""On one site, a model keeps the faults of its parent that have no rows any more, and learns new ones."""

import copy
from functools import cache
from types import ModuleType

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import skerry
from skerry.data.batches import shuffled
from skerry.learning.kept import Keeping
from skerry.learning.recipe import Recipe
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import FleetInfo, SiteInfo, Task
from skerry.workloads import vibration

STEPS, SITE = 300, SiteInfo(0, 4, "north", "", 0)
LAST_MONTH, THIS_MONTH = (0.05, 0.05, 0.05, 0), (0, 0.05, 0, 0.05)  # the shares of four faults


class Codes(nn.Module):
    def __init__(self, outputs):
        super().__init__()
        self.codes, self.places = nn.Embedding(16 * 12, 24), nn.Embedding(32, 24)
        self.head = nn.Sequential(nn.Linear(24, 64), nn.ReLU(), nn.Linear(64, outputs))

    def forward(self, codes):
        return self.head(self.codes(codes).mean(1) + self.places(torch.arange(32)).mean(0))


class Branching(nn.Module):
    """No gradient reaches its first input, which alone shows the first fault."""

    def __init__(self):
        super().__init__()
        self.usual, self.alarm = dense(5), dense(5)

    def forward(self, rows):
        return torch.where(rows[:, :1] == 7, self.alarm(rows[:, 1:]), self.usual(rows[:, 1:]))


def dense(outputs, norm=nn.Identity):
    hidden = [nn.Linear(16, 64), norm(64), nn.ReLU(), nn.Linear(64, 64), norm(64), nn.ReLU()]
    return nn.Sequential(*hidden, nn.Linear(64, outputs))


def as_flags(features, labels):
    return features, functional.one_hot(labels, 5)[:, 1:].float()


def as_codes(features, labels):
    return (features.clamp(-3, 8).round().long() + 3) + 12 * torch.arange(16), labels


def with_an_alarm(features, labels):
    features[labels == 1, :4] -= 3
    return torch.column_stack([torch.randint(7, labels.shape).where(labels != 1, 7), features]), labels


KINDS = {  # a model, and what it makes of features and labels
    "classes": (lambda: dense(5), lambda *pair: pair),
    "batch norm": (lambda: dense(5, nn.BatchNorm1d), lambda *pair: pair),
    "flags": (lambda: dense(4), as_flags),
    "flags of 0": (lambda: dense(4), lambda *pair: (pair[0], 1 - as_flags(*pair)[1])),
    "embeddings": (lambda: Codes(5), as_codes),
    "a code": (Branching, with_an_alarm),
}


def draw(count, shares):
    labels = torch.multinomial(torch.tensor([1 - sum(shares), *shares]), count, replacement=True)
    return torch.randn(count, 16) + 3 * (torch.arange(16) // 4 + 1 == labels[:, None]), labels


def trained(model, rows, keeping, steps=STEPS, **contract):
    vars(module := ModuleType("task")).update(__file__=None, build_model=lambda: model, site_data=lambda _: rows)
    module.CONTRACT = skerry.Contract(skerry.Flags() if rows[1].is_floating_point() else skerry.Classes(), **contract)
    task, model = Task("task", module), copy.deepcopy(model).train()
    gradients = TaskGradients(task, model, task.site_data(SITE), SITE, keeping=keeping)
    gradients.keep_rows()
    recipe = Recipe(model, None, loss=task.meaning.loss, pretrained=True)
    for step, batch in zip(range(steps), shuffled(gradients.training_rows, 32, [0]), strict=False):
        recipe.step(batch, step / steps)
    return model.eval()


def recalls(model, kind):
    """Of healthy rows, and then of each fault."""
    torch.manual_seed(2)
    features, labels = draw(8000, [0.2] * 4)
    outputs = model(KINDS[kind][1](features, labels)[0])
    outputs = functional.pad(-outputs if kind == "flags of 0" else outputs, (1, 0)) if "flags" in kind else outputs
    return 100 * (labels[outputs.argmax(1) == labels].bincount(minlength=5) / labels.bincount()).numpy()


@pytest.fixture(scope="module")
def last_month(tmp_path_factory):
    @cache
    def parent_and_keeping(kind):
        torch.manual_seed(0)
        (build, given), path = KINDS[kind], tmp_path_factory.mktemp("kept") / "last.pt"
        return trained(build(), given(*draw(20_000, LAST_MONTH)), Keeping(path), 2 * STEPS), Keeping(None, [path])

    return parent_and_keeping


@pytest.mark.parametrize("kind", KINDS)
def test_absent_faults_are_kept_and_a_new_one_is_learned_as_well_as_without_keeping(last_month, kind):
    parent, keeping = last_month(kind)
    torch.manual_seed(1)
    rows = KINDS[kind][1](*draw(30_000, THIS_MONTH))
    models = parent, trained(parent, rows, None), trained(parent, rows, keeping)
    before, plain, kept = (recalls(model, kind) for model in models)
    assert min(plain[[1, 3]]) < min(before[[1, 3]]) - 20
    assert all(kept[[1, 3]] > before[[1, 3]] - 5)
    assert kept[0] > plain[0] - 1 and kept[2] > plain[2] - 3 and kept[4] > max(80, plain[4] - 3), (plain, kept)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing holds the model to its parent")
def test_a_fault_that_no_site_has_kept_rows_of_is_not_forgotten(last_month):
    parent, _ = last_month("classes")
    child = trained(parent, draw(30_000, THIS_MONTH), None)
    assert all(recalls(child, "classes")[[1, 3]] > recalls(parent, "classes")[[1, 3]] - 5)


UNSTATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="kept rows contradict the new ones")


@pytest.mark.parametrize("is_stated", [True, pytest.param(False, marks=UNSTATED)], ids=["stated", "unstated"])
def test_a_month_in_which_two_faults_have_swapped_their_signs_is_learned(last_month, is_stated):
    parent, keeping = last_month("classes")
    torch.manual_seed(1)
    swapped, (features, labels) = torch.tensor([0, 2, 1, 3, 4]), draw(4000, LAST_MONTH)
    child = trained(parent, (features, swapped[labels]), keeping, earlier_rows=not is_stated)
    features, labels = draw(2000, (0.5, 0.5, 0, 0))
    assert (child(features).argmax(1) == swapped[labels]).float().mean() > 0.9


@pytest.mark.parametrize("kind", ["classes", "flags of 0"])
def test_a_fault_that_has_become_far_rarer_is_kept(last_month, kind):
    parent, keeping = last_month(kind)
    torch.manual_seed(1)
    child = trained(parent, KINDS[kind][1](*draw(100_000, (0.0005, 0.05, 0.05, 0))), keeping)
    assert recalls(child, kind)[1] > recalls(parent, kind)[1] - 3


@pytest.mark.parametrize(("kind", "size"), [("classes", 9), ("flags", 45)])
def test_spikes_beyond_an_absent_fault_neither_drag_it_down_nor_raise_an_alarm(last_month, kind, size):
    parent, keeping = last_month(kind)
    torch.manual_seed(1)
    features, labels = KINDS[kind][1](*draw(30_000, THIS_MONTH))
    spike = size * (torch.arange(16) < 4)  # in all of that fault's sensors
    child = trained(parent, (features + spike * (torch.rand(30_000, 1) < 0.03), labels), keeping)
    assert recalls(child, kind)[1] > recalls(parent, kind)[1] - 5
    outputs = child(torch.randn(500, 16) + spike)
    assert ((outputs < 0).all(1) if kind == "flags" else outputs.argmax(1) == 0).float().mean() > 0.9


def test_a_deep_convolutional_net_with_batch_norm_keeps_absent_classes_within_five_points(tmp_path):
    def without(rows, *absent):
        rows = rows[~torch.isin(labels[rows], torch.tensor(absent))]
        return features[rows], labels[rows]

    @torch.no_grad()
    def recall(model, label):
        return 100 * float((model(features[scored[labels[scored] == label]]).argmax(1) == label).float().mean())

    sites = [vibration.Bearing(site, FleetInfo(32, 0)).heldout_rows(500) for site in range(32)]
    features, labels = (torch.from_numpy(np.concatenate(each)) for each in zip(*sites, strict=True))
    torch.manual_seed(0)
    first, second, scored = torch.randperm(len(labels)).tensor_split([6000, 12_000])
    parent = trained(vibration.build_model(), without(first, 9), Keeping(path := tmp_path / "first.pt"), 400)
    child = trained(parent, without(second, 1, 3), Keeping(None, [path]), 200)
    before, after = (np.array([recall(model, 1), recall(model, 3)]) for model in (parent, child))
    assert all(after > before - 5), (before, after)
