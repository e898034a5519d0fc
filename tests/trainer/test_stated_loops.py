"""A loop's rows are its loader's dataset, and its loss is the task's or the one that it states."""

import re
import shutil

import pytest
import torch
from torch.nn.functional import cross_entropy, l1_loss, mse_loss
from torch.utils.data import (
    DataLoader,
    IterableDataset,
    Subset,
    SubsetRandomSampler,
    TensorDataset,
    WeightedRandomSampler,
)

import skerry
from skerry.errors import BadInput
from skerry.tasks.loading import load_task
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.pace import Pace
from tests.contracts import stating
from tests.trainer.lone_site import LoneSite

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(4, 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Dropout(0.2), nn.Linear(32, 3))

def site_data(site):
    x = torch.randn(2000, 4, generator=torch.Generator().manual_seed(0))
    return {rows}
"""
CLASSES = "x, x[:, :3].argmax(1)"
RAW_QUANTITIES = "690 + 9 * x, torch.tensor([1500, 50, 0.1]) * (4 + x[:, :3] + 0.3 * x[:, 3:] ** 3)"
EVEN_QUANTITIES = RAW_QUANTITIES.replace("50, 0.1", "1200, 900")


@pytest.fixture
def lone(tmp_path, monkeypatch):
    def make(rows=CLASSES, more="", **training):
        (tmp_path / "task.py").write_text(TASK.format(rows=rows) + more)
        site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=1000, **training)
        site.task = load_task(tmp_path / "task.py")
        site.rows = site.task._module.site_data(None)
        return site

    monkeypatch.setattr(Pace, "due_s", lambda *_: 0.0)
    return make


def plain(run, model, batch):
    cross_entropy(model(batch[0]), batch[1]).backward()


def train(site, loader=None, backward=plain, steps=50, **options):
    """Returns the run, and the batches that the loop got."""
    torch.manual_seed(0)
    site.stop_at, model, batches = steps, site.task.build_model(), []
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, **options) as run:
        for batch in run.batches(DataLoader(TensorDataset(*site.rows), 32) if loader is None else loader):
            batches.append(batch)
            optimizer.zero_grad()
            backward(run, model, batch)
            optimizer.step()
    return run, batches


def marks(batches):
    return {value for batch in batches for value in batch[0][:, 0].tolist()}


@pytest.mark.parametrize(("rows", "size"), [(2000, 32), (2000, 500), (2000, 2000), (100, 33)])
def test_a_loader_in_order_is_shuffled_and_trains_on_all_rows_but_those_withheld(lone, rows, size):
    site = lone()
    features, labels = (each[:rows] for each in site.rows)
    run, batches = train(site, DataLoader(TensorDataset(features, labels), size), steps=2 * rows // size)
    gradients = run._source.gradients()
    untrained = set(features[gradients.cut.untrained, 0].tolist())
    assert marks(batches) == marks([[features]]) - untrained and marks(gradients.judging) <= untrained
    assert 0 < len(untrained) < 0.2 * rows and site.last().label.weight == rows
    assert {len(batch[0]) for batch in batches} == {size}
    assert not marks([[batches[0][0][:30]]]) <= marks([[features[:60]]])


def test_a_new_loader_of_the_same_dataset_is_not_read_and_checked_again(lone):
    data = TensorDataset(*(site := lone()).rows)
    loop = train(site, DataLoader(data, 32), steps=2)[0]._source.loop
    gradients = loop.gradients
    assert len(next(iter(loop.take(DataLoader(data, 8, shuffle=True))))[0]) == 8 and loop.gradients is gradients


def test_without_passes_all_rows_train(lone):
    assert len(marks(train(site := lone(align=False), steps=63)[1])) == len(marks([site.rows]))


@pytest.mark.parametrize("indexes", [list, torch.tensor])
def test_rows_that_a_subset_sampler_leaves_out_neither_train_nor_judge_nor_weigh(lone, indexes):
    site = lone()
    run, batches = train(
        site, DataLoader(TensorDataset(*site.rows), 32, sampler=SubsetRandomSampler(indexes(range(900))))
    )
    gradients = run._source.gradients()
    assert marks([*batches, *gradients.judging, next(gradients.batches)]) <= marks([[site.rows[0][:900]]])
    assert site.last().label.weight == 900


def test_the_passes_use_the_loaders_collate_fn_and_the_stated_loss(lone):
    def time_first(rows):
        return {"x": torch.stack([row[0] for row in rows], 1), "y": torch.stack([row[1] for row in rows])}

    def loss(model, batch):
        return cross_entropy(model(batch["x"].T), batch["y"], label_smoothing=0.3)

    site = lone(more=stating("Classes()", "split=lambda b: (b['x'].T, b['y']) if isinstance(b, dict) else b"))
    loader = DataLoader(list(zip(*site.rows, strict=True)), 32, collate_fn=time_first)
    run, _ = train(site, loader, lambda run, _, batch: run.loss(batch).backward(), loss=loss)
    gradients, model = run._source.gradients(), run._trainee.model.eval()
    assert gradients.backward(batch := next(gradients.batches)) == pytest.approx(loss(model, batch).item())
    assert batch["x"].shape == (4, 32) and site.last().label.weight == 2000 and site.statuses[-1].loss


@pytest.mark.parametrize(
    ("form", "line"),
    [(lambda x, y: {"x": x, "y": y}, "split=lambda batch"), (lambda x, y: (x.view(2, 2), y), "rows of the form that")],
)
def test_rows_that_the_task_cannot_take_are_refused(lone, form, line):
    site = lone()
    with pytest.raises(BadInput, match=line):
        train(site, DataLoader([form(*row) for row in zip(*site.rows, strict=True)], 32), loss="task")


def test_a_stated_loss_may_cast_numpys_float64_itself(lone, monkeypatch):
    def loss(model, batch):
        return cross_entropy(model(batch[0].float()), batch[1])

    site = lone("x.double(), x[:, :3].argmax(1)")
    monkeypatch.setattr(site.task, "build_model", site.task._module.build_model)
    gradients = train(site, backward=by(loss), loss=loss, steps=3)[0]._source.gradients()
    assert gradients.backward(next(gradients.batches)) > 0 and not site.statuses[-1].problem


def test_a_prepared_loader_still_moves_its_batches(lone):
    from accelerate.data_loader import prepare_data_loader

    site = lone()
    loader = prepare_data_loader(
        DataLoader(TensorDataset(*site.rows), 32), torch.device("meta"), 1, 0, put_on_device=True
    )
    run, _ = train(site, steps=1)
    assert next(iter(run._source.loop.take(loader)))[0].is_meta


class Stream(IterableDataset):
    def __iter__(self):
        return iter(())


DATA = TensorDataset(torch.randn(64, 4), torch.arange(64) % 3)


@pytest.mark.parametrize(
    ("loader", "line"),
    [
        ([DATA[:]], "DataLoader(dataset, batch_size, shuffle=True)"),
        (lambda start: [DATA[:]], "DataLoader(dataset, batch_size, shuffle=True)"),
        ((batch for batch in [DATA[:]]), "DataLoader(dataset, batch_size, shuffle=True)"),
        (DataLoader(Stream(), 8), "DataLoader(list(dataset), batch_size)"),
        (DataLoader(DATA, None), "DataLoader(dataset, batch_size, shuffle=True)"),
        (DataLoader(DATA, batch_sampler=[range(64)]), "DataLoader(dataset, batch_size, shuffle=True)"),
        (DataLoader(DATA, 8, sampler=range(6)), "Subset(dataset, indexes)"),
        (DataLoader(DATA, 8, sampler=WeightedRandomSampler([1] * 64, 64)), "weigh them in the loss"),
    ],
    ids=["list", "function", "generator", "stream", "no batches", "batch sampler", "sampler", "weighted"],
)
def test_any_other_loader_is_refused_before_training_with_its_upgrade(lone, loader, line):
    with pytest.raises(BadInput) as refusal:
        train(site := lone(), loader)
    assert line in str(refusal.value) == site.statuses[-1].problem and site.last() is None


class Noised(TensorDataset):
    def __getitem__(self, index):
        features, label = super().__getitem__(index)
        return features + 0.01 * torch.randn_like(features), label


def with_three(part, gap):
    rows = [torch.randn(300, 4), torch.arange(300) % 3]
    rows[part][3:] = gap
    return TensorDataset(*rows)


@pytest.mark.parametrize(
    ("data", "has_enough"),
    [
        (Subset(DATA, range(3)), False),
        (Noised(*DATA[:3]), False),
        (Subset(DATA, range(47)), False),
        (Subset(DATA, range(48)), True),
        (with_three(0, torch.nan), False),
        (with_three(1, -100), False),
    ],
    ids=["three", "noised", "one short", "just enough", "three usable", "three labelled"],
)
def test_a_loop_with_too_few_rows_takes_no_step(lone, monkeypatch, data, has_enough):
    def stop(*_):
        raise Stopped

    monkeypatch.setattr("skerry.trainer.run.Run._align", stop)
    _, batches = train(site := lone(), DataLoader(data, 8))
    assert bool(batches) == has_enough == ("least_rows" not in (site.statuses[-1].problem or ""))


def test_a_site_that_has_trained_on_too_few_rows_contributes_only_once_it_has_trained_on_more(lone):
    site = lone()
    for steps, is_refused in (1, True), (2, False):
        train(site, steps=steps)
        assert ("least_rows" in (site.last().label.refused or "")) == is_refused


def test_stated_rows_must_be_the_datasets(lone):
    with pytest.raises(BadInput, match=r"rows=300, but the loader's dataset has 2000 rows. Delete rows="):
        train(site := lone(), rows=300)
    train(site, rows=2000)


def scaled(run, model, batch):
    (65536 * cross_entropy(model(batch[0]), batch[1], reduction="sum")).backward()


def in_bfloat16(run, model, batch):
    with torch.autocast("cpu", torch.bfloat16):
        loss = cross_entropy(model(batch[0]), batch[1])
    loss.backward()


def validating(run, model, batch):
    plain(run, model.train(), batch)
    model.eval()(batch[0])


def by_the_run(run, _, batch):
    run.loss(batch).backward()


def by(loss):
    return lambda _, model, batch: loss(model, batch).backward()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("rows", "backward"),
    [
        *((CLASSES, each) for each in (plain, scaled, in_bfloat16, validating, by_the_run)),
        (RAW_QUANTITIES, by_the_run),
        (EVEN_QUANTITIES, by(lambda model, batch: mse_loss(model(batch[0]), batch[1]))),
        (EVEN_QUANTITIES, by(lambda model, batch: (model(batch[0]) - batch[1]).square().mean())),
    ],
)
def test_a_loop_that_descends_the_tasks_loss_passes_a_check_that_changes_no_weight(lone, rows, backward):
    train(site := lone(rows), backward=backward, steps=120)
    assert not site.statuses[-1].problem
    checked = site.last().weights
    site.wipe()
    train(site, backward=backward, steps=120, loss="task")
    torch.testing.assert_close(checked, site.last().weights, rtol=0, atol=0)


@pytest.mark.parametrize("align", [True, False])
def test_a_squared_error_by_hand_that_would_lose_the_small_targets_is_refused(lone, align):
    with pytest.raises(BadInput, match=r"another loss than the task's.*run.loss\(batch\)"):
        train(lone(RAW_QUANTITIES, align=align), backward=by(lambda model, batch: mse_loss(model(batch[0]), batch[1])))


def noised(loss, spreads=1.0):
    return lambda model, batch: loss(model(batch[0] + torch.randn_like(batch[0])) / spreads, batch[1] / spreads)


@pytest.mark.parametrize("align", [True, False])
def test_a_loop_that_differs_on_purpose_may_not_lose_the_small_targets(lone, align):
    site = lone(RAW_QUANTITIES, "import skerry\nCONTRACT = skerry.Contract(skerry.Quantities())", align=align)
    with pytest.raises(BadInput, match="all but ignores some") as refusal:
        train(site, backward=by(noised(mse_loss)), loss="task")
    loss = noised(mse_loss, eval(re.search(r"torch.tensor\(.*?\)", str(refusal.value))[0]))
    site.wipe()
    train(site, backward=by(loss), loss=loss)


def test_a_loop_that_differs_on_purpose_must_keep_the_size_of_the_tasks_loss(lone):
    train(site := lone(EVEN_QUANTITIES), backward=by(noised(mse_loss)), loss="task")
    assert not site.statuses[-1].problem
    site.wipe()
    with pytest.raises(BadInput, match="of another size"):
        train(site, backward=by(noised(l1_loss)), loss="task")


WRAPPED = """
import skerry
plain = build_model
def build_model():
    return skerry.Standardized(plain(), [(660, 720)] * 4, [(0, 12000), (0, 400), (0, 0.8)])
"""


@pytest.mark.parametrize("states_loss", [False, True])
def test_a_loop_trains_a_model_with_stated_ranges(lone, states_loss):
    def loss(model, batch):
        return mse_loss(model(batch[0]) / (spreads := torch.tensor([1500, 50, 0.1])), batch[1] / spreads)

    site, options = lone(RAW_QUANTITIES, WRAPPED), {"loss": loss} if states_loss else {}
    run, _ = train(site, backward=lambda run, _, batch: run.loss(batch).backward(), **options)
    assert run.steps >= 49 and not site.statuses[-1].problem


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the wrapper's scales belong to no trained layer")
def test_a_wrapped_loop_that_differs_on_purpose_may_not_lose_the_small_targets(lone):
    with pytest.raises(BadInput, match="all but ignores some"):
        train(lone(RAW_QUANTITIES, WRAPPED), backward=by(noised(mse_loss)), loss="task")


@pytest.mark.xfail(strict=True, raises=BadInput, reason="a large factor looks like another unit")
@pytest.mark.parametrize(("unit", "factor"), [(0.01, 65536), (200, 1 / 32)], ids=["a scaler", "accumulation"])
def test_a_factor_on_the_tasks_own_loss_is_not_taken_for_another_unit(lone, unit, factor):
    site = lone(f"x, {unit} * (4 + x[:, :3])")
    train(site, backward=lambda run, _, batch: (factor * run.loss(batch)).backward())
    assert not site.statuses[-1].problem


def test_a_loop_must_train_the_model_with_its_clamp(lone, monkeypatch):
    site = lone(more="import skerry\nplain = build_model\ndef build_model(): return skerry.clamped(plain(), [(-4, 4)])")
    with pytest.raises(BadInput, match="would miss the clamp"):
        train(site, backward=lambda run, model, batch: plain(run, model.forward, batch))
    monkeypatch.setattr(site.task, "build_model", site.task._module.plain)
    with pytest.raises(BadInput, match="Build it with the task's build_model"):
        train(site)


def pinball(model, batch):
    errors = batch[1] - model(batch[0])
    return torch.maximum(0.9 * errors, -0.1 * errors).mean()


OTHER_LOSSES = {
    "class weights": (CLASSES, lambda m, b: cross_entropy(m(b[0]), b[1], torch.tensor([1.0, 1, 3]))),
    "smoothed labels": (CLASSES, lambda m, b: cross_entropy(m(b[0]), b[1], label_smoothing=0.1)),
    "scaled inputs": (CLASSES, lambda m, b: cross_entropy(m(b[0] * torch.arange(4)), b[1])),
    "renumbered labels": (CLASSES, lambda m, b: cross_entropy(m(b[0]), 2 - b[1])),
    "absolute errors": (RAW_QUANTITIES, lambda m, b: l1_loss(m(b[0]), b[1])),
    "a quantile": ("x, x[:, :3] + 0.3 * x[:, 3:]", pinball),
}


@pytest.mark.parametrize("name", OTHER_LOSSES)
def test_another_loss_is_refused_and_the_passes_use_it_once_it_is_stated(lone, tmp_path, name):
    rows, loss = OTHER_LOSSES[name]
    with pytest.raises(BadInput, match=r"another loss than the task's.* loss=a_function"):
        train(site := lone(rows), backward=by(loss))
    if name in ("scaled inputs", "renumbered labels", "a quantile"):  # which the task's scores would misjudge
        with pytest.raises(BadInput, match=r"as loss\(model, batch\).*Contract\(predicts=skerry.Other\(\)\)"):
            train(site, backward=by(loss), loss=loss)
        assert site.last() is None
        shutil.rmtree(tmp_path / "sites")
        more = f"from {__name__} import OTHER_LOSSES\nloss = OTHER_LOSSES[{name!r}][1]\n" + stating("Other()")
        site = lone(rows, more)
    if name == "absolute errors":  # which would lose the small targets
        with pytest.raises(BadInput, match="unlike units") as refusal:
            train(site, backward=by(loss), loss=loss)
        spreads = eval(str(refusal.value).rpartition(" by ")[2].rstrip("."))
        loss = lambda model, batch: l1_loss(model(batch[0]) / spreads, batch[1] / spreads)  # noqa: E731
    assert site.last() is None
    run, _ = train(site, backward=by(loss), loss=loss)
    assert run._source.gradients().objective.own_loss is loss and not site.statuses[-1].problem


def test_a_stated_loss_that_scales_its_inputs_unlike_a_stated_contract_is_refused(lone):
    loss = OTHER_LOSSES["scaled inputs"][1]
    with pytest.raises(BadInput, match="the loss changes the inputs"):
        train(lone(more=stating("Classes()")), backward=by(loss), loss=loss)


def test_one_that_only_noises_them_gets_a_warning(lone):
    def loss(model, batch):
        return cross_entropy(model(batch[0] + 0.3 * torch.randn_like(batch[0])), batch[1])

    with pytest.warns(UserWarning, match="the contract's split"):
        train(site := lone(more=stating("Classes()")), backward=by(loss), loss=loss)
    assert "the contract's split" in site.statuses[-1].problem


def test_a_stated_loss_that_calls_another_model_than_the_given_one_is_told_so(lone):
    other = (site := lone()).task.build_model()
    with pytest.raises(BadInput, match="does not use the model that it is given"):
        train(site, loss=lambda _, batch: cross_entropy(other(batch[0]), batch[1]))


def test_a_stated_loss_that_masks_a_code_is_refused_until_the_contract_says_so(lone):
    def loss(model, batch):
        return mse_loss(model(batch[0])[batch[1] != -9], batch[1][batch[1] != -9])

    site = lone("x, torch.where(torch.arange(2000)[:, None] % 2 > 0, x[:, :3], -9)", target_range="any")
    with pytest.raises(BadInput, match=r"predicts=skerry.Quantities\(missing=-9\)"):
        train(site, backward=by(loss), loss=loss)


def test_a_loop_may_say_that_the_passes_are_to_use_the_tasks_loss(lone):
    run, _ = train(lone(), backward=by(OTHER_LOSSES["class weights"][1]), loss="task")
    assert run._source.gradients().objective.own_loss is None


def test_a_loss_that_changes_late_is_named_and_stops_nothing(lone):
    def backward(run, model, batch):
        cross_entropy(model(batch[0]), batch[1], torch.tensor([1.0, 1, 1 if run.steps < 70 else 9])).backward()

    with pytest.warns(UserWarning, match="another loss"):
        train(site := lone(), backward=backward, steps=150)
    assert site.last().label.steps == 150 and "another loss" in site.statuses[-1].problem


def test_a_loss_that_cannot_be_checked_is_named(lone):
    def by_hand(run, model, batch):
        for weight, slope in zip(
            model.parameters(), torch.autograd.grad(run.loss(batch), model.parameters()), strict=True
        ):
            weight.grad = slope

    with pytest.warns(UserWarning, match="could not check"):
        train(site := lone(), backward=by_hand)
    assert "could not check" in site.statuses[-1].problem


def test_a_check_that_runs_out_of_memory_is_named_and_stops_nothing(lone, monkeypatch):
    def full(*_):
        raise torch.OutOfMemoryError

    monkeypatch.setattr("skerry.trainer.own_loop.OwnLoop.loss", full)
    with pytest.warns(UserWarning, match="could not check"):
        train(site := lone())
    assert site.last().label.steps == 50


def test_a_stated_loss_does_not_silently_undo_any_class_anywhere(lone):
    with pytest.raises(BadInput, match='Give loss="task"'):
        train(lone(more="ANY_CLASS_ANYWHERE = True"), loss=OTHER_LOSSES["class weights"][1])
