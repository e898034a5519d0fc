"""A second model of the task, for scores that the user's own model must not notice."""

from torch import nn

from skerry.fleet.bundle import Bundle
from skerry.tasks.conversion import convert
from skerry.tasks.loading import Task
from skerry.tasks.model import build_seeded, note_loss
from skerry.tasks.observers import start_observers
from skerry.tasks.undo import random_state_kept


def private_model(bundle: Bundle, task: Task, live: nn.Module) -> nn.Module | None:
    """On the CPU, and ready for a site's weights. None if the task gives every model the same weights or module."""
    with random_state_kept():
        model = build_seeded(task, bundle.plan.seed)
    ours, theirs = ({weight.data_ptr() for weight in each.parameters()} for each in (model, live))
    if not ours.isdisjoint(theirs):
        return None
    note_loss(task, convert(start_observers(model), bundle.plan.layout))
    return model
