"""Centralized AdamW on as many pooled rows as a fleet draws, for models too large for `skerry baseline` to race.

python -m benchmarks.same_rows benchmarks/sequence.toml --rate 3e-4 --rate 1e-3
"""

from pathlib import Path

import click
import torch

from skerry.data.batches import for_model, in_order
from skerry.fleet.config import load_fleet
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import unconverted_model
from skerry.tasks.scoring import score

WARM_UP_STEPS, TAIL = 100, 0.4


@click.command()
@click.argument("path", type=Path)
@click.option("--rate", "rates", type=float, multiple=True, default=[1e-3])
@click.option("--batch", default=1024)
def main(path, rates, batch):
    fleet, device = load_fleet(path), "cuda" if torch.cuda.is_available() else "cpu"
    task, count, seed = load_task(fleet.run.task), len(fleet.sites), fleet.run.seed
    sites = [task.site_data(SiteInfo(index, count, "", "", seed)) for index in range(count)]
    parts = (part for data in sites for part in in_order(data, 4096))
    features, labels = (torch.cat(column).to(device) for column in zip(*parts, strict=True))
    steps = count * fleet.training.steps * fleet.training.batch_size // batch
    order = torch.cat([torch.randperm(len(labels)) for _ in range(steps * batch // len(labels) + 1)]).to(device)
    for rate in rates:
        model = unconverted_model(task, seed).to(device)
        optimizer = torch.optim.AdamW(model.parameters(), rate, (0.9, 0.99), weight_decay=0.1, fused=True)
        for step, rows in enumerate(order.split(batch)[:steps]):
            optimizer.param_groups[0]["lr"] = rate * min(1, (step + 1) / WARM_UP_STEPS, (1 - step / steps) / TAIL)
            with torch.autocast(device, torch.bfloat16, enabled=device == "cuda"):
                loss = torch.nn.functional.cross_entropy(model(for_model(features[rows], model)), labels[rows])
            loss.backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
        scores = score(task, model, task.heldout(FleetInfo(count, seed)))
        print(f"rate {rate}, {steps} steps: {scores['accuracy']:.2f}, {scores['balanced_accuracy']:.2f}", flush=True)


if __name__ == "__main__":
    main()
