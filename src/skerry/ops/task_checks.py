"""`doctor`'s checks of the user's model and data. Each raises `BadInput`, or describes what it found."""

from collections import deque

from skerry.daemon.folder import StateFolder
from skerry.data import agreement
from skerry.data.batches import Data, in_order, row_count, skipped_rows
from skerry.data.skipping import Guarded
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.ops.gradient_check import check_gradient
from skerry.planning.compute import rows_drawn
from skerry.tasks.counting import hiding_rows
from skerry.tasks.data_check import far_heldout, far_targets, loss_note, mix_note
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import Task
from skerry.tasks.model import model_with_scales
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.scoring import BATCH_ROWS, checked_headline, score
from skerry.trainer.initial import has_begun, planned_model, site_task
from skerry.trainer.left_out import LeftOut
from skerry.trainer.scoring import site_info
from skerry.trainer.site_ranges import check_readings
from skerry.trainer.trial_run import time_batch_s, training_device
from skerry.validation.checks import check_cut


def check_model(bundle: Bundle) -> str:
    planned_model(bundle, site_task(bundle))
    layout = bundle.plan.layout
    source = f"from {bundle.init_from}" if bundle.init_from else "from the seed"
    return f"{layout.size:,} values, of which {layout.trained:,} will train, with the planned initial weights, {source}"


def check_data(bundle: Bundle) -> str:
    task, site, training = site_task(bundle), site_info(bundle), bundle.plan.training
    model, data, heldout = task.build_model(), task.site_data(site), task.site_heldout(site)
    agreement.check_reads(bundle.name, bundle.settings.columns)
    place = f"the data of {bundle.name}"
    objective = check_fit(task, model, data, place)
    if isinstance(data, Guarded):  # a Table has checked itself
        with task.blamed(f"reading {place}"):
            deque(in_order(data, BATCH_ROWS), maxlen=0)
        if data.skipped.first is not None:
            row, cause = data.skipped.first
            count = data.skipped.count - data.skipped.outside
            raise BadInput(f"Training would skip {count:,} rows of {place}, such as row {row}: {cause}")
    with task.blamed(f"reading {place}"):
        if (far := far_targets(task, data)).far_rows:
            raise far.refusal(bundle.name)
        if far.rows and (held := far_heldout(task, site, data)):
            raise held.refusal(bundle.name)
    (left_out := LeftOut()).rows = skipped_rows(data).outside
    if heldout is not None:
        if task.loss is None:
            check_fit(task, model, heldout, f"the held-out rows of {bundle.name}")
        checked_headline(scores := score(task, model, heldout, training.least_rows), training.metric, task.name)
    counts = f"{row_count(data):,} training rows and {0 if heldout is None else row_count(heldout):,} held out"
    if task.has_site_heldout and heldout is not None and not training.hides(scores["rows"]):
        counts += ", which are too few to send a score of (training.least_rows)"
    if not training.hides(hiding_rows(row_count(data), data, objective, training.least_rows)):
        counts += f"; the site will not train or contribute: {bundle.plan.training.too_few_rows}"
    else:
        counts += f"; {_compute(bundle, task, data, objective)}"
    notes = [
        counts,
        f"the task predicts {task.kind}, by {task.kind_source}",
        *agreement.notes(),
        *left_out.notes(),
        *filter(None, [mix_note(task, site, data), loss_note(task, data)]),
    ]
    if not StateFolder(bundle.state_dir).rows.exists() or bundle.holds_earlier_run:  # or else the cut is made
        notes += check_cut(task, data, site, bundle.plan.training.withhold or None, aligns=bool(bundle.plan.align))
    return "; ".join(notes)


def _compute(bundle: Bundle, task: Task, data: Data, objective: Objective) -> str:
    plan, rows = bundle.plan, row_count(data)
    model = model_with_scales(task, plan.layout, plan.seed).train()
    if bundle.holds_earlier_run or not has_begun(bundle):
        with task.blamed("reading its rows"):
            check_readings(bundle, model, objective, sampled(data), has_begun=False, rows=rows)
    model.to(training_device())
    batch_s = time_batch_s(task, model, data, objective, plan.training.batch_size)
    gradient = f"; {check_gradient(plan, model, data, objective)}" if plan.align else ""
    if plan.training.is_skipped:
        return f"this site takes part in the passes only{gradient}"
    if (drawn := rows_drawn(plan, rows, batch_s)) >= rows:
        return f"this machine will train on all of them, {drawn / rows:,.1f} times{gradient}"
    has_time = rows_drawn(plan, rows, 0.0) == drawn
    remedy = "remove `steps` from the fleet file" if has_time else "it needs more time, or a larger batch_size"
    return f"this machine will train on only {drawn:,} of them ({drawn / rows:.1%}): {remedy}{gradient}"
