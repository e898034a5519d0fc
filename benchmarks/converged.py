"""A centralized baseline by Muon, for built-in workloads on which `skerry baseline` needs hours of a core.

    python -m benchmarks.converged loads 701 benchmarks/baselines --steps 4000 --steps 16000

Each length is a whole run, annealed to nothing, so the last two show whether more steps still gain. Classes are drawn
evenly if one has most of the rows. Each figure is the best that any run reached. It uses a GPU if there is one.
"""

import importlib
from pathlib import Path

import click
import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.score import Metric
from skerry.lab.rehearsal.baseline import Attempt, Baseline
from skerry.lab.rehearsal.pooled import Setting
from skerry.tasks.loading import FleetInfo, SiteInfo

SITES, WARM_UP_STEPS = 600, 100
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


class Pooled:
    def __init__(self, name: str, seed: int) -> None:
        self.workload = workload = importlib.import_module(name if "." in name else f"skerry.workloads.{name}")
        sites = zip(*(workload.site_data(SiteInfo(site, SITES, "", "", seed)) for site in range(SITES)), strict=True)
        arrays = *map(np.concatenate, sites), *workload.heldout(FleetInfo(SITES, seed))
        self.x, self.y, self.held_x, self.held_y = (torch.from_numpy(each).to(DEVICE) for each in arrays)
        if self.x.is_floating_point():
            spread, centre = torch.std_mean(self.x[::17], 0)
            for each in (self.x, self.held_x):
                each.sub_(centre).div_(spread)
        counts = None if self.y.is_floating_point() else self.y.flatten().bincount().double()
        self.prior = counts / counts.sum() if counts is not None and 2 * counts.max() > counts.sum() else None
        self._ends = None if self.prior is None else (1 / self.prior)[self.y].cumsum(0)

    def loss(self, model: nn.Module, rows: int) -> Tensor:
        draws = torch.rand(rows, dtype=torch.float64, device=DEVICE)
        ends = self._ends
        at = (draws * len(self.y)).long() if ends is None else torch.searchsorted(ends, draws * ends[-1])
        with torch.autocast(DEVICE, torch.bfloat16):
            outputs, y = model(self.x[at]).float(), self.y[at]
        if y.is_floating_point():
            return nn.functional.mse_loss(outputs, y)
        return nn.functional.cross_entropy(outputs.flatten(0, -2), y.flatten())

    @torch.no_grad()
    def score(self, model: nn.Module) -> dict[str, float]:
        outputs, y = torch.cat([model(part) for part in self.held_x.split(4096)]), self.held_y
        if y.is_floating_point():
            return {"r2": 100 * float(1 - ((outputs - y).square().mean(0) / y.var(0)).mean())}
        scores = []
        for shift in [0] if self.prior is None else [power * self.prior.log() for power in (-0.5, 0, 0.5, 1)]:
            right = ((outputs + shift).argmax(-1) == y).double()
            recalls = torch.stack([right[y == each].mean() for each in y.unique()])
            scores.append({"accuracy": 100 * float(right.mean()), "balanced_accuracy": 100 * float(recalls.mean())})
        return best_of(scores)


def best_of(scores: list[dict[str, float]]) -> dict[str, float]:
    return {name: max(each[name] for each in scores) for name in scores[0]}


def attempt(pooled: Pooled, steps: int, rows: int, rate: float, decay: float) -> Attempt:
    model = pooled.workload.build_model().to(DEVICE)
    tables = {each.weight for each in model.modules() if isinstance(each, nn.Embedding)}
    matrices = [each for each in model.parameters() if each.ndim == 2 and each not in tables]
    optimizers = [
        torch.optim.Muon(matrices, rate, decay / rate, momentum=0.9, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(set(model.parameters()) - set(matrices), rate * (10 if tables else 1), fused=True),
    ]
    schedules = [
        torch.optim.lr_scheduler.LambdaLR(each, lambda step: min((step + 1) / WARM_UP_STEPS, 1 - step / steps))
        for each in optimizers
    ]
    for _ in range(steps):
        pooled.loss(model, rows).backward()
        for each in (*optimizers, *schedules):
            each.step()
        model.zero_grad()
    score, setting = pooled.score(model), Setting("own", rate, decay, False)
    return Attempt(setting, steps, score.get("accuracy"), score.get("balanced_accuracy"), score)


@click.command()
@click.argument("name")
@click.argument("seed", type=int)
@click.argument("folder", type=click.Path(file_okay=False, exists=True, path_type=Path))
@click.option("--steps", "lengths", type=int, multiple=True, required=True)
@click.option("--rows", default=1024, show_default=True, help="In a batch.")
@click.option("--rate", default=0.002, show_default=True)
@click.option("--decay", default=4e-4, show_default=True, help="The share of a matrix that a full step removes.")
def converged(name: str, seed: int, folder: Path, lengths: list[int], rows: int, rate: float, decay: float) -> None:
    torch.manual_seed(seed)
    torch.set_flush_denormal(True)
    pooled, attempts = Pooled(name, seed), []
    for steps in lengths:
        attempts.append(attempt(pooled, steps, rows, rate, decay))
        print(name, seed, steps, attempts[-1].score, flush=True)
        best = best_of([each.score for each in attempts])
        metric = Metric.named(next(iter(best)) if pooled.prior is None else "balanced_accuracy")
        ranked = tuple(sorted(attempts, key=lambda each: -each.score[metric.name]))
        accuracies = best.get("accuracy"), best.get("balanced_accuracy")
        found = Baseline(*accuracies, best, metric, SITES, seed, len(pooled.y), rows, ranked)
        (folder / f"{name}-{SITES}-{seed}.json").write_bytes(msgspec.json.format(msgspec.json.encode(found)) + b"\n")


if __name__ == "__main__":
    converged()
