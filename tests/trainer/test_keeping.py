"""A site builds the parent within a step, and checks it against the plan there too."""

import torch

from skerry.learning.recipe import Recipe
from skerry.learning.retention.keeper import MOST_ERRORS_IN_A_ROW, keep
from skerry.trainer.initial import build_model, site_task
from tests.trainer.lone_site import LoneSite
from tests.trainer.test_parents_classes import TASK, rows


def test_a_model_with_dropout_keeps_its_classes(tmp_path, monkeypatch):
    (task := tmp_path / "task.py").write_text(TASK.replace("ReLU(),", "ReLU(), torch.nn.Dropout(),"))
    bundle, errors = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle, []
    model = build_model(bundle, site_task(bundle))
    keeper = keep(model, lambda: build_model(bundle, site_task(bundle)), 1000, 1)
    keeper.on_error = errors.append
    recipe = Recipe(model, None, loss=lambda model, batch: torch.nn.functional.cross_entropy(model(batch[0]), batch[1]))
    for _ in range(MOST_ERRORS_IN_A_ROW):
        recipe.step(rows(2), 0.5)
    assert not errors and not keeper.is_off
