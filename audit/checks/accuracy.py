"""Accuracy on rows that no site has: against the run's own average, and against its fault-free twin."""

import json

import numpy as np
from safetensors.numpy import load_file

from audit.record import read_plan

ROWS = np.random.default_rng(0).standard_normal((10_000, 64), np.float32)
BELOW_AVERAGE, BELOW_TWIN = 0.3, 2.0  # points


def hits(path):
    """100 for each row that the model gets right, and 0 for the others."""
    weights, values = load_file(path), ROWS
    for layer in "03":
        values = np.maximum(0, values @ weights[f"{layer}.weight"].T + weights[f"{layer}.bias"])
    return 100.0 * ((values @ weights["5.weight"].T + weights["5.bias"]).argmax(1) == ROWS[:, :4].argmax(1))


def twin_of(record):
    """The final model of the calm scenario with the same settings and seed, if that was played."""
    for folder in record.folder.parents[1].glob("calm-*/fleet"):
        if (folder / "log.json").exists() and folder != record.folder:
            settings = json.loads((folder / "settings.json").read_text()) | {"lead_s": record.settings["lead_s"]}
            if (settings, read_plan(folder)["seed"]) == (record.settings, record.plan["seed"]):
                return next(folder.rglob("final.safetensors"), None)
    return None


def no_worse_than_its_average(record):
    gains = hits(record.finals[0]) - hits(record.averages[0])
    if -gains.mean() > max(BELOW_AVERAGE, 2 * gains.std() / np.sqrt(len(gains))):
        yield figures(record)


def no_worse_than_its_twin(record):
    """Only an order to finish, or sites that are gone for good and are said to have cost passes, excuse a loss."""
    has_lost_sites = any(machine.gone for machine in record.machines)
    is_excused = record.manifest.get("cut_short") and (has_lost_sites or record.events("finish_ordered"))
    twin = twin_of(record)
    if twin and not is_excused and hits(record.finals[0]).mean() < hits(twin).mean() - BELOW_TWIN:
        yield figures(record)


def figures(record):
    models = {"average": record.averages, "final": record.finals, "twin": [twin_of(record)]}
    return " ".join(f"{name} {hits(paths[0]).mean():.1f}" for name, paths in models.items() if any(paths))


CHECKS = [no_worse_than_its_average, no_worse_than_its_twin]
