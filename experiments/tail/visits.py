"""The learning simulator's whole passes in one process, with other steps. Members measure no fits, which saves time.

    python -m experiments.tail.visits "task=experiments.workloads.loads_quarter sites=600 budget=5 turns=whole" late=.97

journal/regressions.md has past runs.
"""

import sys
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from skerry.lab.simulate import aligning
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of, use_one_core
from skerry.lab.simulate.whole import passes
from skerry.merge.align.whole import steps
from skerry.merge.align.whole.blocks import spread
from skerry.passes.whole import task_source

X = {"variate": 0.0, "early": 0.92, "late": 0.92}
X |= {name: float(value) for name, value in (each.split("=") for each in sys.argv[2:])}
NOW, USUAL, COSINES = {}, defaultdict(dict), defaultdict(list)


class Run(passes._Run):
    def _pass(self, turn, *others):
        NOW.update(cell=turn.cell, passes=self.course.passes + 1, progress=self.course.progress)
        super()._pass(turn, *others)


class Muon(steps.Muon):
    def _direction(self, total):
        """The momentum goes from `early` to `late`. A control `variate` removes what a cell's past totals had alone."""
        self.settings = replace(self.settings, momentum=X["early"] + NOW["progress"] * (X["late"] - X["early"]))
        if X["variate"]:
            usual, total = USUAL[self.block.number], total / np.float32(spread(total))
            own = usual.setdefault(NOW["cell"], np.zeros_like(total))
            apart = own - sum(usual.values()) / len(usual)
            COSINES[int(4 * NOW["progress"])].append(float((total * apart).mean()) / (spread(apart) or 1))
            own += 0.3 * (total - own)
            total -= X["variate"] * apart
        return super()._direction(total)


def report(found):
    """In place of the seal."""
    found |= {"passes": NOW["passes"]} | {f"cosine_{at}": np.mean(each) for at, each in COSINES.items()}
    print(*sys.argv[1:], "|", *(f"{name}={each:.4g}" for name, each in found.items()))
    sys.exit()


if __name__ == "__main__":
    use_one_core()
    aligning._Run.hear = lambda run, correction, **_: report(run._scores(run.own.corrected(correction)))
    passes._Run, steps.Muon, task_source.task_fit = Run, Muon, lambda *_: None
    run(trial_of(next(grid(sys.argv[1]))))
