"""A loop may add a group to its optimizer in mid-run, as when it unfreezes layers. Its checkpoints still fit."""

from collections.abc import Sequence
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

Names = Sequence[Sequence[str | None]]  # of each group's weights; None for one that is not the model's


def group_names(optimizer: Optimizer, model: nn.Module) -> Names:
    names: dict[Tensor, str] = {weight: name for name, weight in model.named_parameters()}
    return [[names.get(weight) for weight in group["params"]] for group in optimizer.param_groups]


def add_saved_groups(optimizer: Optimizer, model: nn.Module, saved: Names) -> None:
    """The loop may add them again or not, so from then on, adding one of them does nothing."""
    weights, add = dict(model.named_parameters()), optimizer.add_param_group
    groups = [[weights[name or ""] for name in names] for names in saved[len(optimizer.param_groups) :]]

    def add_if_new(group: dict[str, Any]) -> None:
        given = [group["params"]] if isinstance(group["params"], Tensor) else list(group["params"])
        if not any(set(known) == {each[1] if isinstance(each, tuple) else each for each in given} for known in groups):
            group["params"] = given
            add(group)

    is_named = "param_names" in optimizer.param_groups[0]
    for group in groups:
        add({"params": [("", weight) for weight in group] if is_named else group})
        vars(optimizer)["add_param_group"] = add_if_new


def with_later_groups(optimizer: Optimizer, state: Any) -> Any:
    """A saved state that also has the groups that were added since. Those start afresh."""
    match state:
        case {"state": dict(), "param_groups": list(groups)} if len(groups) < len(optimizer.param_groups):
            return state | {"param_groups": groups + optimizer.state_dict()["param_groups"][len(groups) :]}
    return state
