"""What a model guesses for a loop's withheld rows. The loop may change them first, so the model is watched as it runs.

A loop that only makes its rows harder, as mixup does, has a model that does no worse on them as they are. Any other
must like the rows' targets at least as well as the model's outputs, which it will not if it scales or mixes them.
Failing both, there are no guesses, and models are judged by the loop's loss alone. So they are if that loss does not
want small errors in its quantities, as for a quantile or a hinge.
"""

import math
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.learning.align.judging import Tried
from skerry.tasks.conversion import in_spreads
from skerry.tasks.objective import Objective, class_axis, split
from skerry.tasks.own_losses import NEAR, is_lopsided
from skerry.tasks.scoring import Prediction, evaluating, prediction
from skerry.trainer.aligning.loop_gradients import LoopGradients

SURE = 30.0  # as a logit


def loop_guesses(model: nn.Module, gradients: LoopGradients, objective: Objective) -> Generator[Any, None, Tried]:
    yield from gradients.drop_gaps(gradients.judging)
    parts = [each for batch in gradients.judging if objective.kind and (each := split(for_model(batch, model)))]
    calls, places = list[Tensor](), dict[int, int]()  # the outputs of each call, and which batch it got

    def note(_: nn.Module, inputs: tuple[Any, ...], outputs: Tensor) -> None:
        with suppress(Exception):
            places[len(calls)] = next(place for place, part in enumerate(parts) if inputs[0].equal(part[0][0]))
        calls.append(outputs)

    losses = yield from gradients.score(_hooked(model, note) if parts else None)
    loss = sum(losses) / len(losses) if losses else math.nan
    if not calls:
        return loss, losses, []
    are_unchanged, is_quantity, plain = bool(places), objective.kind == "quantities", list[Prediction]()
    if not places:
        with suppress(Exception), evaluating(model), in_spreads(model):
            pairs = [(model(*features), targets) for features, targets in parts]
            if sum(objective.of_outputs(*pair).item() for pair in pairs) / len(pairs) <= loss:
                plain = [_guesses(objective, *pair) for pair in pairs]
        places = {call: call * len(losses) // len(calls) % len(parts) for call in range(len(calls))}

    def loss_off(share: float = 0.0, lift: float = 0.0) -> Generator[Any, None, float]:
        """For outputs that lie off the targets. Rows that the loop may have mixed are all lifted alike."""
        numbers = count()

        def made_up(_: nn.Module, __: object, outputs: Tensor) -> Tensor:
            with suppress(Exception):
                wanted = _perfect(objective, outputs, parts[places[next(numbers)]][1]).to(outputs)
                if not is_quantity:
                    return 0 * outputs + wanted
                size = wanted.abs() if are_unchanged else wanted.abs().nanmean(0)
                return outputs + ((1 + share) * wanted + lift * size - outputs.detach())  # a sum is still in spreads
            return outputs

        return sum((yield from gradients.score(_hooked(model, made_up))))

    best = (yield from loss_off()) if is_quantity or not (plain or are_unchanged) else -math.inf
    if is_quantity and gradients.wants_targets is None:
        twice, above, below = (yield from loss_off(1)), (yield from loss_off(0, NEAR)), (yield from loss_off(0, -NEAR))
        gradients.wants_targets = not (twice <= best < max(above, below) or is_lopsided(best, above, below))
    if is_quantity and not gradients.wants_targets:
        return loss, losses, []
    firsts = {place: call for call, place in reversed(places.items())} if best <= sum(losses) else {}
    with suppress(Exception):
        return loss, losses, plain or [_guesses(objective, calls[firsts[at]], parts[at][1]) for at in sorted(firsts)]
    return loss, losses, []


def _guesses(objective: Objective, outputs: Tensor, targets: Tensor) -> Prediction:
    """The loop's loss has taken these labels, so it ignores any that are no class."""
    axis = class_axis(outputs, targets, objective.classes_first)
    ignored = None if axis is None else (targets.long() < 0) | (targets.long() >= outputs.shape[axis])
    return prediction(objective, outputs, targets, ignored)


def _perfect(objective: Objective, outputs: Tensor, targets: Tensor) -> Tensor:
    if (axis := class_axis(outputs, targets)) is not None:
        return torch.full_like(outputs, -SURE).scatter(axis, targets.long().clamp_min(0).unsqueeze(axis), 0)
    is_logit = objective.kind == "flags" and not objective.gives_chances
    return (SURE * (2 * targets.float() - 1) if is_logit else targets).reshape(outputs.shape)


@contextmanager
def _hooked(model: nn.Module, hook: Callable[..., Tensor | None]) -> Iterator[None]:
    with model.register_forward_hook(hook):
        yield
