"""A run whose own models do not beat their parent ships that parent, and all of its tools agree."""

import runpy

import torch
from safetensors.torch import load_file

from skerry.tensors.files import read_manifest
from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, statuses
from tests.rehearsal.test_absent_faults import TASK, write_parent

NOISY_MONTH = """
def site_data(site):
    features, labels = rows(site.index, (0.2, 0.2, 0), 400)
    return features, torch.where(features[:, 0] > 0, (labels + 1) % 3, labels)

def site_heldout(site):
    return rows(50 + site.index, (0.2, 0.2, 0), 500)
"""


def test_a_month_whose_labels_are_spoiled_ends_with_its_parent(tmp_path):
    (path := tmp_path / "task.py").write_text(TASK + NOISY_MONTH)
    write_parent(runpy.run_path(str(path)), parent := tmp_path / "parent.safetensors")
    training = {"steps": 256, "init_from": str(parent)}
    run = Rehearsal(tmp_path, sites=4, duration="30s", run={"task": str(path)}, training=training)
    assert run.summary["keeps_parent"], run.process.stderr
    final = run.out / "sites/site-0/final.safetensors"
    torch.testing.assert_close(load_file(final), load_file(parent))
    scores = read_manifest(final).withheld.heldout
    assert scores.final == scores.parent > scores.average + 5
    assert statuses(run.out)["correction"] == statuses(run.out)["average"] == "passed"
    assert any("final model is the parent" in note for note in verify(run.out).notes)
