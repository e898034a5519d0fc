"""Has a site keep what its parent knew of scarce classes, whether it trains a task or a loop."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from skerry.fleet.bundle import Bundle
from skerry.learning.retention.keeper import Keeper, add_gradient, keep, let_go
from skerry.tasks.failures import describe_error
from skerry.tasks.undo import random_state_kept
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.optimizers import Call, parameters_of


@contextmanager
def classes_kept(
    bundle: Bundle, model: nn.Module, rows: int, on_problem: Callable[[str], None]
) -> Iterator[dict[str, Keeper]]:
    """Yields what checkpoints must hold, which is nothing in a run without a parent, or of quantities."""
    if bundle.plan.parent is None or bundle.plan.training.loss == "quantities":
        yield {}
        return
    with random_state_kept():
        task = site_task(bundle)
    keeper = keep(
        model, partial(build_model, bundle, task), task.objective_for, rows, len(bundle.plan.sites), bundle.index
    )
    keeper.on_error = lambda error: on_problem(
        f"it cannot keep classes that have no rows in this run, and may unlearn them: {describe_error(error)}"
    )
    try:
        with register_optimizer_step_pre_hook(partial(_before_step, model)):
            yield {"skerry/census": keeper}
    finally:
        let_go(model)


def _before_step(model: nn.Module, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call | None:
    """A loop's gradient is whole when it steps, or once its closure has run."""
    if set(model.parameters()).isdisjoint(parameters_of(optimizer)):
        return None
    if not callable(closure := kwargs.get("closure", args[1] if len(args) > 1 else None)):
        add_gradient(model, is_step=True)
        return None

    def completed() -> object:
        loss = closure()
        add_gradient(model, is_step=True)
        return loss

    return args[:1], kwargs | {"closure": completed}
