"""Runs a grid of trials in a pool of processes, and prints one line for each."""

import argparse
import itertools
import multiprocessing
import os
import signal
import sys
import traceback
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import msgspec

from skerry.errors import BadInput
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Trial
from skerry.linux import follow_parent


def grid(line: str) -> Iterator[dict[str, str]]:
    """The line "a=1,2 b=x" is two trials."""
    choices = {name: values.split(",") for name, _, values in (pair.partition("=") for pair in line.split())}
    for values in itertools.product(*choices.values()):
        yield dict(zip(choices, values, strict=True))


def trial_of(settings: Mapping[str, str]) -> Trial:
    """A name with dots, such as `faults.lost`, is a field of a field."""
    fields: dict[str, Any] = msgspec.to_builtins(Trial())
    for name, value in settings.items():
        *parents, last = name.split(".")
        place = fields
        for parent in parents:
            if not isinstance(place.get(parent), dict):
                place[parent] = {}
            place = place[parent]
        place[last] = value
    try:
        return msgspec.convert(fields, Trial, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"{_line(settings)}: {error}") from error


def main() -> None:
    parser = argparse.ArgumentParser("python -m skerry.learning.simulate", epilog="trial.py lists the settings.")
    parser.add_argument("grids", nargs="+", help='such as "task=digits sites=16,96 seed=1", or a file of such lines')
    parser.add_argument("--processes", type=int, default=1, help="trials at a time")
    parser.add_argument("--share", type=int, nargs=2, default=(0, 1), metavar=("K", "N"), help="every Nth trial from K")
    options = parser.parse_args()
    try:
        lines = [line for g in options.grids for line in ([g] if "=" in g else Path(g).read_text().splitlines())]
        chosen = [each for line in lines if line.strip() for each in grid(line)][options.share[0] :: options.share[1]]
        trials = [trial_of(settings) for settings in chosen]
    except (BadInput, OSError) as error:
        parser.error(str(error))
    failed = False
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn"), _start, (os.getpid(),)) as pool:
        running = {pool.submit(run, trial): settings for trial, settings in zip(trials, chosen, strict=True)}
        for done in as_completed(running):
            if error_raised := done.exception():
                failed = True
                if not isinstance(error_raised, BadInput):
                    traceback.print_exception(error_raised)
                outcome = f"failed: {error_raised}"
            else:
                outcome = _line({name: f"{value:.4g}" for name, value in done.result().items()})
            print(f"{_line(running[done])} | {outcome}", flush=True)
    sys.exit(failed)


def _start(parent: int) -> None:
    """A trial that outlived its sweep would go on writing to the cache that the next sweep resumes from."""
    follow_parent(parent, signal.SIGKILL)
    use_one_core()


def _line(values: Mapping[str, str]) -> str:
    return " ".join(f"{name}={value}" for name, value in values.items())
