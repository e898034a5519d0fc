"""One trial of the learning simulator, and what its result would have scored with other bits (journal/result-bits.md).

python -m experiments.whole.result_bits "task=wakes sites=600 budget=5"
"""

import copy
import sys
from unittest.mock import patch

from msgspec.structs import replace

from skerry.formats.align import FINAL_EXTRA_BITS
from skerry.lab.simulate.members import Members
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of, use_one_core
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import load_tensors
from skerry.tasks.scoring import score

BITS = 4.5, 5.5, 6.5, 7.5, 8.5
rounded, correction_to = {}, Members.correction_to


def keeping_others(members, weights):
    planned = members.plan
    for bits in BITS:
        members.plan = replace(planned, correction_bits=bits - FINAL_EXTRA_BITS)
        rounded[bits] = members.corrected(correction_to(members, weights))
    members.plan = planned
    return correction_to(members, weights)


def by_bits(setup, _, figures):
    heldout, found = setup.task.heldout(FleetInfo(setup.trial.sites, setup.trial.seed)), {}
    for bits, weights in rounded.items():
        load_tensors(model := copy.deepcopy(setup.initial), weights)
        found[f"at_{bits}_bits"] = score(setup.task, model, heldout)["r2" if "r2" in figures else "accuracy"]
    return found


if __name__ == "__main__":
    use_one_core()
    with patch.object(Members, "correction_to", keeping_others):
        found = run(trial_of(next(grid(sys.argv[1]))), by_bits)
    print(sys.argv[1], "|", *(f"{name}={each:.5g}" for name, each in found.items()))
