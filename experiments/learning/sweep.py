"""Run a grid of trials in a pool of processes, and print one line for each."""

import argparse
import ast
import importlib.util
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import torch

OPTIMIZERS = {
    "": None,
    "adamw": partial(torch.optim.AdamW, lr=1e-3),
    "adamw-fast": partial(torch.optim.AdamW, lr=5e-3),
    "momentum": partial(torch.optim.SGD, lr=0.05, momentum=0.9),
    "momentum-fast": partial(torch.optim.SGD, lr=0.2, momentum=0.9),
}


def grid(line):
    """The line "a=1,2 b=x" is two trials."""
    names, choices = zip(*dict(pair.split("=") for pair in line.split()).items(), strict=True)
    for values in itertools.product(*(choice.split(",") for choice in choices)):
        yield dict(zip(names, values, strict=True))


def set_constants(constants):
    for name, value in constants:
        module, constant = name.split(".")
        for package in ("", "skerry.trainer.", "skerry.learning.gossip.", "skerry.tasks."):
            if importlib.util.find_spec(package + module):
                module = importlib.import_module(package + module)
                break
        is_text = isinstance(getattr(module, constant), str)
        setattr(module, constant, value if is_text else ast.literal_eval(value))


def describe(trial_type, run, overrides):
    """A name with a dot, such as mixer.PULL, is a constant of the shipped code, and is passed on as such."""
    torch.set_flush_denormal(True)
    torch.set_num_threads(1)
    fields = {name: trial_type.__annotations__[name](value) for name, value in overrides.items() if "." not in name}
    if constants := tuple((name, value) for name, value in overrides.items() if "." in name):
        fields["constants"] = constants
    try:
        result = run(trial_type(**fields))
    except (RuntimeError, EOFError) as error:
        result = {"failed": repr(error)[:200]}
    return " | ".join(" ".join(f"{name}={value}" for name, value in part.items()) for part in (overrides, result))


def main(trial_type, run):
    parser = argparse.ArgumentParser()
    parser.add_argument("grids", nargs="+", help='such as "sites=16,96 seed=1", or a file of such lines')
    parser.add_argument("--processes", type=int, default=1, help="trials at a time")
    parser.add_argument("--share", type=int, nargs=2, default=(0, 1), metavar=("K", "N"), help="every Nth trial from K")
    options = parser.parse_args()
    lines = [line for g in options.grids for line in ([g] if "=" in g else Path(g).read_text().splitlines()) if line]
    trials = [trial for line in lines for trial in grid(line)][options.share[0] :: options.share[1]]
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as pool:
        for done in as_completed([pool.submit(describe, trial_type, run, trial) for trial in trials]):
            print(done.result(), flush=True)
