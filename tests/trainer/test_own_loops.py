"""Loops that are less plain than `own_loop`, on real sites."""

import itertools
import json
from pathlib import Path
from unittest.mock import patch

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Dataset, TensorDataset

import skerry
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.own_loop import _Draws
from tests.trainer import task
from tests.trainer.loops import Subclass, Wrapper, plain, with_closure
from tests.trainer.sites import running_fleet, wait_until

STEPS = 602  # which leaves a sum of losses open at the cutoff


def parts():
    model = task.build_model()
    return model, torch.optim.Adam(model.parameters(), 0.01), DataLoader(TensorDataset(*task.rows(0, 400)), 16, True)


def sums_losses(path, steps_first):
    model, optimizer, loader = parts()
    losses = []

    def step_if_due():
        if len(losses) == 4:
            sum(losses).backward()
            optimizer.step()
            optimizer.zero_grad()
            losses.clear()

    with skerry.join(path, torch.compile(model, backend="eager"), optimizer, loss="task") as run:
        for features, labels in run.batches(loader):
            if steps_first:  # so that a forward pass is open whenever the loop asks for a batch
                step_if_due()
            losses.append(cross_entropy(model(features), labels))
            if not steps_first:
                step_if_due()
        run.final_model()


def meets_bad_batches(path):
    """With a second optimizer and an average of the weights in `extra`, and a third optimizer that is not."""
    model, _, loader = parts()
    first, second, third = (
        torch.optim.Adam(p, 0.01) for p in ([model[0].weight], [model[0].bias], model[3].parameters())
    )
    average = torch.optim.swa_utils.AveragedModel(model)
    with skerry.join(path, model, first, rows=400, extra={"second": second, "average": average}) as run:
        for number, (features, labels) in enumerate(run.batches(loader), 1):
            model.zero_grad()
            cross_entropy(model(features / (number % 100 != 0)), labels).backward()
            for optimizer in (first, second, third):
                optimizer.step()
            average.update_parameters(model)
        assert all(each.isfinite().all() for each in average.parameters())
        run.final_model()


class OneUnreadable(Dataset):
    rows = TensorDataset(*task.rows(0, 400))

    def __len__(self):
        return 400

    def __getitem__(self, index):
        return float(task.SECRET) if index == 200 else self.rows[index]


def reads_a_bad_row(path):
    model, optimizer, _ = parts()
    drawn, draw = [], _Draws.__iter__

    def noted(sampler):
        for rows in draw(sampler):
            drawn.append(rows)
            yield rows

    with patch.object(_Draws, "__iter__", noted), skerry.join(path, model, optimizer, rows=400) as run:
        for features, labels in run.batches(DataLoader(OneUnreadable(), 16)):
            optimizer.zero_grad()
            cross_entropy(model(features), labels).backward()
            optimizer.step()
        run.final_model()
    Path(path, "drawn.json").write_text(json.dumps(drawn))


def validates_by_steps(path):
    model, optimizer, loader = parts()
    seen = []
    with skerry.join(path, model, optimizer, rows=400) as run:
        for features, labels in run.batches(loader):
            optimizer.zero_grad()
            cross_entropy(model(features), labels).backward()
            optimizer.step()
            seen.append(run.steps)
        assert seen == list(range(len(seen))) and len(seen) == run.steps
        run.final_model()


def hands_in_its_loss_and_leaves_early(path):
    model, optimizer, loader = parts()
    calls, is_over = itertools.count(), False

    def loss(model, batch):
        if is_over and torch.is_grad_enabled() and next(calls) in (0, 1):
            float(task.SECRET)
        return cross_entropy(model(batch[0]), batch[1])

    with skerry.join(path, model, optimizer, rows=400, loss=loss) as run:
        for features, labels in itertools.islice(run.batches(loader), STEPS - 50):
            optimizer.zero_grad()
            cross_entropy(model(features), labels).backward()
            optimizer.step()
        is_over = True
        run.final_model()
    assert next(calls) > 8


LOOPS = {
    "validates": (validates_by_steps,),
    "loss": (hands_in_its_loss_and_leaves_early,),
    "sums": (sums_losses, False),
    "steps first": (sums_losses, True),
    "bad batches": (meets_bad_batches,),
    "bad row": (reads_a_bad_row,),
}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    sites = dict(zip(LOOPS, running_fleet(tmp_path_factory.mktemp("run"), 6, training_s=25, steps=STEPS), strict=True))
    try:
        for name, site in sites.items():
            site.fork(*LOOPS[name])
        assert [site.wait() for site in sites.values()] == [0] * 6
        for site in sites.values():
            wait_until(lambda site=site: site.status.score, "its score")
        yield sites
    finally:
        for site in sites.values():
            site.clean_up()


on_the_fleet = pytest.mark.xdist_group("own loops")


@on_the_fleet
@pytest.mark.parametrize("name", ["sums", "steps first"])
def test_a_loop_that_sums_losses_gossips_and_trains(fleet, name):
    status = fleet[name].status
    assert status.trainer.exchanges > 0 and not status.trainer.problem
    assert status.score["accuracy"] > 70


@on_the_fleet
def test_errors_in_passes_are_counted_and_quote_no_row(fleet):
    assert fleet["loss"].status.trainer.problem.startswith("1 batch(es) failed in aligning, such as: ValueError")
    assert task.SECRET not in fleet["loss"].output("events.jsonl") + fleet["loss"].output("status.json")


@on_the_fleet
def test_the_first_bad_batch_rolls_everything_back_and_later_ones_are_skipped(fleet):
    trainer = fleet["bad batches"].status.trainer
    assert trainer.rollbacks == 1
    assert 0 < trainer.skipped_batches <= STEPS // 100


@on_the_fleet
def test_a_batch_that_cannot_be_read_is_counted_and_is_no_step(fleet):
    site = fleet["bad row"]
    trainer = site.status.trainer
    drawn = json.loads((site.bundle.path / "drawn.json").read_text())
    bad = [number for number, rows in enumerate(drawn, 1) if 200 in rows]
    assert trainer.skipped_batches == len(bad) > 0 and trainer.steps == len(drawn) - len(bad)
    assert f"batch {bad[0]}: ValueError" in trainer.skip_cause
    assert task.SECRET not in json.dumps(site.events("skipped")) + site.output("status.json")


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.AdamW, Wrapper, Subclass])
@pytest.mark.parametrize("body", [plain, with_closure])
def test_steps_within_one_update_are_one_step_on_the_mean_gradient(kind, body):
    features, targets = task.rows(0, 96)[0].split(12, dim=1)

    def weights(batches_an_update):
        torch.manual_seed(0)
        model = nn.Linear(12, 4)
        optimizer, watch = kind(model.parameters(), 0.1), OptimizerWatch(model)
        with watch.watching():
            for number, rows in enumerate(torch.arange(96).chunk(2 * batches_an_update)):
                watch.begin_batch(number // batches_an_update, (number + 1) % batches_an_update == 0)
                (plain if kind is Subclass else body)(model, optimizer, (features[rows], targets[rows]), number)
                assert model.weight.grad is not None
        return model.weight

    torch.testing.assert_close(weights(3), weights(1))
