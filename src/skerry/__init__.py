"""Train one model across many sites over slow, metered links, with no server."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from skerry.data.rows import read_rows
    from skerry.formats.roles import Weights
    from skerry.tasks.contract import Classes, Contract, Flags, Other, Quantities
    from skerry.tasks.scaling.standardized import Standardized, clamped
    from skerry.trainer.joining import join
    from skerry.trainer.run import Run

__all__ = [
    "Classes",
    "Contract",
    "Flags",
    "Other",
    "Quantities",
    "Run",
    "Standardized",
    "Weights",
    "clamped",
    "join",
    "read_rows",
]

_HOMES = {"Run": "skerry.trainer.run", "join": "skerry.trainer.joining", "read_rows": "skerry.data.rows"}
_HOMES["Standardized"] = _HOMES["clamped"] = "skerry.tasks.scaling.standardized"
_HOMES["Weights"] = "skerry.formats.roles"
_HOMES |= dict.fromkeys(["Classes", "Contract", "Flags", "Other", "Quantities"], "skerry.tasks.contract")


def __getattr__(name: str) -> object:
    """These need torch, which the daemon and most commands must not import."""
    if name not in _HOMES:
        raise AttributeError(f"module 'skerry' has no attribute {name!r}")
    return getattr(importlib.import_module(_HOMES[name]), name)
