"""Runs each model of the zoo through simulated whole passes from its initial weights, beside `skerry baseline`.

    OMP_NUM_THREADS=1 python -m benchmarks.zoo --seed 7 --processes 4 [MODEL...]

A large fleet's average is hardly better than those weights. Most models take about five minutes of one core, and the
baselines of `fused` and `recurrent` over half an hour.
"""

import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal.baseline import train_baseline
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of

MODELS = (
    *("plain", "zeros", "tiny", "layer_scale", "pretrained", "fused", "experts"),
    *("tied", "depthwise", "state_space", "recurrent", "sines"),
)
SITES, MOST_GAP = 16, 2.0
TRIAL = f"sites={SITES} cell_size=4 turns=whole train=false budget=48 split.visit_rows=256"
FLEET = """
[run]
name = "zoo"
task = "benchmarks.zoo.{model}"
duration = "6 h"
budget = "48 models"
[link]
up = "100 Mbit/s"
down = "100 Mbit/s"
round_trip = "2 ms"
[sites]
count = {sites}
"""


def passes(model: str, seed: int) -> dict[str, float]:
    return run(trial_of(next(grid(f"task=benchmarks.zoo.{model} seed={seed} {TRIAL}"))))


def centralized(model: str, seed: int):
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder, "fleet.toml")).write_text(FLEET.format(model=model, sites=SITES))
        return train_baseline(load_fleet(path, None, seed), threads=1)


@click.command()
@click.argument("models", nargs=-1, type=click.Choice(MODELS))
@click.option("--seed", default=1, show_default=True)
@click.option("--processes", default=1, show_default=True)
def zoo(models: tuple[str, ...], seed: int, processes: int) -> None:
    """Exits with 1 if any model ends over 2 points short."""
    models, gaps = models or MODELS, []
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn"), use_one_core) as pool:
        jobs = [[pool.submit(job, model, seed) for job in (passes, centralized)] for model in models]
        for model, each in zip(models, jobs, strict=True):
            figures, baseline = (job.result() for job in each)
            ours, theirs, best = (
                figures[baseline.metric.name],
                baseline.score[baseline.metric.name],
                baseline.attempts[0],
            )
            gaps.append(theirs - ours)
            print(
                f"{model:12} {ours:5.1f} after {figures['whole_passes']:.0f} passes, gap {gaps[-1]:4.1f}. Centralized"
                f" {theirs:5.1f} by {best.setting} in {best.steps} steps,"
                f" whose last doubling gained {baseline.last_doubling:.1f}",
                flush=True,
            )
    raise SystemExit(max(gaps) > MOST_GAP)
