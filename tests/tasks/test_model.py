import os
import subprocess
import sys

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn

from skerry.errors import BadInput
from skerry.tasks.loading import load_task
from skerry.tasks.model import describe, initial_model, layout_of, load_state, state_of
from skerry.tensors.files import write_state
from skerry.tensors.state import state_digest

TASK = """
import torch
from torch import nn

def build_model():
    model = nn.ModuleDict(
        {
            "embedding": nn.Embedding(300, 200),
            "tied": nn.Linear(200, 300, bias=False),
            "norm": nn.BatchNorm1d(5),
            "frozen": nn.Linear(40, 30).requires_grad_(False),
            "low": nn.Linear(40, 30).half(),
            "brain": nn.Linear(40, 30, dtype=torch.bfloat16),
            "orthogonal": nn.Linear(300, 500),
            "spectral": nn.utils.parametrizations.spectral_norm(nn.Linear(100, 100)),
        }
    )
    model.tied.weight = model.embedding.weight
    nn.init.orthogonal_(model.orthogonal.weight)
    nn.init.trunc_normal_(model.orthogonal.bias, 0.1, 0.5)
    model.token = nn.Parameter(torch.randn(1000) + torch.rand(1000) + torch.normal(0.1, 0.3, (1000,)))
    model.register_buffer("waves", torch.sin(torch.linspace(0, 1.3, 512) * 10000 ** (torch.arange(512) / 512)))
    model.register_buffer("mask", torch.rand(7) > 0.5)
    torch.manual_seed(5)
    model.register_buffer("unsaved", torch.randn(3), persistent=False)
    return model

def site_data(site): ...
"""


@pytest.fixture
def path(tmp_path):
    (tmp_path / "task.py").write_text(TASK)
    return tmp_path / "task.py"


def test_initial_weights_do_not_depend_on_the_machine(path):
    older_machine = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE", "OMP_NUM_THREADS": "3"}
    script = "import sys; from skerry.tasks.model import describe; print(describe(sys.argv[1], 3)[1])"
    there = subprocess.check_output([sys.executable, "-c", script, path], env=os.environ | older_machine, text=True)
    assert there.strip() == describe(path, 3)[1] != describe(path, 4)[1]


def test_initial_weights_keep_their_distributions(path):
    task = load_task(path)
    model, plain = initial_model(task, 0), task.build_model()
    for name in ("embedding.weight", "token", "frozen.weight", "orthogonal.bias"):
        ours, theirs = (torch.std_mean(each.get_parameter(name)) for each in (model, plain))
        torch.testing.assert_close(ours, theirs, rtol=0, atol=0.25 * theirs[0].item())
    torch.testing.assert_close(model.orthogonal.weight.T @ model.orthogonal.weight, torch.eye(300), atol=1e-4, rtol=0)
    assert torch.equal(model.unsaved, plain.unsaved)


def test_the_layout_covers_the_whole_state(path):
    specs = {spec.name: spec for spec in describe(path, 0)[0].tensors}
    assert specs["embedding.weight"].aliases == ("tied.weight",)
    assert not {"tied.weight", "unsaved"} & specs.keys()
    names = ["low.bias", "brain.bias", "frozen.bias", "norm.running_var", "norm.num_batches_tracked", "mask"]
    assert [specs[name].dtype for name in names] == ["float16", "bfloat16", "float32", "float32", "int64", "bool"]
    assert [specs[name].trainable for name in names] == [True, True, False, False, False, False]


def test_a_state_is_a_copy_that_loads_back(path):
    model, other = (initial_model(load_task(path), seed) for seed in (0, 1))
    state, layout = state_of(model), layout_of(model)
    digest = state_digest(layout, state)
    load_state(model, state_of(other))
    assert state_digest(layout, state) == digest
    torch.testing.assert_close(model.state_dict(), other.state_dict(), rtol=0, atol=0)


def test_a_run_starts_from_an_earlier_model(path, tmp_path):
    model, parent = initial_model(load_task(path), 9), tmp_path / "last-month.safetensors"
    write_state(parent, layout_of(model), state_of(model))
    assert describe(path, 0, parent)[1:] == (describe(path, 9)[1], "last-month.safetensors")

    sound = load_file(parent)
    for change, message in [
        ({"token": torch.zeros(10**6)}, r"does not fit.*token \(\[1000\]; the file has \[1000000\]"),
        ({"stray": torch.zeros(10**6)}, "its stray, which the model lacks"),
        ({"token": torch.full((1000,), torch.nan)}, "holds NaN"),
    ]:
        save_file(sound | change, tmp_path / "wrong.safetensors")
        with pytest.raises(BadInput, match=message):
            describe(path, 0, tmp_path / "wrong.safetensors")
    with pytest.raises(BadInput, match="cannot read"):
        describe(path, 0, path)


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (nn.LazyLinear(3), "no shape yet"),
        (nn.ReLU(), "nothing to train"),
        (nn.Linear(2, 2, dtype=torch.complex64), "cannot be averaged"),
    ],
)
def test_a_model_that_cannot_be_merged_is_refused(model, message):
    with pytest.raises(BadInput, match=message):
        layout_of(model)


def test_converted_batchnorm_trains_on_one_row_and_loads_into_the_plain_model():
    task = load_task("skerry.tasks.vibration")
    model, plain, rows = initial_model(task, 0), task.build_model(), torch.randn(6, 2, 128)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for batch in (rows, rows[:1]):
        model(batch).square().mean().backward()
        optimizer.step()
    plain.load_state_dict(model.state_dict())
    assert torch.equal(plain.eval()(rows), model.eval()(rows))
