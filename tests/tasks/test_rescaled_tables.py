"""A lookup with `max_norm` rescales rows in place, also in the passes that trace a model."""

import pytest

from skerry.tasks.loading import load_task
from skerry.tasks.model import initial_model, initial_state, layout_of, state_of, unconverted_model

TASK = """
import torch
from torch import nn

class Codes(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.head = nn.Embedding(50, 16, max_norm={own}), nn.Linear(16, 3)

    def forward(self, codes):
        return self.head({lookup}.mean(1))

def build_model():
    return Codes()

def site_data(site):
    return torch.randint(50, (64, 4)), torch.randint(3, (64,))
"""


@pytest.mark.parametrize(
    ("own", "lookup"),
    [(1.0, "self.table(codes)"), (None, "nn.functional.embedding(codes, self.table.weight, max_norm=1.0)")],
)
def test_the_plan_has_the_initial_weights_that_sites_build(tmp_path, own, lookup):
    (tmp_path / "task.py").write_text(TASK.format(own=own, lookup=lookup))
    task = load_task(str(tmp_path / "task.py"))
    planned = initial_model(task, 0)
    built = initial_state(unconverted_model(task, 0), layout_of(planned), None)
    assert all((built[name] == values).all() for name, values in state_of(planned).items())
