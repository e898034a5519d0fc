"""Chooses between the final model and the one tuned from it, on the rows that judge the seal."""

import math

from msgspec.structs import replace
from torch import nn

from skerry.data.batches import Data, row_count
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.site_model import SiteModel
from skerry.formats.tally import CLEARLY
from skerry.formats.withheld import Paired, Withheld
from skerry.passes.judge.judging import Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import state_of
from skerry.tensors.state import State
from skerry.trainer.personal.tuning import tune
from skerry.validation.split import Withholding

LEANING = 1.0  # standard errors of the headline, which are enough where the loss has clearly fallen too
AGAINST = 1.1  # standard errors, with which either set of rows outvotes the other. One row gives at most 1


def personalised(
    task: Task,
    model: nn.Module,
    data: Data,
    site: SiteInfo,
    training: TrainingPlan,
    withholding: Withholding | None = None,
    *,
    adjusts: bool = False,
) -> tuple[SiteModel, State | None]:
    """Changes the final `model`, and returns its tuned weights if they are kept.

    `adjusts` says that the fleet took each site's mix of classes out of the loss.
    """
    gradients, states = TaskGradients(task, model, data, site, withholding=withholding), {"average": state_of(model)}
    gradients.shift.adjust(adjusts)
    balances = training.metric == Metric.named("balanced_accuracy") and not adjusts
    gradients.shift.is_drawn = balances and gradients.objective.kind == "classes"
    if reason := tune(model, gradients, site.index, balances=balances):
        return SiteModel("final", reason), None
    states["final"] = state_of(model)  # the names are the seal's, for the model that stands and its challenger

    def judged(metric: Metric | None) -> list[Withheld]:
        rules = replace(training, least_rows=1, metric=metric)  # these sums stay at the site
        sums = Judging(site, row_count(data), rules, model, states, adjusts).by_task(gradients)
        return [each for each in (sums, sums.heldout) if each and each.final and not each.sampled_rows]

    outcome = _outcome(judged(training.metric), judged(Metric.named("loss")), training)
    return outcome, states["final"] if outcome.kept == "tuned" else None


def _outcome(by_headline: list[Withheld], by_loss: list[Withheld], training: TrainingPlan) -> SiteModel:
    if not by_headline:
        return SiteModel("final", "the site has no rows to judge by that are sure not to have trained")
    most = max(by_headline, key=lambda each: each.rows)
    metric = most.headline(training.metric)
    leads = [_lead(each, metric) for each in by_headline]
    needed = LEANING if _evidence([each.lead for each in by_loss]) >= CLEARLY else CLEARLY
    if _evidence(leads) >= needed and all(each.standard_errors > -AGAINST for each in leads):
        outcome = SiteModel("tuned", "the site's judging rows show a gain")
    else:
        outcome = SiteModel("final", "the site's judging rows show no gain beyond chance")
    if not training.hides(most.rows):
        return outcome
    tuned, final = (metric.of(most.scores(each, training.metric)) for each in (most.final, most.average))
    return replace(outcome, rows=most.rows, metric=metric, final=final, tuned=tuned)


def _lead(sums: Withheld, metric: Metric) -> Paired:
    """Where classes count alike, a few rows that do not change are no proof. So one row of the rarest is in doubt."""
    lead = sums.lead_over(sums.average, metric, is_own=bool(sums.own_weight))
    counts = [each for each in sums.class_rows.sums[0] if each] if sums.class_rows else []
    if metric.name in ("balanced_accuracy", "f1") and counts and not sums.own_weight:
        return lead + Paired(0.0, (100 / len(counts) / min(counts)) ** 2)
    return lead


def _evidence(leads: list[Paired]) -> float:
    """In standard errors, of sets of rows that share none."""
    return sum(each.standard_errors for each in leads) / math.sqrt(sum(bool(each.squares) for each in leads) or 1)
