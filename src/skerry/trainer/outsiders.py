"""Parameters that a loop trains outside of the model, such as a critic's or the learned weights of a loss.

A restart must not set them back. So checkpoints hold those of each optimizer that `join` was given, and a loop that
keeps training any others is refused.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle
from torch.utils.weak import WeakTensorKeyDictionary

from skerry.data.nested import leaves
from skerry.tasks.failures import UnfitTraining
from skerry.trainer.optimizers import nest_of, parameters_of
from skerry.trainer.trainee import Stateful, Trainee

UNSAVED = (
    "The loop trains parameters that are outside of the model and in no checkpoint, so a restart would set them back. "
    'Name their module and its optimizer in skerry.join: extra={"critic": critic, "its optimizer": critic_optimizer}'
)


class Outsiders:
    def __init__(self, model: nn.Module, named: Iterable[Stateful]) -> None:
        self._named = list(named)
        modules = [each for each in (model, *self._named) if isinstance(each, nn.Module)]
        optimizers = [each for each in self._named if isinstance(each, Optimizer)]
        self._held: set[Tensor] = {weight for each in modules for weight in each.parameters()}
        self._weights = [weight for each in optimizers for weight in parameters_of(each) if weight not in self._held]
        self._optimizers = {inner for each in optimizers for inner in nest_of(each)}
        self._first_batches: Any = WeakTensorKeyDictionary()
        self._refuses = True  # but not in a run that an earlier release began

    def state_dict(self) -> dict[str, Any]:
        return {"weights": [each.detach() for each in self._weights], "refuses": self._refuses}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._refuses = state["refuses"]
        if [each.shape for each in self._weights] == [each.shape for each in state["weights"]]:
            for weight, values in zip(self._weights, state["weights"], strict=True):
                weight.data.copy_(values)

    def watching(self, trainee: Trainee, on_problem: Callable[[str], None]) -> RemovableHandle:
        """What is trained within one batch only, as a probe or an attack is, need not outlast it."""
        self._refuses = not trainee.steps  # unless its checkpoint says otherwise

        def check(optimizer: Optimizer, *_: object) -> None:
            batch = trainee.feed.drawn
            for weight in () if optimizer in self._optimizers else parameters_of(optimizer):
                is_lasting = isinstance(weight, nn.Parameter) and self._first_batches.setdefault(weight, batch) != batch
                if is_lasting and weight not in self._held and not self._is_in_a_state(weight):
                    if self._refuses:
                        raise UnfitTraining(UNSAVED)
                    on_problem(UNSAVED)
                self._held.update([weight] * is_lasting)

        return register_optimizer_step_pre_hook(check)

    def _is_in_a_state(self, weight: Tensor) -> bool:
        saved = (each for each in leaves([each.state_dict() for each in self._named]) if isinstance(each, Tensor))
        return any(each.shape == weight.shape and each.to(weight).allclose(weight, 0, 0, True) for each in saved)
