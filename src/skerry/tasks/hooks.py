"""The names that a task may define, and the errors for names that nearly are one of them."""

import ast
import inspect
import re
from collections.abc import Callable
from contextlib import suppress
from difflib import get_close_matches
from types import ModuleType
from typing import Any

from torch import Tensor, nn

from skerry.data.types import widened
from skerry.errors import BadInput
from skerry.tasks.objective import Loss, split
from skerry.tasks.outputs import line_up

HOOKS = {  # and what people call each, once `_stem` has dropped the words that say nothing
    "build_model": ("model", "net", "network"),
    "site_data": ("site", "sitedata", "train"),
    "heldout": ("heldout", "holdout", "validation", "valid", "val", "test", "eval"),
    "site_heldout": ("siteheldout", "siteholdout", "heldoutsite", "sitevalidation", "siteval", "sitetest"),
    "build_optimizer": ("optimizer", "optim", "opt"),
    "loss": ("loss", "losses", "criterion", "trainingstep"),
    "metrics": ("metrics", "evaluate", "scores"),
    "collate": ("collate", "collator"),
    "project": ("project", "projectweights", "constrain", "constraints"),
}
ALIASES = {"collate": "collate_fn"}  # PyTorch's own name for it
_FILLERS = re.compile(
    r"^(build|get|make|create|compute|calc|configure|load|my|custom)|(fn|func|function|data|dataset|set|rows|batch)$"
)
_TAKES_A_MODEL = re.compile(r"model|net|module|batch")
_TAKES_OUTPUTS = re.compile(r"input|out(put)?s?|pred\w*|logits|y_(hat|pred)")


def find_hook(module: ModuleType, name: str) -> Callable[..., Any] | None:
    """A name may be taken by an import, such as sklearn's `metrics`."""
    found = (getattr(module, each, None) for each in (name, ALIASES.get(name, name)))
    return next((each for each in found if callable(each)), None)


def refuse_near_misses(module: ModuleType, task_name: str) -> None:
    """A misspelt function would be ignored, and a default would train in its place."""
    missing = {stem: hook for hook, stems in HOOKS.items() if not find_hook(module, hook) for stem in stems}
    for name in _unused_functions(module):
        if name not in (*HOOKS, *ALIASES.values()) and (near := get_close_matches(_stem(name), missing, 1, 0.8)):
            raise BadInput(
                f"{task_name} defines {name}, which skerry would never call. Rename it to {missing[near[0]]}, "
                "or begin its name with an underscore if it is meant for something else."
            )


def as_loss(given: Callable[..., Tensor], task_name: str) -> Loss:
    """A task's `loss` takes (model, batch), or (outputs, labels) as those of torch.nn do."""
    is_module = isinstance(given, nn.Module)
    if isinstance(given, nn.Module) and any(parameter.requires_grad for parameter in given.parameters()):
        raise BadInput(f"{task_name}: loss has weights of its own, which would never train. Make them the model's.")
    names = list(inspect.signature(given.forward if isinstance(given, nn.Module) else given).parameters)[:2]
    on_outputs = names[1:] != ["batch"] and bool(names and _TAKES_OUTPUTS.fullmatch(names[0]))
    if not (on_outputs or (is_module and not any(map(_TAKES_A_MODEL.fullmatch, names)))):
        return given

    def loss(model: nn.Module, batch: Any) -> Tensor:
        if (parts := split(batch)) is None:
            raise BadInput(f"{task_name}: a row is not (features, label). Define loss(model, batch) as a function.")
        inputs, targets = parts
        outputs = model(*inputs)
        if isinstance(given, nn.Module):
            given.to(targets.device)
        if isinstance(outputs, Tensor) and outputs.numel() == targets.numel():
            if not line_up(outputs, targets):
                shapes = f"{list(outputs.shape[1:])} for a row, whose targets have the shape {list(targets.shape[1:])}"
                raise BadInput(f"{task_name}: the model returns {shapes}. Return the targets' shape.")
            outputs = widened(outputs)  # half precision would round the targets
            targets = targets.reshape(outputs.shape).to(outputs.dtype)  # or a column would broadcast against a row
        return given(outputs, targets)

    return loss


def _unused_functions(module: ModuleType) -> list[str]:
    """The public callables that the file binds and never mentions again. One that it uses is a helper."""
    with suppress(OSError, TypeError):  # there is no source
        nodes = list(ast.walk(ast.parse(inspect.getsource(module))))
        used = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)}
        unused = (name for name in vars(module) if name not in used and not name.startswith("_"))
        named = {node.id for node in nodes if isinstance(node, ast.Name)}
        named |= {node.asname for node in nodes if isinstance(node, ast.alias) and node.asname}
        return [name for name in unused if _is_own_function(getattr(module, name), name in named)]
    return []


def _is_own_function(value: object, is_named_here: bool) -> bool:
    """Classes and torch's functions are left alone, unless the file gave them a name of its own."""
    from_torch = inspect.isroutine(value) and (getattr(value, "__module__", None) or "").startswith("torch")
    return callable(value) and (is_named_here or not (inspect.isclass(value) or from_torch))


def _stem(name: str) -> str:
    plain = name.lower().replace("_", "")
    return _FILLERS.sub("", plain) or plain
