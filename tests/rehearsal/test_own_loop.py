"""`skerry local --loop`."""

import shlex
import sys

from tests.fleets import write_fleet
from tests.rehearsal.rehearsals import Rehearsal, failed, skerry

LOOP = """
import os, sys, types
from pathlib import Path
import skerry, torch
from skerry.tasks import tiny

site = types.SimpleNamespace(index=int(sys.argv[1]), count=4, seed=int(os.environ["SKERRY_SEED"]))
data = torch.utils.data.TensorDataset(*map(torch.as_tensor, tiny.site_data(site)))
model = tiny.build_model()
optimizer = torch.optim.Adam(model.parameters(), 0.01)
with skerry.join("bundle/", model, optimizer, rows=len(data)) as run:
    for features, labels in run.batches(torch.utils.data.DataLoader(data, 32, shuffle=True)):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    run.final_model()
Path(sys.argv[2], "saved by the loop").touch()
"""


def test_a_program_trains_at_each_site_and_is_struck_by_faults_and_runs_to_its_end(tmp_path):
    (folder := tmp_path / "a b; $c").mkdir()
    (folder / "loop.py").write_text(LOOP)
    command = shlex.join([sys.executable, str(folder / "loop.py")]) + " {index} {bundle}"
    kill = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    run = Rehearsal(folder, [kill], ["--loop", command], "patient_clock 4", sites=4)
    assert run.process.returncode == 0, run.process.stderr
    assert run.summary["contributors"] == 4
    assert run.record.sites[1].named("resumed")
    assert all((site.folder / "saved by the loop").exists() for site in run.record.sites)
    assert not failed(run.out)


def test_a_program_that_never_joins_ends_the_rehearsal_with_its_last_words(tmp_path):
    done = skerry("local", write_fleet(tmp_path, sites=4), "--out", tmp_path / "out", "--loop", "echo given")
    assert done.returncode == 2
    assert f"given {tmp_path}/out/sites/site-" in done.stderr and "before it had joined" in done.stderr
