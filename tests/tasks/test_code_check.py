"""A far code that reaches a layer is refused before the run."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.tasks.model import describe_run
from tests.contracts import stating
from tests.fleets import write_fleet

TASK = """
import numpy as np
import torch
from torch import nn

class Net(nn.Sequential):
    def forward(self, x):
        return super().forward({mask})

def build_model():
    return Net(nn.Linear(3, 8), nn.ReLU(), nn.Linear(8, 1))

def site_data(site):
    random = torch.Generator().manual_seed(site.index)
    x = 8 + 3 * torch.randn(1000, 3, generator=random)
    is_coded = (torch.rand(1000, 3, generator=random) < {share}) & torch.tensor([False, True, True])
    return x.masked_fill(is_coded & (site.index < {sites}), {code}), x.sum(1, keepdim=True)
"""


def described(folder, code=-9999, share=0.2, mask="x", sites=4, more="", **training):
    (task := folder / "task.py").write_text(TASK.format(code=code, share=share, mask=mask, sites=sites) + more)
    return describe_run(load_fleet(write_fleet(folder, 4, run={"task": str(task)}, training=training)))


@pytest.mark.parametrize(
    ("case", "column"),
    [
        ({}, 1),
        ({"share": 0.7}, 1),
        ({"code": 999, "share": 0.9}, 1),
        ({"code": 999}, 1),
        ({"code": 20_000}, 1),
        ({"share": 0.01}, 1),
        ({"mask": "x.masked_fill((x == -9999) & (torch.arange(3) == 1), 0)"}, 2),
    ],
)
def test_a_far_code_that_reaches_a_layer_is_refused_with_its_column_and_the_remedy(tmp_path, case, column):
    with pytest.raises(
        BadInput, match=rf"feature {column} has far values.*missing_values.*return skerry.clamped\(model, features=\["
    ):
        described(tmp_path, **case)


@pytest.mark.parametrize(
    "case",
    [
        {"mask": "x.asinh()"},
        {"share": 0.001},
        {"standardize": False},
        {"mask": "torch.where(x == -9999, 0, x)"},
        {"mask": "x.clamp(min=0)"},
        {"mask": "torch.from_numpy(np.maximum(x.detach().numpy(), 0))"},
    ],
)
def test_a_rare_or_masked_code_is_accepted(tmp_path, case):
    assert described(tmp_path, **case)[0].size


def test_the_remedy_settles_it_for_a_site_that_reads_files(tmp_path):
    rows = (f"{-9999 if row % 5 == 0 else row % 101 / 10},{row % 37},{row / 7}" for row in range(1000))
    (file := tmp_path / "rows.csv").write_text("\n".join(["wind,pitch,power", *rows]))
    reading = f"from skerry import read_rows\ndef site_data(site): return read_rows({str(file)!r}, label='power', {{}})"
    model = "\ndef build_model(): return nn.Sequential(nn.Linear(2, 8), nn.ReLU(), nn.Linear(8, 1))"
    options = f"features=['wind', 'pitch'], regression=True, cache={str(tmp_path / 'cache')!r}"
    with pytest.raises(BadInput, match="the feature wind has far values, such as -9999"):
        described(tmp_path, more=reading.format(options) + model)
    remedy = 'missing_values=[-9999], missing="drop"'
    assert described(tmp_path, more=reading.format(f"{options}, {remedy}") + model)[0].size


def test_sites_that_are_kept_however_far_need_a_clamp(tmp_path):
    with pytest.raises(BadInput, match="keep_outliers needs a model that clamps"):
        described(tmp_path, share=0, keep_outliers=["site-0"])
    clamps = "import skerry\nplain = build_model\ndef build_model(): return skerry.Standardized(plain(), [(0, 16)], 1)"
    assert described(tmp_path, share=0.7, sites=1, more=clamps, keep_outliers=["site-0"])[0].size


WINDOWS = """
class Last(nn.Conv1d):
    def forward(self, x):
        return super().forward(x)[..., -1]

class Net(nn.Sequential):
    def forward(self, x):
        return self[2](self[1](self[0]({mask})[..., -1]))

def build_model():
    return {first}, nn.ReLU(), nn.Linear(8, 1))

def site_data(site):
    random = torch.Generator().manual_seed(site.index)
    x = 8 + 3 * torch.randn(1000, 2, 16, generator=random)
    is_coded = (torch.rand(x.shape, generator=random) < 0.2) & torch.tensor({coded})[:, None]
    return x.masked_fill(is_coded, -9999), x[..., -1].sum(1, keepdim=True)
"""


def windows(first="Net(nn.Conv1d(2, 8, 3)", mask="x", coded=(True, False)):
    return WINDOWS.format(first=first, mask=mask, coded=coded)


FIRST_MASKED = "x.masked_fill((x == -9999) & torch.tensor([[True], [False]]), 0)"


@pytest.mark.parametrize(
    ("case", "feature"), [({}, 0), ({"coded": (False, True)}, 1), ({"coded": (True, True), "mask": FIRST_MASKED}, 1)]
)
def test_a_far_code_is_refused_if_only_a_windows_last_steps_are_read(tmp_path, case, feature):
    with pytest.raises(BadInput, match=f"feature {feature} has far values"):
        described(tmp_path, more=windows(**case))


def test_a_convolution_that_masks_its_code_is_accepted(tmp_path):
    assert described(tmp_path, more=windows(mask=FIRST_MASKED))[0].size


def test_a_far_code_is_refused_if_the_first_layer_has_a_forward_of_its_own(tmp_path):
    with pytest.raises(BadInput, match=r"cannot scale the layer 0.*far values of feature 0"):
        described(tmp_path, more=windows("nn.Sequential(Last(2, 8, 3)"))


def test_a_tasks_loss_that_masks_as_an_own_loop_does_settles_it(tmp_path):
    loss = (
        stating("Quantities()", "split=lambda batch: (batch[0].clamp(min=0), batch[1])")
        + "def loss(model, batch): return nn.functional.mse_loss(model(batch[0].clamp(min=0)), batch[1])"
    )
    assert described(tmp_path, more=loss)[0].size
