"""What a forecast must know before it begins: whether its device is there, and how many rows every site has."""

from dataclasses import dataclass

import torch

from skerry.data.batches import row_count
from skerry.data.nested import rows_in, size_bytes
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.score import Metric
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import FleetInfo, fleets_site, fleets_task
from skerry.tasks.model import fleets_model
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.scoring import checked_headline, score
from skerry.trainer.trial_run import time_batch_s


@dataclass(frozen=True)
class Device:
    name: str
    free_bytes: int | None = None  # of a GPU
    step_s: float | None = None  # likewise


@dataclass(frozen=True)
class Census:
    rows: tuple[int, ...]  # of each site
    row_bytes: float = 0.0


def find_device(name: str, fleet: Fleet) -> Device:
    if name == "cpu":
        return Device(name)
    found = [f"cuda:{index}" for index in range(torch.cuda.device_count())]
    if name not in (known := ["cpu", *["cuda"] * bool(found), *found]):
        raise BadInput(f'--device: this machine has no device "{name}". PyTorch finds only {", ".join(known)}.')
    task = fleets_task(fleet)
    model, data = fleets_model(fleet, task), task.site_data(fleets_site(fleet, 0))
    objective, free_bytes = task.objective(model, data), torch.cuda.mem_get_info(name)[0]
    return Device(name, free_bytes, time_batch_s(task, model.to(name), data, objective, fleet.training.batch_size))


def find_headline(fleet: Fleet) -> Metric:
    task = fleets_task(fleet)
    if (heldout := task.heldout(FleetInfo(len(fleet.sites), fleet.run.seed))) is None:
        raise BadInput(f"{task.name} has no rows to score a forecast on. Give it a function heldout().")
    scores = score(task, fleets_model(fleet, task), heldout)
    if (metric := checked_headline(scores, fleet.training.headline, task.name)) is None:
        raise BadInput(f"{task.name} gives no score to forecast. Give it a function metrics(model, data).")
    return metric


def take_census(fleet: Fleet) -> Census:
    """Holds one site's rows at a time."""
    model, rows = fleets_model(fleet, task := fleets_task(fleet)), list[int]()
    for index in range(len(fleet.sites)):
        data = task.site_data(site := fleets_site(fleet, index))
        check_fit(task, model, data, f"the data of {site.name}")
        rows.append(row_count(data))
        if not index:
            with task.blamed("reading its rows"):
                sample = sampled(data)
        del data
    return Census(tuple(rows), size_bytes(sample) / sum(map(rows_in, sample)))
