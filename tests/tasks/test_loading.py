import os
import re
import textwrap
from contextlib import nullcontext

import pytest
import torch

from skerry.data.batches import Rows, as_data, label_counts, shuffled
from skerry.errors import BadInput
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.scoring import score

SITE = SiteInfo(index=1, count=4, name="north-1", data="", seed=7)
HEAD = """
import numpy as np
import torch

def build_model():
    return torch.nn.Linear(3, 2)
"""


def write_task(folder, site_data="np.ones((5, 3)), [0, 1, 1, 0, 1]", more=""):
    path = folder / "task.py"
    path.write_text(f"{HEAD}\ndef site_data(site):\n    return {site_data}\n\n{textwrap.dedent(more)}")
    return path


@pytest.mark.parametrize("labels", ["0.0", "np.eye(5, 2)", "2.5"])
@pytest.mark.parametrize("kind", ["flags", "quantities"])
def test_a_site_trains_by_the_plans_word_unless_its_targets_cannot_be_of_that_kind(tmp_path, labels, kind):
    task = load_task(write_task(tmp_path, f"np.ones((5, 3)), np.zeros((5, 2)) + {labels}"))
    task.kind = kind
    with pytest.raises(BadInput, match="labels above 1") if (labels, kind) == ("2.5", "flags") else nullcontext():
        assert check_fit(task, task.build_model(), task.site_data(SITE), "the data").kind == kind


def test_the_fleet_file_can_say_that_whole_floats_are_classes_but_not_that_classes_are_quantities(tmp_path):
    task = load_task(write_task(tmp_path, "np.ones((5, 3)), [0.0, 1, 1, 0, 1]"))
    task.kind = "classes"
    data = task.site_data(SITE)
    assert check_fit(task, task.build_model(), data, "the data").kind == "classes"
    task.kind = "quantities"
    with pytest.raises(BadInput, match="shapes of classes"):
        check_fit(task, task.build_model(), data, "the data")


@pytest.mark.parametrize("row", ["{'x': torch.ones(3), 'y': 1}", "(torch.ones(3), 1)"])
def test_a_list_of_rows_is_data(tmp_path, row):
    data = load_task(write_task(tmp_path, f"[{row}] * 5")).site_data(SITE)
    assert len(data) == 5 and len(next(shuffled(data, 4, [0]))) == 2


def test_a_task_imports_the_files_beside_it(tmp_path):
    (tmp_path / "beside_the_task.py").write_text("ROWS = 9")
    task = load_task(
        write_task(tmp_path, "np.ones((ROWS, 3)), [site.index] * ROWS", "from beside_the_task import ROWS")
    )
    data = task.site_data(SITE)
    check_fit(task, task.build_model(), data, "the data")
    assert label_counts(data).tolist() == [0, 9]
    assert task.heldout(FleetInfo(4, 7)) is None


@pytest.mark.parametrize(("signature", "rows", "expected"), [("", "2", 2), ("fleet", "fleet.seed", 7), ("n=3", "n", 3)])
def test_heldout_may_take_the_fleet(tmp_path, signature, rows, expected):
    task = load_task(write_task(tmp_path, more=f"def heldout({signature}): return np.ones(({rows}, 3)), [0] * {rows}"))
    assert len(task.heldout(FleetInfo(4, 7))) == len(task.site_heldout(SITE)) == expected


@pytest.mark.parametrize(
    ("more", "message"),
    [
        ("import no_such_package", "task.py line 11: ModuleNotFoundError"),
        ("def broken(:", "SyntaxError"),
        ("raise SystemExit('needs a licence')", "needs a licence"),
        ("del site_data", "has no function site_data"),
        ("def build_model(): return 3", "returned int"),
    ],
)
def test_a_task_that_does_not_load_is_bad_input(tmp_path, more, message):
    with pytest.raises(BadInput, match=message):
        load_task(write_task(tmp_path, more=more)).build_model()


@pytest.mark.parametrize("ref", ["missing.py", "skerry.tasks.missing", "folder/task", ""])
def test_a_missing_task_is_bad_input(ref):
    with pytest.raises(BadInput, match=re.escape(ref) or "task"):
        load_task(ref)


@pytest.mark.parametrize(
    ("site_data", "message"),
    [
        ("None", "returned NoneType"),
        ("open('absent.csv')", "for north-1 failed at task.py line 9: FileNotFoundError"),
        ("np.ones((0, 3)), []", "no rows"),
        ("np.ones((4, 3)), [0, 1]", "4 rows of features but 2 labels"),
        ("np.array([[np.nan, 2, 3], [1, np.nan, 3]]), [0, 1]", "rows that all hold NaN or infinity"),
        ("np.ones((2, 3)), ['ok', 'worn']", "labels are not an array of numbers"),
        ("np.ones((20, 3)), [0] * 19 + [2]", "has a label 2, but the model has 2 classes"),
        ("np.ones((20, 3)), [0] * 19 + [-1]", "has a label below 0"),
        ("np.ones((2, 3)), [0.0, 1.0]", "Make class labels integers"),
        ("np.ones((2, 4)), [0, 1]", "running the model on the data failed: RuntimeError: mat1 and mat2"),
        ("torch.utils.data.TensorDataset(torch.ones(2, 3))", "Define loss"),
    ],
)
def test_bad_data_names_its_cause(tmp_path, site_data, message):
    task = load_task(write_task(tmp_path, site_data))
    with pytest.raises(BadInput, match=message):
        check_fit(task, task.build_model(), task.site_data(SITE), "the data")


class Stream(torch.utils.data.IterableDataset):
    def __len__(self):
        return 10

    def __iter__(self):
        return ((torch.tensor(row), row % 3) for row in range(10))


TEN_ROWS = Rows(torch.arange(10), torch.arange(10) % 3)


@pytest.mark.parametrize(
    "data", [TEN_ROWS, torch.utils.data.TensorDataset(TEN_ROWS.features, TEN_ROWS.labels), Stream()]
)
@pytest.mark.parametrize("size", [4, 25])
def test_batches_visit_every_row_once_a_pass_and_resume_anywhere(data, size):
    data = as_data(data, "")

    def rows(start, batches):
        stream = shuffled(data, size, (1, 2), start)
        return [row for _ in range(batches) for row in next(stream)[0].tolist()]

    whole = rows(0, 10)
    assert all(sorted(whole[first : first + 10]) == list(range(10)) for first in range(0, len(whole), 10))
    assert all(rows(start, 10 - start) == whole[start * size :] for start in range(10))
    assert label_counts(data).tolist() == [4, 3, 3]


def test_scores_count_only_the_classes_that_have_rows(tmp_path):
    task = load_task(write_task(tmp_path, more="def metrics(model, data): return {'own': torch.tensor(0.5)}"))
    model = torch.nn.Sequential(torch.nn.PReLU(), torch.nn.Dropout(1.0))
    guesses, labels = torch.tensor([0] * 300 + [2, 1]), torch.tensor([0] * 300 + [2, 2])
    scores = score(task, model, Rows(torch.eye(3)[guesses], labels))
    assert scores["accuracy"] == pytest.approx(100 * 301 / 302)
    assert (scores["balanced_accuracy"], scores["recall"], scores["own"]) == (75, [100, None, 50], 0.5)
    assert model.training


def test_an_edit_that_keeps_the_files_size_and_time_is_seen(tmp_path, monkeypatch):
    monkeypatch.setattr("sys.dont_write_bytecode", False)
    path = tmp_path / "task.py"
    for width in (3, 4):
        path.write_text(f"import torch\nbuild_model = lambda: torch.nn.Linear({width}, 2)\nsite_data = print\n")
        os.utime(path, (1, 1))
        assert load_task(path).build_model().in_features == width
