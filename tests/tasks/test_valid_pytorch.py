"""Tasks as people write them: each trains, or is refused with its cause."""

import itertools
import textwrap
from unittest.mock import ANY

import pytest
import torch

from skerry.data.batches import shuffled_with_indexes
from skerry.errors import BadInput
from skerry.learning.recipe import Recipe
from skerry.tasks.failures import describe_error
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model
from skerry.tasks.scoring import score
from skerry.trainer.scoring import Spotcheck
from skerry.trainer.stepper import Stepper
from tests.contracts import stating

SITE = SiteInfo(0, 1, "north", "", 0)
HEAD = """
import torch
from torch import nn
from torch.nn import functional as F
import skerry

X = torch.randn(400, 4, generator=torch.Generator().manual_seed(0))
Y = (X[:, 0] > 0).long()

class Each(torch.utils.data.Dataset):
    def __init__(self, row): self.row = row
    def __len__(self): return len(X)
    def __getitem__(self, index): return self.row(index)

def build_model(): return nn.Linear(4, 2)
def build_optimizer(parameters): return torch.optim.Adam(parameters, 0.05)
def site_data(site): return X, Y
def heldout(): return site_data(None)
"""


def task_with(folder, more):
    (folder / "task.py").write_text(HEAD + textwrap.dedent(more))
    return load_task(folder / "task.py")


def trained(task, steps=150):
    """The scores, the stepper, and the number of batches that were skipped whole."""
    model, data = initial_model(task, 0), task.site_data(SITE)
    objective = check_fit(task, model, data, "the data")
    counts = objective.class_counts(data)
    stepper = Stepper(
        model, Recipe(model, counts, task.build_optimizer, objective.recipe_loss, contract=task.contract), data
    )
    skipped = 0
    for step, drawn in enumerate(itertools.islice(shuffled_with_indexes(data, 16, [0]), steps)):
        skipped += stepper.add(*drawn) is None
        stepper.update(step / steps)
    assert all(tensor.isfinite().all() for tensor in model.state_dict().values())
    spotcheck = Spotcheck(task, SITE)
    assert spotcheck.scores(model, 0.0) and not spotcheck.problem
    return score(task, model, task.site_heldout(SITE)), stepper, skipped


TWO_INPUTS = """
class Net(nn.Linear):
    def forward(self, x, mask): return super().forward(x * mask)
def build_model(): return Net(4, 2)
"""
RAGGED = "def site_data(site): return Each(lambda i: (X[i, : 4 - i % 3], Y[i]))\n"
PAD = "(rows): return torch.stack([F.pad(x, (0, 4 - len(x))) for x, _ in rows]), torch.stack([y for _, y in rows])"
PROJECTED = """
class Net(nn.Linear):
    def forward(self, x): return super().forward(x @ self.projection)
def build_model():
    (model := Net(8, 2)).projection = torch.randn(4, 8, {})
    return model
"""
CLASSIFIERS = {
    "two inputs": TWO_INPUTS + "def site_data(site): return torch.utils.data.TensorDataset(X, X * 0 + 1, Y)",
    "three arrays": TWO_INPUTS + "def site_data(site): return X.numpy(), (X * 0 + 1).numpy(), Y.numpy()",
    "collate": RAGGED + "def collate" + PAD,
    "collate_fn": RAGGED + "def collate_fn" + PAD,
    "a list of rows": "def site_data(site): return [(X[i, : 4 - i % 3], Y[i]) for i in range(400)]\ndef collate" + PAD,
    "compiled": "def build_model(): return torch.compile(nn.Linear(4, 2), backend='eager')",
    "a module": "loss = nn.CrossEntropyLoss(torch.tensor([1.0, 1.2]))",
    "a function of torch": "loss = F.cross_entropy",
    "a module of its own": """
        class Focal(nn.Module):
            def forward(self, outputs, labels): return F.cross_entropy(outputs, labels).square()
        loss, CONTRACT = Focal(), skerry.Contract(skerry.Classes())
    """,
    "gradients in the loss": """
        CONTRACT = skerry.Contract(skerry.Classes())
        def loss(model, batch):
            x = batch[0].clone().requires_grad_()
            fit = F.cross_entropy(model(x), batch[1])
            return fit + torch.autograd.grad(fit, x, create_graph=True)[0].square().sum()
    """,
    "a loss of training mode": """
        class Net(nn.Linear):
            def forward(self, x, y=None):
                return {"loss": F.cross_entropy(super().forward(x), y)} if self.training else super().forward(x)
        def build_model(): return Net(4, 2)
        CONTRACT = skerry.Contract(skerry.Classes())
        def loss(model, batch): return model(*batch)["loss"]
    """,
    "a scaler that follows the batches": """
        class Net(nn.Linear):
            def forward(self, x):
                if self.training: self.mean += 0.01 * (x.mean(0) - self.mean)
                return super().forward(x - self.mean)
        def build_model():
            (model := Net(4, 2)).register_buffer("mean", torch.zeros(4))
            return model
    """,
    "random values of a fixed seed": PROJECTED.format("generator=torch.Generator().manual_seed(0)"),
    "one logit": "def build_model(): return nn.Linear(4, 1)",
    "a helper with a near name": "def get_loss(x): return x\ndef metrics(model, data): return {'n': get_loss(1)}",
}


@pytest.mark.parametrize("form", CLASSIFIERS)
def test_a_classifier_trains(tmp_path, form):
    assert trained(task_with(tmp_path, CLASSIFIERS[form]))[0]["accuracy"] > 95


@pytest.mark.parametrize(
    ("model", "data", "name"),
    [
        ("nn.Linear(4, 1)", "X, X[:, 0] * 2", "r2"),
        ("nn.Linear(4, 2)", "X, X[:, :2] + 1", "r2"),
        ("nn.Linear(4, 1)", "X, (X[:, 0] * 4).round().long()", "r2"),
        ("nn.Linear(4, 4)", "X", "r2"),
        ("nn.Linear(4, 4)", "torch.utils.data.TensorDataset(X)", "r2"),
        ("nn.Linear(4, 4)", "Each(lambda i: X[i])", "r2"),
        ("nn.Linear(4, 3)", "X, X[:, :3] > 0.5", "f1"),
        ("nn.Linear(4, 3)", "X, (X[:, :3] > 0.5).float()", "f1"),
        ("nn.Linear(4, 3)", "Each(lambda i: (X[i], (X[i, :3] > 0.5).float()))", "f1"),
    ],
)
def test_other_kinds_of_task_have_a_default_loss_and_score(tmp_path, model, data, name):
    task = task_with(tmp_path, f"def build_model(): return {model}\ndef site_data(site): return {data}")
    assert trained(task, 250)[0][name] > 93


def _about(expected):
    return {name: pytest.approx(value) for name, value in expected.items()}


def test_scores_are_those_of_the_textbook(tmp_path):
    model = torch.nn.PReLU(init=1.0)
    rows = "torch.tensor([[1., 10], [2, 30], [4, 20]]), torch.tensor([[1., 10], [2, 20], [3, 30]])"
    task = task_with(tmp_path, f"def site_data(site): return {rows}")
    expected = {"rows": 3, "r2": 25, "rmse": (201 / 6) ** 0.5, "mae": 3.5, "target_r2": [50, 0]}
    assert score(task, model, task.site_data(SITE)) == {"tally": ANY} | _about(expected)
    rows = "torch.tensor([[1., -1], [-1, -1], [1, -1], [-1, 1]]), [[1, 0], [1, 0], [0, 0], [1, 1]]"
    task = task_with(tmp_path, f"def site_data(site): return {rows}")
    expected = {"rows": 4, "accuracy": 62.5, "balanced_accuracy": 175 / 3, "f1": 70, "flag_recall": [100 / 3, 100]}
    assert score(task, model, task.site_data(SITE)) == {"tally": ANY} | _about(expected)


def test_a_task_with_only_its_own_loss_is_scored_by_it_and_no_text_is_a_score(tmp_path):
    more = """
        def site_data(site): return Each(lambda i: {"x": X[i], "y": Y[i]})
        def loss(model, batch): return F.cross_entropy(model(batch["x"]), batch["y"])
        def metrics(model, data): return {"worst row": "T07 tripped"}
    """
    scores = trained(task_with(tmp_path, more))[0]
    assert scores.keys() == {"rows", "loss"} and scores["loss"] < 0.2


NORMED = "def build_model(): return nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 2))\n"
EVERY_FIFTH = "def heldout(): return X, Y\ndef site_data(site): return Each(lambda i: (X[i], Y[i]) if i % 5 else {})\n"
BAD_ROWS = {
    "gaps": (NORMED + EVERY_FIFTH.format("(X[i] / 0, Y[i])"), 80, "NaN or infinity"),
    "unreadable": (EVERY_FIFTH.format("float('T07 ' + str(i))"), 80, "ValueError"),
    "nothing": (EVERY_FIFTH.format("None"), 80, "cannot be stacked"),
    "cut short": ("def site_data(site): return Each(lambda i: (X[i, : 3 if i == 7 else 4], Y[i]))", 1, "its shape"),
    "overflow": (
        NORMED
        + EVERY_FIFTH.format("(X[i] - 99, Y[i])")
        + stating("Classes()")
        + "def loss(model, batch): return F.cross_entropy(model(batch[0] + 0 * (batch[0] + 9).log()), batch[1])",
        80,
        "its loss or its gradient",
    ),
    "a label that the loss refuses": (
        "def heldout(): return X, Y\ndef site_data(site): return Each(lambda i: (X[i], Y[i] + 7 * (i == 9)))\n"
        "loss = nn.CrossEntropyLoss()",
        1,
        "IndexError",
    ),
}


@pytest.mark.parametrize("kind", BAD_ROWS)
def test_bad_rows_are_left_out_and_counted_and_cost_no_batch(tmp_path, kind):
    more, count, cause = BAD_ROWS[kind]
    scores, stepper, skipped_batches = trained(task_with(tmp_path, more))
    assert scores["accuracy"] > 93
    assert (stepper.skipped.count, skipped_batches) == (count, 0)
    _, first = stepper.skipped.first
    said = describe_error(first) if isinstance(first, Exception) else first
    assert cause in said and "T07" not in said


def test_a_model_that_is_built_for_gaps_gets_them(tmp_path):
    more = """
        class Net(nn.Linear):
            def forward(self, x): return super().forward(x.nan_to_num())
        def build_model(): return Net(4, 2)
        def site_data(site): return Each(lambda i: (X[i].where(X[i].abs() > 0.01, torch.nan), Y[i]))
    """
    scores, stepper, _ = trained(task_with(tmp_path, more))
    assert scores["accuracy"] > 95 and stepper.skipped.count == 0


@pytest.mark.parametrize(
    ("more", "message"),
    [
        ("def loss_fn(model, batch): ...", "Rename it to loss,"),
        ("criterion = nn.NLLLoss()", "Rename it to loss,"),
        ("loss_fn = F.l1_loss", "Rename it to loss,"),
        ("from torch.nn.functional import l1_loss as criterion", "Rename it to loss,"),
        ("del build_optimizer\noptimizer = torch.optim.AdamW", "Rename it to build_optimizer,"),
        ("del heldout\ndef valid_data(): ...", "Rename it to heldout,"),
        ("def compute_metrics(model, data): ...", "Rename it to metrics,"),
        ("def metric(model, data): ...", "Rename it to metrics,"),
        ("def colate(rows): ...", "Rename it to collate,"),
        ("def site_held_out(site): ...", "Rename it to site_heldout,"),
        ("del heldout\ndef holdout(): ...", "Rename it to heldout,"),
        ("del build_optimizer\ndef build_optimiser(parameters): ...", "Rename it to build_optimizer,"),
        ("del build_optimizer\ndef configure_optimizers(parameters): ...", "Rename it to build_optimizer,"),
        (
            "def loss(outputs, labels): ...",
            r"def loss\(model, batch\): return _loss\(model\(batch\[0\]\), batch\[1\]\)",
        ),
        ("class L(nn.Module):\n def forward(self, net, rows): ...\nloss = L()", r"return _loss\(model, batch\)"),
        (RAGGED, "Define collate"),
        (PROJECTED.format(""), "not in the model's state dict"),
        ("loss = nn.Bilinear(2, 2, 1)", "weights of its own"),
        ("def site_data(site): return Each(lambda i: (X[i] / 0, Y[i]))", "all hold NaN"),
        ("def site_data(site): return Each(lambda i: open('/no/rows'))", "FileNotFoundError"),
    ],
)
def test_what_cannot_train_as_meant_is_refused(tmp_path, more, message):
    with pytest.raises(BadInput, match=message):
        trained(task_with(tmp_path, more))


COUNTS = """
Y = (X[:, :1] + 2).exp().long()
def build_model(): return nn.Linear(4, 1)
def metrics(model, data): return {"slope": model.weight[0, 0]}
def loss(model, batch): return F.poisson_nll_loss(model(batch[0]), batch[1].float())
"""


def test_a_loss_gets_its_labels_in_the_shape_that_they_were_given_in(tmp_path):
    assert trained(task_with(tmp_path, COUNTS))[0]["slope"] == pytest.approx(1, abs=0.1)


def test_a_column_of_classes_needs_no_loss(tmp_path):
    assert trained(task_with(tmp_path, "Y = Y[:, None]"))[0]["accuracy"] > 95


@pytest.mark.parametrize("units", [1, 1000])
def test_a_loss_that_broadcasts_a_column_against_a_row_is_refused(tmp_path, units):
    loss = f"Y = {units} * Y[:, 0]\ndef loss(model, batch): return (model(batch[0]) - batch[1]).square().mean()"
    with pytest.raises(BadInput, match="labels of all rows"):
        trained(task_with(tmp_path, COUNTS + loss))
    trained(task_with(tmp_path, COUNTS + loss.replace("model(batch[0])", "model(batch[0])[:, 0]")), steps=1)
    trained(task_with(tmp_path, COUNTS + loss.replace(" - batch[1]", "")), steps=1)


def test_arrays_may_hold_gaps_that_the_model_and_the_loss_mask(tmp_path):
    masked = """
        X, Y = X.where(X.abs() > 0.05, torch.nan), X[:, :1].where(X[:, 1:2] > -0.5, torch.nan)
        class Masking(nn.Linear):
            def forward(self, x): return super().forward(x.nan_to_num())
        def build_model(): return Masking(4, 1)
        CONTRACT = skerry.Contract(skerry.Quantities())
        def loss(model, batch): return F.mse_loss(model(batch[0])[(known := batch[1].isfinite())], batch[1][known])
    """
    assert trained(task_with(tmp_path, masked))[0]["r2"] > 99
