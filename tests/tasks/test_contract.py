"""What a task states in its contract, what is taken without one, and the lines that refusals print."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
import torch
from click.testing import CliRunner
from msgspec import UNSET, structs
from msgspec.structs import replace
from safetensors.torch import save_file

import skerry
from skerry.cli import plan
from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.formats.lineage import Form, Inheritance
from skerry.tasks.conversion import is_scaled
from skerry.tasks.data_check import loss_note
from skerry.tasks.fit import check_fit
from skerry.tasks.model import describe_run, initial_model
from skerry.tasks.objective import Objective
from skerry.trainer import jobs
from skerry.trainer.initial import build_model, site_task
from tests.contracts import printed_line, stating
from tests.fleets import write_fleet
from tests.tasks.test_ranges import manifest_with
from tests.tasks.test_valid_pytorch import HEAD, SITE, TWO_INPUTS, task_with, trained
from tests.trainer.lone_site import LoneSite

OWN_LOSS = "def loss(model, batch): return F.cross_entropy(model(batch[0]), batch[1])\n"
WEIGHTED = """
def site_data(site): return X, Y, 0.5 + X[:, 1].abs()
def loss(model, batch): return (batch[2] * F.cross_entropy(model(batch[0]), batch[1], reduction="none")).mean()
"""
DICTS = """
def site_data(site): return Each(lambda i: {"y": Y[i], "x": X[i]})
def loss(model, batch): return F.cross_entropy(model(batch["x"]), batch["y"])
"""
GAPS = """
Y = (X[:, :2] > 0).float().masked_fill(X[:, 2:] > 0, {})
def loss(model, batch):
    known = (batch[1] == 0) | (batch[1] == 1)
    return F.binary_cross_entropy_with_logits(model(batch[0])[known], batch[1][known])
"""
PAIR = """
class Net(nn.Linear):
    def forward(self, x): return super().forward(x), x
def build_model(): return Net(4, 2)
"""
MASKED = """
OK = X[:, 1] > -1.5
def site_data(site): return X, {}, OK
def loss(model, batch): return F.{}(model(batch[0])[batch[2]], batch[1][batch[2]])
"""
FIRST_IS_OK = """
Y = (X[:, :2] > 0).float()
def loss(m, b): return F.binary_cross_entropy_with_logits(m(b[0]), (torch.tensor([1, 0]) - b[1]).abs())
"""
REFUSED = {
    "its own loss": (OWN_LOSS, "(predicts=skerry.Classes())"),
    "gradients in the loss": (
        """def loss(model, batch):
    fit = F.cross_entropy(model(x := batch[0].clone().requires_grad_()), batch[1])
    return fit + 0.1 * torch.autograd.grad(fit, x, create_graph=True)[0].square().sum()
""",
        "(predicts=skerry.Classes())",
    ),
    "two inputs": (
        TWO_INPUTS
        + "def site_data(site): return X, 1 + 0 * X, Y\ndef loss(m, b): return F.cross_entropy(m(*b[:2]), b[2])",
        "(predicts=skerry.Classes(), split=lambda batch: (batch[:-1], batch[-1]))",
    ),
    "a loss in the model": (
        """
class Net(nn.Linear):
    def forward(self, x, gain, labels=None):
        logits = super().forward(x * gain)
        return {"logits": logits} | ({} if labels is None else {"loss": F.cross_entropy(logits, labels)})
def build_model(): return Net(4, 2)
def site_data(site): return Each(lambda i: {"x": X[i], "gain": 2 + X[i].abs(), "labels": Y[i]})
def loss(model, batch): return model(**batch)["loss"]
""",
        """if k != 'labels'}, batch['labels']), outputs=lambda result: result["logits"])""",
    ),
    "labels from 1": (
        "Y = Y + 1\ndef loss(model, batch): return F.cross_entropy(model(batch[0]), batch[1] - 1)",
        "(predicts=skerry.Classes(), split=lambda batch: (batch[0], batch[1] - 1))",
    ),
    "smoothed flags": (
        "Y = (X[:, :2] > 0).float()\n"
        "def loss(m, b): return F.binary_cross_entropy_with_logits(m(b[0]), 0.1 + 0.8 * b[1])",
        "(predicts=skerry.Flags())",
    ),
    "weights last": (WEIGHTED, "(predicts=skerry.Classes(), split=lambda batch: (batch[0], batch[1]))"),
    "a mask last": (
        MASKED.format("torch.where(OK, Y, 1 - Y)", "cross_entropy"),
        "(predicts=skerry.Classes(), split=lambda batch: (batch[0], batch[1].masked_fill(batch[2] == 0, -100)))",
    ),
    "a mask of rows": (
        MASKED.format("((X[:, 2:] > 0) == OK[:, None]).float()", "binary_cross_entropy_with_logits"),
        'batch[1].masked_fill(batch[2][..., None] == 0, float("nan"))))',
    ),
    "dicts": (DICTS, "(predicts=skerry.Classes(), split=lambda batch: (batch['x'], batch['y']))"),
    "flags with NaN": (GAPS.format("torch.nan"), "(predicts=skerry.Flags())"),
    "flags with -1": (GAPS.format(-1), "(predicts=skerry.Flags())"),
    "flags with 9": (GAPS.format(9), "(predicts=skerry.Flags(missing=9))"),
    "flags with -1, and no loss": (GAPS.format(-1) + "del loss", "(predicts=skerry.Flags())"),
    "weights last, and no loss": (WEIGHTED + "del loss", "(split=lambda batch: (batch[0], batch[1]))"),
    "classes with -1, and no loss": ("Y = Y.masked_fill(X[:, 1] > 0, -1)", "(predicts=skerry.Classes(missing=-1))"),
    "two outputs": (PAIR, "(outputs=lambda result: result[0])"),
}


def fleet_of(folder, text):
    (task := folder / "task.py").write_text(HEAD + text)
    return write_fleet(folder, 4, run={"task": str(task), "budget": "2 MB"})


@pytest.mark.parametrize("name", REFUSED)
def test_plan_prints_the_line_with_which_a_task_is_right(tmp_path, name):
    text, arguments = REFUSED[name]
    line = printed_line(lambda: describe_run(load_fleet(fleet_of(tmp_path, text))))
    assert line.strip().endswith(arguments)
    assert describe_run(load_fleet(fleet_of(tmp_path, text + line)))
    assert trained(task := task_with(tmp_path, text + line))[0]["balanced_accuracy"] > 95
    assert loss_note(task, task.site_data(SITE)) is None


@pytest.mark.parametrize(
    ("text", "found"),
    [
        ("", "classes"),
        ("Y = (X[:, :2] > 0).float()", "flags"),
        ("Y = X[:, :2]", "quantities"),
        ("Y = (X[:, :2] > 0).float()\nloss = nn.HuberLoss()", "quantities"),
        ("del heldout\ndef site_data(site): return X, site.index * X[:, :2]", "quantities"),
        (OWN_LOSS + "def metrics(model, data): return {}", "something that only"),
        ("def site_data(site): open('/no/rows')", "open"),
    ],
)
def test_plan_prints_what_it_took_without_a_contract(tmp_path, text, found):
    printed = CliRunner().invoke(plan.command, [str(fleet_of(tmp_path, text))], catch_exceptions=False).output
    assert f"Predicts {found}" in " ".join(printed.split())


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (WEIGHTED + stating("Classes()"), r"in the task's CONTRACT: .*split=lambda batch: \(batch\[0\], batch\[1\]\)"),
        (GAPS.format(9) + stating("Flags()"), r"leaves out the labels that are 9.*Flags\(missing=9\)"),
        (stating('Classes(["ok", "gear", "ice"])'), "3 names, but the model has 2 outputs"),
        (stating("Quantities()"), "shapes of classes"),
        (stating("Classes"), "with the parentheses"),
        (stating("Classes()", "split=lambda batch: batch[0]"), r"must return \(inputs, targets\)"),
        (stating("Classes()").replace("CONTRACT", "contract"), "Name it CONTRACT"),
        ("CONTRACT = skerry.Classes()", r"Write CONTRACT = skerry.Contract\(...\)"),
        (stating("Classes()", "split=lambda batch: (batch[0], batch[1].sub_(1))"), "changes a tensor in place"),
        (OWN_LOSS.replace("batch[1]", "1 - batch[1]") + stating("Classes()"), "towards other labels"),
        (OWN_LOSS.replace("(batch[0])", "(batch[0] / 30)") + stating("Classes()"), "the loss changes the inputs"),
        (FIRST_IS_OK + stating("Flags()"), "towards other labels"),
        (stating("Other()"), "Define loss"),
    ],
)
def test_a_contract_that_cannot_hold_is_refused(tmp_path, text, message):
    with pytest.raises(BadInput, match=message):
        trained(task_with(tmp_path, text), steps=1)


@pytest.mark.parametrize("changed", ["model(batch[0]), 1 - batch[1]", "model(2 * batch[0]), batch[1]"])
def test_a_loss_that_changes_the_rows_is_not_told_to_state_classes_and_is_doubted_if_it_does(tmp_path, changed):
    text = f"def loss(model, batch): return F.cross_entropy({changed})"
    assert "Other()" in printed_line(lambda: trained(task_with(tmp_path, text)))
    task = task_with(tmp_path, text + stating("Classes()"))
    assert "do the same in the contract's split" in loss_note(task, task.site_data(SITE))


def test_one_masked_target_is_not_taken_for_a_code_that_stands_for_missing_ones(tmp_path):
    text = "X = X[:64]\n" + MASKED.format("X[:, :1].repeat(1, 2)", "mse_loss") + "OK = torch.arange(64) > 0"
    trained(task_with(tmp_path, text + stating("Quantities()", "split=lambda batch: batch[:2]")), steps=1)


@pytest.mark.parametrize("smoothing", [0.0, 0.2])
def test_torchs_cross_entropy_trains_on_soft_labels_as_they_are_and_is_scored_by_the_likeliest(tmp_path, smoothing):
    task = task_with(tmp_path, f"Y = (F.one_hot(Y) - {smoothing}).abs()\nloss = nn.CrossEntropyLoss()")
    model, rows = task.build_model(), task.site_data(SITE)
    wanted = torch.nn.functional.cross_entropy(model(rows.features), rows.labels)
    assert task.loss(model, (rows.features, rows.labels)) == wanted and trained(task)[0]["accuracy"] > 95


@pytest.mark.parametrize(
    ("inputs", "split"),
    [
        ("3 * batch[0] - 1", "(3 * batch[0] - 1, batch[1])"),
        ("batch[0] + 0.3 * torch.randn_like(batch[0])", "batch"),
        ("batch[0].bfloat16().float()", "batch"),
    ],
)
def test_a_loss_may_noise_or_round_its_inputs_and_change_them_as_the_split_does(tmp_path, inputs, split):
    text = OWN_LOSS.replace("(batch[0])", f"({inputs})") + stating("Classes()", f"split=lambda batch: {split}")
    assert trained(task_with(tmp_path, text))[0]["accuracy"] > 90


def test_a_split_may_pop_the_labels_that_the_loss_needs(tmp_path):
    contract = stating("Classes()", 'split=lambda batch: (batch.pop("x"), batch.pop("y"))')
    assert trained(task_with(tmp_path, DICTS + contract))[0]["accuracy"] > 95


def test_a_model_that_only_the_contract_can_call_is_traced_and_gets_its_scales(tmp_path):
    text = """
def site_data(site): return Each(lambda i: {"y": Y[i], "x": 1000 + 50 * X[i], "gain": X[i, :1].abs()})
class Net(nn.Sequential):
    def forward(self, parts): return super().forward(parts["x"]) * parts["gain"]
def build_model(): return Net(nn.Linear(4, 2))
"""
    contract = stating("Classes()", 'split=lambda batch: ((batch,), batch["y"])')
    layout = describe_run(load_fleet(fleet_of(tmp_path, text + contract)))[0]
    assert not layout.untraced and layout.scalings


def test_the_default_loss_takes_keywords_and_an_object_through_the_contract(tmp_path):
    text = f"""{DICTS}del loss
class Net(nn.Linear):
    def forward(self, *, x): return {{"logits": super().forward(x)}}
def build_model(): return Net(4, 2)
"""
    more = 'split=lambda batch: ({"x": batch["x"]}, batch["y"]), outputs=lambda result: result["logits"]'
    assert trained(task_with(tmp_path, text + stating("Classes()", more)))[0]["accuracy"] > 95


@pytest.mark.parametrize(
    ("kind", "targets"),
    [("classes", torch.arange(8) % 3), ("flags", torch.eye(8, 3)), ("quantities", torch.arange(24.0).view(8, 3))],
)
def test_each_rows_loss_is_that_of_the_row_alone_and_has_a_gradient(kind, targets):
    model, features, plain = torch.nn.Linear(4, 3), torch.randn(8, 4), Objective(kind)
    losses = plain.row_losses(model, (features, targets))
    alone = [plain.loss(model, (features[[row]], targets[[row]])) for row in range(8)]
    torch.testing.assert_close(losses, torch.stack(alone))
    assert losses.requires_grad


def test_the_default_loss_leaves_out_missing_targets():
    objective = Objective("quantities", None, skerry.Contract(skerry.Quantities(missing=-9999)))
    targets = torch.tensor([[1.0, -9999], [torch.nan, 3], [-9999, -9999]])
    model, batch = torch.nn.PReLU(), (torch.zeros(3, 2), targets)
    assert objective.loss(model, batch) == 5
    assert objective.row_losses(model, batch).tolist() == [1, 9, 0]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (stating('Classes(["ice", "ok"])'), '"ok" is another output of may'),
        (OWN_LOSS + "def metrics(model, data): return {}", r"skerry.Classes\(\)"),
    ],
)
def test_a_task_that_would_not_go_on_from_its_parents_classes_is_refused(tmp_path, monkeypatch, text, message):
    form, card = Form(outputs=("ok", "ice")), SimpleNamespace(classes=["ok", "ice"])
    manifest = structs.replace(manifest_with({}), form=form, scorecard=card)
    monkeypatch.setattr("skerry.tasks.lineage.parent.read_manifest", lambda _: manifest)
    save_file(torch.nn.Linear(4, 2).state_dict(), parent := tmp_path / "parent.safetensors")
    with pytest.raises(BadInput, match=message):
        initial_model(task_with(tmp_path, text), 0, parent)
    initial_model(task_with(tmp_path, text + stating('Classes(["ok", "ice"])')), 0, parent)


def test_so_is_one_that_could_forget_the_classes_of_a_plain_file(tmp_path):
    save_file(torch.nn.Linear(4, 2).state_dict(), parent := tmp_path / "parent.safetensors")
    text = DICTS + "def metrics(model, data): return {}"
    line = printed_line(lambda: initial_model(task_with(tmp_path, text), 0, parent))
    initial_model(task := task_with(tmp_path, text + line), 0, parent)
    assert task.kind == "classes"


WITH_METRICS = OWN_LOSS + "def metrics(model, data): return {}"


@pytest.mark.parametrize(
    ("text", "inherited", "kind"),
    [
        (OWN_LOSS, None, "other"),
        ("Y = (X[:, :2] > 0).float()", None, "flags"),
        (WITH_METRICS, Inheritance(has_classes=True), "classes"),
        (WITH_METRICS, Inheritance(has_quantities=True), "other"),
        (WITH_METRICS, Inheritance(), None),
    ],
)
def test_a_run_of_an_earlier_release_goes_on_without_a_contract_unless_it_might_forget_a_class(
    tmp_path, monkeypatch, text, inherited, kind
):
    (path := tmp_path / "task.py").write_text(HEAD)
    bundle = LoneSite(tmp_path, monkeypatch, path, steps=1).bundle
    layout = replace(bundle.plan.layout, form=Form(), inherited=inherited or UNSET)
    object.__setattr__(bundle, "plan", replace(bundle.plan, layout=layout, parent=inherited and "may"))
    monkeypatch.setattr("skerry.trainer.initial.load_task", lambda *_, **__: task_with(tmp_path, text))
    with nullcontext() if kind else pytest.raises(BadInput, match=r"skerry.Classes\(\)"):
        assert trained(task := site_task(bundle), steps=1)[0] and task.kind == kind


def test_a_margin_that_a_loss_subtracts_from_the_logits_is_no_target_to_scale_them_by(tmp_path):
    text = """
def build_model(): return nn.Sequential(nn.Linear(4, 2))
def loss(model, batch): return F.cross_entropy(model(batch[0]) - 30.0 * F.one_hot(batch[1], 2), batch[1])
"""
    task = task_with(tmp_path, text + stating("Classes()"))
    assert not is_scaled(initial_model(task, 0))


def test_a_site_takes_neither_a_missing_target_nor_a_weight_for_a_far_reading(tmp_path, monkeypatch):
    text = """
def site_data(site): return X, X[:, :2].masked_fill(X[:, 2:] > 0.8, -9999), 1 + 1e6 * (X[:, 0] > 1.5)
"""
    contract = stating("Quantities(missing=-9999)", "split=lambda batch: batch[:2]")
    (path := tmp_path / "task.py").write_text(HEAD + text + contract)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site = LoneSite(tmp_path, monkeypatch, path, steps=100)
    monkeypatch.setattr(jobs, "build_model", lambda *_: model)
    model, site.stop_at = build_model(site.bundle, site_task(site.bundle)), 20
    assert jobs.run_job("train", site.bundle) is None
    assert not is_scaled(model) and not site.statuses[-1].data_notes


def test_a_site_is_refused_if_its_shares_would_train_as_the_flags_that_plan_saw_elsewhere(tmp_path):
    task = task_with(tmp_path, "Y = (X[:, :2] > 0).float()")
    model, rows = task.build_model(), task.site_data(SITE)
    assert task.objective(model, rows).kind == "flags"
    rows.labels = rows.features[:, :2].sigmoid()
    assert "Quantities()" in printed_line(lambda: check_fit(task, model, rows, "north"))
