"""What the loss of the passes does about classes whose sites are absent."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.class_shares import encode_shares
from skerry.formats.manifest import Record
from skerry.merge.align.holding import Waits
from skerry.passes.source.absent_classes import loss_without_the_absent
from skerry.tasks.objective import Objective


def loss_and_gradient(objective, labels, present, outputs=3):
    model = nn.Linear(1, outputs)
    nn.init.zeros_(model.bias)
    (loss := loss_without_the_absent(objective, model, (torch.zeros(len(labels), 1), labels), present)).backward()
    return loss.item(), model.bias.grad.tolist()


def test_a_model_that_suits_all_rows_stays_as_it_is_and_reports_its_plain_loss():
    labels = torch.tensor([0] * 8 + [1] * 8 + [2])
    loss, gradient = loss_and_gradient(Objective("classes"), labels, ((2, 1 / 8),))
    assert loss == pytest.approx(np.log(3)) and gradient == pytest.approx([0, 0, 0], abs=1e-6)


@pytest.mark.parametrize(
    ("objective", "labels", "outputs"),
    [
        (Objective("classes", lambda model, batch: nn.CrossEntropyLoss()(model(batch[0]), batch[1])), [0, 1], 3),
        (Objective("flags"), [[0, 1, 0]], 3),
        (Objective("classes"), [0, 1], 300),
    ],
)
def test_other_losses_and_classes_that_share_their_records_are_left_alone(objective, labels, outputs):
    found, plain = (loss_and_gradient(objective, torch.tensor(labels), each, outputs) for each in (((2, 0.0),), ()))
    assert found == plain


def test_only_classes_that_the_absent_have_most_of_count():
    counts = np.array([[4.0, 2, 1, 1], [4, 2, 2, 0], [0, 2, 6, 0]])
    records = [Record(site, b"", 1000, 1, classes=encode_shares(each / 8)) for site, each in enumerate(counts)]
    stakes = Waits(SimpleNamespace(duration_s=3600), records, 0.1)
    assert [stakes.present(away) for away in ([], [1], [0], [7])] == [(), (), ((3, 0.0),), ()]
