"""Rows are withheld by the labels that the contract gives, whatever else they hold."""

import numpy as np
import pytest
import torch
from torch.utils.data import Subset

from skerry.data.batches import as_data
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo
from skerry.validation.labels import stated_labels
from tests.contracts import stating
from tests.tasks.test_valid_pytorch import task_with
from tests.validation.logs import withholding

ROWS = 20_000
FAULTS = torch.zeros(ROWS, dtype=torch.int64)
FAULTS.view(-1, 20)[[100, 350, 600, 850]], FAULTS.view(-1, 20)[[210, 440, 730, 960]] = 1, 2
WEIGHTS_LAST = stating("Classes()", "split=lambda batch: (batch[0], batch[1] - 1)")


@pytest.mark.parametrize("site", range(3))
@pytest.mark.parametrize("order", [torch.arange, torch.randperm])
def test_rare_classes_judge_as_in_plain_rows_although_weights_follow_their_labels(tmp_path, order, site):
    task, features, chosen = task_with(tmp_path, WEIGHTS_LAST), torch.randn(ROWS, 4), order(ROWS).tolist()
    weighted = Subset(as_data((features, FAULTS + 1, torch.rand(ROWS)), "rows"), chosen)
    cut = TaskGradients(
        task, task.build_model(), weighted, SiteInfo(site, 32, "a", "", 0), withholding=withholding(site, 32)
    ).cut
    plain = withholding(site, 32).cut(Subset(as_data((features, FAULTS), "rows"), chosen))
    assert np.array_equal(cut.judging, plain.judging) and FAULTS[chosen][cut.judging].bincount().min() >= 8


def test_a_row_that_cannot_be_used_shifts_no_other_rows_label(tmp_path):
    features = torch.randn(600, 4).index_fill(0, torch.tensor([3, 300]), torch.nan)
    data = as_data((features, (labels := torch.arange(600) % 7) + 1, torch.rand(600)), "rows")
    found = stated_labels(data, task_with(tmp_path, WEIGHTS_LAST).meaning)
    assert found.values[:, 0].tolist() == labels.index_fill(0, torch.tensor([3, 300]), 0).tolist()


@pytest.mark.parametrize("site", range(4))
def test_a_small_site_withholds_enough_rows_with_a_label_although_a_third_are_masked(tmp_path, site):
    task = task_with(tmp_path, stating("Classes()", "split=lambda b: (b[0], b[1].masked_fill(b[2] == 0, -100))"))
    has_label = torch.rand(1500, generator=torch.Generator().manual_seed(site)) > 1 / 3
    data = as_data((torch.randn(1500, 4), torch.arange(1500) % 3, has_label.float()), "rows")
    cut = withholding(site, 4).cut(data, lambda: stated_labels(data, task.meaning))
    assert has_label[cut.judging].sum() >= 48
