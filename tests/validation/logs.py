"""Logs whose states last a while, so that a model can know one by heart."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch.utils.data import TensorDataset

from skerry import read_rows
from skerry.tasks.loading import SiteInfo
from skerry.validation.split import Withholding


def withholding(site=0, sites=4, **settings):
    return Withholding(SiteInfo(site, sites, "a", "", 0), **settings)


def cut_of(data, **settings):
    return withholding(**settings).cut(data)


def log_of(rows=12_000, turbines=6, lasts=8, is_fast=False):
    """A line for each turbine at each time, of which a twentieth are missing. Its columns, with each line's state."""
    random, lines = np.random.default_rng(0), np.arange(rows)
    times, turbine = np.divmod(lines, turbines)
    states = (times + random.integers(lasts, size=turbines)[turbine]) // lasts * turbines + turbine
    readings = random.normal(size=(states.max() + 1, 32))[states] + random.normal(0, 0.1, (rows, 32))
    readings[:, 0] = states
    readings[:, 12:] += random.normal(0, 10 * is_fast, (rows, 20))
    labels, is_there = random.integers(4, size=states.max() + 1)[states], random.random(rows) > 0.05
    columns = {"x": readings, "label": labels, "time": times, "turbine": turbine, "state": states}
    return {name: column[is_there] for name, column in columns.items()}


def lines_of(log, chosen):
    return {name: column[chosen] for name, column in log.items()}


def as_tensors(log):
    return TensorDataset(torch.tensor(log["x"], dtype=torch.float32), torch.tensor(log["label"]))


def as_file(log, folder, **options):
    features = {f"x{number:02}": column for number, column in enumerate(log["x"].T)}
    columns = {"label": log["label"], "time": log["time"], "turbine": [f"unit {each}x" for each in log["turbine"]]}
    pq.write_table(pa.table(features | columns), folder / "log.parquet")
    options = {"time": "time", "group": "turbine"} | options
    return read_rows(folder / "log.parquet", features=list(features), cache=folder / "cache", **options)


def states_of(data, rows):
    """The first reading names the state."""
    return {state for row in rows for state in data[int(row)][0][..., 0].flatten().tolist()}


def trained(data, cut):
    return np.delete(np.arange(len(data)), cut.untrained)


def windows(lengths, step=1, form=lambda x: x):
    """Of 30 readings of two signals. The label is the series, as a quantity."""
    parts = [form(torch.randn(length, 2).unfold(0, 30, step)) for length in lengths]
    series = torch.cat([torch.full([len(part)], at) for at, part in enumerate(parts)])
    return TensorDataset(torch.cat(parts), torch.randn(len(series))), series.numpy()
