"""Parameters that a loop trains outside of the model, such as a critic's or the learned weights of a loss.

A restart must not set them back. So checkpoints hold those of each optimizer that `join` was given, and a loop that
keeps training any others is refused.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.parameter import is_lazy
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.weak import WeakTensorKeyDictionary

from skerry.data.nested import leaves
from skerry.tasks.failures import UnfitTraining
from skerry.trainer.optimizers import nest_of, parameters_of
from skerry.trainer.trainee import Stateful, Trainee

UNSAVED = (
    "The loop trains parameters that are outside of the model and in no checkpoint, so a restart would set them back. "
    'Name their module and its optimizer in skerry.join: extra={"critic": critic, "its optimizer": critic_optimizer}'
)
SOME = 0.1  # of the values that a step moved. Fewer may agree by chance, and a clamp may change the rest
RESCALINGS = 4  # in a row, which in a few values are no chance


class Outsiders:
    def __init__(self, model: nn.Module, named: Iterable[Stateful]) -> None:
        self._named = list(named)
        modules = [each for each in (model, *self._named) if isinstance(each, nn.Module)]
        optimizers = [each for each in self._named if isinstance(each, Optimizer)]
        self._held: set[Tensor] = {weight for each in modules for weight in each.parameters()}
        self._weights = [weight for each in optimizers for weight in parameters_of(each) if weight not in self._held]
        self._optimizers = {inner for each in optimizers for inner in nest_of(each)}
        self._refuses = True  # but not in a run that an earlier release began

    def state_dict(self) -> dict[str, Any]:
        weights = [None if is_lazy(each) else each.detach() for each in self._weights]
        return {"weights": weights, "refuses": self._refuses}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._refuses = state["refuses"]
        if len(self._weights) != len(state["weights"]):
            return
        for weight, values in zip(self._weights, state["weights"], strict=True):
            if values is not None and isinstance(weight, nn.UninitializedParameter):
                weight.materialize(values.shape)
            if values is not None and weight.shape == values.shape:
                weight.data.copy_(values)

    @contextmanager
    def watching(self, trainee: Trainee, on_problem: Callable[[str], None]) -> Iterator[None]:
        """A weight matters if a step goes on from what one of an earlier batch made. A probe's begins anew."""
        self._refuses = not trainee.steps  # unless its checkpoint says otherwise
        starts: Any = WeakTensorKeyDictionary()  # of the current step
        made: Any = WeakTensorKeyDictionary()  # the batch of the last step, and its values: NaN where it moved none
        rescalings: Any = WeakTensorKeyDictionary()  # in a row
        lone: Any = WeakTensorKeyDictionary()  # a lone number's value and factor at the start of the last batch

        def before(optimizer: Optimizer, *_: object) -> None:
            for weight in self._unknown_in(optimizer):
                batch, values = made.get(weight, (trainee.feed.drawn, None))
                if is_later := batch != trainee.feed.drawn:
                    is_rescaled = _is_rescaled(weight, values) and not _is_rescaled(weight, starts[weight])
                    if weight.numel() == 1:
                        value, factor = now = weight.detach().clone(), weight.detach() / values
                        (last, last_factor), lone[weight] = lone.get(weight, now), now
                        is_rescaled = not last.equal(value) and last_factor.allclose(factor, _tolerance(weight), 0)
                    rescalings[weight] = (rescalings.get(weight, 0) + 1) * is_rescaled
                if not (is_later and (_still_has(weight, values) or rescalings[weight] >= RESCALINGS)):
                    starts[weight] = weight.detach().clone()
                    continue
                if not self._is_in_a_state(weight):
                    if self._refuses:
                        raise UnfitTraining(UNSAVED)
                    on_problem(UNSAVED)
                self._held.add(weight)
                del made[weight], starts[weight]

        def after(optimizer: Optimizer, *_: object) -> None:
            for weight in self._unknown_in(optimizer):
                if (start := starts.get(weight)) is not None:
                    made[weight] = trainee.feed.drawn, weight.detach().where(weight != start, torch.nan)

        with register_optimizer_step_pre_hook(before), register_optimizer_step_post_hook(after):
            yield

    def _unknown_in(self, optimizer: Optimizer) -> list[Tensor]:
        weights = () if optimizer in self._optimizers else parameters_of(optimizer)
        return [
            each for each in weights if isinstance(each, nn.Parameter) and not (each in self._held or is_lazy(each))
        ]

    def _is_in_a_state(self, weight: Tensor) -> bool:
        saved = (each for each in leaves([each.state_dict() for each in self._named]) if isinstance(each, Tensor))
        return any(each.shape == weight.shape and each.to(weight).allclose(weight, 0, 0, True) for each in saved)


def _still_has(weight: Tensor, made: Tensor) -> bool:
    return weight.shape == made.shape and int((weight == made.to(weight)).sum()) > SOME * int(made.isfinite().sum())


def _is_rescaled(weight: Tensor, earlier: Tensor) -> bool:
    """Whether it is those values times one factor, or one for each row or column."""
    if weight.shape != earlier.shape or weight.numel() < 2:
        return False
    factors = (weight.detach() / earlier.to(weight)).reshape(len(weight), -1)
    factors = factors.where(factors.isfinite() & (factors != 0), torch.nan)
    gaps = ((lines[1:] / lines[:-1] - 1).abs() for lines in (factors, factors.T))
    return any(2 * (each <= _tolerance(weight)).sum() > each.isfinite().sum() for each in gaps)


def _tolerance(weight: Tensor) -> float:
    return 4 * torch.finfo(weight.dtype).eps
