"""Runs of a simulated fleet, each from the last one's model: journal/kept-rows.md.

    python experiments/forgetting/months.py "task=faults sites=4 budget=5" "" "1:0 3:0" "1:0.02"

After the trial come the months. "1:0.02" keeps that share of the rows of class 1.
A month with "plain" uses no kept rows.
"""

import copy
import os
import sys
import tempfile
from pathlib import Path

import torch
from blake3 import blake3
from safetensors.torch import save_file

from skerry.lab.simulate.aligning import align
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.training import average, train
from skerry.lab.simulate.trial import set_up
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import load_tensors, restore
from skerry.tasks.scoring import score

FOLDER = Path(tempfile.gettempdir(), "forgetting")


def run(settings, month, number, parent, path):
    os.environ |= {"WORKLOAD": settings["task"], "MONTH": str(number), "KEPT": month.replace("plain", "")}
    task = Path(FOLDER, f"{path.stem}.py")  # a task's file is loaded once
    task.write_text(Path(__file__).with_name("task.py").read_text())
    kept = {"kept": f"{path}.kept", "parents_kept": "" if "plain" in month else f"{parent}.kept"}
    setup = set_up(trial_of(settings | {"task": str(task), "init_from": str(parent)} | kept))
    with Fleet(setup) as fleet:
        train(fleet)
        states = {"average": average(fleet)}
    if setup.align and setup.trial.align.on:
        states["final"] = align(setup, states["average"], dict)[0]
    lines = []
    for name, state in states.items():
        load_tensors(model := copy.deepcopy(setup.initial), state)
        found = score(setup.task, model, setup.task.heldout(FleetInfo(setup.trial.sites, setup.trial.seed)))
        recall = found.get("recall") or found["flag_recall"]
        listed = " ".join(f"{each or 0:5.1f}" for each in recall[:5] + recall[5:][-1:])
        lines.append(
            f"{name} accuracy {found['accuracy']:6.2f} balanced {found['balanced_accuracy']:5.1f} recall {listed}"
        )
    restore(model)
    save_file({name: each.contiguous() for name, each in model.state_dict().items()}, path)
    path.with_suffix(".txt").write_text(" | ".join(lines))


def main(line, *months):
    torch.set_flush_denormal(True)
    FOLDER.mkdir(exist_ok=True)
    parent = ""
    for number, month in enumerate(months):
        name = blake3(f"{line} {parent} {month}".encode()).hexdigest(8)
        if not (path := FOLDER / f"m{name}.safetensors").exists():
            run(next(grid(line)), month, number, parent, path)
        print(f"{line} [{month}] {path.with_suffix('.txt').read_text()}", flush=True)
        parent = path


if __name__ == "__main__":
    main(*sys.argv[1:])
