"""`personalise = true`, in a fleet whose sites' sensors and targets are in raw units, and each off in its own way."""

import asyncio
import json
import re
import runpy
import shutil
import subprocess
import sys

import msgspec
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file

import skerry as library
from skerry.cli.node import _conclusion
from skerry.daemon import site_model
from skerry.daemon.snapshot import read_snapshot
from skerry.daemon.workers import Failure
from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, SETTINGS_FILE, Bundle
from skerry.formats.site_model import SiteModel
from skerry.ops.overview import overview_of
from skerry.ops.status_rows import fleet_rows
from tests.rehearsal.rehearsals import Rehearsal, failed, skerry

pytestmark = pytest.mark.xdist_group("site_models")

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(8, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 2))

def rows(index, seed):
    x = torch.randn(4000, 8, generator=torch.Generator().manual_seed(seed))
    y = x[:, :2] + 0.3 * x[:, 2 + index, None]
    return 500 + 40 * x, torch.tensor([3000, 0.0]) + torch.tensor([200, 0.01]) * y

def site_data(site):
    return rows(site.index, site.index)
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    (task := (folder := tmp_path_factory.mktemp("fleet")) / "task.py").write_text(TASK)
    kill = {"kind": "kill", "sites": [1], "at": "finished", "lasts": "1s"}
    tables = {"run": {"task": "task.py", "budget": "4 MB"}, "training": {"personalise": True, "steps": 256}}
    run = Rehearsal(folder, [kill], sites=4, merge={"linger": "1s", "align_time": "8s"}, **tables)
    run.task = runpy.run_path(str(task))
    assert run.process.returncode == 0, run.process.stderr
    return run


@pytest.fixture
def bundle(run, tmp_path):
    return Bundle.open(shutil.copytree(run.record.sites[0].folder, tmp_path / "a", ignore=lambda *_: ["trainer.sock"]))


def errors(run, path, index):
    (model := run.task["build_model"]()).load_state_dict(load_file(path))
    x, y = run.task["rows"](index, 99)
    return (model(x) - y).square().mean(0)


def test_each_site_gains_on_new_rows_of_its_own_and_all_share_one_final_model(run):
    assert not failed(run.out) and run.summary["distinct_final_models"] == 1
    for index, site in enumerate(run.record.sites):
        assert (errors(run, site.folder / "site.safetensors", index) < 0.9 * errors(run, site.final_path, index)).all()
        assert site.named("personalised")[-1]["kept"] == "tuned"


def test_status_says_what_was_kept_and_why(bundle):
    assert "the tuned model, since the site's judging rows show a gain" in skerry("status", bundle.path).stdout
    said = json.loads(skerry("status", bundle.path, "--json").stdout)["site_model"]
    assert said["tuned"] > said["final"] and said["rows"] > 100


def test_a_node_that_is_killed_as_it_writes_leaves_no_file_and_makes_the_same_one_at_its_next_start(bundle):
    first, final = bundle.site_model_path.read_bytes(), bundle.final_path.read_bytes()
    bundle.site_model_path.unlink()
    program = """
import os, sys, safetensors.numpy
from skerry.trainer.jobs import Bundle, run_job
def torn(arrays, path, metadata):
    path.write_bytes(b"half"), os.kill(os.getpid(), 9)
safetensors.numpy.save_file = torn
run_job("personalise", Bundle.open(sys.argv[1]))
"""
    assert subprocess.run([sys.executable, "-c", program, bundle.path]).returncode == -9
    assert not bundle.site_model_path.exists()
    done = skerry("node", bundle.path)
    assert "site.safetensors holds the tuned model" in done.stdout, done.stderr
    assert (bundle.site_model_path.read_bytes(), bundle.final_path.read_bytes()) == (first, final)


@pytest.mark.parametrize("own", [None, SiteModel(None, "it could not be written", has_failed=True)])
def test_a_finished_site_without_its_model_says_so_as_it_stops_and_to_the_observer(bundle, own):
    snapshot = read_snapshot(bundle.status_path)
    snapshot = replace(snapshot, site=replace(snapshot.site, site_model=own))
    assert "Run it again to make site.safetensors" in _conclusion(bundle, snapshot)
    rows = dict(fleet_rows(bundle.plan, overview_of(bundle.plan, {bundle.name: snapshot}, {}), None))
    assert rows["Site model"] == f"{bundle.name}: {own.words if own else 'not made yet'}"


def ensured(bundle, monkeypatch, failures):
    """The outcome, and how often it tuned."""
    monkeypatch.setattr(site_model, "PAUSE_S", 0)
    tries = []

    async def tune():
        tries.append(1)
        if len(tries) <= failures:
            return Failure("the trainer was killed")
        site_model.write_site_model(bundle, SiteModel("final", "it was made again"))

    return asyncio.run(site_model.ensure_site_model(bundle, tune)), len(tries)


def test_a_whole_file_stands_but_a_damaged_one_or_another_sites_is_made_again(run, bundle, monkeypatch):
    assert ensured(bundle, monkeypatch, 0)[1] == 0
    whole = bundle.site_model_path.read_bytes()
    for content in whole[:-9], whole[:-4] + b"oops", (run.record.sites[2].folder / "site.safetensors").read_bytes():
        bundle.site_model_path.write_bytes(content)
        assert ensured(bundle, monkeypatch, 1) == (SiteModel("final", "it was made again"), 2)


def test_tuning_that_keeps_failing_leaves_the_final_model_until_the_next_start(bundle, monkeypatch):
    bundle.site_model_path.unlink()
    outcome, _ = ensured(bundle, monkeypatch, 99)
    assert outcome.kept == "final" and "the trainer was killed" in outcome.reason
    torch.testing.assert_close(load_file(bundle.site_model_path), load_file(bundle.final_path), rtol=0, atol=0)
    assert ensured(bundle, monkeypatch, 0) == (SiteModel("final", "it was made again"), 1)


def test_last_months_model_beside_a_new_bundle_fails_verify_and_status_names_it(bundle):
    assert skerry("verify", bundle.site_model_path).returncode == 0
    plan = replace(bundle.plan, name="next-month")
    (bundle.path / PLAN_FILE).write_bytes(msgspec.json.encode(plan))
    (bundle.path / SETTINGS_FILE).write_bytes(replace(bundle.settings, plan=plan.digest).encode())
    verified = skerry("verify", bundle.site_model_path)
    assert verified.returncode == 1
    for said in verified.stdout, skerry("status", bundle.path).stdout:
        assert re.search('another run than "next-month".*site.safetensors', " ".join(said.split()))


def test_a_loop_is_refused(run, bundle):
    model = run.task["build_model"]()
    joining = library.join(bundle.path, model, torch.optim.Adam(model.parameters()), rows=100)
    with pytest.raises(BadInput, match="personalise = true"), joining:
        pass
