"""A site builds the parent within a step, and checks it against the plan there too."""

import numpy as np
import torch
from msgspec.structs import replace

from skerry.formats.class_shares import encode_shares
from skerry.formats.lineage import Inheritance, Taught
from skerry.formats.manifest import Record, average_manifest
from skerry.learning.recipe import Recipe
from skerry.learning.retention.keeper import MOST_ERRORS_IN_A_ROW, keep
from skerry.trainer.initial import build_model, site_task
from tests.contracts import CLASSES
from tests.trainer.lone_site import LoneSite
from tests.trainer.test_parents_classes import TASK, rows


def test_a_model_with_dropout_keeps_its_classes(tmp_path, monkeypatch):
    (task := tmp_path / "task.py").write_text(TASK.replace("ReLU(),", "ReLU(), torch.nn.Dropout(),"))
    bundle, errors = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle, []
    model = build_model(bundle, site_task(bundle))
    keeper = keep(model, lambda: build_model(bundle, site_task(bundle)), lambda _: CLASSES, 1000, 1)
    keeper.on_error = errors.append
    recipe = Recipe(model, None, loss=lambda model, batch: torch.nn.functional.cross_entropy(model(batch[0]), batch[1]))
    for _ in range(MOST_ERRORS_IN_A_ROW):
        recipe.step(rows(2), 0.5)
    assert not errors and not keeper.is_off


def test_a_manifest_hands_on_the_most_that_each_class_has_had(tmp_path, monkeypatch):
    (task := tmp_path / "task.py").write_text(TASK)
    plan = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle.plan
    for shares in ([1, 1 / 32], [1, 1 / 512, 1 / 64], [1, 0, 0]):
        manifest = average_manifest(plan, [Record(0, b"", 6400, 1, classes=encode_shares(np.array(shares)))], "")
        plan = replace(plan, layout=replace(plan.layout, inherited=Inheritance(taught=manifest.taught)))
    assert manifest.taught == Taught((1, 0.031, 0.016), (6400, 198, 102)) and manifest.form.fingerprint
