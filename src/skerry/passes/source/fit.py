"""Measures how a model's outputs and a site's targets vary together, for `merge.align.contradiction`."""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import islice
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import for_model, row_count
from skerry.data.devices import tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.data.sifting import Drawn
from skerry.merge.align.contradiction import Fit, columns_of
from skerry.passes.source.rows import draws
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.objective import Objective
from skerry.tasks.scoring import evaluating

MOST_ROWS, MOST_COLUMNS, CLASS_BITS = 512, 1024, 1024
ENOUGH_ROWS, ENOUGH_RARE, MOST_READ = 256, 48, 4096  # rows
LEAST_VARYING = 16  # rows. Fewer could hide a dependence, and give a row away


def task_fit(
    gradients: TaskGradients,
    model: nn.Module,
    least_rows: int,
    seed: tuple[int, int],
    batch_rows: int = 0,
    chances: Tensor | None = None,
    enough_rows: int = ENOUGH_ROWS,
) -> Fit | None:
    """On rows that train, so that it shows as soon as the model begins to learn them."""
    with tolerated(), evaluating(model), gradients.shift.applied():
        rows = min(batch_rows, ENOUGH_ROWS) if batch_rows else gradients.batching(ENOUGH_ROWS)[1]
        count = math.ceil(row_count(gradients.training_rows) / rows)
        drawn = (each for each, _ in draws(gradients.training_rows, rows, seed, chances))
        some = map(gradients.usable, islice(drawn, count))
        steering = torch.from_numpy(gradients.cut.steering)
        unseen = gradients.usable(Drawn.of(gradients.judging_rows.dataset, steering[:: len(steering) // rows + 1]))
        return fit_of(
            gradients.objective, model, (each for each in some if each is not None), least_rows, enough_rows, unseen
        )
    return None


def fit_of(
    objective: Objective,
    model: nn.Module,
    batches: Iterable[Any],
    least_rows: int,
    enough_rows: int = ENOUGH_ROWS,
    unseen: Any = None,
) -> Fit | None:
    """None if the rows are too few, their targets hardly vary, or the outputs' meaning is unknown.

    If nearly all of the first rows are of one class, it reads on for rows of the others, which may be rare faults.
    `unseen` is a batch of withheld rows.
    """

    def lined_up(batch: Any) -> tuple[Tensor, Tensor, Tensor]:
        parts = objective.parts(batch)
        outputs, targets = objective.outputs(model, parts), parts.targets
        return _lined_up(objective, parts.features, outputs, targets)

    with tolerated(), evaluating(model):
        parts, readings, rows, labels = [], [], 0, Counter[int]()
        for batch in batches if objective.kind else ():
            *inputs, targets = objective.parts(batch := for_model(batch, model))
            arguments = [*leaves(inputs)]
            has_enough, rows = rows >= max(least_rows, enough_rows), rows + len(targets)
            if has_enough:
                are_rare = targets != labels.most_common(1)[0][0]
                batch, targets = with_leaves(batch, (each[are_rare] for each in leaves(batch))), targets[are_rare]
            if len(targets):
                parts.append(lined_up(batch))
                if (lines := len(parts[-1][2])) < min(len(targets), MOST_ROWS // 2):  # the other rows have no target
                    rows -= len(targets) - lines
            if objective.kind == "quantities":
                readings.append(_readings(arguments, len(targets)))
            if objective.kind == "classes" and targets.ndim == len(arguments) == 1 and torch.is_tensor(arguments[0]):
                labels.update(targets.tolist())
            wants_rare = labels and labels.total() - max(labels.values()) < ENOUGH_RARE and rows < MOST_READ
            if rows >= max(least_rows, enough_rows) and not wants_rare:
                break
        if parts and rows >= least_rows:
            with torch.autocast("cpu", enabled=False):
                features, outputs, targets = map(torch.cat, zip(*parts, strict=True))
                fit = _measured(objective, features, outputs, targets)
            if fit and objective.kind == "quantities":
                fit = replace(fit, features=_summed_up(torch.cat(readings)))
            if fit and unseen is not None:
                loss = objective.of_outputs(*lined_up(for_model(unseen, model))[1:])
                fit = replace(fit, fails_unseen=bool(loss > fit.constant))
            return fit
    return None


def _summed_up(readings: Tensor) -> bytes:
    table = torch.stack([readings.mean(0), readings.std(0)]).bfloat16()
    return table.view(torch.int16).numpy().astype("<i2").tobytes()


def _readings(arguments: Iterable[Any], rows: int) -> Tensor:
    """Some columns of each of the model's arguments, since one may say what kind of machine this is."""
    flat = (each.reshape(rows, -1) for each in leaves(list(arguments)) if isinstance(each, Tensor))
    return torch.cat([each[:, columns_of((each.shape[1],))].cpu().double() for each in flat], 1).nan_to_num(0, 0, 0)


def _lined_up(objective: Objective, features: Any, outputs: Tensor, targets: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """One line for each row, or for each label of a sequence. Lines without a target are dropped."""
    outputs, targets = outputs.float().cpu(), targets.cpu()
    if objective.kind == "classes":
        outputs, targets = outputs.flatten(0, -2), targets.flatten().long()
        known = (targets >= 0) & (targets < outputs.shape[1])
    else:
        outputs, targets = (_columns(each) for each in (outputs, targets))
        known = targets.isfinite().all(1)
    are_usable = isinstance(features, Tensor) and features.is_floating_point() and len(features) == len(outputs)
    lines = _spread(known.nonzero()[:, 0])
    return (_columns(features).nan_to_num(0, 0, 0) if are_usable else outputs)[lines], outputs[lines], targets[lines]


def _columns(values: Tensor) -> Tensor:
    values = values.reshape(len(values), -1)
    return values[:, :: math.ceil(values.shape[1] / MOST_COLUMNS)].float().cpu()


def _spread(lines: Tensor) -> Tensor:
    return lines[:: max(1, math.ceil(len(lines) / MOST_ROWS))]


def _measured(objective: Objective, features: Tensor, outputs: Tensor, targets: Tensor) -> Fit | None:
    """A row that was drawn twice counts once."""
    places = {row.tobytes(): place for place, row in enumerate(torch.column_stack([features, targets]).numpy())}
    lines = _spread(torch.tensor([*places.values()]))
    features, outputs, targets = features[lines], outputs[lines], targets[lines]
    guesses, classes, loss = outputs, b"", float(objective.of_outputs(outputs, targets))
    if objective.kind == "classes":
        guesses, targets = outputs.softmax(1), functional.one_hot(targets, outputs.shape[1]).float()
    elif objective.kind == "flags":
        guesses = outputs.sigmoid()
    if objective.kind != "quantities":
        bits = np.bincount(targets.any(0).nonzero()[:, 0].numpy() % CLASS_BITS) > 0
        classes = np.packbits(bits, bitorder="little").tobytes()
    guesses, wanted = (each - each.mean(0) for each in (guesses.double(), targets.double()))
    together, of_guesses, of_targets = (float(each.sum()) for each in (guesses * wanted, guesses**2, wanted**2))
    rows = float(of_targets**2 / wanted.square().sum(1).square().sum())
    if not (of_guesses > 0 and rows > LEAST_VARYING):
        return None
    slope = together / of_guesses
    error = float((guesses * (wanted - slope * guesses)).sum(1).square().sum().sqrt()) / of_guesses
    of_features, constant = _dependence(targets, features), _constant_loss(objective, targets)
    dependence = max(of_features, _dependence(targets, outputs))
    return Fit(rows, loss, constant, slope, error, together / of_targets, dependence, of_features, classes=classes)


def _constant_loss(objective: Objective, targets: Tensor) -> float:
    shares, entropy = targets.mean(0), torch.special.entr
    if objective.kind == "classes":
        return float(entropy(shares).sum())
    return float((entropy(shares) + entropy(1 - shares) if objective.kind == "flags" else targets.var(0)).mean())


def _dependence(targets: Tensor, causes: Tensor) -> float:
    """Whether rows that are alike have like targets: the largest distance covariance, in standard errors."""
    of_targets = _distances(targets)
    standard = (causes - causes.mean(0)) / causes.std(0).clamp(min=1e-20)
    products = (_distances(each) * of_targets for each in (standard, _whitened(standard)))
    return max(float((each.sum() / (2 * each.square().sum()).sqrt()).nan_to_num()) for each in products)


def _whitened(values: Tensor) -> Tensor:
    """In the strongest directions. A subtle fault would hide behind the swings of the duty."""
    directions, strengths, _ = torch.linalg.svd(values, full_matrices=False)
    count = min(int((strengths > 1e-3 * strengths[0]).sum()), len(values) // 4)
    whitened: Tensor = directions[:, :count]
    return whitened


def _distances(values: Tensor) -> Tensor:
    distances = torch.cdist(values := values - values[0], values).fill_diagonal_(0)
    sums, count = distances.sum(0), len(values)
    centred = distances - (sums + sums[:, None] - sums.sum() / (count - 1)) / (count - 2)
    return (centred / centred.abs().max()).fill_diagonal_(0)
