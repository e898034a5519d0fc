"""A site's scores on its own held-out rows, which its daemon passes ashore."""

from contextlib import suppress

import msgspec
from torch import Tensor, nn

from skerry.daemon.folder import StateFolder
from skerry.data.batches import Rows, labels_of, row_count, shuffled
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.storage.files import write_atomically
from skerry.tasks.loading import SiteInfo, Task, load_task
from skerry.tasks.model import load_state
from skerry.tasks.scoring import score
from skerry.tensors.files import read_state
from skerry.trainer.feed import random_state_kept

SPOTCHECK_ROWS = 256
SPOTCHECKS = 16


def site_info(bundle: Bundle) -> SiteInfo:
    return SiteInfo(bundle.index, len(bundle.plan.sites), bundle.name, bundle.data, bundle.plan.seed)


def score_final_model(bundle: Bundle) -> None:
    """Does nothing if it was done before. The score is None if the task has no held-out rows."""
    path = StateFolder(bundle.state_dir).score
    if path.exists():
        return
    task, scores = load_task(bundle.task), None
    if (rows := task.site_heldout(site_info(bundle))) is not None:
        model = task.build_model()
        load_state(model, read_state(bundle.final_path))
        scores = score(task, model, rows)
    write_atomically(path, msgspec.json.encode(scores, enc_hook=str))


class Spotcheck:
    """The accuracy of a site's own model on a few of its held-out rows, a few times in a run."""

    def __init__(self, task: Task, site: SiteInfo) -> None:
        self._task, self._next_progress = task, 0.0
        self._rows: Rows | None = None
        self._accuracy: float | None = None
        with suppress(BadInput):  # `doctor` reports it, and training does not need these rows
            if (heldout := task.site_heldout(site)) is not None:
                with task.blamed("reading held-out rows"):
                    batch = next(shuffled(heldout, min(SPOTCHECK_ROWS, row_count(heldout)), [site.seed]))
                if labels_of(batch) is not None and isinstance(batch[0], Tensor):
                    self._rows = Rows(*batch)

    def accuracy(self, model: nn.Module, progress: float) -> float | None:
        if self._rows is not None and progress >= self._next_progress:
            self._next_progress = progress + 1 / SPOTCHECKS
            with random_state_kept(), suppress(BadInput):
                self._accuracy = score(self._task, model, self._rows).get("accuracy")
        return self._accuracy
