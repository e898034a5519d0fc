"""`try_kinds.py FOLDER KIND...` runs each of `kinds.py` on four real nodes, beside centralized Adam."""

import json
import os
import subprocess
import sys
from pathlib import Path

import kinds
import torch
from safetensors.torch import load_file
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.tasks.objective import Objective

STEPS = 1024
FLEET = f"""
run = {{name = "kind", task = "{kinds.__file__}", duration = "30 s", budget = "3 MB"}}
training = {{steps = {STEPS}}}
link = {{up = "50 Mbit/s", down = "50 Mbit/s", round_trip = "10 ms"}}
sites = {{count = 4}}
"""


def at_a_site():
    kind, model = kinds.chosen, kinds.chosen.model()
    data = TensorDataset(*kinds.rows_of(kind, int(os.environ["SKERRY_INDEX"])))
    optimizer = torch.optim.Adam(model.parameters(), 3e-3)
    with skerry.join(sys.argv[-1], model, optimizer, rows=len(data), project=getattr(kind, "project", None)) as run:
        kind.loop(model, optimizer, run.batches(DataLoader(data, 32, shuffle=True)))
        run.final_model()


def central(kind):
    x, y = map(torch.cat, zip(*(kinds.rows_of(kind, site) for site in range(4)), strict=True))
    model, objective = kind.model(), Objective(None, getattr(kind, "loss", None))
    optimizer = torch.optim.Adam(model.parameters())

    def batches():
        for step in range(2 * STEPS):
            optimizer.param_groups[0]["lr"] = 3e-3 * min(1, (1 - step / STEPS / 2) / 0.15)
            yield x[chosen := torch.randint(len(y), (128,))], y[chosen]

    if hasattr(kind, "loop"):
        kind.loop(model, optimizer, batches())
    else:
        for batch in batches():
            kinds.step(optimizer, objective.loss(model, batch))
    return model


def report(folder, name):
    kind = kinds.KINDS[name]
    folder.mkdir(parents=True)
    (folder / "fleet.toml").write_text(FLEET)
    loop = ["--loop", f"{sys.executable} {__file__} --site"] * hasattr(kind, "loop")
    command = [sys.executable, "-m", "skerry", "local", "fleet.toml", "--out", "run", "--json", *loop]
    ran = subprocess.run(command, cwd=folder, env={**os.environ, "KIND": name}, capture_output=True, text=True)
    models, said = {"central": central(kind)}, ran.stderr.strip()[-400:]
    for path in [*folder.glob("run/sites/*0/average.safetensors"), *folder.glob("run/sites/*0/final.safetensors")]:
        models[path.stem] = kind.model()
        models[path.stem].load_state_dict(load_file(path))
    with torch.no_grad():
        scores = {way: round(kind.score(model.eval(), *kinds.rows_of(kind, None)), 1) for way, model in models.items()}
    if "final" in models and (withheld := json.loads(ran.stdout)["withheld"]):
        said = f"withheld {withheld['metric']} {withheld['final']}, beats a constant: {withheld['beats_constant']}"
    print(name, f"status {ran.returncode}", scores, said, flush=True)


if sys.argv[1] == "--site":
    at_a_site()
else:
    for name in sys.argv[2:]:
        report(Path(sys.argv[1]) / name, name)
