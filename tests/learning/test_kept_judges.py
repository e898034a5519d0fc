"""A site that has lost its record of withheld rows keeps none for a judge that may have trained."""

import torch
from torch import nn

from skerry.learning.kept import Keeping
from skerry.passes.source.task_gradients import TaskGradients
from skerry.storage.records import Record
from skerry.tasks.loading import Task
from skerry.validation.split import Withholding
from tests.learning.test_kept import SITE, Site, distinct, features, rows


def test_no_kept_row_that_has_trained_judges_after_a_machine_was_replaced(tmp_path):
    module, had_trained = Site(tmp_path)._module, set()
    for run, months in enumerate([(1,), (1, 2), (3,)]):
        given = tuple(map(torch.cat, zip(*(rows(month, (0.1, 0.1)) for month in months), strict=True)))
        module.site_data = lambda _, given=given: given
        record, earlier = Record(tmp_path / f"{run}.json", "a"), [Record(tmp_path / "1.json", "a")] * (run == 2)
        withholding = Withholding(SITE, record=record, earlier=earlier, has_trained_parent=run > 0)
        task, keeping = Task("task", module), Keeping(tmp_path / f"{run}.pt", [tmp_path / f"{run - 1}.pt"] * bool(run))
        gradients = TaskGradients(task, nn.Linear(4, 3), task.site_data(SITE), SITE, 256, withholding, keeping=keeping)
        assert not (gradients.keep_rows() or gradients.problem) and withholding.parent_has_seen == (run == 1)
        assert had_trained.isdisjoint(distinct(features(gradients, gradients.cut.judging))) == (run != 1)
        had_trained |= distinct(features(gradients))
