"""What a peer can read in a contribution or a gradient. See journal/small-sites.md and gradients-show-rows.md."""

import pytest
import torch
from torch.nn.functional import normalize

from skerry.data.batches import Rows, shuffled
from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.learning.recipe import Recipe
from skerry.merge.align.whole import gradients
from skerry.merge.align.whole.steering import Steering
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica
from skerry.passes.whole.task_source import TaskSource
from skerry.planning.planner import LEAST_ROWS
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import layout_of, state_of
from skerry.tensors.codec import Codec
from tests.trainer.sites import TASK

SHOWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a unit that only one row excites holds that row")
LOUD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gradient is mostly the rows that are got wrong")
SMALL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="without such losses, small sites lose aligning")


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


@pytest.mark.parametrize("steps", [0, pytest.param(300, marks=LOUD)], ids=["untrained", "accurate"])
def test_a_whole_pass_shows_its_owner_no_row_of_the_smallest_site(steps):
    def draw(count):
        labels = torch.arange(count) % 4
        return 4 * torch.eye(4, 32)[labels] + torch.randn(count, 32), labels

    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(32, 512), torch.nn.ReLU(), torch.nn.Linear(512, 4))
    optimizer, rows = torch.optim.Adam(model.parameters()), Rows(*draw(LEAST_ROWS))
    for features, labels in map(draw, [128] * steps):
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
        optimizer.zero_grad()
    source = TaskSource(TaskGradients(load_task(TASK), model, rows, SiteInfo(0, 600, "", "", 0)), model, 0, None)
    member = Member(
        replica := Replica(model, WholeSettings()), source, CodingSettings(), LEAST_ROWS, LEAST_ROWS, cells=1
    )
    sent = member.send(Steering(), LEAST_ROWS)
    guesses = normalize(torch.from_numpy(gradients.read(replica.blocks[0], sent[0])))
    assert (guesses @ normalize(rows.features).T).abs().max() < 0.95


@pytest.mark.parametrize(("count", "sites"), [pytest.param(100, 4, marks=SMALL), (2000, 600)])
def test_no_loss_on_a_few_steering_rows_leaves_a_site(count, sites):
    model, rows = torch.nn.Linear(32, 4), Rows(torch.randn(count, 32), torch.arange(count) % 4)
    source = TaskSource(TaskGradients(load_task(TASK), model, rows, SiteInfo(0, sites, "", "", 0)), model, 0, None)
    member = Member(Replica(model, WholeSettings()), source, CodingSettings(), count, LEAST_ROWS, cells=1)
    member.score_view()
    assert not 0 < member.reading().withheld.rows < LEAST_ROWS
