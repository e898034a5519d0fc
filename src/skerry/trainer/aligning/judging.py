"""Has a site judge a candidate."""

import sys
from contextlib import suppress

from torch import nn

from skerry.fleet.bundle import Bundle
from skerry.formats.withheld import LACKS, Withheld
from skerry.passes.judge.judging import Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tensors.state import State
from skerry.trainer.evidence import keep_evidence
from skerry.trainer.scoring import parents_state, scores_parent, site_info


def judge(
    bundle: Bundle,
    model: nn.Module,
    rows: int,
    gradients: TaskGradients | None,
    average: State,
    candidate: State,
    *,
    adjusts: bool = False,
) -> Withheld:
    """The states are in the units that sites train in."""
    if not gradients:
        return Withheld(rows, 1)
    states = {"average": average} | ({} if candidate is average else {"final": candidate})
    states |= parents_state(bundle)
    site, training = site_info(bundle), bundle.plan.training
    judging = Judging(site, rows, training, model, states, adjusts, bundle.index, not scores_parent(bundle))
    sums = judging.by_task(gradients)
    for lack, cause in judging.lacks.items():
        with suppress(OSError):
            print(f"skerry: judging the correction, this site {LACKS[lack]}: {cause!r}", file=sys.stderr)
    keep_evidence(bundle, judging.judged, states.get("final"))
    return sums
