"""An absent fault is kept however its label is written, since the contract says what the loss makes of it."""

import copy
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn import functional

from skerry.formats.lineage import Taught
from skerry.learning.recipe import Recipe
from skerry.learning.retention import keeper
from skerry.learning.retention.census import Census
from skerry.tasks.contract import Contract
from skerry.tasks.objective import Objective
from tests.learning.test_retention import (
    ROWS,
    THIS_MONTH,
    child_of,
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


def split_by(kind="classes", inputs=torch.clone, labels=torch.clone):
    return Objective(kind, None, Contract(split=lambda batch: (inputs(batch[0]), labels(batch[1]))))


NUMBERINGS = {  # how the labels are written, and how the loss reads them
    "from 1, with 0 for none": (lambda y: with_gaps(y + 1, 0), lambda y: (y - 1).masked_fill(y == 0, -100)),
    "backwards": (lambda y: 4 - y, lambda y: 4 - y),
    "codes": (lambda y: CODES[y], lambda y: torch.bucketize(y, CODES)),
}


@pytest.mark.parametrize("kind", NUMBERINGS)
def test_absent_faults_are_kept_although_the_loss_renumbers_the_labels(kind):
    written, read = NUMBERINGS[kind]
    model = child_of(parent_of("classes"), split_by(labels=read))
    trained(model, lambda outputs, labels: functional.cross_entropy(outputs, read(labels)), partial(month, written))
    before, after = recalls(parent_of("classes")), recalls(model)
    assert keeper.census_of(model).scarce.tolist() == [False, True, False, True, False]
    assert all(after[:4] > before[:4] - 5) and after[4] > 80, after


def test_so_they_are_if_it_also_smooths_them():
    loss, model = (
        partial(functional.cross_entropy, label_smoothing=0.1),
        child_of(parent_of("classes"), split_by(labels=lambda labels: labels - 1)),
    )
    trained(model, lambda outputs, labels: loss(outputs, labels - 1), partial(month, lambda labels: labels + 1))
    assert all(recalls(model)[[1, 3]] > recalls(parent_of("classes"))[[1, 3]] - 5), recalls(model)


def test_a_loss_that_shifts_its_labels_makes_no_common_class_scarce():
    """As in a language model. Each code is followed by its double, so the odd ones follow none."""

    def loss(model, batch):
        return functional.cross_entropy(model(batch[0])[:, 0], batch[1][:, 1])

    parent = torch.nn.Embedding.from_pretrained(
        9 * functional.one_hot(2 * torch.arange(6) % 6, 6).float(), freeze=False
    )
    recipe = Recipe(model := child_of(parent), None, loss=loss, pretrained=True)
    for step in range(30):
        codes = torch.randint(6, (32, 1)) * torch.tensor([1, 2]) % 6
        recipe.step((codes, codes.clone()), step / 30)
    assert not keeper.census_of(model).scarce.any()


def month_in_raw_units(call):
    def loss(model, batch):
        return functional.cross_entropy(call(model, (batch[0] - 128) / 20), batch[1])

    model = child_of(parent_of("classes"), split_by(inputs=lambda features: (features - 128) / 20))
    recipe = Recipe(model, None, loss=loss, pretrained=True)
    for step in range(STEPS):
        features, labels = draw(32, THIS_MONTH)
        recipe.step((128 + 20 * features, labels), step / STEPS)
    assert "forward" not in vars(model)
    assert all(recalls(model)[:4] > recalls(parent_of("classes"))[:4] - 5), recalls(model)


def test_absent_faults_are_kept_although_the_loss_prepares_the_inputs_and_calls_forward():
    month_in_raw_units(lambda model, features: model.forward(features))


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
    model = trained(child_of(flipped(parent_of("flags")), "flags"), flag_loss, batch)
    return recalls(parent_of("flags"), "flags"), recalls(flipped(model), "flags")


@pytest.mark.parametrize(
    "written",
    [first_is_ok, lambda flags: with_gaps(first_is_ok(flags), -1), lambda flags: 0.01 + 0.98 * first_is_ok(flags)],
    ids=["plain", "with gaps", "smoothed"],
)
def test_a_flag_that_is_never_down_is_kept_beside_one_that_is_never_up(written):
    before, after = recalls_with_an_ok_flag(partial(month, written, kind="flags"))
    assert all(after[:4] > before[:4] - 5) and after[4] > 80, after


def test_so_it_is_if_the_first_batch_has_only_that_flag_up():
    shares = iter([(0.0, 0, 0, 0)] + [THIS_MONTH] * STEPS)
    before, after = recalls_with_an_ok_flag(lambda: month(first_is_ok, next(shares), "flags"))
    assert all(after[:4] > before[:4] - 5), after


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record says how often the flag was down")
def test_a_flag_that_is_down_far_less_often_than_it_was_is_scarce():
    """It was down in 5% of the rows, and now is in 150 of 300,000."""
    census = Census(300_000, 1, Taught((1.0,), (300_000,)))
    census.count(np.array([9995.0]), 10_000, np.array([5.0]))
    assert census.downs.scarce.all()


def test_flags_whose_labels_are_mostly_missing_are_not_scarce_up_or_down():
    model = child_of(parent_of("flags"), "flags")
    vars(model)["_skerry_keeper"].census = census = Census(4000, 4, Taught((0.08,) * 4, (1280,) * 4))

    def mostly_missing(flags):
        return flags.masked_fill(torch.rand(flags.shape) < 0.6, -1)

    trained(model, flag_loss, partial(month, mostly_missing, (0.2,) * 4, "flags"), 30)
    assert not census.scarce.any() and not census.downs.scarce.any()


def test_an_absent_fault_is_kept_although_the_loss_turns_its_flag_over():
    model, batch = (
        child_of(parent_of("flags"), split_by("flags", labels=first_is_ok)),
        partial(month, first_is_ok, kind="flags"),
    )
    trained(model, lambda outputs, flags: flag_loss(outputs, first_is_ok(flags)), batch)
    assert recalls(model, "flags")[1] > recalls(parent_of("flags"), "flags")[1] - 5, recalls(model, "flags")


def test_a_flag_that_is_down_at_a_peer_is_not_scarce():
    ours, theirs = Census(ROWS, 2), Census(ROWS, 2)
    ours.count(np.array([1000.0, 1000, 0]), 1000, np.array([0.0, 0, 1000]))
    theirs.count(np.array([1000.0, 950, 0]), 1000, np.array([0.0, 50, 1000]))
    assert ours.downs.scarce.tolist() == [True, True, False]
    ours.merge(theirs.encode(1000, np.random.default_rng(0)), 0.5)
    assert ours.downs.scarce.tolist() == [True, False, False]
    (restarted := Census(ROWS, 2)).load_state_dict(ours.state_dict())
    assert restarted.downs.scarce.tolist() == [True, False, False]


@pytest.mark.parametrize("rows", [2, 5])
def test_quantities_near_1_are_not_taken_for_flags_that_are_never_down(rows):
    assert shares_train_as_without_it(torch.nn.Sigmoid(), torch.tensor([4.0]), rows)
