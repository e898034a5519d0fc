"""Whether made rows show what the passes do to a class that nobody has rows of: journal/classes-without-rows.md.

python -m experiments.seal.made_rows "task=turbine sites=6 steps=400 budget=10"

Classes 1 and 3 are gone in the second month. Training keeps them, and the passes either do or do not.
It needs release 0.13.0.
"""

import copy
import sys
from contextlib import nullcontext
from functools import reduce
from operator import add
from unittest.mock import patch

import numpy as np

from experiments.forgetting import months
from skerry.data.batches import in_order
from skerry.learning.align.made_judging import made_tally
from skerry.learning.retention import keeper
from skerry.learning.retention.twin import Inputs
from skerry.learning.simulate import aligning
from skerry.merge.seal import hearing
from skerry.merge.seal.verdict import Verdict
from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.tasks.model import load_tensors, state_of, tensors_of
from skerry.tasks.scoring import score

GONE = [1, 3]


def compare(setup, weights):
    sites, states, recalls = setup.trial.sites, {}, {}
    for name, each in weights.items():
        load_tensors(model := copy.deepcopy(setup.initial), each)
        found = score(setup.task, model, setup.task.heldout(FleetInfo(sites, 0)))
        states[name], recalls[name] = (
            state_of(model),
            np.array(found.get("recall") or found["flag_recall"], float)[GONE],
        )
    data = [setup.task.site_data(SiteInfo(site, sites, "", "", 0)) for site in range(sites)]
    line = f"  true {recalls['average'].round()} {(recalls['final'] - recalls['average']).round()}"
    for maker in ("parent", "average"):
        made_by = states | {"parent": states[maker]}
        tallies = (
            made_tally(copy.deepcopy(setup.initial), made_by, batch, Inputs((batch[:1], {}), count), GONE, site)
            for site, rows in enumerate(data)
            if (count := len((batch := next(in_order(rows, 64)))[0])) > 8
        )
        more, made, tried = np.array(reduce(add, tallies).sums)[:, GONE]
        line += f"; from the {maker} {(100 * more / made.clip(1)).round()} of {made} in {tried}"
    print(line, flush=True)


def align(setup, averaged, scores):
    for keeps in (False, True) if setup.trial.init_from else (True,):
        keeping = nullcontext() if keeps else patch.object(keeper, "keep")
        with keeping, patch.object(hearing, "verdict", lambda *_: Verdict(True)):
            final, figures = aligning.align(setup, averaged, scores)
        if setup.trial.init_from:
            compare(setup, {"parent": tensors_of(setup.initial), "average": averaged, "final": final})
    return final, figures


if __name__ == "__main__":
    with patch.object(months, "align", align):
        months.main(sys.argv[1], *(sys.argv[2:] or ["", "1:0 3:0"]))
