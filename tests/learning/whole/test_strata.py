"""Bug 123: with the default metric, a pass held so few rows of the rare classes that they trailed far behind."""

import pytest
import torch
from torch import nn

from skerry.data.batches import Rows, take
from skerry.formats.class_shares import FleetMix
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.whole.task_source import TaskSource
from skerry.tasks.loading import SiteInfo
from skerry.whole.steering import Steering
from tests.trainer.test_bad_rows import task_with


def errors(shares, loss=None, every=50, kind=nn.Linear):
    """Of 300 batches' gradients, against the length of the one on all rows that train. And that of their mean loss."""
    torch.manual_seed(0)
    labels = (torch.arange(4000) % every == 0) * torch.randint(1, 3, (4000,))
    data, model, task = Rows(torch.randn(4000, 3) + 2 * labels[:, None], labels), kind(3, 3), task_with(loss)
    model.weight.data *= 0.1
    model.bias.data = torch.tensor([5.0, 0, 0])
    task.fleet_mix = lambda: FleetMix(shares)
    gradients = TaskGradients(task, model, data, SiteInfo(0, 600, "a", "", 0), 128)
    true_loss = gradients.backward(take(gradients.training_rows, torch.arange(len(gradients.training_rows))))
    true, source, found, losses = model.weight.grad.clone(), TaskSource(gradients, model, 0, None), [], []
    for _ in range(300):
        assert source.begin_pass(Steering(), 128) == 128
        losses.append(source.backward().mean)
        found.append((model.weight.grad - true).flatten() / true.norm())
    return torch.stack(found), sum(losses) / len(losses) / true_loss - 1


@pytest.mark.parametrize("every", [50, 7])
def test_a_pass_has_the_plain_gradient_with_far_less_noise(every):
    (found, loss), (plain, _) = errors((0.9, 0.05, 0.05), every=every), errors((), every=every)
    assert found.mean(0).norm() < 0.01 and abs(loss) < 0.01
    assert found.norm() < plain.norm() / 3


def test_a_tasks_own_loss_gets_batches_of_the_sites_own_mix():
    def loss(model, batch):
        shares.append(float((batch[1] > 0).float().mean()))
        return nn.functional.cross_entropy(model(batch[0]), batch[1], torch.tensor([1.0, 9, 9]))

    shares = []
    errors((0.9, 0.05, 0.05), loss)
    assert max(shares[-300:]) < 0.15


def test_so_does_a_model_that_centres_its_batch():
    class Centred(nn.Linear):
        def forward(self, rows):
            return super().forward(rows - rows.mean(0))

    assert errors((0.9, 0.05, 0.05), kind=Centred)[0].mean(0).norm() < 0.05
