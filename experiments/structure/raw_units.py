"""Raw readings against standardised ones, under each design that was tried. See journal/raw-units.md.

Usage: python experiments/structure/raw_units.py MODEL DESIGN [FIELD=VALUE ...], with the fields of a simulated trial.

The designs: `standard` rows, which no site could have; raw rows left `unscaled`; scaled by each site's `own` moments;
by the `fleet`'s, as shipped; and the same with `raw_commit`, which folds at each site and rounds the raw weights.
"""

import copy
import os
import sys
from pathlib import Path

import msgspec
import numpy as np

from skerry.learning.simulate.fleet import Fleet, use_one_core
from skerry.learning.simulate.training import train
from skerry.learning.simulate.trial import Trial, set_up
from skerry.learning.statistics.scales import FleetScales
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.scoring import score
from skerry.tensors.codec import Codec
from skerry.tensors.scales import fold

BITS = 6


def merged(layout, initial, states, weights):
    codec = Codec(layout, BITS, 1)
    parts = [codec.encode(state, initial, weights[at], np.mean(weights), at)[0] for at, state in enumerate(states)]
    return codec.assemble(
        [codec.add_sums(0, [codec.add_parts(0, parts, weights)], sum(weights))], sum(weights), initial
    )


def main(model, design, *fields):
    os.environ.update(MODEL=model, UNITS="standard" if design == "standard" else "raw")
    if design == "unscaled":
        FleetScales.before_step = lambda *_: None
    if design == "own":
        FleetScales.offer = lambda _: b""
    settings = {"task": str(Path(__file__).with_name("readings.py")), "sites": 16, "steps": 1024, "gossip": 20}
    for name, value in (field.split("=") for field in fields):
        group, _, key = name.rpartition(".")
        (settings.setdefault(group, {}) if group else settings)[key] = value
    use_one_core()
    with Fleet(set_up(trial := msgspec.convert(settings, Trial, strict=False))) as fleet:
        train(fleet)
        states, weights = zip(*fleet.each_site(lambda site: (state_of(site.model), site.rows)), strict=True)
    task, start = fleet.setup.task, copy.deepcopy(fleet.setup.initial)
    layout, initial = layout_of(start), state_of(start)
    if design == "raw_commit":
        final = merged(layout.plain, initial, [fold(layout, state)[0] for state in states], weights)
    else:
        final, _ = fold(layout, merged(layout, initial, states, weights))
    load_state(plain := task.build_model(), final)
    scores = score(task, plain, task.heldout(FleetInfo(trial.sites, trial.seed)))
    print(
        model, design, *fields, "|", *(f"{name}={value:.4g}" for name, value in scores.items() if type(value) is float)
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
