"""A few batches of a task's training, before any run: to see that it works, and how long a batch takes."""

import statistics
import time
from functools import cache

import torch
from torch import nn

from skerry.data.batches import Data, shuffled_with_indexes
from skerry.learning.recipe import Recipe
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective
from skerry.trainer.stepper import Stepper
from skerry.trainer.tree import flatten

TIMED_BATCHES, MOST_TIMING_S = 20, 2.0


@cache
def training_device() -> str:
    """The GPU with the most free memory, which becomes the one that "cuda" names. Else the CPU."""
    if not torch.cuda.is_available():
        return "cpu"
    if (count := torch.cuda.device_count()) > 1:
        torch.cuda.set_device(max(range(count), key=lambda index: torch.cuda.mem_get_info(index)[0]))
    return "cuda"


def time_batch_s(task: Task, model: nn.Module, data: Data, objective: Objective, batch_size: int) -> float:
    """To read one batch, and to update the weights by it. The model is changed."""
    times_s: list[float] = []
    with task.blamed("a training step"):
        counts = objective.class_counts(data)
        recipe = Recipe(model, counts, task.build_optimizer, objective.recipe_loss, contract=task.contract)
        stepper = Stepper(model, recipe, data)
        batches = shuffled_with_indexes(data, batch_size, [0])
        for _ in range(TIMED_BATCHES):
            began_s, began_cpu_s = time.monotonic(), time.process_time()
            stepper.add(*next(batches))
            stepper.update(0.0)
            times_s.append(min(time.monotonic() - began_s, time.process_time() - began_cpu_s))  # a busy machine waits
            if sum(times_s[1:]) > MOST_TIMING_S:
                break
        flatten(recipe.optimizer.state_dict())  # refuses what no checkpoint could hold
    return statistics.median_low(times_s)
