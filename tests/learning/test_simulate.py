import subprocess
import sys

import pytest

from skerry.errors import BadInput
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.training import train
from skerry.lab.simulate.trial import Aligning, Faults, Trial, set_up
from skerry.merge.seal.verdict import Verdict

SMALL = {"task": "tiny", "sites": 5, "steps": 96, "gossip": 4.0}


def figures(**settings):
    return {name: value for name, value in run(Trial(**SMALL | settings)).items() if name != "s"}


def test_a_line_is_a_grid_of_typed_trials():
    trials = [trial_of(each) for each in grid("sites=4,8 core=false faults.lost=0.1")]
    assert trials == [Trial(sites=sites, core=False, faults=Faults(lost=0.1)) for sites in (4, 8)]


@pytest.mark.parametrize("line", ["stes=4", "sites=0", "faults.lots=1", "method=magic", "sites"])
def test_a_wrong_setting_is_refused_by_name(line):
    with pytest.raises(BadInput, match=line.partition("=")[0]):
        trial_of(next(grid(line)))


def test_the_result_does_not_depend_on_the_number_of_workers():
    faults = Faults(lost=0.05, down=0.3, wiped=0.3)
    assert figures(faults=faults, workers=2) == pytest.approx(figures(faults=faults), rel=1e-3)


def test_a_saved_average_gives_the_same_result_without_training(tmp_path, monkeypatch):
    first = figures(cache=str(tmp_path))
    assert figures(cache=str(tmp_path), seed=1) != first
    monkeypatch.delattr("skerry.lab.simulate.run.train")
    assert figures(cache=str(tmp_path))["accuracy"] == first["accuracy"]


RAW_TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(8, 512), torch.nn.ReLU(), torch.nn.Linear(512, 2))

def site_data(site):
    return 1000 + torch.randn(200, 8), torch.arange(200) % 2
"""


@pytest.mark.parametrize("lost", [0, 1])
def test_a_site_with_raw_readings_contributes_although_it_never_met_a_peer(tmp_path, lost):
    (task := tmp_path / "raw.py").write_text(RAW_TASK)
    with Fleet(set_up(Trial(str(task), 4, steps=96, gossip=20, faults=Faults(lost=lost)))) as fleet:
        train(fleet)
        assert fleet.each_site(lambda site: site.mixer.may_contribute) == [True] * 4


def test_the_seal_knows_as_much_of_a_simulated_site_that_dies_as_of_a_real_one(monkeypatch):
    seen = []
    monkeypatch.setattr("skerry.merge.seal.hearing.verdict", lambda *given: seen.extend(given[2:]) or Verdict(True))
    figures(task="tests.learning.workloads.clusters", steps=32, budget=100, align=Aligning(most_passes=16, dead=0.2))
    stakes, turnout, *_ = seen
    assert turnout.silent and all(stakes.sites[site].classes for site in turnout.silent)


def test_sketches_beat_the_other_ways_to_spend_the_bytes():
    sketched = figures(steps=256)["accuracy"]
    for method in ("none", "server"):
        assert sketched > figures(steps=256, method=method)["accuracy"] + 2


def test_the_module_sweeps_a_task_file(tmp_path):
    (tmp_path / "task.py").write_text("from skerry.tasks.tiny import *")
    line = f"task={tmp_path}/task.py sites=2 steps=16 own_loop=false,true"
    done = subprocess.run([sys.executable, "-m", "skerry.learning.simulate", line], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert [" | accuracy=" in line for line in done.stdout.splitlines()] == [True, True]


def test_a_trial_ends_with_its_sweep(tmp_path):
    (tmp_path / "task.py").write_text(
        "import signal\n"
        "from skerry.workloads.tiny import heldout, site_data\n"
        "def build_model():\n"
        "    print('begun', flush=True)\n"
        "    signal.alarm(600)\n"
        "    signal.pause()\n"
    )
    command = [sys.executable, "-m", "skerry.learning.simulate", f"task={tmp_path}/task.py"]
    sweep = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert sweep.stdout.readline() == "begun\n"
    sweep.terminate()
    sweep.communicate(timeout=60)  # which returns once no process holds the pipe
