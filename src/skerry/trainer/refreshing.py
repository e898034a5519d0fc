"""A refresh takes no step, so whatever steps would show of a site's training must be stated. It can only refuse."""

from collections.abc import Iterable

from torch import nn
from torch.optim import Optimizer

from skerry.tasks.failures import UnfitTraining
from skerry.tasks.model import layout_of
from skerry.trainer.optimizers import parameters_of

UNSTATED_LOSS = (
    "In a refresh the loop takes no step, so skerry cannot check that it descends the task's loss. Give skerry.join "
    "the loop's loss as loss=a_function_of_model_and_batch. If the loop uses the task's, add loss=\"task\"."
)
NOT_HELD = (
    "A refresh trains every weight that build_model() leaves trainable, but no optimizer holds {}. To hold it still, "
    "freeze it in build_model() and provision again. Otherwise give it to the optimizer, or name its own in extra=."
)


def check_refresh(model: nn.Module, optimizers: Iterable[Optimizer], *, has_stated_loss: bool) -> None:
    if not has_stated_loss:
        raise UnfitTraining(UNSTATED_LOSS)
    held, weights = {weight for each in optimizers for weight in parameters_of(each)}, dict(model.named_parameters())
    for spec in layout_of(model).tensors:
        if spec.trainable and spec.size and spec.name in weights and weights[spec.name] not in held:
            raise UnfitTraining(NOT_HELD.format(spec.name))
