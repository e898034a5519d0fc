"""The usual scores count only what a task's own loss asks of the model."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.data.batches import in_order
from skerry.formats.score import pooled_scores, tally_in
from skerry.formats.withheld import Scored, Withheld
from skerry.tasks.scoring import predictions, score
from skerry.verify.use import use_checks
from tests.tasks.test_valid_pytorch import SITE, task_with

PERFECT = """
class Perfect(nn.Linear):
    def forward(self, answers): return answers + 0 * self.bias
def build_model(): return Perfect(1, 1)
def site_data(site): return X, Y
gaps = torch.rand(400, 5) < 0.4
"""


def scores_of(folder, text):
    task = task_with(folder, PERFECT + text)
    return score(task, task.build_model(), task.site_data(SITE))


@pytest.mark.parametrize("ignored", [255, -1, 0, -100])
def test_labels_that_the_loss_ignores_are_not_scored(tmp_path, ignored):
    text = f"""
Y = torch.randint(1, 4, (400, 5))
X, Y = 200 * F.one_hot(Y).float().transpose(1, 2), Y.masked_fill(gaps, {ignored})
loss = nn.CrossEntropyLoss(ignore_index={ignored})
"""
    scores = scores_of(tmp_path, text)
    assert (scores["accuracy"], scores["recall"]) == (100, [None, 100, 100, 100])


@pytest.mark.parametrize("code", [-9999, -1, 0])
def test_targets_that_the_loss_masks_are_not_scored(tmp_path, code):
    text = f"""
X = 50 + torch.randn(400, 5)
Y = X.masked_fill(gaps, {code})
def loss(model, batch): return F.l1_loss(model(batch[0])[batch[1] > 0], batch[1][batch[1] > 0])
"""
    assert scores_of(tmp_path, text)["r2"] == 100


@pytest.mark.parametrize(
    "errors", ["errors", "errors.flatten().topk(9).values", "F.relu(errors - 3)", "errors.clamp(max=9)"]
)
def test_every_target_is_scored_if_the_loss_chooses_by_the_errors(tmp_path, errors):
    text = f"""
Y = 50 + torch.randn(400, 5)
X = Y + 1
def loss(model, batch):
    errors = (model(batch[0]) - batch[1]).abs()
    return {errors}.mean()
"""
    assert scores_of(tmp_path, text)["tally"][1][0] == [400] * 5


@pytest.mark.parametrize(
    "errors",
    [
        "F.relu(errors.abs() - 5)",
        "errors.abs().clamp(max=50)",
        "errors.abs().clamp(5, 50)",
        "torch.where(batch[1] > 0, F.relu(-errors), errors.abs())",
    ],
    ids=["dead band", "cap", "both", "censored"],
)
def test_every_target_is_scored_if_the_loss_is_flat_for_some_errors(tmp_path, errors):
    text = f"""
Y = (1500 + 100 * torch.randn(400, 5)).masked_fill(gaps, 0)
X = Y + 1
def loss(model, batch):
    errors = model(batch[0]) - batch[1]
    return {errors}.mean()
"""
    task = task_with(tmp_path, PERFECT + text)
    model, data = task.build_model(), task.site_data(SITE)
    [scored] = predictions(task.objective(model, data), model, in_order(data, 400))
    assert scored.targets.isfinite().all()


@pytest.mark.parametrize(
    ("outputs", "loss"),
    [
        ("9 * Y", "F.relu(1 - outputs * targets)"),
        ("9 * Y", "F.softplus(-outputs * targets)"),
        ("Y / 10", "(outputs - targets / 10).square()"),
        ("(Y := 100 * Y.exp()).log()", "(outputs - targets.log()).square()"),
    ],
)
def test_outputs_that_are_not_meant_to_equal_the_targets_are_scored_by_the_loss(tmp_path, outputs, loss):
    text = f"""
Y = 2.0 * gaps - 1
X = {outputs}
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return {loss}.mean()
"""
    assert scores_of(tmp_path, text) == {"rows": 400, "loss": pytest.approx(0, abs=0.001)}


@pytest.mark.parametrize(
    ("loss", "is_pooled"),
    [
        ("torch.maximum(0.95 * (targets - outputs), 0.05 * (outputs - targets))", False),
        ("torch.maximum(0.1 * (targets - outputs), 0.9 * (outputs - targets))", False),
        ("(targets - outputs).abs()", True),
        ("outputs - targets * outputs.log()", True),
        ("targets / outputs + outputs.log()", True),
    ],
    ids=["high quantile", "low quantile", "median", "Poisson", "gamma"],
)
def test_squared_errors_do_not_judge_a_model_whose_loss_wants_it_to_err_on_one_side(tmp_path, loss, is_pooled):
    text = f"""
Y = 1 + 50 * torch.rand(400, 5)
X = Y + 1
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return ({loss}).mean()
"""
    assert ("tally" in scores_of(tmp_path, text)) == is_pooled


@pytest.mark.parametrize("quiet", [300, 400])
@pytest.mark.parametrize(
    ("errors", "is_scored", "is_pooled"),
    [
        ("(outputs - targets.log1p()).square()", False, False),
        ("outputs.exp() - targets * outputs", False, False),
        ("torch.maximum(0.95 * (targets - outputs), 0.05 * (outputs - targets))", True, False),
        ("(outputs - targets).square()", True, True),
        ("F.relu((outputs - targets).abs() - 0.5)", True, True),
    ],
    ids=["logarithm", "Poisson", "quantile", "squares", "dead band"],
)
def test_a_quiet_spell_at_the_start_does_not_change_what_is_scored(tmp_path, quiet, errors, is_scored, is_pooled):
    text = f"""
Y = (1 + 5 * torch.rand(400, 5)) * (torch.arange(400) >= {quiet})[:, None]
X = Y + 1
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return ({errors}).mean()
"""
    task = task_with(tmp_path, PERFECT + text)
    task.kind = "quantities"  # as the fleet has voted
    scores = score(task, task.build_model(), task.site_data(SITE))
    assert ("rmse" in scores, "tally" in scores) == (is_scored, is_pooled)


def test_r2_is_of_the_pooled_rows_also_where_the_loss_takes_a_side(tmp_path):
    text = """
Y = {} + torch.rand(400, 5)
X = Y + 1
def loss(model, batch):
    errors = batch[1] - model(batch[0])
    return torch.maximum(0.95 * errors, -0.05 * errors).mean()
"""
    pooled = pooled_scores([scores_of(tmp_path, text.format(centre)) for centre in (10, 30)])
    assert pooled["r2"] == pytest.approx(99, abs=0.1) and not tally_in(pooled)


def test_squared_errors_on_held_out_rows_do_not_fail_a_model_that_only_a_loops_loss_can_judge(tmp_path):
    heldout = scores_of(tmp_path, "Y = torch.rand(400, 5)\nX = Y + 1")
    by_loss = Withheld(100, 1, 100, loss_weight=100, final=Scored(1.0), average=Scored(2.0)).scores(None, [])
    for withheld, fails in ((by_loss, False), (None, True)):
        (check,) = use_checks(SimpleNamespace(parent=None), withheld, heldout, None, trusted=True)
        assert (check.status == "failed") == fails


@pytest.mark.parametrize(("miss", "status"), [(0.3, "passed"), (9, "failed")])
def test_withheld_rows_do_not_clear_a_model_that_is_ruined_on_held_out_ones(tmp_path, miss, status):
    heldout = scores_of(tmp_path, f"Y = torch.linspace(0, 1, 2000).view(400, 5)\nX = Y + {miss}")
    by_loss = Withheld(100, 1, 100, loss_weight=100, final=Scored(1.0), average=Scored(2.0)).scores(None, [])
    withheld = replace(by_loss, metric="r2", final=98.0, average=97.0, constant=0.0, beats_constant=True)
    (check,) = use_checks(SimpleNamespace(parent=None), withheld, heldout, None, trusted=False)
    assert check.status == status
