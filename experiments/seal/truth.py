"""Sets the seal's verdict on each simulated run's last model beside what that model truly gains.

python -m experiments.seal.truth "task=turbine,alarms sites=6,20 seed=1,2 steps=256 budget=8 align.dead=0,0.05"
"""

import sys
from unittest.mock import patch

from skerry.formats.score import IN_POINTS
from skerry.lab.simulate import aligning, run
from skerry.lab.simulate.members import Members
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.merge.seal import hearing
from skerry.merge.seal.verdict import verdict


def compare(settings):
    seen, corrections, judged = [], [], Members.judged

    def judge(members, correction, **others):
        corrections.append(members.corrected(correction))
        return judged(members, correction, **others)

    def decide(sums, *others):
        seen.append((sums, verdict(sums, *others)))
        return seen[-1][1]

    def align(setup, averaged, scores):
        result = aligning.align(setup, averaged, scores)
        (sums, found), before, after = seen[0], scores(averaged), scores(corrections[0])
        gains = {name: round(after[name] - before[name], 1) for name in IN_POINTS if name in after}
        rows = sums.rows, sums.vote.rows, sums.heldout.rows if sums.heldout else 0
        print(*settings.values(), gains, "rows", rows, "adjusted" * bool(sums.wanted), found, flush=True)
        return result

    with (
        patch.object(Members, "judged", judge),
        patch.object(hearing, "verdict", decide),
        patch.object(run, "align", align),
    ):
        run.run(trial_of(settings))


if __name__ == "__main__":
    for each in grid(sys.argv[1]):
        compare(each)
