"""`skerry forecast`, as a user runs it."""

import json
import subprocess
import sys

import pytest
import torch
from safetensors.torch import save_file

from skerry.tasks.loading import load_task

TASK = """
import torch
from torch import nn

print("importing the task")

def build_model():
    return nn.Sequential(nn.Linear(8, 32), nn.ReLU(), nn.Linear(32, 4))

def rows(labels, seed):
    noise = torch.randn(len(labels), 8, generator=torch.Generator().manual_seed(seed))
    return 2.5 * torch.eye(8)[labels] + noise, labels

def site_data(site):
    labels = torch.arange(400) % 4
    labels[torch.arange(400) % 5 > 0] = int(open(site.data).read())
    return rows(labels, site.index)

def heldout():
    return rows(torch.arange(4000) % 4, 99)
"""
FLEET = """
[run]
name = "ahead"
task = "task.py"
duration = "25 s"
budget = "400 kB"
[training]
steps = 128
[link]
up = "8 Mbit/s"
down = "8 Mbit/s"
round_trip = "10 ms"
price = "$4000/GB"
[merge]
[sites]
file = "sites.csv"
"""


@pytest.fixture
def skerry(tmp_path):
    for site in range(4):
        (tmp_path / f"{site}.txt").write_text(str(site))
    (tmp_path / "sites.csv").write_text("name,data\n" + "".join(f"farm-{n},{tmp_path}/{n}.txt\n" for n in range(4)))

    def run(*options, command="forecast", task=TASK, fleet=FLEET, status=0):
        (tmp_path / "task.py").write_text(task)
        (tmp_path / "fleet.toml").write_text(fleet)
        arguments = [sys.executable, "-m", "skerry", command, tmp_path, *options]
        done = subprocess.run(arguments, capture_output=True, text=True, check=False)
        assert (done.returncode, "Traceback" in done.stderr) == (status, False), done.stderr
        return done

    return run


def test_it_comes_within_two_points_of_real_nodes(skerry, tmp_path):
    done = skerry("--json", "--threads", "2")
    found = json.loads(done.stdout)
    skerry("--out", tmp_path / "run", command="local")
    real = json.loads((tmp_path / "run" / "summary.json").read_text())
    assert found["score"] == pytest.approx(real["accuracy"], abs=2)
    assert 85 < found["baseline"] < 93  # the best possible is 91
    assert found["gap"] == pytest.approx(found["baseline"] - found["score"])
    assert found["average"] == found["scores"]["average"]["accuracy"]
    assert found["scaled_down"] == []
    assert "left to simulate" in done.stderr
    assert f"accuracy is {found['score']:.2f}%" in done.stderr  # before the baseline ends


def test_several_budgets_draw_the_gap_against_the_bill(skerry):
    fleet = FLEET.replace("steps = 128", "steps = 4").replace("[merge]", "[merge]\nalign = false")
    budgets = "--budget", "400 kB", "--budget", "1 kB", "--budget", "250 kB"
    lines = skerry("--threads", "1", *budgets, fleet=fleet).stdout.splitlines()
    poor, rich = (line.split(")")[1].split() for line in lines if line[:1].isdigit())
    assert 0 < float(poor[0]) <= float(rich[0]) <= 6.4
    assert "#" * 30 in max(poor, rich, key=lambda cells: float(cells[4]))
    assert any(line.startswith("No plan for 1 kB") and "cannot pay" in line for line in lines)


def test_a_richer_budget_has_a_higher_bill(skerry):
    lines = skerry("--threads", "1", "--budget", "400 kB", "--budget", "250 kB").stdout.splitlines()
    poor, rich = (float(line.split(")")[1].split()[0]) for line in lines if line[:1].isdigit())
    assert 0 < poor < rich <= 6.4


def test_a_smaller_copy_is_scored_on_the_real_plan_and_bill(skerry, tmp_path):
    (small := tmp_path / "small.py").write_text(TASK)
    (tmp_path / "sites.csv").write_text("name,data\n" + "".join(f"f{n},{tmp_path}/{n % 4}.txt\n" for n in range(8)))
    task = TASK.replace("8, 32", "8, 128").replace("32, 4", "128, 4") + "def heldout(): raise ValueError\n"
    fleet = (
        FLEET.replace("[merge]", '[merge]\nturns = "whole"\ncell_size = 4')
        .replace("400 kB", "2 MB")
        .replace("25 s", "1 min")
    )
    found = json.loads(skerry("--json", "--threads", "1", "--smaller", small, task=task, fleet=fleet).stdout)
    assert (found["budget_bytes"], found["is_close"]) == (2_000_000, True)
    assert "those of small.py, with 2" in found["scaled_down"][0]


def test_rows_that_do_not_fit_are_sampled(skerry):
    task = TASK.replace("arange(400)", "arange(500_000)")
    found = json.loads(skerry("--json", "--memory", "600 MB", task=task).stdout)
    assert "a random 666,668 of the 2,000,000 rows" in found["scaled_down"][0]
    assert found["is_close"]


def test_it_starts_from_the_parent_and_goes_by_the_fleets_metric(skerry, tmp_path):
    task = TASK + "def metrics(model, data):\n    x, y = heldout()\n"
    task += "    return {'misses': (model(x).argmax(1) != y).float().mean()}\n"
    training = 'steps = 1\nmetric = "misses"\nbetter = "lower"'
    fleet = FLEET.replace("steps = 128", training).replace("[merge]", "[merge]\nalign = false")
    alone = json.loads(skerry("--json", "--threads", "1", task=task, fleet=fleet).stdout)
    parent = load_task(tmp_path / "task.py").build_model().state_dict()
    save_file({name: torch.eye(*x.shape) if x.ndim > 1 else 0 * x for name, x in parent.items()}, tmp_path / "parent")
    fleet = fleet.replace("[training]", '[training]\ninit_from = "parent"')
    heir = json.loads(skerry("--json", "--threads", "1", task=task, fleet=fleet).stdout)
    assert heir["score"] == heir["average"] < 0.15
    assert alone["gap"] == pytest.approx(alone["score"] - alone["baseline"])
    assert alone["gap"] > 0.3
    assert "only 8% of their rows" in alone["limits"]["rows"]


@pytest.mark.parametrize(
    ("options", "task", "words"),
    [
        (["--device", "cuda:99"], TASK, 'no device "cuda:99"'),
        ([], TASK[: TASK.index("def heldout")], "Give it a function heldout()"),
        ([], TASK[: TASK.index("def site_data")], "skerry local --loop"),
        (["--memory", "10 MB"], TASK, "of memory, and there is 10 MB"),
        (["--patience", "1 ms"], TASK, "wait for it with --patience"),
    ],
    ids=["device", "heldout", "loop", "memory", "time"],
)
def test_a_refusal_names_its_cause(skerry, options, task, words):
    assert words in skerry(*options, task=task, status=2).stderr


def test_it_names_a_site_whose_rows_are_elsewhere_and_a_loop_that_it_cannot_run(skerry, tmp_path):
    (tmp_path / "2.txt").unlink()
    (tmp_path / "loop.py").write_text("with skerry.join(bundle, model, optimizer) as run: ...")
    (tmp_path / "fit.py").write_text("from skerry.frameworks.lightning import fit")
    said = skerry(status=2).stderr
    assert "site_data() for farm-2 failed" in said
    assert "only at the sites" in said
    assert "loop.py has a loop of its own" in said and "fit.py has a loop of its own" in said
