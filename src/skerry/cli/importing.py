"""Imports torch for a command."""

import gc
import importlib
import sys


def import_torch() -> None:
    """Its objects live until the command ends, so the collector need not visit them, now or on exit."""
    if "torch" not in sys.modules:
        gc.disable()
        importlib.import_module("torch")
        gc.freeze()
        gc.enable()
