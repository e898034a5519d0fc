"""Prints the tables that docs/accuracy.md had at commit edf8ae2, from the lines in results.txt.

Usage: python experiments/align/tables.py

Each line holds a run's settings, a bar, and its figures. `kind` says what ran:

baseline      skerry baseline
short_adamw   experiments/workloads/sizes.py with that seed, where the baseline did not finish
nodes         python -m benchmarks.fleet accuracy; `run=plain` is --no-align, `loop` --own-loop, `loopplain` both
simulated     python -m skerry.learning.simulate, with the settings from `task` on

A run with `unfinished=True` was stopped from outside when its machine's time ran out.
"""

import math
from collections import defaultdict
from pathlib import Path

SEEDS = "201", "202", "203"
METHODS = "default", "plain", "nogossip", "passes", "server"
TASKS = "turbine vibration digits alarms places provinces modes echoes temperatures signals flags".split()  # noqa: SIM905
HELD_TO = {"alarms": "balanced_accuracy", "flags": "balanced_accuracy", "temperatures": "r2", "signals": "r2"}
MOST_BELOW_PLAIN = 0.3


def read_runs():
    for line in Path(__file__).with_name("results.txt").read_text().splitlines():
        yield dict(pair.split("=") for pair in line.replace(" | ", " ").split())


def fleet_of(run):
    return run["task"], run["sites"], run["seed"]


RUNS = [run for run in read_runs() if "unfinished" not in run]
CENTRALIZED = {fleet_of(run): run for kind in ("short_adamw", "baseline") for run in RUNS if run["kind"] == kind}


def fleets(kind, budget, name):
    """For each workload and size, its runs in the order of the seeds, with None for one that was not measured."""
    found = {fleet_of(r): r for r in RUNS if (r["kind"], r.get("budget"), r.get("run")) == (kind, budget, name)}
    sizes = sorted({key[:2] for key in found}, key=lambda size: (TASKS.index(size[0]), int(size[1])))
    return {size: [found.get((*size, seed)) for seed in SEEDS] for size in sizes}


def value(run, score=None):
    score = score or (run and HELD_TO.get(run["task"], "accuracy"))
    return float(run[score]) if run and score in run else None


def difference(first, second, score=None):
    values = value(first, score), value(second, score)
    return None if None in values else values[0] - values[1]


def gap(run, score=None):
    return run and difference(CENTRALIZED.get(fleet_of(run)), run, score)


def listed(values, most=math.inf):
    def one(number):
        return "?" if number is None else ("**{:z.1f}**" if number > most else "{:z.1f}").format(number)

    return ", ".join(map(one, values)) if any(number is not None for number in values) else ""


def row(*cells):
    print("|", " | ".join(map(str, cells)), "|")


def print_gaps(budget, name):
    print(f"\n{name} {budget}")
    for (task, sites), runs in fleets("nodes", budget, name).items():
        target = (4 if task == "places" else 2) // (2 if budget == "30" else 1)
        other = "accuracy" if task in HELD_TO else "balanced_accuracy"
        gaps, other_gaps = listed([gap(run) for run in runs], target), listed([gap(run, other) for run in runs])
        row(f"`{task}`", sites, listed([value(run) for run in runs]), gaps, target, other_gaps)


def print_plain():
    print("\nplain 5")
    aligned = fleets("nodes", "5", "align")
    for (task, sites), runs in fleets("nodes", "5", "plain").items():
        losses = [difference(*pair) for pair in zip(runs, aligned[task, sites], strict=True)]
        row(f"`{task}`", sites, listed([value(run) for run in runs]), listed(losses, MOST_BELOW_PLAIN))


def print_simulated():
    print("\nsimulated 5")
    rows = defaultdict(dict)
    for run in RUNS:
        if run["kind"] == "simulated":
            rows[run["task"], float(run["budget"])][run["run"]] = gap(run)
    for (task, budget), gaps in sorted(rows.items(), key=lambda each: (TASKS.index(each[0][0]), each[0][1])):
        row(f"`{task}`", f"{budget:g}", *(listed([gaps.get(method)]) or "?" for method in METHODS))


if __name__ == "__main__":
    for table in ("5", "align"), ("30", "align"), ("2.5", "align"), ("5", "loop"), ("5", "loopplain"):
        print_gaps(*table)
    print_plain()
    print_simulated()
