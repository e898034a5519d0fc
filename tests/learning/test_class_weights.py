"""The metric alone says how classes are weighted, in training, in both kinds of passes and in the baseline."""

import numpy as np
import pytest
import torch

from skerry.formats.class_shares import FleetMix
from skerry.formats.learning import DEFAULT_LEARNING
from skerry.formats.score import Metric
from skerry.lab.rehearsal.pooled import Pool, PooledTrainer, Setting
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.learning.statistics.class_prior import ClassPrior
from skerry.passes.source.class_shift import ClassShift
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.scoring import score

TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(6, 256), torch.nn.ReLU(), torch.nn.Linear(256, 2 if {flags} else 4))

def rows(seed, count):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor([0.96, 0.02, 0.02]), count, True, generator=random)
    flags = torch.eye(3)[labels][:, 1:]
    readings = torch.randn(count, 6, generator=random) + 2.5 * torch.nn.functional.pad(flags, (0, 4))
    return readings, flags if {flags} else labels

def site_data(site):
    return rows(1 + site.index, 4000)

def heldout():
    return rows(0, 20_000)
"""
SITE = SiteInfo(0, 1, "site-0", "", 0)
BEST = {"classes": 85, "flags": 89}  # unweighted, the best models score about 60 and 70. One class is spare


@pytest.fixture(params=BEST)
def kind(request, tmp_path):
    (tmp_path / "rare.py").write_text(TASK.format(flags=request.param == "flags"))
    return request.param


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_the_average_and_the_passes_count_rare_classes_as_the_metric_does(tmp_path, kind, turns):
    fleet = f"task={tmp_path}/rare.py sites=8 cell_size=4 metric=balanced_accuracy turns={turns} method=none"
    if turns == "sketch":
        trained = run(trial_of(next(grid(f"{fleet} steps=64 batch=128 align.on=false"))))
        assert trained["balanced_accuracy"] > BEST[kind] - 4
    aligned = run(trial_of(next(grid(f"{fleet} train=false align.models=40 align.most_passes=24"))))
    assert aligned["balanced_accuracy"] > BEST[kind] - 4


def test_the_baseline_does_too(tmp_path, kind):
    torch.manual_seed(0)
    (task := load_task(tmp_path / "rare.py")).aim_at(Metric.named("balanced_accuracy"))
    model, data = task.build_model(), task.site_data(SITE)
    trainer = PooledTrainer(
        task, model, Pool([data], task.objective(model, data)), Setting("adamw", 0.005, 0, False), 128, 0
    )
    for _ in range(100):
        trainer.step()
    assert score(task, trainer.average, task.heldout(FleetInfo(1, 0)))["balanced_accuracy"] > BEST[kind] - 4


def test_a_passing_error_fails_a_batch_and_does_not_leave_the_site_on_another_loss(tmp_path):
    (tmp_path / "rare.py").write_text(TASK.format(flags=False))
    task, rows = load_task(tmp_path / "rare.py"), torch.zeros(1, 6)
    shift = ClassShift(task, model := task.build_model(), task.site_data(SITE))
    task.fleet_mix = (tmp_path / "away").read_text
    shift.adjust(True)
    with pytest.raises(OSError), shift.applied():
        pass
    task.fleet_mix, plain = lambda: FleetMix((0.5, 0.25, 0.25)), model(rows)
    with shift.applied():
        assert (task.meaning.outputs(model, task.meaning.parts((rows, torch.zeros(1)))) - plain)[0, 1] < -2


def test_a_class_that_mended_data_has_brought_enters_the_fleets_mix():
    before, after, sound = (
        ClassPrior(torch.tensor(counts), 3, 4, DEFAULT_LEARNING) for counts in ([900, 100, 0], *[[600, 100, 300]] * 2)
    )
    after.load_state_dict(before.state_dict())
    assert np.allclose(after.shift(torch.arange(3)), sound.shift(torch.arange(3)), atol=1e-3)
