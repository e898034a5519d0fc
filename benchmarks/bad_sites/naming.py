"""Names the suspects of a simulated run from its final model, with the code that real sites and the observer use."""

import copy

from skerry.daemon.traits import by_traits
from skerry.data.batches import row_count
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import scorecard
from skerry.formats.suspects import by_accuracy, by_errors
from skerry.formats.withheld import Withheld
from skerry.lab.simulate.members import Members, Weights
from skerry.lab.simulate.run import Figures
from skerry.lab.simulate.trial import Setup
from skerry.planning.planner import LEAST_ROWS
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import load_tensors
from skerry.trainer.traits import traits_of


def named(setup: Setup, final: Weights, figures: Figures) -> Figures:
    trial, adjusts, traits = setup.trial, bool(figures["adjusts"]), {}
    load_tensors(model := copy.deepcopy(setup.initial), final)
    names = [str(index) for index in range(trial.sites)]
    for index, name in enumerate(names):
        site = SiteInfo(index, trial.sites, f"site-{index}", "", trial.seed)
        if row_count(data := setup.task.site_data(site)) >= LEAST_ROWS:
            traits[name] = traits_of(setup.task, model, data, site, LEAST_ROWS, adjusts=adjusts)
    training = TrainingPlan(None, 0, 0.0, least_rows=LEAST_ROWS, metric=setup.metric)
    sums = Members(setup, final).judged([], adjusts=adjusts).withheld or Withheld()
    card = scorecard(sums, training, names)
    return {f"named_{each.site}": 1 for each in (*by_traits(traits), *by_errors(card), *by_accuracy(card))}
