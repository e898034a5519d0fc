"""Now and then, leaves the passes' model on the disk with its score, for `status` and `fetch --current`.

Nothing that the fleet decides depends on either. So the rows that judge can give the score, and still not steer.
"""

import math
from contextlib import suppress
from functools import partial
from statistics import fmean

import msgspec
import numpy as np
from msgspec.structs import replace

from skerry.daemon.current import read_current
from skerry.daemon.folder import StateFolder
from skerry.data.devices import tolerated
from skerry.data.nested import rows_in
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.current import LOSSES_KEPT, Current, Sums
from skerry.formats.tally import Tally
from skerry.passes.judge.judged_rows import JudgedRows
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.counting import share_that_counts
from skerry.tasks.scoring import evaluating, predictions
from skerry.tasks.undo import random_state_kept
from skerry.tensors.files import StoredState, write_tensors
from skerry.tensors.state import State, tensors_digest
from skerry.trainer.scoring import kept_heldout, site_info
from skerry.trainer.trainee import Trainee
from skerry.validation.copies import MISLEADING
from skerry.validation.sums import Summing, Trial

MOST_KEPT = 48  # by one site in a run
MOST_HELDOUT = 4096  # rows


def is_due(number: int, planned: int) -> bool:
    """The same at all sites that make these passes together."""
    return number % max(1, math.ceil(planned / MOST_KEPT)) == 0


def keep_current(
    bundle: Bundle, trainee: Trainee, gradients: TaskGradients, name: str, passes: int, moved: State
) -> None:
    """The trainee's model holds the average with what has `moved`. A failure here must not cost the pass."""
    folder, plan = StateFolder(bundle.state_dir), bundle.plan
    with suppress(OSError, BadInput):
        average = StoredState(folder.average)
        state = {each: np.array(moved[each] if each in moved else average[each], order="C") for each in average}
        earlier = read_current(folder.current, plan)
        losses = earlier.losses if earlier and earlier.passes < passes else ()
        current = Current(name, passes, trainee.rows, is_sampled=gradients.is_sampled)
        if not trainee.is_barred:
            with random_state_kept(), evaluating(trainee.model):
                current = _scored(bundle, trainee, gradients, current, losses)
        metadata = {plan.digest: msgspec.json.encode(current).decode(), "digest": tensors_digest(state)}
        write_tensors(folder.current, state, metadata)


def _scored(
    bundle: Bundle, trainee: Trainee, gradients: TaskGradients, current: Current, losses: tuple[float, ...]
) -> Current:
    sums_of = partial(_sums, trainee, gradients, bundle.plan.training.least_rows)
    with tolerated():
        (rows := JudgedRows.of(gradients.judging_draws())).weigh(gradients.weighted_judging)
        withheld, is_hidden = sums_of(rows)
        if is_hidden and gradients.doubt not in MISLEADING:
            current = replace(current, withheld=withheld)
            finite = [(loss, rows_in(x)) for x in rows.batches if math.isfinite(loss := gradients.scored(x))]
            means, counts = zip(*finite, strict=True)
            if len(finite) == len(rows.batches) or bundle.plan.training.hides(sum(counts)):
                current = replace(current, losses=(*losses, float(f"{fmean(means, counts):.3g}"))[-LOSSES_KEPT:])
    with tolerated():
        if gradients.task.has_site_heldout and (data := kept_heldout(gradients.task, site_info(bundle))) is not None:
            current = replace(current, heldout=sums_of(JudgedRows.held_out(data, MOST_HELDOUT))[0])
    return current


def _sums(trainee: Trainee, gradients: TaskGradients, least_rows: int, rows: JudgedRows) -> tuple[Sums | None, bool]:
    """With whether these rows are enough to hide each other. The seal counts them alike."""
    objective = gradients.objective
    rows.tried["average"] = Trial(math.nan, [], predictions(objective, trainee.model, rows.batches))
    if not objective.kind:
        rows.known_share = sum(rows_in(x) * share_that_counts(x, objective) for x in rows.batches) / len(rows)
    if (count := rows.counting(least_rows)) < least_rows:
        return None, False
    sums = Summing(0, trainee.rows, count, objective.kind, None, rows.shares).sums(rows.tried)
    if not (sums.final and (tally := sums.final.tally) and np.isfinite(tally.sums).all()):
        return None, True
    class_rows = sums.class_rows.sums[0] if sums.class_rows and sums.widths == (len(tally.sums[0]),) else []
    short = [[float(f"{each:.4g}") for each in line] for line in tally.sums] if sums.class_rows else tally.sums
    return Sums(count, Tally(tally.kind, short), tuple(map(round, class_rows))), True
