"""On real processes, a site with flipped targets is left out of the passes and of the seal, and no sound one."""

import shlex
import sys

import pytest

from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, failed

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(8, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 4))

def rows(seed):
    features = torch.randn(2000, 8, generator=torch.Generator().manual_seed(seed))
    return features, features[:, :4] * (-1 if seed == 2 else 1)

def site_data(site):
    return rows(site.index)

def heldout():
    return rows(99)
"""

LOOP = """
import runpy, sys
import skerry, torch

task = runpy.run_path(sys.argv[1])
data, model = torch.utils.data.TensorDataset(*task["rows"](int(sys.argv[2]))), task["build_model"]()
optimizer = torch.optim.Adam(model.parameters(), 0.003)
with skerry.join("bundle/", model, optimizer, rows=len(data)) as run:
    for features, targets in run.batches(torch.utils.data.DataLoader(data, 32, shuffle=True)):
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(model(features), targets).backward()
        optimizer.step()
    run.final_model()
"""


@pytest.mark.parametrize(("turns", "sites"), [("whole", 8), ("none", 4)])
@pytest.mark.parametrize("trainer", ["task", "loop"])
def test_the_sound_sites_get_their_model_and_the_flipped_one_is_named(tmp_path, trainer, turns, sites):
    (path := tmp_path / "task.py").write_text(TASK)
    (loop := tmp_path / "loop.py").write_text(LOOP)
    options = ["--loop", shlex.join([sys.executable, str(loop), str(path)]) + " {index}"] * (trainer == "loop")
    fleet = {"sites": sites, "run": {"task": str(path)}, "merge": {"turns": turns, "cell_size": 4}}
    run = Rehearsal(tmp_path, (), options, steady="all_whole_passes", **fleet)
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    assert [each.name for each in verify(run.out).use if each.status == "failed"] == ["heard"]  # it is over a tenth
    assert run.summary["score"]["r2"] > 97
    card = run.summary["scorecard"]
    assert [each["site"] for each in card["suspects"]] == ["site-2"] == [card["sites"][0]["name"]]
    assert "and of the fleet's scores" in card["suspects"][0]["reason"]


IDLE = """
def rows(seed):
    features, noise = torch.randn(2, 4000, 8, generator=torch.Generator().manual_seed(seed))
    if seed == 2:  # it is a little noisier, and mostly stands still
        features[torch.arange(4000) % 2000 > 500, :4], noise = 0, 1.5 * noise
    return features, features[:, :4] + 0.3 * noise[:, :4]
"""


def test_a_sound_site_whose_loop_reads_in_the_order_of_time_is_not_left_out_for_its_idle_hours(tmp_path):
    (path := tmp_path / "task.py").write_text(TASK + IDLE)
    (loop := tmp_path / "loop.py").write_text(LOOP.replace("shuffle=True", "shuffle=False"))
    options = ["--loop", shlex.join([sys.executable, str(loop), str(path)]) + " {index}"]
    run = Rehearsal(tmp_path, (), options, sites=4, run={"task": str(path)}, merge={"turns": "none"})
    assert run.process.returncode == 0 and not run.summary["scorecard"].get("suspects"), run.process.stderr
