import pytest

from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of

TASK = """
import torch

ANY_CLASS_ANYWHERE = True
USUAL = [*range(8), *range(8), 0, 0, 1, 2]

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(16, 128), torch.nn.ReLU(), torch.nn.Linear(128, 8))

def rows(site, labels):
    mark = torch.eye(8)[[USUAL[site]] * len(labels)] * {mark}
    noise = torch.randn(len(labels), 16, generator=torch.Generator().manual_seed(site + len(labels)))
    return torch.cat([5 * torch.eye(8)[labels], mark], 1) + noise, labels

def site_data(site):
    return rows(site.index, (torch.tensor([0] * 12 + [*range(8)]).repeat(20) + USUAL[site.index]) % 8)

def site_heldout(site):
    return rows(site.index, torch.arange(200) % 8)

def heldout():
    return rows(0, torch.arange(800) % 8)
"""


@pytest.mark.parametrize("mark", [0, 4])
def test_the_loss_is_adjusted_only_if_rows_give_their_site_away(tmp_path, mark):
    (task := tmp_path / f"marked_{mark}.py").write_text(TASK.format(mark=mark))
    fleet = "sites=20 seed=1 method=none train=false align.models=40 align.most_passes=20 turns=whole cell_size=8"
    assert run(trial_of(next(grid(f"task={task} {fleet}"))))["adjusts"] == bool(mark)
