"""Open bugs: costs that grow faster than the job. They are counted in bytes and calls."""

import tracemalloc
from unittest import mock

import numpy as np
import pytest
import safetensors
import torch
from torch import nn

import skerry
from skerry.data.batches import Rows
from skerry.formats.plan import TrainingPlan
from skerry.passes.judge.judging import Judging
from skerry.tasks.model import state_of
from skerry.tensors.files import StoredState, write_tensors
from skerry.validation import sums
from skerry.validation.reading import Reader
from skerry.validation.structure import structure_of
from tests.trainer.test_bad_rows import gradients_of, task_with


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("flags", [2, open_case(48, "every label of every row is loaded as int64, and then copied")])
def test_the_memory_for_the_cut_does_not_grow_with_rows_times_flags(tmp_path, flags):
    rows, names = 100_000, [f"flag{each}" for each in range(flags)]
    values = np.random.default_rng(0).random((1000, 1 + flags)) < 0.1
    lines = [",".join(map(str, line)) for line in values.astype(int).tolist()] * (rows // 1000)
    (path := tmp_path / "export.csv").write_text("\n".join([",".join(["x", *names]), *lines, ""]))
    reader = Reader(skerry.read_rows(path, features=["x"], label=names, cache=tmp_path / "cache"))
    tracemalloc.start()
    try:
        structure_of(reader)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 200 * rows


@pytest.mark.parametrize("classes", [3, open_case(300, "it makes a tally of all classes for each weight")])
def test_scoring_does_not_take_a_number_for_each_row_and_class(monkeypatch, classes):
    torch.manual_seed(0)
    labels = torch.multinomial(1 / torch.arange(1.0, classes + 1), 40_000, True)
    task, model = task_with(None), nn.Linear(3, classes)
    gradients = gradients_of(task, data := Rows(torch.randn(len(labels), 3), labels), model)
    states = dict.fromkeys(("average", "final"), state_of(model))
    monkeypatch.setattr(sums, "tally_of", tally_of := mock.Mock(wraps=sums.tally_of))
    Judging(gradients.site, len(data), TrainingPlan(1, 32, 1.0), model, states).by_task(gradients)
    assert tally_of.call_count * classes < 20 * len(gradients.cut.judging)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it parses the whole header again for each tensor")
def test_reading_a_stored_model_does_not_take_the_square_of_its_tensors(tmp_path, monkeypatch):
    write_tensors(path := tmp_path / "average.safetensors", {str(each): np.ones(2) for each in range(100)}, None)
    monkeypatch.setattr(safetensors, "safe_open", opened := mock.Mock(wraps=safetensors.safe_open))
    assert len(dict(StoredState(path))) == 100 and opened.call_count < 10
