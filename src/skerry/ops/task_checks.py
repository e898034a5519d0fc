"""`doctor`'s checks of the user's model and data. Each raises `BadInput`, or describes what it found."""

from collections import deque

from skerry.data import agreement
from skerry.data.batches import in_order, row_count
from skerry.data.skipping import Guarded
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.tasks.fit import check_fit
from skerry.tasks.scoring import BATCH_ROWS, score
from skerry.trainer.initial import planned_model, site_task
from skerry.trainer.scoring import site_info


def check_model(bundle: Bundle) -> str:
    planned_model(bundle, site_task(bundle))
    source = f"from {bundle.init_from}" if bundle.init_from else "from the seed"
    return f"{bundle.plan.layout.size:,} values, with the planned initial weights, {source}"


def check_data(bundle: Bundle) -> str:
    task, site = site_task(bundle), site_info(bundle)
    model, data, heldout = task.build_model(), task.site_data(site), task.site_heldout(site)
    agreement.check_reads(bundle.name, bundle.settings.columns)
    place = f"the data of {bundle.name}"
    check_fit(task, model, data, place)
    if isinstance(data, Guarded):  # a Table has checked itself
        with task.blamed(f"reading {place}"):
            deque(in_order(data, BATCH_ROWS), maxlen=0)
        if data.skipped.first is not None:
            row, cause = data.skipped.first
            raise BadInput(f"Training would skip {data.skipped.count:,} rows of {place}, such as row {row}: {cause}")
    if heldout is not None:
        if task.loss is None:
            check_fit(task, model, heldout, f"the held-out rows of {bundle.name}")
        score(task, model, heldout)
    counts = f"{row_count(data):,} training rows and {0 if heldout is None else row_count(heldout):,} held out"
    if not bundle.plan.training.hides(row_count(data)):
        counts += f"; the site will not train or contribute: {bundle.plan.training.too_few_rows}"
    return "; ".join([counts, *agreement.notes()])
