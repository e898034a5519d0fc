"""Takes one trial through its stages, and scores what each stage leaves."""

import copy
import dataclasses
import json
import os
import statistics
import time
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.errors import BadInput
from skerry.formats.manifest import Record
from skerry.lab.simulate.aligning import align
from skerry.lab.simulate.committing import commit
from skerry.lab.simulate.fleet import Fleet, Shard
from skerry.lab.simulate.site import Site, with_kept
from skerry.lab.simulate.training import average, train
from skerry.lab.simulate.trial import Setup, Trial, set_up
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_tensors, tensors_of
from skerry.tasks.scoring import score

Figures = dict[str, float]
Weights = Mapping[str, Tensor]
Inspect = Callable[[Setup, Weights, Figures], Figures]

REFUSED = "refused_"  # with its number, the figure of a site whose readings are far from the fleet's


def run(trial: Trial, inspect: Inspect | None = None) -> Figures:
    """The final model's scores, the average's as `plain_...`, the first site's as `site_...`, and what was spent.

    `inspect` adds figures of its own about the final model.
    """
    return run_stages(set_up(trial), inspect)


def run_stages(setup: Setup, inspect: Inspect | None = None) -> Figures:
    began_s, trial = time.monotonic(), setup.trial
    if (heldout := setup.task.heldout(FleetInfo(trial.sites, trial.seed))) is None:
        raise BadInput(f"{setup.task.name} has no rows to score a model on. Give it a function heldout().")

    def scores(state: Weights, prefix: str = "") -> Figures:
        load_tensors(model := copy.deepcopy(setup.initial), state)
        return {prefix + name: each for name, each in score(setup.task, model, heldout).items() if type(each) is float}

    averaged, own, figures, records = _trained_or_cached(setup)
    if setup.align and trial.align.on:
        refused = (int(name.removeprefix(REFUSED)) for name in figures if name.startswith(REFUSED))
        options = replace(trial.align, refused=(*trial.align.refused, *refused))
        setup = dataclasses.replace(setup, trial=replace(trial, align=options), records={x.site: x for x in records})
        final, aligning = align(setup, averaged, scores)
        figures = scores(final) | scores(averaged, "plain_") | aligning | figures
    else:
        final, figures = averaged, scores(averaged) | figures
    figures |= inspect(setup, final, figures) if inspect else {}
    return figures | (scores(own, "site_") if own else {}) | {"s": round(time.monotonic() - began_s)}


def _trained_or_cached(setup: Setup) -> tuple[Weights, Weights, Figures, list[Record]]:
    """The average, the first site's own model, gossip's figures, and what the sites have recorded."""
    trial = setup.trial
    path = Path(trial.cache, f"{Path(trial.task).stem}-{trial.sites}-{trial.seed}-{setup.training_digest}.pt")
    refusals, recorded = path.with_suffix(".json"), path.with_suffix(".records")
    if trial.align.start or (trial.cache and path.exists()):
        refused = json.loads(refusals.read_text()) if refusals.exists() else {}
        records = msgspec.json.decode(recorded.read_bytes(), type=list[Record]) if recorded.exists() else []
        return torch.load(trial.align.start or path), {}, refused, records
    for site in map(setup.info, range(trial.sites)) if setup.training.is_skipped and trial.kept else ():
        with_kept(setup, site, setup.data(site))
    if not trial.train or setup.training.is_skipped:
        return tensors_of(copy.deepcopy(setup.initial)), {}, {}, []
    with Fleet(setup) as fleet:
        train(fleet)
        averaged = commit(fleet, setup.commit_bits) if setup.commit_bits else average(fleet)
        own, figures = fleet.each_shard(_first_state)[0], _gossip_figures(fleet)
        refused = dict.fromkeys(filter(None, fleet.each_site(_refusal)), 1.0)
        records = fleet.each_site(Site.record)
    if trial.cache:
        path.parent.mkdir(parents=True, exist_ok=True)
        if refused:
            refusals.write_text(json.dumps(refused))
        recorded.write_bytes(msgspec.json.encode(records))
        torch.save(averaged, unfinished := path.with_suffix(f".{os.getpid()}"))
        unfinished.rename(path)
    return averaged, own, figures | refused, records


def _refusal(site: Site) -> str | None:
    return f"{REFUSED}{site.info.index}" if site.refusal else None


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
