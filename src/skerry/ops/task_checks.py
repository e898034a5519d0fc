"""`doctor`'s checks of the user's model and data. Each raises `BadInput`, or describes what it found."""

from collections.abc import Mapping

from torch import Tensor
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, Table, in_order, row_count
from skerry.fleet.bundle import Bundle
from skerry.tasks.loading import load_task
from skerry.tasks.scoring import BATCH_ROWS, check_fit
from skerry.trainer.initial import planned_model
from skerry.trainer.scoring import site_info


def check_model(bundle: Bundle) -> str:
    planned_model(bundle, load_task(bundle.task))
    source = f"from {bundle.init_from}" if bundle.init_from else "from the seed"
    return f"{bundle.plan.layout.size:,} values, with the planned initial weights, {source}"


def check_data(bundle: Bundle) -> str:
    task, site = load_task(bundle.task), site_info(bundle)
    model, data, heldout = task.build_model(), task.site_data(site), task.site_heldout(site)
    place = f"the data of {bundle.name}"
    check_fit(task, model, data, place)
    with task.blamed(f"reading {place}"):
        row = _first_row_with_nan(data)
    if row is not None:  # a model may be built to take missing values, so let it try
        check_fit(task, model, Subset(data, [row]), f"{place}, from row {row} on,")
    if heldout is not None:
        check_fit(task, model, heldout, f"the held-out rows of {bundle.name}")
    return f"{row_count(data):,} training rows and {0 if heldout is None else row_count(heldout):,} held out"


def _first_row_with_nan(data: Data) -> int | None:
    """Reads every row of a user's own Dataset. A `Table` has checked itself, and a stream has no row to go back to."""
    if isinstance(data, Table | IterableDataset):
        return None
    for number, batch in enumerate(in_order(data, BATCH_ROWS)):
        parts = batch.values() if isinstance(batch, Mapping) else [batch] if isinstance(batch, Tensor) else batch
        for part in parts:
            if isinstance(part, Tensor) and not (finite := part.isfinite()).all():
                return number * BATCH_ROWS + int(finite.logical_not().nonzero()[0, 0])
    return None
