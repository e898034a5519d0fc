"""On real nodes, a run with `steps = 0` goes straight from last month's model to its passes."""

import runpy
import shlex
import sys

import pytest

from skerry.tensors.files import read_manifest, read_state
from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, failed, skerry
from tests.rehearsal.test_absent_faults import LOOP, TASK, recalls, write_parent
from tests.rehearsal.test_whole_passes import FLEET
from tests.rehearsal.test_whole_passes_from_a_parent import keep_last_months_rows

SWAPPED = """
def site_data(site):
    features, labels = rows(site.index + 10, (0.05, 0.05, 0))
    return features, torch.tensor([0, 2, 1])[labels]
"""


def refresh(folder, source, merge, sites, budget, faults=(), options=()):
    (path := folder / "task.py").write_text(source)
    keep_last_months_rows(folder / "last", sites)
    write_parent(runpy.run_path(str(path)), parent := folder / "last/site-0/final.safetensors")
    fleet = FLEET | {"run": {"task": str(path), "budget": budget}, "merge": merge}
    fleet["training"] = {"steps": 0, "init_from": str(parent)}
    run = Rehearsal(folder, faults, options, "patient_clock 4", sites=sites, duration="60s", **fleet)
    return run, parent


def test_whole_passes_keep_an_old_fault_and_learn_a_new_one_while_a_site_is_killed(tmp_path):
    kill = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    run, parent = refresh(tmp_path, TASK, FLEET["merge"], 8, "40 models", [kill])
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    assert not [each for each in verify(run.out).use if each.status == "failed"]
    task, site = runpy.run_path(str(tmp_path / "task.py")), run.out / "sites/site-0"
    final = recalls(task, site / "final.safetensors")
    assert final[1] > recalls(task, parent)[1] - 5 > 90 and min(final[[0, 2]]) > 95 and final[3] > 90
    average, before = read_state(site / "average.safetensors"), read_state(parent)
    assert all(values == pytest.approx(before[name], abs=1e-5) for name, values in average.items())
    assert [each.steps for each in read_manifest(site / "final.safetensors").contributors] == [0] * 8


def test_verify_prints_the_line_to_add_if_a_loops_faults_have_swapped_their_signs(tmp_path):
    (loop := tmp_path / "loop.py").write_text(LOOP.replace('== "loss" else None', '== "loss" else "task"'))
    command = shlex.join([sys.executable, str(loop), str(tmp_path / "task.py")]) + " {index} loop"
    run, _ = refresh(tmp_path, TASK + SWAPPED, {}, 4, "10 models", options=["--loop", command])
    assert not failed(run.out), run.process.stderr
    [check] = [each for each in verify(run.out).use if each.name == "months"]
    assert check.status == "failed" and "skerry.Contract(earlier_rows=False)" in check.detail
    assert skerry("verify", run.out).returncode == 1
