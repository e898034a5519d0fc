"""The names that a task may define, and the errors for names that nearly are one of them."""

import ast
import inspect
import re
from collections.abc import Callable
from contextlib import suppress
from difflib import get_close_matches
from types import ModuleType
from typing import Any

from skerry.errors import BadInput
from skerry.tasks.contract import PLAIN, Contract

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


def find_hook(module: ModuleType, name: str) -> Callable[..., Any] | None:
    """A name may be taken by an import, such as sklearn's `metrics`."""
    found = (getattr(module, each, None) for each in (name, ALIASES.get(name, name)))
    return next((each for each in found if callable(each)), None)


def find_contract(module: ModuleType, task_name: str) -> Contract:
    if not isinstance(contract := getattr(module, "CONTRACT", PLAIN), Contract):
        raise BadInput(f"{task_name}: CONTRACT is a {type(contract).__name__}. Write CONTRACT = skerry.Contract(...).")
    for name, value in vars(module).items() if contract is PLAIN else ():
        if isinstance(value, Contract):
            raise BadInput(f"{task_name} has a contract named {name}, which skerry would not read. Name it CONTRACT.")
    return contract


def refuse_near_misses(module: ModuleType, task_name: str) -> None:
    """A misspelt function would be ignored, and a default would train in its place."""
    missing = {stem: hook for hook, stems in HOOKS.items() if not find_hook(module, hook) for stem in stems}
    for name in _unused_functions(module):
        if name not in (*HOOKS, *ALIASES.values()) and (near := get_close_matches(_stem(name), missing, 1, 0.8)):
            raise BadInput(
                f"{task_name} defines {name}, which skerry would never call. Rename it to {missing[near[0]]}, "
                "or begin its name with an underscore if it is meant for something else."
            )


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
