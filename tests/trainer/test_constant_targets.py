"""Targets that never vary could be flags or quantities. The plan says which, for all sites."""

import pytest
import torch

import skerry
from skerry.errors import BadInput
from skerry.formats.manifest import Record, average_manifest
from skerry.trainer import jobs
from skerry.trainer.class_counter import ClassCounter
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_info, site_task
from tests.contracts import FLAGS as OF_FLAGS
from tests.contracts import printed_line, stating
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

IDLE = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(3, 16), torch.nn.ReLU(), torch.nn.Linear(16, 1))

def site_data(site):
    return torch.randn(400, 3), torch.zeros(400, 1)
"""
SHARES = torch.linspace(0, 0.4, 32)
FLAGS = (SHARES > 0.3).float()


def site_of(folder, monkeypatch, text, steps=100):
    (folder := folder / str(len([*folder.iterdir()]))).mkdir()
    (task := folder / "task.py").write_text(text)
    return LoneSite(folder, monkeypatch, task, steps=steps)


def mix_of(plan, flags):
    (counter := ClassCounter()).see((flags, flags), OF_FLAGS)
    return average_manifest(plan, [Record(0, b"", 400, 1, classes=counter.shares)], "").class_mix


def kind_at(site):
    task = site_task(site.bundle)
    return task.objective(task.build_model(), task.site_data(site_info(site.bundle))).kind


def test_a_task_whose_targets_never_vary_is_not_planned_until_it_says_what_they_are(tmp_path, monkeypatch):
    line = printed_line(lambda: site_of(tmp_path, monkeypatch, IDLE))
    assert kind_at(site_of(tmp_path, monkeypatch, IDLE + line)) == "flags"
    assert kind_at(site_of(tmp_path, monkeypatch, IDLE + line.replace("Flags", "Quantities"))) == "quantities"


@pytest.mark.parametrize(
    ("theirs", "kind"), [("torch.rand(400, 1)", "quantities"), ("torch.rand(400, 1) > 0.9", "flags")]
)
def test_a_site_whose_targets_never_vary_goes_by_the_rows_that_plan_has_read(tmp_path, monkeypatch, theirs, kind):
    site = site_of(tmp_path, monkeypatch, f"{IDLE}def heldout(): return torch.randn(400, 3), ({theirs}).float()")
    assert site.bundle.plan.kind == kind_at(site) == kind


@pytest.mark.parametrize("targets", ["torch.zeros(400, 1)", "torch.rand(400, 1).round()"])
def test_no_site_takes_its_own_0s_and_1s_for_flags_where_plan_could_read_no_rows(tmp_path, monkeypatch, targets):
    text = IDLE.replace("    return torch.randn", f"    open({str(tmp_path / 'here')!r})\n    return torch.randn")
    sites = [
        site_of(tmp_path, monkeypatch, text.replace("torch.zeros(400, 1)", x)) for x in (targets, "torch.rand(400)")
    ]
    (tmp_path / "here").touch()
    with pytest.raises(BadInput, match=r"could be flags or quantities.*CONTRACT = "):
        kind_at(sites[0])
    assert sites[1].bundle.plan.kind is None and kind_at(sites[1]) == "quantities"


def test_flags_with_minus_1_for_a_missing_one_are_recorded_as_flags(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    text = IDLE.replace("torch.zeros(400, 1)", "torch.tensor([1.0, 0, 0, -1]).repeat(100)[:, None]")
    site = site_of(tmp_path, monkeypatch, text + printed_line(lambda: site_of(tmp_path, monkeypatch, text)), 1000)
    site.stop_at = 20
    assert jobs.run_job("train", site.bundle) is None
    assert (recorded(site).are_quantities, recorded(site).shares) == (False, (0.25,))


def recorded(site):
    return average_manifest(site.bundle.plan, [Record(0, b"", 400, 1, classes=site.last().label.classes)], "").class_mix


def looped(site, labels, stops=(40, 50)):
    site.wipe()
    for site.stop_at in stops:
        model = site_task(site.bundle).build_model()
        optimizer = torch.optim.SGD(model.parameters())
        with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, loss="task") as run:
            for features, targets in run.batches(
                loader_of(torch.randn(4 * len(labels), 3), torch.cat([labels] * 4), size=len(labels))
            ):
                optimizer.zero_grad()
                torch.nn.functional.mse_loss(model(features), targets.float()).backward()
                optimizer.step()
    return recorded(site)


def test_a_loops_integer_flags_are_recorded_as_flags(tmp_path, monkeypatch):
    (task := tmp_path / "flags.py").write_text(IDLE.replace(", 1)", ", 3)") + stating("Flags()"))
    site, flags = LoneSite(tmp_path, monkeypatch, task, steps=1000), torch.stack([0 * FLAGS, FLAGS, FLAGS], 1)
    assert looped(site, flags.long()) == mix_of(site.bundle.plan, flags)


def test_targets_that_are_whole_numbers_are_recorded_as_quantities(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    (task := tmp_path / "counts.py").write_text(IDLE.replace("torch.zeros(400, 1)", "torch.arange(400.0)[:, None] % 4"))
    site = LoneSite(tmp_path, monkeypatch, task, steps=1000)
    site.stop_at = 4
    assert jobs.run_job("train", site.bundle) is None and recorded(site).are_quantities
    assert looped(site, torch.arange(32.0)[:, None] % 4).are_quantities


def test_a_loop_without_passes_records_its_kind_although_plan_could_read_no_rows(tmp_path, monkeypatch):
    (task := tmp_path / "away.py").write_text(
        IDLE.replace("    return torch.randn", "    open('/no/rows'), torch.randn")
    )
    site = LoneSite(tmp_path, monkeypatch, task, steps=1000, align=False)
    assert site.bundle.plan.kind is None and looped(site, torch.arange(32.0)[:, None] % 4).are_quantities
