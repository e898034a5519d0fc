"""An average that breaks a unit norm does not pass as a good model, even where nobody has held-out rows."""

from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, skerry

TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(64, 512), torch.nn.ReLU(), torch.nn.Linear(512, 4))

def project(model):
    model[0].weight.div_(100 * model[0].weight.norm())

def site_data(site):
    return torch.randn(2000, 64) + 3 * torch.eye(64)[site.index], torch.full((2000,), site.index)
"""


def test_verify_fails_an_average_that_breaks_its_norm_without_any_held_out_rows(tmp_path):
    (path := tmp_path / "task.py").write_text(TASK)
    run = Rehearsal(tmp_path, sites=4, run={"task": str(path)}, training={"steps": 64}, merge={"align": False})
    assert "constraints" in [each.name for each in verify(run.out).use if each.status == "failed"], run.process.stderr
    status = skerry("status", run.out / "sites" / "site-0").stdout
    assert "project(model) would move" in status and "held-out" not in status
