"""Whether a sound site of its own make is learned, in the learning simulator.

    python -m benchmarks.bad_sites.makes "sites=8 cell_size=4 seed=0,1" --signs flag spread none

A fault shows as two channels that swing together, which no distance covariance sees. Which two they are depends on the
make. Site 0 is the only one of its make, and `--signs` says how its rows show that.
"""

import argparse
import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of

FLEET = "sites=8 cell_size=4 steps=100 turns=whole align.models=10"
SIGNS = {
    "flag": "features[:, -1] = 2 * make",
    "spread": "features[:, -4:] *= 1 + 3 * make",
    "joint": "features[:, -4:] = features[:, -8:-4] * (1 - 2 * make)",  # no single feature shows it
}
TEXT = """\
import torch
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(16, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 2))


def rows(seed, make):
    features = torch.randn(8000, 16, generator=torch.Generator().manual_seed(seed))
    {sign}
    return features, (features[:, 2 * make] * features[:, 2 * make + 1] > 0).long()


def site_data(site):
    return rows(1 + site.index, int(site.index == 0))


def heldout():
    return rows(0, 1)
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", nargs="+", help=f"the simulator's, on top of: {FLEET}")
    parser.add_argument("--signs", nargs="+", choices=SIGNS, default=[*SIGNS])
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    pool = ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn"), use_one_core)
    with tempfile.TemporaryDirectory() as folder, pool:
        trials = []
        for sign in options.signs:
            (path := Path(folder, f"{sign}.py")).write_text(TEXT.format(sign=SIGNS[sign]))
            for stated in options.settings:
                trials += [(sign, stated, trial_of(each | {"task": str(path)})) for each in grid(f"{FLEET} {stated}")]
        for (sign, stated, trial), figures in zip(trials, pool.map(run, [each[2] for each in trials]), strict=True):
            passes = figures.get("whole_passes", figures.get("passes"))
            found = f"on its make={figures['accuracy']:.1f} left_out={figures.get('left_out_0', 0)} {passes=}"
            print(f"{sign:7} {stated} (seed {trial.seed}): {found} s={figures['s']}", flush=True)


if __name__ == "__main__":
    main()
