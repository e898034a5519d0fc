"""Takes one trial through its stages, and scores what each stage leaves."""

import copy
import statistics
import time
from collections.abc import Mapping

from torch import Tensor

from skerry.data.batches import Data
from skerry.errors import BadInput
from skerry.learning.simulate.aligning import align
from skerry.learning.simulate.committing import commit
from skerry.learning.simulate.fleet import Fleet, Shard
from skerry.learning.simulate.site import Site
from skerry.learning.simulate.training import average, train_or_load
from skerry.learning.simulate.trial import Setup, Trial
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_tensors, tensors_of
from skerry.tasks.scoring import score

Figures = dict[str, float]


def run(trial: Trial) -> Figures:
    """The merged model's scores, the first site's own as `site_...`, and what gossip measured and spent."""
    began_s = time.monotonic()
    with Fleet(trial) as fleet:
        setup = fleet.setup
        if (heldout := setup.task.heldout(FleetInfo(trial.sites, trial.seed))) is None:
            raise BadInput(f"{setup.task.name} has no rows to score a model on. Give it a function heldout().")
        train_or_load(fleet)
        own = scores(setup, fleet.each_shard(_first_state)[0], heldout, "site_")
        gossip = _gossip_figures(fleet)
        merged = scores(setup, average(fleet), heldout)
        if trial.align.models:
            plain, aligning = {f"plain_{name}": value for name, value in merged.items()}, align(fleet)
            merged = scores(setup, average(fleet), heldout) | plain | aligning
        for bits in trial.align.commit_bits.split("/") if trial.align.commit_bits else ():
            merged |= scores(setup, commit(fleet, float(bits)), heldout, f"bits_{bits}_")
    return merged | own | gossip | {"s": round(time.monotonic() - began_s)}


def scores(setup: Setup, state: Mapping[str, Tensor], heldout: Data, prefix: str = "") -> Figures:
    model = copy.deepcopy(setup.initial)
    load_tensors(model, state)
    return {prefix + name: value for name, value in score(setup.task, model, heldout).items() if type(value) is float}


def _first_state(shard: Shard) -> Mapping[str, Tensor]:
    return tensors_of(shard.sites[0].model) if 0 in shard.sites else {}


def _gossip_figures(fleet: Fleet) -> Figures:
    sent_bytes, drifts = zip(*fleet.each_site(_spent_and_drift), strict=True)
    return {
        "drift": statistics.median(drifts),
        "rounds": fleet.setup.gossip.rounds,
        "gossip_models": statistics.mean(sent_bytes) / layout_of(fleet.setup.initial).model_bytes,
    }


def _spent_and_drift(site: Site) -> tuple[int, float]:
    return site.sent_bytes, site.mixer.report().drift
