"""A program is stopped, its optimizer or scheduler is mended, and it goes on from its checkpoint."""

from functools import partial
from types import SimpleNamespace

import pytest
import torch
from torch.optim import SGD, AdamW
from torch.optim import lr_scheduler as lr

import skerry
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.mending import Built
from skerry.trainer.tree import unflatten
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of
from tests.trainer.test_checkpoint_contents import TASK


def settings_at(stop_at, site, build, schedule, is_inside=False):
    site.stop_at, model = stop_at, task.build_model()
    optimizer = build(model.parameters())
    scheduler = None if is_inside else schedule(optimizer)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=100) as run:
        scheduler = scheduler or schedule(optimizer)
        for features, labels in run.batches(loader_of(*task.rows(0, 100))):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()
            scheduler.step()
    return optimizer.param_groups[0]


@pytest.mark.parametrize("first", [AdamW, SGD])
@pytest.mark.parametrize("schedule", [lambda o: lr.ExponentialLR(o, 0.9), lambda o: lr.LambdaLR(o, lambda at: 0.9**at)])
def test_a_loops_mended_settings_hold_and_its_schedule_goes_on(tmp_path, monkeypatch, first, schedule):
    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)
    settings_at(5, site, partial(first, lr=1e-6, weight_decay=100), schedule)
    for steps in 10, 15:
        found = settings_at(steps, site, partial(AdamW, lr=1e-3, weight_decay=0.01), schedule)
        assert (found["lr"], found["weight_decay"]) == pytest.approx((1e-3 * 0.9**steps, 0.01))


def test_a_shortened_cosine_does_not_multiply_the_rate(tmp_path, monkeypatch):
    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)
    settings_at(11, site, AdamW, partial(lr.CosineAnnealingLR, T_max=20))
    assert settings_at(18, site, AdamW, partial(lr.CosineAnnealingLR, T_max=10))["lr"] <= 1e-3


def warmed_up(optimizer, steps):
    parts = [lr.LinearLR(optimizer, 0.01, total_iters=steps), lr.CosineAnnealingLR(optimizer, 30)]
    return lr.SequentialLR(optimizer, parts, [steps])


SHAPES = {
    "a cosine": lambda optimizer, steps: lr.CosineAnnealingLR(optimizer, 12 + steps),
    "a warm-up": lambda optimizer, steps: lr.LinearLR(optimizer, 0.01, total_iters=steps),
    "both": warmed_up,
    "a peak": lambda optimizer, steps: lr.OneCycleLR(optimizer, steps / 1000, 40),
}


@pytest.mark.parametrize("is_inside", [False, True])
@pytest.mark.parametrize("shape", SHAPES)
def test_a_schedule_of_a_mended_shape_has_the_rate_that_it_would_have_had(tmp_path, monkeypatch, shape, is_inside):
    site, rates = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100), []
    for first, then in (4, 4), (40, 4), (40, 40), (4, 40):
        site.wipe()
        settings_at(8, site, AdamW, partial(SHAPES[shape], steps=first), is_inside)
        rates.append(settings_at(11, site, AdamW, partial(SHAPES[shape], steps=then), is_inside)["lr"])
    assert rates[1::2] == pytest.approx(rates[::2]) and rates[0] != pytest.approx(rates[2])


def test_a_mended_scheduler_goes_on_from_the_rate_that_it_has_reached(tmp_path, monkeypatch):
    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)
    settings_at(5, site, AdamW, partial(lr.ExponentialLR, gamma=0.9))
    found = settings_at(10, site, AdamW, partial(lr.ExponentialLR, gamma=0.99))
    assert found["lr"] == pytest.approx(1e-3 * 0.9**5 * 0.99**5)


@pytest.mark.parametrize("first", ["AdamW(weights, weight_decay=100)", "SGD(weights, 1e-6, 0.9)"])
def test_a_tasks_mended_optimizer_holds(tmp_path, monkeypatch, first):
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    built = "import os\ndef build_optimizer(weights):\n    return eval('torch.optim.' + os.environ['OPTIMIZER'])\n"
    (tmp_path / "task.py").write_text(TASK + built)
    monkeypatch.setenv("OPTIMIZER", first)
    site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=100)
    for site.stop_at in 5, 10:
        assert jobs.run_job("train", site.bundle) is None
        monkeypatch.setenv("OPTIMIZER", "AdamW(weights, weight_decay=0.01)")
    assert site.last().label.steps == 10
    assert unflatten(site.last().rest)["optimizer"]["param_groups"][0]["weight_decay"] == 0.01


def test_a_mended_shape_holds_beside_a_group_that_was_added(tmp_path, monkeypatch):
    def build(weights):
        first, *later[:] = weights
        return AdamW([first])

    def schedule(optimizer, steps):
        if len(optimizer.param_groups) == 1:
            optimizer.add_param_group({"params": list(later)})
        return lr.LinearLR(optimizer, 0.01, total_iters=steps)

    site, later = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100), []
    settings_at(5, site, build, partial(schedule, steps=1000), True)
    assert settings_at(10, site, build, partial(schedule, steps=4), True)["lr"] == pytest.approx(1e-3)


@pytest.mark.parametrize("is_inside", [False, True])
@pytest.mark.parametrize("shape", ["a cosine", "a warm-up"])
def test_a_mended_shape_keeps_the_cuts_of_a_plateau(tmp_path, monkeypatch, shape, is_inside):
    def schedule(optimizer, steps):
        plateau, shaped = lr.ReduceLROnPlateau(optimizer, patience=4), SHAPES[shape](optimizer, steps)
        return SimpleNamespace(step=lambda: (shaped.step(), plateau.step(1.0)))

    site, rates = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100), []
    for first, rate in (40, 1e-3), (4, 1e-3), (4, 1e-4):
        site.wipe()
        settings_at(8, site, partial(AdamW, lr=rate), partial(schedule, steps=first), is_inside)
        rates.append(settings_at(10, site, AdamW, partial(schedule, steps=40), is_inside)["lr"])
    assert rates == pytest.approx([rates[0]] * 3) and rates[0] < 1e-4


def test_a_shape_may_be_mended_in_a_checkpoint_that_records_only_the_schedulers_states(tmp_path, monkeypatch):
    """As 0.9.0 wrote them."""

    def as_before(built, items):
        note(built, items)
        built.record[""] = {key: built.record[""][key] for key in ("kind", "groups")}

    site, note = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100), Built.note_schedulers
    with monkeypatch.context() as patch:
        patch.setattr(Built, "note_schedulers", as_before)
        settings_at(5, site, AdamW, partial(SHAPES["a warm-up"], steps=1000))
    assert settings_at(10, site, AdamW, partial(SHAPES["a warm-up"], steps=4))["lr"] == pytest.approx(1e-3)
