"""A draft is kept while rows grow, but not if the model has changed without an edit of the task."""

import torch

TASK = """
import torch
from torch import nn

def build_model():
    model = nn.Sequential(nn.Linear(4, 16), nn.ReLU(), nn.Linear(16, 2))
    model[0].load_state_dict(torch.load({backbone!r}))
    return model

def site_data(site):
    x = torch.randn(2000, 4, generator=torch.Generator().manual_seed(site.index))
    return x, (x[:, 0] > 0).long()
"""


def test_a_draft_gives_way_to_other_initial_weights(project):
    backbone = project.folder.parent / "backbone.pt"
    (project.folder / "task.py").write_text(TASK.format(backbone=str(backbone)))
    digests = []
    for value in 0.1, 0.2:
        torch.save({"weight": value * torch.eye(16, 4), "bias": torch.zeros(16)}, backbone)
        project.provision()
        digests.append(project.bundle("north").plan.initial_digest)
    assert digests[0] != digests[1]


def test_a_draft_gives_way_to_another_function(project):
    slope = project.folder.parent / "slope"  # stands for an installed library of models
    text = TASK.replace("    model[0].load_state_dict(torch.load({backbone!r}))\n", "")
    text = text.replace("nn.ReLU()", f"nn.LeakyReLU(float(open({str(slope)!r}).read()))")
    (project.folder / "task.py").write_text(text)
    plans = []
    for value in "0.01", "0.5":
        slope.write_text(value)
        project.provision()
        plans.append(project.bundle("north").plan)
    assert plans[0] != plans[1]
