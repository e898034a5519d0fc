"""Targets that never vary could be flags or quantities. Only a record, or a peer, says which."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

import skerry
from skerry.data.batches import Rows
from skerry.formats.lineage import Inheritance
from skerry.formats.manifest import Record, average_manifest
from skerry.learning.recipe import Recipe
from skerry.learning.retention.keeper import keep
from skerry.trainer import jobs
from skerry.trainer.class_counter import ClassCounter
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import build_model, site_task
from tests.trainer.lone_site import LoneSite
from tests.trainer.test_bad_rows import gradients_of, task_with

IDLE = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(3, 16), torch.nn.ReLU(), torch.nn.Linear(16, 1))

def site_data(site):
    return torch.randn(400, 3), torch.zeros(400, 1)
"""
SHARES = torch.linspace(0, 0.4, 32)
FLAGS = (SHARES > 0.3).float()


@pytest.fixture
def site(tmp_path, monkeypatch):
    (task := tmp_path / "task.py").write_text(IDLE)
    return LoneSite(tmp_path, monkeypatch, task, steps=100)


def mix_of(plan, *labels):
    def record(index, batch):
        (counter := ClassCounter()).see((batch, batch))
        return Record(index, b"", 400, 1, classes=counter.shares)

    return average_manifest(plan, [record(*each) for each in enumerate(labels)], "").class_mix


def test_a_site_that_cannot_know_what_its_targets_are_does_not_train_them_as_flags(site, monkeypatch):
    """Cross-entropy would drive down outputs that are below the targets already."""
    model, site.stop_at = build_model(site.bundle, site_task(site.bundle)), 40
    monkeypatch.setattr(jobs, "build_model", lambda *_: model)
    pushes = []

    def watch(_, __, outputs):
        if outputs.requires_grad and site.statuses:
            outputs.register_hook(lambda slopes: pushes.extend(outputs.detach()[slopes > 0].tolist()))

    model.register_forward_hook(lambda _, rows, outputs: outputs + rows[0][:, :1])
    with model.register_forward_hook(watch), pytest.raises((Stopped, SystemExit)):
        jobs.train(site.bundle, "cpu")
    assert np.min(pushes) > 0


@pytest.mark.parametrize(("theirs", "kind"), [(SHARES, "quantities"), (FLAGS, "flags")])
def test_the_passes_go_by_what_the_other_sites_targets_were(site, theirs, kind):
    (task := task_with(None)).fleet_mix = lambda: mix_of(site.bundle.plan, 0 * theirs, 0 * theirs, theirs)
    (gradients := gradients_of(task, Rows(torch.randn(400, 3), torch.zeros(400, 3)))).withheld_loss()
    assert gradients.objective.kind == kind


@pytest.mark.parametrize(
    ("before", "now", "is_kept"), [(SHARES, 0.3, False), (SHARES, 0.0, True), (0.05 + 0.9 * FLAGS, 0.05, True)]
)
def test_a_share_that_once_varied_is_no_absent_flag_after_months_at_one_value(site, before, now, is_kept):
    """Plain labels may follow a teacher's chances, so those are kept."""
    plan, labels = site.bundle.plan, torch.full([32], now)
    for month in before, labels:
        inherited = Inheritance(has_quantities=mix_of(plan, month).are_quantities)
        plan = replace(plan, layout=replace(plan.layout, inherited=inherited))
    model = torch.nn.Linear(3, 1)
    (kept := keep(model, lambda: torch.nn.Linear(3, 1), 400, 1)).inherited = inherited
    Recipe(model, None).step((torch.randn(32, 3), labels), 0)
    assert kept.is_off != is_kept


def recorded(site):
    return average_manifest(site.bundle.plan, [Record(0, b"", 400, 1, classes=site.last().label.classes)], "").class_mix


def looped(site, labels, stops=(40, 50)):
    site.wipe()
    for site.stop_at in stops:
        model = site_task(site.bundle).build_model()
        optimizer = torch.optim.SGD(model.parameters())
        with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=400) as run:
            for features, targets in run.batches([(torch.randn(len(labels), 3), labels)] * 4):
                optimizer.zero_grad()
                torch.nn.functional.mse_loss(model(features), targets.float()).backward()
                optimizer.step()
    return recorded(site)


def test_a_loops_integer_flags_are_recorded_as_flags(tmp_path, monkeypatch):
    (task := tmp_path / "flags.py").write_text(IDLE.replace(", 1)", ", 3)"))
    site, flags = LoneSite(tmp_path, monkeypatch, task, steps=1000), torch.stack([0 * FLAGS, FLAGS, FLAGS], 1)
    assert looped(site, flags.long()) == mix_of(site.bundle.plan, flags)


def test_targets_that_are_whole_numbers_are_recorded_as_quantities(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    (task := tmp_path / "counts.py").write_text(IDLE.replace("torch.zeros(400, 1)", "torch.arange(400.0)[:, None] % 4"))
    site = LoneSite(tmp_path, monkeypatch, task, steps=1000)
    site.stop_at = 4
    assert jobs.run_job("train", site.bundle) is None and recorded(site).are_quantities
    assert looped(site, torch.arange(32.0)[:, None] % 4).are_quantities
