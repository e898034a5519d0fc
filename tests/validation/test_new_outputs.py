"""A parent is compared only on the targets that it has."""

import pytest
import torch

from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import pooled_report
from skerry.tasks.scoring import Prediction
from skerry.validation.sums import Summing, Trial

ROWS = 500


@pytest.mark.parametrize(("error", "trails"), [(0.1, False), (0.35, True)])
def test_an_untrained_output_does_not_hide_that_an_old_target_got_worse(error, trails):
    torch.manual_seed(0)
    targets = torch.randn(ROWS, 2).double()

    def trial(*errors):
        return Trial(1.0, [], [Prediction(targets + torch.tensor(errors) * torch.randn(ROWS, 2), targets)])

    tried = {"average": trial(error, 0.1), "parent": trial(0.1, 50)}
    sums = Summing(0, ROWS, ROWS, "quantities", None, outputs=(1, 2)).sums(tried)
    report = pooled_report(sums + sums, TrainingPlan(1, 1, 1), ["north"])
    assert report.trails_parent == trails and report.parent == pytest.approx(99, abs=0.3)
    assert report.paired == pytest.approx(100 - 100 * error**2, abs=2)
