"""What each kind of bad site costs in the learning simulator, and how many bad and sound sites are named.

    python -m benchmarks.bad_sites tiny wakes --processes 4
    python -m benchmarks.bad_sites loads --full --kinds shuffled --set "sites=600 cell_size=32"

`loses` is in points of balanced accuracy or 100 x R², against the same fleet without bad sites.
"""

import argparse
import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.bad_sites.naming import named
from benchmarks.bad_sites.tasks import write_task
from skerry.data.batches import in_order
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import Figures, run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import Trial
from skerry.tasks.loading import SiteInfo, load_task
from skerry.workloads.spoiling import ABSENT, UNUSUAL, bad_sites, kinds_for

FLEET = "sites=120 seed=1 method=none train=false turns=whole align.models=3.2 cell_size=15 split.visit_rows=128"


def kinds_of(workload: str, wanted: list[str] | None) -> list[str]:
    rows = load_task(f"skerry.tasks.{workload}").site_data(SiteInfo(0, 120, "", "", 0))
    kinds = ABSENT, *kinds_for(*next(in_order(rows, 2)))
    return ["none", *(kind for kind in wanted or kinds if kind in (*kinds, *UNUSUAL))]


def score_of(figures: Figures) -> float:
    return next(figures[name] for name in ("balanced_accuracy", "r2") if name in figures)


def counts(trial: Trial, figures: Figures, share: float) -> str:
    bad = set(bad_sites(trial.sites, share, trial.seed))
    parts = []
    for label in ("named", "left_out"):
        found = {site for site in range(trial.sites) if f"{label}_{site}" in figures}
        parts += [f"{label}={len(found & bad)}/{len(bad)}", f"falsely={len(found - bad)}/{trial.sites - len(bad)}"]
    return " ".join(parts) + " (the seal kept the average)" * (figures["candidate"] == 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--kinds", nargs="+", help=f"by default, all bad ones. Sound ones: {' '.join(UNUSUAL)}")
    parser.add_argument("--share", type=float, default=0.05, help="of the sites, which are bad")
    parser.add_argument("--full", action="store_true", help="each workload's own model, and not a small one")
    parser.add_argument("--set", default="", help=f"the simulator's settings, on top of: {FLEET}")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    pool = ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn"), use_one_core)
    with tempfile.TemporaryDirectory() as folder, pool:
        trials = {}
        for workload in options.workloads:
            settings = next(grid(f"{FLEET} {'metric=balanced_accuracy' * (workload == 'pumps')} {options.set}"))
            for kind in kinds_of(workload, options.kinds):
                path = write_task(Path(folder), workload, kind, options.share, is_small=not options.full)
                trials[workload, kind] = trial_of(settings | {"task": str(path)})
        sound: dict[str, float] = {}
        for ((workload, kind), trial), figures in zip(
            trials.items(), pool.map(partial(run, inspect=named), trials.values()), strict=True
        ):
            score, found = score_of(figures), counts(trial, figures, options.share * (kind != "none"))
            loses = sound.setdefault(workload, score) - score
            print(f"{workload:15} {kind:16} score={score:.1f} loses={loses:.1f} {found} s={figures['s']}", flush=True)


if __name__ == "__main__":
    main()
