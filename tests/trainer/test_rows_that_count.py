"""Rows without a target hide no other, so they do not count towards `least_rows`."""

from dataclasses import dataclass
from types import SimpleNamespace

import pytest
import torch

from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.daemon.folder import StateFolder
from skerry.daemon.rounded_model import round_checkpoint
from skerry.data.batches import Rows
from skerry.data.sifting import Drawn, numbered
from skerry.errors import BadInput
from skerry.net.transport import Refusal
from skerry.ops.fetch import planned_weights
from skerry.passes.judge.judged_rows import JudgedRows
from skerry.passes.source.fit import fit_of
from skerry.tasks.contract import Contract, Quantities
from skerry.tasks.counting import hiding_rows
from skerry.tasks.fit import check_fit
from skerry.tasks.scoring import Prediction, score
from skerry.tensors.files import write_state
from skerry.trainer.trainee import FEW_ROWS
from skerry.validation.sums import Trial
from tests.contracts import stating
from tests.tasks.test_valid_pytorch import SITE, task_with
from tests.trainer.sites import still_fleet
from tests.trainer.test_judging import climate, judge, linear  # noqa: F401

CODED = """
def build_model(): return nn.Linear(4, 1)
Y = 5 * X[:, :1].clone()
Y[:-KNOWN] = -9999
CONTRACT = skerry.Contract(skerry.Quantities(missing=-9999))
def loss(model, batch):
    x, y = batch
    known = y != -9999
    return """
UNLABELLED = {
    "-100": "Y[:-KNOWN] = -100",
    "ignore_index": "Y[:-KNOWN] = -1\nloss = nn.CrossEntropyLoss(ignore_index=-1)",
    "picked outputs": CODED + "F.mse_loss(model(x)[known], y[known])",
    "picked rows": CODED + "F.mse_loss(model(x[known[:, 0]]), y[known[:, 0]])",
    "a factor": CODED + "((model(x) - y).square() * known).sum() / known.sum()",
    "where": CODED + "torch.where(known, model(x) - y, 0).abs().mean()",
}
ALL_COUNT = {
    "hinge": "def loss(model, batch): return F.multi_margin_loss(30 * model(batch[0]), batch[1])",
    "mined": "def loss(m, b): return F.cross_entropy(m(b[0]), b[1], reduction='none').topk(2).values.mean()",
    "clamped": "def loss(m, b): return (m(b[0])[:, 0].clamp(min=1).log() - b[1]).square().mean()",
    "clamped far away": "def loss(m, b): return (m(b[0])[:, 0].clamp(9e5, 1e6) - b[1]).abs().mean()",
    "censored": "Y[3:] = -50\ndef loss(m, b): return (b[1] + 1 - m(b[0])[:, 0]).relu().mean()",
    "entropy too": "Y[3:] = -1\ndef loss(m, b): return F.cross_entropy(o := m(b[0]), b[1], ignore_index=-1) + o.mean()",
}


def counted(folder, more):
    task = task_with(folder, more)
    model, data = task.build_model(), task.site_data(SITE)
    fit = fit_of(task.objective(model, data), model, [(data.features, data.labels)], 48)
    return SimpleNamespace(
        weight=hiding_rows(400, data, task.meaning, 48), scores=score(task, model, data, 48), fit=fit
    )


@pytest.mark.parametrize("how", UNLABELLED)
def test_rows_that_the_loss_leaves_out_do_not_count(tmp_path, how):
    found = counted(tmp_path, "KNOWN = 40\n" + UNLABELLED[how])
    assert found.weight == found.scores["rows"] == 40
    assert found.fit is None


@pytest.mark.parametrize("how", UNLABELLED)
def test_a_site_with_enough_that_count_keeps_its_weight(tmp_path, how):
    found = counted(tmp_path, "KNOWN = 48\n" + UNLABELLED[how])
    assert (found.weight, found.scores["rows"]) == (400, 48)


@pytest.mark.parametrize("known", [1, 40])
@pytest.mark.parametrize("line", ["", stating("Other()")])
def test_a_loss_of_another_kind_is_refused_until_the_code_that_it_masks_is_stated(tmp_path, known, line):
    text = f"KNOWN = {known}" + CODED.replace("CONTRACT", "# ") + "(model(x) - y)[known].relu().mean()"
    with pytest.raises(BadInput, match=r"predicts=skerry.Other\(missing=-9999\)"):
        check_fit(task := task_with(tmp_path, text + line), task.build_model(), task.site_data(SITE), "north")
    assert counted(tmp_path, text + stating("Other(missing=-9999)")).weight == known


@pytest.mark.parametrize("how", ALL_COUNT)
def test_a_row_with_a_target_counts_whatever_the_loss_makes_of_it(tmp_path, how):
    assert counted(tmp_path, ALL_COUNT[how] + stating("Other()")).weight == 400


@pytest.mark.parametrize(("known", "rows", "counts"), [(1, 400, [400, 0]), (40, 40, [400, 40]), (48, 400, [400, 48])])
def test_each_quantity_needs_rows_of_its_own(tmp_path, known, rows, counts):
    two = "\ndef build_model(): return nn.Linear(4, 2)\nY = torch.cat([5 * X[:, 1:2], Y], 1)"
    scores = counted(tmp_path, f"KNOWN = {known}\n" + UNLABELLED["picked outputs"] + two).scores
    assert (scores["rows"], scores["tally"][1][0]) == (rows, counts)


TWO_HEADS = """
class Net(nn.Linear):
    def forward(self, x): return super().forward(x).chunk(2, 1)
def build_model(): return Net(4, 4)
Y[KNOWN:] = -100
def site_data(site): return X, Y, torch.full_like(Y, -100)
CONTRACT = skerry.Contract(skerry.Other(), split=lambda batch: (batch[0], torch.stack(batch[1:], 1)))
def loss(model, batch): return sum(F.cross_entropy(*x, reduction="sum") for x in zip(model(batch[0]), batch[1:]))
"""


@pytest.mark.parametrize("known", [3, 400])
def test_a_row_counts_if_it_has_a_target_for_any_head(tmp_path, known):
    task = task_with(tmp_path, f"KNOWN = {known}" + TWO_HEADS)
    assert hiding_rows(400, task.site_data(SITE), task.meaning, 48) == known


@dataclass(frozen=True)
class Batch:
    features: torch.Tensor
    labels: torch.Tensor


def test_a_batch_that_is_a_dataclass_has_its_rows():
    rows = JudgedRows.of(numbered([Batch(torch.randn(64, 4), torch.ones(64))]))
    rows.leave_out([5])
    assert rows.counting(48) == len(rows.batches[0].labels) == 63


CODED_GAPS = Contract(Quantities(missing=-9999))


def masked_loss(model, batch):
    return torch.nn.functional.mse_loss(model(batch[0])[batch[1] != -9999], batch[1][batch[1] != -9999])


def masked_by_hand(model, batch):
    return ((model(batch[0]) - batch[1]).square() * (batch[1] != -9999)).mean()


@pytest.mark.parametrize("loss", [masked_loss, masked_by_hand])
@pytest.mark.parametrize(("every", "is_sent"), [(2, True), (40, False)])
def test_the_seal_gets_sums_only_of_enough_rows_with_a_target(judge, loss, every, is_sent):  # noqa: F811
    def thinned(rows):
        rows.labels[torch.arange(len(rows)) % every > 0] = -9999
        return rows

    sites, heldout = [thinned(climate(1)) for _ in range(4)], thinned(climate(1, 200))
    sent = judge(sites, linear([[8]]), linear([[10]]), loss=loss, contract=CODED_GAPS, site_heldout=lambda _: heldout)[
        0
    ]
    assert bool(sent.final) == bool(sent.heldout) == is_sent
    assert not is_sent or sent.heldout.rows == 100


def test_the_seal_gets_no_sums_of_a_quantity_that_one_row_has(judge):  # noqa: F811
    sites = [Rows(rows.features, rows.labels.repeat(1, 2)) for rows in map(climate, range(5))]
    (heldout := sites.pop()).labels[1:, 1] = -9999
    sent = judge(
        sites,
        linear([[8], [8]]),
        linear([[10], [10]]),
        loss=masked_loss,
        contract=CODED_GAPS,
        site_heldout=lambda _: heldout,
    )[0]
    first, second = zip(*sent.heldout.final.tally.sums, strict=True)
    assert all(first) and not any(second)


@pytest.mark.parametrize("has_guesses", [False, True])
def test_the_steps_of_a_batch_with_time_first_are_no_rows(has_guesses):
    labels = torch.arange(7) % 2
    rows = JudgedRows.of([Drawn(torch.arange(7), lambda _: (torch.zeros(64, 7, 4), labels))])
    rows.tried["average"] = Trial(1.0, [], [Prediction(labels[:, None], labels[:, None], 2)] * has_guesses)
    assert rows.counting(48) == 7


def test_a_refused_site_sends_no_snapshot(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    write_state(StateFolder(bundle.state_dir).initial, bundle.plan.layout, weights := planned_weights(bundle))
    label = {"steps": 9, "weight": 1600, "typical_weight": 1600, "behind": False}
    Checkpoints.of(bundle).write(Checkpoint(Label(**label), weights, {}))
    assert round_checkpoint(bundle, 8)
    Checkpoints.of(bundle).write(Checkpoint(Label(**label, refused=FEW_ROWS.format(48)), weights, {}))
    with pytest.raises(Refusal, match="least_rows"):
        round_checkpoint(bundle, 8)
