"""Draws docs/peers.png from the lines of results.txt: python -m experiments.peers.plot"""

import json
import re
from pathlib import Path

from matplotlib.figure import Figure

ROOT = Path(__file__).parents[2]
BASELINE = ROOT / "benchmarks/baselines/gearbox-600-701.json"
BUDGETS, GAPS = (1, 2.5, 5, 10), (0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100)


def gaps_by_design():
    """Each design is a paragraph of results.txt, headed by its name. Its best run on each budget counts."""
    central = json.loads(BASELINE.read_text())["accuracy"]
    for paragraph in Path(__file__).with_name("results.txt").read_text().split("\n\n")[1:]:
        runs = re.findall(r"(?m)^.*\bbudget=([\d.]+) .*\| accuracy=([\d.]+)", paragraph)
        best = dict(sorted((float(budget), float(accuracy)) for budget, accuracy in runs))
        yield paragraph.splitlines()[0].removeprefix("# "), {budget: central - each for budget, each in best.items()}


def main():
    figure = Figure(figsize=(7, 4.2), layout="constrained")
    axes = figure.subplots()
    for (name, gaps), marker in zip(gaps_by_design(), "osD^", strict=True):
        axes.loglog(list(gaps), list(gaps.values()), marker=marker, label=name)
    axes.axhline(2, color="grey", linestyle=":", label="The promise")
    axes.set_xticks(BUDGETS, map(str, BUDGETS))
    axes.set_yticks(GAPS, map(str, GAPS))
    axes.minorticks_off()
    axes.set(xlabel="Budget of each site, in models", ylabel="Points short of centralized training")
    axes.set_title("gearbox at 600 simulated sites. Lower is better")
    axes.legend(loc="lower left", frameon=False, fontsize=9)
    figure.savefig(ROOT / "docs/peers.png", dpi=110)


if __name__ == "__main__":
    main()
