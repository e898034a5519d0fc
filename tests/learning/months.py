"""Simulated months, of which each goes on from the model and the kept rows of the last."""

import copy
from dataclasses import dataclass
from pathlib import Path

from safetensors.torch import save_file
from torch import nn

from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Trial
from skerry.tasks.model import load_tensors, restore


@dataclass
class Month:
    model: nn.Module
    path: Path
    figures: dict


def month(folder, source, parent=None, **settings):
    """`source` is the text of its task."""
    folder.mkdir()
    (task := folder / "task.py").write_text(source)
    models = []

    def keep(setup, weights, _):
        load_tensors(model := copy.deepcopy(setup.initial), weights)
        restore(model)
        save_file(model.state_dict(), folder / "final.safetensors")
        return models.append(model.eval()) or {}

    if parent:
        settings = {"init_from": str(parent.path / "final.safetensors"), "parents_kept": str(parent.path)} | settings
    figures = run(Trial(task=str(task), kept=str(folder), **{"sites": 4, "budget": 12} | settings), keep)
    return Month(models[0], folder, figures)
