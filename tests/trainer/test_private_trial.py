"""A site that the shared model has not learned comes back by learning its rows alone. One with random labels cannot."""

from itertools import islice

import pytest
import torch

from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import Trial, set_up
from skerry.merge.align.contradiction import Finding
from skerry.passes.source.private_trial import PrivateTrial

UNRELATED = Finding("unrelated", 2.0)
TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(16, 64), {norm} nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 2))

def rows(seed, make):
    '''A fault shows as two channels that swing together. Which two depends on the make, which is the last feature.'''
    features = torch.randn({rows}, 16, generator=torch.Generator().manual_seed(seed))
    features[:, -1] = 2 * make
    labels = (features[:, 2 * make] * features[:, 2 * make + 1] > {above}).long()
    return features, labels.roll({shuffled} * make)

def site_data(site):
    return rows(1 + site.index, int(site.index == 0))

def heldout():
    return rows(0, 1)
"""


def task(tmp_path, *, shuffled=False, above=0.0, rows=4000, norm=""):
    (path := tmp_path / "makes.py").write_text(TASK.format(shuffled=shuffled, above=above, rows=rows, norm=norm))
    return str(path)


def gradients_of(path, seed=0):
    setup = set_up(Trial(path, 4, seed=seed))
    return setup.gradients(setup.initial, setup.data(setup.info(0)), setup.info(0))


@pytest.mark.parametrize("passes", ["turns=whole align.models=30", "turns=none align.models=100 align.most_passes=70"])
def test_a_sound_site_of_its_own_make_is_learned(tmp_path, passes):
    settings = next(grid(f"sites=8 cell_size=4 train=false method=none {passes} task={task(tmp_path)}"))
    figures = run(trial_of(settings))
    assert figures["accuracy"] > 80 and figures.get("left_out_0", 0) <= 1, figures


@pytest.mark.parametrize("shuffled", [False, True])
@pytest.mark.parametrize("faults", [{}, {"above": 3.0, "rows": 16000}], ids=["common", "one row in a hundred"])
def test_only_sound_labels_are_learned(tmp_path, faults, shuffled):
    trial = PrivateTrial(gradients_of(task(tmp_path, shuffled=shuffled, **faults)))
    assert trial.clears(UNRELATED, 48) != shuffled


def test_labels_that_the_shared_model_knows_by_heart_clear_nobody(tmp_path):
    gradients = gradients_of(task(tmp_path, shuffled=True, rows=400))
    optimizer = torch.optim.Adam(gradients.model.parameters(), 0.02)
    for batch in islice(gradients.batches, 600):
        optimizer.zero_grad()
        loss = gradients.backward(batch)
        optimizer.step()
    assert loss < 0.05 and not PrivateTrial(gradients).clears(UNRELATED, 48)


def test_a_trial_leaves_no_mark_on_the_model_and_excuses_no_wrong_sign(tmp_path):
    gradients = gradients_of(task(tmp_path, norm="nn.BatchNorm1d(64),"))
    model, trial = gradients.model, PrivateTrial(gradients)
    before, random = {name: each.clone() for name, each in model.state_dict().items()}, torch.get_rng_state()
    assert trial.clears(UNRELATED, 48) and not trial.clears(Finding("sign", 9.0, -1.0), 48)
    assert all(each.equal(before[name]) for name, each in model.state_dict().items())
    assert all(each.grad is None for each in model.parameters()) and all(each.training for each in model.modules())
    assert random.equal(torch.get_rng_state())


def test_a_site_that_has_failed_is_tried_again_from_a_later_model(tmp_path):
    gradients = gradients_of(task(tmp_path))
    bias, trial = gradients.model[0].bias.data, PrivateTrial(gradients)
    gradients.model[0].bias.requires_grad_(False)
    bias -= 1000  # no unit is alive, so this model can learn nothing
    assert not trial.clears(UNRELATED, 48)
    bias += 1000
    assert [trial.clears(UNRELATED, 48) for _ in range(8)] == [False] * 6 + [True] * 2


EVENTS = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 6))

def site_data(site):
    random = torch.Generator().manual_seed(site.index)
    events = 6000 // {burst}
    features, labels = torch.randn(events, 16, generator=random), torch.randint(6, (events,), generator=random)
    features = features.repeat_interleave({burst}, 0)
    return features + 0.1 * torch.randn(features.shape, generator=random), labels.repeat_interleave({burst})
"""


@pytest.mark.parametrize("burst", [1, 3, 12])
def test_random_labels_of_events_clear_nobody(tmp_path, burst):
    (path := tmp_path / "events.py").write_text(EVENTS.format(burst=burst))
    assert not PrivateTrial(gradients_of(str(path))).clears(UNRELATED, 48)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the standard error counts near copies as separate rows")
def test_random_labels_of_long_events_clear_nobody(tmp_path):
    for seed in range(1, 9):
        (path := tmp_path / f"events_{seed}.py").write_text(EVENTS.format(burst=24).replace("site.index", str(seed)))
        assert not PrivateTrial(gradients_of(str(path))).clears(UNRELATED, 48)


IDLE = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 1))

def site_data(site):
    x = torch.randn(4000, 16, generator=torch.Generator().manual_seed(1))
    y = x[:, 2:3] * x[:, 3:4]
    x[{idle}, 5], y[{idle}] = -3, 0
    return x, y
"""


UNTESTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first quarter of the rows is tested")


@pytest.mark.parametrize("idle", [pytest.param(":1100", marks=UNTESTED), "-1100:"], ids=["first", "last"])
def test_a_sound_site_is_cleared_whenever_its_machine_was_idle(tmp_path, idle):
    (path := tmp_path / "idle.py").write_text(IDLE.format(idle=idle))
    assert PrivateTrial(gradients_of(str(path))).clears(UNRELATED, 48)
