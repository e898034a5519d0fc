"""A task with its own loss is refused until it has a contract. The printed one scores only what that loss asks for."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.formats.score import pooled_scores
from skerry.formats.withheld import Scored, Withheld
from skerry.tasks.scoring import score
from skerry.verify.use import use_checks
from tests.contracts import printed_line, stating
from tests.merge.verdicts import report
from tests.tasks.test_valid_pytorch import SITE, task_with, trained

PERFECT = """
class Perfect(nn.Linear):
    def forward(self, answers): return answers + 0 * self.bias
def build_model(): return Perfect(1, 1)
def site_data(site): return X, Y
gaps = torch.rand(400, 5) < 0.4
"""


def stated(folder, text, predicts=None):
    """With that contract, or else with the one that its refusal prints. One of torch's losses needs none."""

    def scored():
        score(task := task_with(folder, PERFECT + text), task.build_model(), task.site_data(SITE))

    line = stating(predicts) if predicts else printed_line(scored) if "def loss" in text else ""
    return task_with(folder, PERFECT + text + line)


def scores_of(folder, text, predicts=None):
    return score(task := stated(folder, text, predicts), task.build_model(), task.site_data(SITE))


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
def test_no_target_is_left_out_if_the_loss_chooses_by_the_errors(tmp_path, errors):
    text = f"""
Y = 50 + torch.randn(400, 5)
X = Y + 1
def loss(model, batch):
    errors = (model(batch[0]) - batch[1]).abs()
    return {errors}.mean()
"""
    assert_scores_all_or_by_the_loss(scores_of(tmp_path, text))


def assert_scores_all_or_by_the_loss(scores):
    assert scores.keys() == {"rows", "loss"} or scores["tally"][1][0] == [400] * 5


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
def test_no_target_is_left_out_if_the_loss_is_flat_for_some_errors(tmp_path, errors):
    text = f"""
Y = (1500 + 100 * torch.randn(400, 5)).masked_fill(gaps, 0)
X = Y + 1
def loss(model, batch):
    errors = model(batch[0]) - batch[1]
    return {errors}.mean()
"""
    assert_scores_all_or_by_the_loss(scores_of(tmp_path, text))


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
        ("outputs - targets * outputs.log()", False),
        ("targets / outputs + outputs.log()", False),
    ],
    ids=["high quantile", "low quantile", "median", "Poisson", "gamma"],
)
def test_squared_errors_judge_only_a_model_whose_loss_is_a_plain_error(tmp_path, loss, is_pooled):
    text = f"""
Y = 1 + 50 * torch.rand(400, 5)
X = Y + 1
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return ({loss}).mean()
"""
    assert ("tally" in scores_of(tmp_path, text)) == is_pooled
    assert scores_of(tmp_path, text, "Quantities()")["rmse"] == pytest.approx(1)


@pytest.mark.parametrize("quiet", [300, 400])
@pytest.mark.parametrize(
    ("errors", "is_scored"),
    [
        ("(outputs - targets.log1p()).square()", False),
        ("outputs.exp() - targets * outputs", False),
        ("torch.maximum(0.95 * (targets - outputs), 0.05 * (outputs - targets))", False),
        ("(outputs - targets).square()", True),
        ("F.relu((outputs - targets).abs() - 0.5)", False),
    ],
    ids=["logarithm", "Poisson", "quantile", "squares", "dead band"],
)
def test_a_quiet_spell_at_the_start_does_not_change_what_is_scored(tmp_path, quiet, errors, is_scored):
    text = f"""
Y = (1 + 5 * torch.rand(400, 5)) * (torch.arange(400) >= {{}})[:, None]
X = Y + 1
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return ({errors}).mean()
"""
    line = printed_line(lambda: trained(task_with(tmp_path, PERFECT + text.format(0))))
    tasks = [task_with(tmp_path, PERFECT + text.format(each) + line) for each in (quiet, 0)]
    scores = pooled_scores([score(task, task.build_model(), task.site_data(SITE)) for task in tasks])
    assert ("rmse" in scores, "tally" in scores, "loss" in scores) == (is_scored, is_scored, not is_scored)


def test_r2_is_of_the_pooled_rows_also_where_the_loss_takes_a_side(tmp_path):
    text = """
Y = {} + torch.rand(400, 5)
X = Y + 1
def loss(model, batch):
    errors = batch[1] - model(batch[0])
    return torch.maximum(0.95 * errors, -0.05 * errors).mean()
"""
    pooled = pooled_scores([scores_of(tmp_path, text.format(centre), "Quantities()") for centre in (10, 30)])
    assert pooled["r2"] == pytest.approx(99, abs=0.1)


NEXT_TOKEN = """
Y = (torch.randint(4, (400, 1)) + torch.arange(5)) % 4
X = 9 * F.one_hot((Y + 1) % 4).float()
def loss(model, batch): return F.cross_entropy(model(batch[0])[:, :-1].flatten(0, 1), batch[1][:, 1:].flatten())
"""
CHANCES, SHARES = "outputs=torch.logit", "outputs=torch.sigmoid"
MASKED_BY_HAND = """
X = 50 + torch.randn(400, 5)
Y = X.masked_fill(gaps, -9999)
def loss(model, batch): return (F.l1_loss(model(batch[0]), batch[1], reduction="none") * (batch[1] > 0)).mean()
"""


def test_a_loss_that_shifts_its_targets_is_its_own_score(tmp_path):
    assert scores_of(tmp_path, NEXT_TOKEN) == {"rows": 400, "loss": pytest.approx(0, abs=0.001)}


def test_a_loss_that_masks_its_targets_by_hand_is_scored_without_them(tmp_path):
    assert scores_of(tmp_path, MASKED_BY_HAND)["r2"] == 100


@pytest.mark.parametrize(
    "loss",
    [
        "F.nll_loss(outputs.log_softmax(-1).flatten(0, 1), targets.flatten())",
        "F.cross_entropy((outputs + torch.arange(4)).mT, targets, label_smoothing=0.1) + model.bias.square().sum()",
        "F.cross_entropy(outputs[targets > 0], targets[targets > 0])",
    ],
)
def test_outputs_that_a_loss_of_torchs_compares_with_the_labels_get_the_usual_scores(tmp_path, loss):
    text = f"""
X = 9 * F.one_hot(Y := torch.randint(4, (400, 5))).float()
def loss(model, batch):
    outputs, targets = model(batch[0]), batch[1]
    return {loss}
"""
    assert scores_of(tmp_path, text)["accuracy"] == 100


@pytest.mark.parametrize(
    ("text", "name"),
    [
        ("X, Y = 0.1 + 0.8 * gaps, gaps.float()\nloss = nn.BCELoss()", "accuracy"),
        ("X, Y = 0.1 + 0.8 * gaps, gaps.float()\nloss = nn.MSELoss()" + stating("Flags()", CHANCES), "accuracy"),
        ("X = (Y := torch.rand(400, 5)).logit()\nloss = nn.BCEWithLogitsLoss()", "accuracy"),
        (
            "X = (Y := torch.rand(400, 5)).logit()\nloss = nn.BCEWithLogitsLoss()" + stating("Quantities()", SHARES),
            "r2",
        ),
    ],
)
def test_one_of_torchs_losses_gives_the_kind_unless_the_contract_does(tmp_path, text, name):
    assert scores_of(tmp_path, text)[name] == pytest.approx(100)


def test_squared_errors_on_held_out_rows_do_not_fail_a_model_that_only_a_loops_loss_can_judge(tmp_path):
    heldout = scores_of(tmp_path, "Y = torch.rand(400, 5)\nX = Y + 1")
    by_loss = report(Withheld(100, 1, 100, loss_weight=100, final=Scored(1.0), average=Scored(2.0)))
    for withheld, fails in ((by_loss, False), (None, True)):
        (check,) = use_checks(
            SimpleNamespace(parent=None, is_unjudged=False, unheard=None, cut_short=None),
            withheld,
            heldout,
            None,
            trusted=True,
        )
        assert (check.status == "failed") == fails


@pytest.mark.parametrize(("miss", "status"), [(0.3, "passed"), (9, "failed")])
def test_withheld_rows_do_not_clear_a_model_that_is_ruined_on_held_out_ones(tmp_path, miss, status):
    heldout = scores_of(tmp_path, f"Y = torch.linspace(0, 1, 2000).view(400, 5)\nX = Y + {miss}")
    by_loss = report(Withheld(100, 1, 100, loss_weight=100, final=Scored(1.0), average=Scored(2.0)))
    withheld = replace(by_loss, metric="r2", final=98.0, average=97.0, constant=0.0, beats_constant=True)
    (check,) = use_checks(
        SimpleNamespace(parent=None, is_unjudged=False, unheard=None, cut_short=None),
        withheld,
        heldout,
        None,
        trusted=False,
    )
    assert check.status == status
