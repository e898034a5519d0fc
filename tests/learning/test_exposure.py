"""What a keeper can read in a contribution. journal/small-sites.md has the measurements."""

import pytest
import torch
from torch.nn.functional import normalize

from skerry.data.batches import Rows, shuffled
from skerry.learning.recipe import Recipe
from skerry.planning.planner import LEAST_ROWS
from skerry.tasks.model import layout_of, state_of
from skerry.tensors.codec import Codec

SHOWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a unit that only one row excites holds that row")


@pytest.mark.parametrize("least_rows", [LEAST_ROWS, pytest.param(16, marks=SHOWS)])
def test_a_contribution_without_gossip_shows_no_row_of_the_smallest_site(least_rows):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(32, 1024), torch.nn.ReLU(), torch.nn.Linear(1024, 4))
    features = torch.randn(least_rows, 32)
    rows, initial = Rows(features, torch.arange(least_rows) % 4), state_of(model)
    recipe = Recipe(model, rows.label_counts())
    for step, batch in zip(range(16), shuffled(rows, 32, [0]), strict=False):
        recipe.step(batch, step / 2048)
    codec = Codec(layout_of(model), 4.9, 1)
    change = (
        codec.assemble(codec.encode(state_of(model), initial, 1, 1, 0), 1, initial)["0.weight"] - initial["0.weight"]
    )
    guesses = normalize(torch.from_numpy(change), dim=1)
    assert (guesses @ normalize(features, dim=1).T).abs().max() < 0.95
