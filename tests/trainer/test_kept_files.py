"""A site keeps no rows that it has refused, and takes none that a later run has dropped."""

from contextlib import suppress

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import save_file

from skerry.errors import BadInput
from skerry.fleet.bundle import ParentFile
from skerry.formats.lineage import Form, Inheritance
from skerry.formats.manifest import ancestry, average_manifest
from skerry.tasks.model import describe
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.kept_files import keeping_of, kept_path
from skerry.validation.draw import JUDGES
from tests.trainer import lone_site
from tests.trainer.lone_site import LoneSite

TASK = """
import skerry, torch

CONTRACT = skerry.Contract(skerry.Quantities(), earlier_rows={earlier_rows})

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(8, 64), torch.nn.ReLU(), torch.nn.Linear(64, 1))

def site_data(site):
    return torch.load({rows!r})
"""


def write_task(folder, earlier_rows=True):
    (path := folder / "task.py").write_text(TASK.format(rows=str(folder / "rows.pt"), earlier_rows=earlier_rows))
    return path


@pytest.fixture
def site(tmp_path, monkeypatch):
    return LoneSite(tmp_path, monkeypatch, write_task(tmp_path), steps=4000)


def train(site, folder, features, targets, steps=2):
    torch.save((features, targets), folder / "rows.pt")
    site.stop_at = steps
    with suppress(Stopped):
        jobs.train(site.bundle, "cpu")


def test_rows_in_a_wrong_unit_are_not_kept_and_replace_none_that_were(site, tmp_path):
    features = torch.randn(2000, 8)
    with pytest.raises(BadInput, match="out of range"):
        train(site, tmp_path, features + 273, features[:, :1])
    assert not kept_path(site.bundle).exists()
    train(site, tmp_path, features, features[:, :1])
    sound = kept_path(site.bundle).read_bytes()
    with pytest.raises(BadInput, match="out of range"):
        train(site, tmp_path, features + 273, features[:, :1])
    assert kept_path(site.bundle).read_bytes() == sound


def test_nor_are_rows_whose_far_targets_show_only_in_training(site, tmp_path, monkeypatch):
    features, sampled = torch.randn(2000, 8), jobs.sampled
    monkeypatch.setattr(jobs, "sampled", lambda data: [(x, x[:, :1]) for x, _ in sampled(data)])
    with pytest.raises(BadInput, match="far from the others"):
        train(site, tmp_path, features, features[:, :1].where(torch.rand(2000, 1) > 0.02, -9999), 200)
    assert any(status.steps for status in site.statuses) and not kept_path(site.bundle).exists()


@pytest.mark.parametrize(
    ("inherited", "taken"),
    [("-++", ["february", "january"]), ("--+", ["february"]), ("-+-", []), ("-+?", [])],
    ids=["no run dropped rows", "february did", "march did", "march did not record it"],
)
def test_a_site_that_missed_march_takes_only_rows_that_still_hold(site, inherited, taken):
    bundle, chain = site.bundle, ()
    for run, mark in zip(("january", "february", "march"), inherited, strict=True):
        form = Form() if mark == "?" else Form(inherits_rows=mark == "+")
        layout = replace(bundle.plan.layout, form=form, inherited=Inheritance(ancestors=chain))
        plan = replace(bundle.plan, name=run, parent=chain[-1].run if chain else None, layout=layout)
        chain = ancestry(average_manifest(plan, [], ""))
    kept_path(bundle).parent.mkdir()
    for run in "february", "january", "a run that was thrown away":  # the newest by the clock comes last
        kept_path(bundle).with_stem(run).touch()
    bundle.settings = replace(bundle.settings, parent=ParentFile("elsewhere", ""))
    bundle.plan = replace(plan, name="april", layout=replace(layout, inherited=Inheritance(ancestors=chain)))
    keeping = keeping_of(bundle)
    assert [each.stem for each in keeping.earlier] == taken and bool(keeping.outdated) == (not taken)


def test_after_a_parent_that_was_trained_elsewhere_a_site_keeps_rows_that_judge(tmp_path, monkeypatch):
    exec((task := write_task(tmp_path)).read_text(), names := {})
    save_file(names["build_model"]().state_dict(), parent := tmp_path / "parent.safetensors")
    monkeypatch.setattr(lone_site, "describe", lambda task, seed, _: describe(task, seed, parent))
    site = LoneSite(tmp_path, monkeypatch, task, steps=100, init_from=str(parent))
    train(site, tmp_path, features := torch.randn(2000, 8), features[:, :1])
    assert (torch.load(kept_path(site.bundle))["rows"]["uses"] == JUDGES).sum() > 48


@pytest.mark.parametrize("earlier_rows", [True, False])
def test_a_run_records_whether_it_goes_on_with_its_parents_rows(tmp_path, earlier_rows):
    exec((task := write_task(tmp_path, earlier_rows)).read_text(), names := {})
    save_file(names["build_model"]().state_dict(), parent := tmp_path / "parent.safetensors")
    assert describe(task, 0, parent)[0].form.inherits_rows == earlier_rows
