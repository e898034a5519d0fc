"""Centralized AdamW on a workload's 600 sites, where `skerry baseline` would take hours: baseline.py TASK SEED

It takes 30,000 steps of 256 rows, with logits shifted by each site's mix, and anneals over the last 40%.
"""

import sys

import torch

from skerry.lab.rehearsal.pooled import Pool, PooledTrainer, Setting
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import initial_model
from skerry.tasks.scoring import score

SITES, STEPS, BATCH_ROWS = 600, 30_000, 256

torch.set_num_threads(1)
task, seed = load_task(f"skerry.tasks.{sys.argv[1]}"), int(sys.argv[2])
model, sites = initial_model(task, seed), [task.site_data(SiteInfo(i, SITES, "", "", seed)) for i in range(SITES)]
pool, heldout = Pool(sites, task.objective(model, sites[0])), task.heldout(FleetInfo(SITES, seed))
trainer = PooledTrainer(task, model, pool, Setting("adamw", 0.002, 1e-4, adjusted=True), BATCH_ROWS, seed)
for step in range(1, STEPS + 1):
    trainer.step(min(1.0, (1 - step / STEPS) / 0.4))
    if step % 3000 == 0:
        print(*sys.argv[1:], step, score(task, trainer.model, heldout), flush=True)
