"""An absent fault is kept however its label is written: renumbered by the loss, or as a flag that is down."""

import copy
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn import functional

from skerry.formats.lineage import Taught
from skerry.learning.recipe import Recipe
from skerry.learning.retention import keeper
from skerry.learning.retention.census import Census, DownCensus
from tests.learning.test_retention import (
    ROWS,
    THIS_MONTH,
    child_of,
    dense,
    draw,
    parent_of,
    recalls,
    shares_train_as_without_it,
)

STEPS, CODES = 200, torch.tensor([0, 101, 205, 310, 999])


def trained(model, loss, batch, steps=STEPS):
    recipe = Recipe(model, None, loss=lambda model, batch: loss(model(batch[0]), batch[1]), pretrained=True)
    for step in range(steps):
        recipe.step(batch(), step / steps)
    return model


def month(written, shares=THIS_MONTH, kind="classes", rows=32):
    features, labels = draw(rows, shares, kind)
    return features, written(labels)


def with_gaps(labels, gap):
    return labels.masked_fill(torch.rand(labels.shape) < 0.1, gap)


NUMBERINGS = {  # how the labels are written, and how the loss reads them
    "from 1, with 0 for none": (lambda y: with_gaps(y + 1, 0), lambda y: (y - 1).masked_fill(y == 0, -100)),
    "backwards": (lambda y: 4 - y, lambda y: 4 - y),
    "codes": (lambda y: CODES[y], lambda y: torch.bucketize(y, CODES)),
}


@pytest.mark.parametrize("kind", NUMBERINGS)
def test_absent_faults_are_kept_although_the_loss_renumbers_the_labels(kind):
    (written, read), model = NUMBERINGS[kind], child_of(parent_of("classes"))
    trained(model, lambda outputs, labels: functional.cross_entropy(outputs, read(labels)), partial(month, written))
    before, after = recalls(parent_of("classes")), recalls(model)
    assert keeper.census_of(model).scarce.tolist() == [False, True, False, True, False]
    assert all(after[:4] > before[:4] - 5) and after[4] > 80, after


def test_so_they_are_if_it_also_smooths_them():
    loss, model = partial(functional.cross_entropy, label_smoothing=0.1), child_of(parent_of("classes"))
    trained(model, lambda outputs, labels: loss(outputs, labels - 1), partial(month, lambda labels: labels + 1))
    assert all(recalls(model)[[1, 3]] > recalls(parent_of("classes"))[[1, 3]] - 5), recalls(model)


def mixed(outputs, labels):
    return functional.cross_entropy(outputs, labels).lerp(
        functional.cross_entropy(outputs, labels.flip(0)), torch.rand(())
    )


@pytest.mark.parametrize("parent", ["sound", "for other classes", "untrained"])
@pytest.mark.parametrize(
    "loss",
    [functional.cross_entropy, partial(functional.cross_entropy, label_smoothing=0.2), mixed],
    ids=["plain", "smoothed", "mixed"],
)
def test_labels_that_are_the_outputs_numbers_are_never_renumbered(monkeypatch, parent, loss):
    torch.manual_seed(0)
    model, changes = dense(5) if parent == "untrained" else copy.deepcopy(parent_of("classes")), []
    if parent == "for other classes":
        for each in model[-1].parameters():
            each.data = each.data.roll(1, 0)
    monkeypatch.setattr(Census, "renumber", lambda _, is_renumbered: changes.append(is_renumbered))
    trained(child_of(model), loss, partial(month, partial(with_gaps, gap=-100)), 30)
    assert changes == [False] * 30


def month_in_raw_units(call):
    def loss(model, batch):
        return functional.cross_entropy(call(model, (batch[0] - 128) / 20), batch[1])

    recipe = Recipe(model := child_of(parent_of("classes")), None, loss=loss, pretrained=True)
    for step in range(STEPS):
        features, labels = draw(32, THIS_MONTH)
        recipe.step((128 + 20 * features, labels), step / STEPS)
    keeper.let_go(model)
    assert "forward" not in vars(model)
    assert all(recalls(model)[:4] > recalls(parent_of("classes"))[:4] - 5), recalls(model)


def test_absent_faults_are_kept_although_the_loss_prepares_the_inputs_and_calls_forward():
    month_in_raw_units(lambda model, features: model.forward(features))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model itself is never called")
def test_so_they_are_if_it_calls_only_the_models_parts():
    month_in_raw_units(lambda model, features: model[3:](model[:3](features)))


def first_is_ok(flags):
    return torch.cat([1 - flags[:, :1], flags[:, 1:]], 1)


def flag_loss(outputs, flags):
    return functional.binary_cross_entropy_with_logits(outputs, flags.clamp(min=0), weight=(flags >= 0).float())


def flipped(model):
    """Its first output for the opposite flag."""
    model = copy.deepcopy(model)
    for each in model[-1].parameters():
        each.data[0] *= -1
    return model


def recalls_with_an_ok_flag(batch):
    model = trained(child_of(flipped(parent_of("flags"))), flag_loss, batch)
    return recalls(parent_of("flags"), "flags"), recalls(flipped(model), "flags")


@pytest.mark.parametrize(
    "written",
    [first_is_ok, lambda flags: with_gaps(first_is_ok(flags), -1), lambda flags: 0.01 + 0.98 * first_is_ok(flags)],
    ids=["plain", "with gaps", "smoothed"],
)
def test_a_flag_that_is_never_down_is_kept_beside_one_that_is_never_up(written):
    before, after = recalls_with_an_ok_flag(partial(month, written, kind="flags"))
    assert all(after[:4] > before[:4] - 5) and after[4] > 80, after


def test_so_it_is_if_the_first_batch_passes_for_one_hot_labels():
    shares = iter([(0.0, 0, 0, 0)] + [THIS_MONTH] * STEPS)
    before, after = recalls_with_an_ok_flag(lambda: month(first_is_ok, next(shares), "flags"))
    assert all(after[:4] > before[:4] - 5), after


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record says how often the flag was down")
def test_a_flag_that_is_down_far_less_often_than_it_was_is_scarce():
    """It was down in 5% of the rows, and now is in 150 of 300,000."""
    (ups := Census(300_000, 1, Taught((1.0,), (300_000,)))).count(np.array([9995.0]), 10_000)
    (downs := DownCensus(ups)).count(np.array([5.0]), 10_000)
    downs.count_missing(np.zeros(1))
    assert downs.scarce.all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flags are read as the batch has them")
def test_an_absent_fault_is_kept_although_the_loss_turns_its_flag_over():
    model, batch = child_of(parent_of("flags")), partial(month, first_is_ok, kind="flags")
    trained(model, lambda outputs, flags: flag_loss(outputs, first_is_ok(flags)), batch)
    assert recalls(model, "flags")[1] > recalls(parent_of("flags"), "flags")[1] - 5, recalls(model, "flags")


def test_a_flag_that_is_down_at_a_peer_is_not_scarce():
    ours, theirs = Census(ROWS, 2), Census(ROWS, 2)
    ours.count(np.array([1000.0, 1000, 0]), 1000)
    theirs.count(np.array([1000.0, 950, 0]), 1000)
    (downs := DownCensus(ours)).count(np.array([0.0, 0, 1000]), 1000)
    downs.count_missing(np.zeros(3))
    assert downs.scarce.tolist() == [True, True, False]
    ours.merge(theirs.encode(1000, np.random.default_rng(0)), 0.5)
    assert downs.scarce.tolist() == [True, False, False]


@pytest.mark.parametrize("rows", [2, 5])
def test_quantities_near_1_are_not_taken_for_flags_that_are_never_down(rows):
    assert shares_train_as_without_it(torch.nn.Sigmoid(), torch.tensor([4.0]), rows)
