"""A batch keeps its types, and a model's parameters may have any that can be averaged."""

import copy
import pickle

import pytest
import torch

from skerry.data.batches import for_model, shuffled
from skerry.errors import BadInput
from skerry.learning.masks import Norm
from skerry.tasks.model import initial_model, layout_of
from skerry.tasks.tracing.probe import difference
from tests.contracts import stating
from tests.tasks.test_valid_pytorch import SITE, task_with, trained

HALF, SINGLE, DOUBLE = torch.bfloat16, torch.float32, torch.float64
NET = """
class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.last = nn.Linear(4, 4).to(torch.{}), nn.Linear(4, 1).to(torch.{})
    def forward(self, x): return self.last(self.first({}).to(self.last.weight.dtype))
def build_model(): return Net()
def site_data(site): return {}
"""
OWN_BCE = (
    stating("Flags()") + "def loss(model, batch): return F.binary_cross_entropy(model(batch[0]).sigmoid(), batch[1])"
)
CASES = {
    "a half backbone": (("bfloat16", "float32", "(x - 50).bfloat16()", "50 + X, X[:, :1]"), (SINGLE, SINGLE)),
    "all in half": (("bfloat16", "bfloat16", "(x - 50).bfloat16()", "50 + X, X[:, :1]"), (SINGLE, SINGLE)),
    "half that needs a cast": (("bfloat16", "bfloat16", "x", "X, X[:, :1]"), (HALF, SINGLE)),
    "half first that needs one": (("bfloat16", "float32", "x", "X, X[:, :1]"), (HALF, SINGLE)),
    "NumPy": (("float32", "float32", "x", "X.double().numpy(), X[:, :1].double().numpy()"), (SINGLE, SINGLE)),
    "NumPy's labels": (("float32", "float32", "x", "X, X[:, :1].double().numpy()"), (SINGLE, SINGLE)),
    "timestamps": (("float32", "float32", "(x - 2e9).float()", "2e9 + X.double(), X[:, :1]"), (DOUBLE, SINGLE)),
    "a double model": (("float64", "float64", "x", "X.double(), X[:, :1].double()"), (DOUBLE, DOUBLE)),
    "single rows for it": (("float64", "float64", "x", "X, X[:, :1]"), (DOUBLE, SINGLE)),
    "a Dataset of doubles": (
        ("float32", "float32", "x", "Each(lambda i: (X[i].double(), Y[i, None].double()))" + OWN_BCE),
        (SINGLE, SINGLE),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_only_what_the_task_would_fail_on_is_cast(tmp_path, case):
    parts, types = CASES[case]
    task = task_with(tmp_path, NET.format(*parts))
    batch = for_model(next(shuffled(task.site_data(SITE), 8, [0])), copy.deepcopy(initial_model(task, 0)))
    assert tuple(part.dtype for part in batch) == types
    scores = trained(task)[0]
    assert scores.get("r2", scores.get("accuracy")) > 90


def test_metrics_get_numpys_rows_as_the_model_takes_them(tmp_path):
    more = """
        def site_data(site): return X.double().numpy(), Y.numpy()
        def metrics(model, data): return {"right": (model(data.features).argmax(1) == data.labels).float().mean()}
    """
    assert trained(task_with(tmp_path, more))[0]["right"] > 0.95


def test_a_pickled_model_takes_nothing_of_its_task_along(tmp_path):
    assert b"skerry.data" not in pickle.dumps(task_with(tmp_path, "").build_model())


FROZEN = """
from torch.testing._internal.two_tensor import TwoTensor
def build_model():
    (model := nn.Sequential(nn.Linear(4, 2))).codes = nn.Parameter({}, requires_grad=False)
    return model
"""


@pytest.mark.parametrize("dtype", ["int8", "uint8", "int32", "bool", "float16"])
def test_a_frozen_parameter_may_come_first_and_hold_integers(tmp_path, dtype):
    task = task_with(tmp_path, FROZEN.format(f"torch.ones(3).to(torch.{dtype})"))
    assert trained(task)[0]["accuracy"] > 95
    assert Norm([*task.build_model().parameters()])() > 0


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "values",
    [
        "torch.ones(3).to(torch.float8_e4m3fn)",
        "torch.ones(3, dtype=torch.complex64)",
        "TwoTensor(torch.ones(3), torch.ones(3))",  # it wraps others, as torchao's weights do
        "torch.quantize_per_tensor(torch.ones(3), 0.1, 0, torch.qint8)",
    ],
)
def test_a_parameter_that_cannot_be_averaged_is_refused_by_name(tmp_path, values):
    with pytest.raises(BadInput, match="codes cannot be averaged"):
        initial_model(task_with(tmp_path, FROZEN.format(values)), 0)


@pytest.mark.filterwarnings("ignore")
def test_a_dynamically_quantised_layer_is_refused_by_name(tmp_path):
    more = "def build_model(): return nn.Sequential(torch.ao.nn.quantized.dynamic.Linear(4, 4), nn.Linear(4, 2))"
    with pytest.raises(BadInput, match=r"0\._packed_params.* cannot be averaged"):
        initial_model(task_with(tmp_path, more), 0)


def test_a_model_that_turns_on_autocast_by_itself_is_still_the_planned_one(tmp_path):
    model = initial_model(task_with(tmp_path, ""), 0)
    model.forward = torch.autocast("cpu", HALF)(model.forward)  # as Accelerate does
    assert difference(model, None, layout_of(model).probe) is None
