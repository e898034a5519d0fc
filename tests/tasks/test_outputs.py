"""What a model's outputs mean is stated, or the task is refused with the line that settles it."""

import pytest
import torch

from skerry.errors import BadInput
from skerry.tasks.scoring import score
from tests.contracts import printed_line, stating
from tests.tasks.test_valid_pytorch import SITE, task_with, trained

TRANSPOSED = """
def site_data(site): return torch.randn(400, 8, 3)
class Coder(nn.Conv1d):
    def forward(self, windows): return super().forward(windows.transpose(1, 2))
def build_model(): return Coder(3, 3, 1)
"""
SQUARE = """
Y = torch.randint(4, (400, 4)) * (torch.rand(400, 4) < 0.5)
X = F.one_hot(Y, 4).float().transpose(1, 2).contiguous()
def build_model(): return nn.Conv1d(4, 4, 1)
"""
CLASSES_LAST = """
X = X.transpose(1, 2).contiguous()
def build_model(): return nn.Linear(4, 4)
CONTRACT = skerry.Contract(skerry.Classes())
def loss(model, batch): return F.cross_entropy(model(batch[0]).flatten(0, 1), batch[1].flatten())
"""
HEADS = """
Y = (X[:, :2] > 0.8).float()
class Heads(nn.Module):
    def __init__(self):
        super().__init__()
        self.heads = nn.ModuleList(nn.Linear(4, 1) for _ in range(2))
    def forward(self, features):
        a, b = (head(features) for head in self.heads)
        return {}
def build_model(): return Heads()
"""


@pytest.mark.parametrize("loss", ["", "loss = nn.MSELoss()"])
def test_no_output_is_reshaped_to_fit(tmp_path, loss):
    with pytest.raises(BadInput, match="Return the targets' shape") as refusal:
        trained(task_with(tmp_path, TRANSPOSED + loss))
    assert all(shape in str(refusal.value) for shape in ("[8, 3]", "[3, 8]"))


def with_its_line(folder, text):
    """The scores of a task that is refused, once the printed line is added."""
    return trained(task_with(folder, text + printed_line(lambda: trained(task_with(folder, text)))))[0]


@pytest.mark.parametrize("steps", [4, 6], ids=["square", "long"])
def test_classes_that_may_be_on_another_axis_are_refused_until_that_is_stated(tmp_path, steps):
    assert with_its_line(tmp_path, SQUARE.replace("(400, 4)", f"(400, {steps})"))["accuracy"] > 99


@pytest.mark.parametrize("loss", ["loss = nn.CrossEntropyLoss()", CLASSES_LAST])
def test_the_tasks_loss_settles_the_axis_for_its_scores(tmp_path, loss):
    assert trained(task_with(tmp_path, SQUARE + loss))[0]["accuracy"] > 99


@pytest.mark.parametrize(
    "outputs",
    [
        "torch.cat([a.sigmoid(), b.sigmoid()], 1)",
        "torch.stack([a.sigmoid(), b.sigmoid()], 1)[..., 0].clone()",
        "1 - torch.cat([a, b], 1).sigmoid()",
    ],
)
def test_chances_are_refused_until_they_are_stated_however_they_are_joined(tmp_path, outputs):
    assert with_its_line(tmp_path, HEADS.format(outputs))["balanced_accuracy"] > 90


def test_so_are_those_of_classes(tmp_path):
    text = "def build_model(): return nn.Sequential(nn.Linear(4, 2), nn.Softmax(1))"
    assert with_its_line(tmp_path, text)["accuracy"] > 95


def test_outputs_that_only_may_be_chances_are_refused_with_both_lines(tmp_path):
    text = HEADS.format("torch.cat([a.sigmoid(), b], 1)")
    with pytest.raises(BadInput, match=r"write outputs=lambda result: result\. If they are chances"):
        trained(task_with(tmp_path, text))
    trained(task_with(tmp_path, text + stating("Flags()", "outputs=lambda result: result")), steps=1)


def test_each_row_counts_alike_in_a_score_by_the_tasks_loss(tmp_path):
    own = """
        X, Y = X[:257], torch.zeros(257).index_fill(0, torch.tensor(256), 257.0)
        CONTRACT = skerry.Contract(skerry.Other())
        def loss(model, batch): return (batch[1] + 0 * model(batch[0])[:, 0]).mean()
    """
    task = task_with(tmp_path, own)
    with torch.no_grad():
        assert score(task, task.build_model(), task.site_data(SITE)) == {"rows": 257, "loss": pytest.approx(1)}


@pytest.mark.parametrize("labels", ["", "Y = 0 * Y\n"])
@pytest.mark.parametrize(
    ("outputs", "loss"),
    [("1 - torch.cat([a, b], 1).sigmoid()", "BCELoss"), ("torch.cat([a, b], 1) * a.sigmoid()", "BCEWithLogitsLoss")],
)
def test_the_tasks_loss_settles_chances_or_logits_at_every_site(tmp_path, outputs, loss, labels):
    task = task_with(tmp_path, f"{HEADS.format(outputs)}{labels}loss = nn.{loss}()")
    objective = task.objective(task.build_model(), task.site_data(SITE))
    logit = float(objective.contract.scores(torch.tensor(0.5)))
    assert (objective.kind, logit) == ("flags", 0 if loss == "BCELoss" else 0.5)


def test_a_square_output_that_is_transposed_is_refused(tmp_path):
    with pytest.raises(BadInput, match="Transpose its output back"):
        trained(task_with(tmp_path, TRANSPOSED.replace("8, 3", "3, 3")), steps=1)


@pytest.mark.parametrize(
    "more",
    [
        "Coder.forward = lambda self, windows: nn.Conv1d.forward(self, windows.mT).mT",
        "def build_model(): return nn.Linear(3, 3)",
        "def build_model(): return nn.Sequential(nn.Flatten(), nn.Linear(9, 9), nn.Unflatten(1, (3, 3)))",
        "def site_data(site): return (x := torch.randn(400, 3, 3)), 2 * x.mT",
    ],
)
def test_a_square_output_that_may_be_right_is_not(tmp_path, more):
    trained(task_with(tmp_path, TRANSPOSED.replace("8, 3", "3, 3") + more), steps=1)


def test_nothing_can_show_that_a_square_output_is_transposed_beside_its_labels(tmp_path):
    """One author meant targets by time and signal, and forgot to transpose back. The other meant them by signal."""
    data = "x = torch.randn(400, 3, 3, generator=torch.Generator().manual_seed(0))\ndef site_data(site): return x, {}\n"
    meanings = "2 * x", "torch.stack([2 * x[:, signal] for signal in range(3)], 1)"
    mistaken, meant = (task_with(tmp_path, TRANSPOSED.replace("8, 3", "3, 3") + data.format(each)) for each in meanings)
    torch.testing.assert_close(mistaken.site_data(SITE).labels, meant.site_data(SITE).labels, rtol=0, atol=0)
    scores = trained(mistaken)[0]
    assert scores == trained(meant)[0] and scores["r2"] < 50, "the score is that of the model that ships"
