"""A user's own loop, run in place of `skerry node`. It writes down its own counts, and ends as a node would."""

import json
import os
import runpy
import signal
import sys
import threading
import time
from pathlib import Path

import torch

import skerry

STEPS = 60


def train(bundle, task, rows):
    loader = torch.utils.data.DataLoader(torch.utils.data.TensorDataset(*task["draw_rows"](rows, rows)), 32)
    model = task["build_model"]()
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 3e-3, total_steps=STEPS)  # raises past its end
    batches = 0
    with skerry.join(bundle, model, optimizer, rows=rows) as run:
        for batch in run.batches(loader):
            optimizer.zero_grad()
            task["loss"](model, batch).backward()
            optimizer.step()
            scheduler.step()
            batches += 1
        updates = int(max((state["step"] for state in optimizer.state.values()), default=0))
        counts = {"batches": batches, "steps": run.steps, "optimizer": updates, "scheduler": scheduler.last_epoch}
        (unfinished := bundle / "loop.part").write_text(json.dumps(counts))
        unfinished.rename(bundle / "loop.json")
        run.final_model()
        return 3 if any(entry.site == bundle.name for entry in run.manifest.excluded) else 0


def stop_daemon(bundle):
    def status():
        return json.loads((bundle / "status.json").read_text())

    os.kill(status()["pid"], signal.SIGTERM)
    while status()["running"]:
        time.sleep(0.1)


if __name__ == "__main__":
    task_path, rows, bundle = sys.argv[1:]
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    try:
        exit_status = train(Path(bundle), runpy.run_path(task_path), int(rows))
        stopped.wait()
    finally:
        if stopped.is_set():
            stop_daemon(Path(bundle))
    sys.exit(exit_status)
