"""A site whose code fails on every row of a pass."""

import torch

from skerry.data.batches import Rows
from skerry.data.sifting import PROBES, shuffled_draws
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, load_task


def test_it_searches_one_batch_a_pass_and_is_back_as_soon_as_its_rows_work():
    calls, is_broken = [], False

    def loss(model, batch):
        calls.append(batch)
        if is_broken:
            raise RuntimeError
        return torch.nn.functional.cross_entropy(model(batch[0]), batch[1])

    task, rows = load_task("skerry.tasks.tiny"), Rows(torch.ones(1000, 4), torch.arange(1000) % 2)
    task.loss, rows.features[::50] = loss, torch.nan
    gradients = TaskGradients(task, torch.nn.Linear(4, 2), rows, SiteInfo(0, 4, "north", "", 0))
    assert gradients.next_gradient(draws := shuffled_draws(rows, 256, [0]))[0]
    is_broken = True
    for _ in range(2):
        calls.clear()
        assert gradients.next_gradient(draws)[0] is None
    assert len(calls) <= 1 + PROBES
    is_broken = False
    assert gradients.next_gradient(draws)[0]
