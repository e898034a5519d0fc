"""A site's scores on its own held-out rows, which its daemon reports."""

import time

import msgspec
import numpy as np
import torch
from torch import nn
from torch.utils.data import IterableDataset, Subset

from skerry.daemon.folder import StateFolder
from skerry.data.batches import Data, Rows, Table, row_count
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.score import Metric
from skerry.storage.files import write_atomically
from skerry.tasks.failures import describe_error
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import load_state
from skerry.tasks.scoring import Scores, checked_headline, score
from skerry.tensors.files import read_state
from skerry.trainer.feed import random_state_kept
from skerry.trainer.initial import site_task

SPOTCHECK_ROWS = 256
SPOTCHECKS = 16
SPOTCHECK_SHARE = 0.05  # the most of the training time that they may take


def site_info(bundle: Bundle) -> SiteInfo:
    return SiteInfo(bundle.index, len(bundle.plan.sites), bundle.name, bundle.data, bundle.plan.seed)


def score_final_model(bundle: Bundle) -> None:
    """Does nothing if it was done before. The score is None if the task has no held-out rows."""
    path = StateFolder(bundle.state_dir).score
    if path.exists():
        return
    task, scores = site_task(bundle), None
    if (rows := task.site_heldout(site_info(bundle))) is not None:
        model = task.build_model()
        load_state(model, read_state(bundle.final_path))
        scores = score(task, model, rows)
    write_atomically(path, msgspec.json.encode(scores, enc_hook=str))


class Spotcheck:
    """The scores of a site's own model on a few of its held-out rows, a few times in a run."""

    def __init__(self, task: Task, site: SiteInfo, metric: Metric | None = None) -> None:
        self._metric = metric
        self.problem: str | None = None  # training does not need these rows, and goes on
        self._task, self._next_progress, self._not_before_s = task, 0.0, 0.0
        self._candidates: list[Data] = []  # a task's own metrics may need its Dataset whole
        try:
            if (heldout := task.site_heldout(site)) is not None:
                with task.blamed("reading held-out rows"):
                    self._candidates = [_sample(heldout, site.seed), heldout]
        except BadInput as error:
            self.problem = describe_error(error)

    def scores(self, model: nn.Module, progress: float) -> Scores | None:
        """None unless a check is due."""
        if progress < self._next_progress or time.monotonic() < self._not_before_s:
            return None
        self._next_progress = progress + 1 / SPOTCHECKS
        while self._candidates:
            began_cpu_s = time.thread_time()
            try:
                with random_state_kept():
                    scores = score(self._task, model, self._candidates[0])
                checked_headline(scores, self._metric, self._task.name)
            except BadInput as error:
                self._candidates.pop(0)
                self.problem = None if self._candidates else describe_error(error)
            else:
                self._not_before_s = time.monotonic() + (time.thread_time() - began_cpu_s) / SPOTCHECK_SHARE
                return scores
        return None


def _sample(data: Data, seed: int) -> Data:
    if isinstance(data, IterableDataset):
        return data
    indexes = np.random.default_rng(seed).choice(row_count(data), min(SPOTCHECK_ROWS, row_count(data)), replace=False)
    if isinstance(data, Table) and len(batch := data.take(torch.from_numpy(indexes))) == 2:
        return Rows(*batch)
    return Subset(data, indexes.tolist())
