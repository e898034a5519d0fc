"""A bad row is left out and counted in the same way for every kind of data, and is no part of a site's weight."""

import pytest

from skerry.data.usable import usable_rows
from tests.tasks.test_valid_pytorch import SITE, task_with, trained

STREAM = """
def row(index): return X[index] * int("garbled" if index == 300 else 1), Y[index]
class Stream(torch.utils.data.IterableDataset):
    def __len__(self): return len(X)
    def __iter__(self): return {}
def site_data(site): return Stream()
"""


@pytest.mark.parametrize(
    ("more", "bad"),
    [
        (STREAM.format("map(row, range(400))"), 1),
        (STREAM.format("(row(index) for index in range(400))"), 100),
        ("X[7, 1] = torch.nan", 1),
        ("X[7, 1] = torch.nan\ndef site_data(site): return torch.utils.data.TensorDataset(X, Y)", 1),
        ("X[100:, 1] = torch.nan\ndef site_data(site): return torch.utils.data.StackDataset(X, Y)", 300),
    ],
)
def test_the_other_rows_train_and_are_the_sites_weight(tmp_path, more, bad):
    task = task_with(tmp_path, more)
    scores, stepper, _ = trained(task)
    assert scores["accuracy"] > 90
    assert (stepper.skipped.count, scores["rows"], usable_rows(task.site_data(SITE))) == (bad, 400 - bad, 400 - bad)
