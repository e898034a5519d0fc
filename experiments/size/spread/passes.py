"""The learning simulator's whole passes, spread over machines. See journal/size.md.

    python -m experiments.size.spread.passes "task=large_gearbox sites=600 budget=5 threads=8 cache=FOLDER" RANK HOST...

The first host follows the course, and two more are needed for each member of a cell. It takes classifiers with one
input, no dropout and no BatchNorm, from their initial weights. The last score is that of the rounded result, which the
seal would be offered. The first two hosts save the run in the cache, and the same command goes on from there.
`limits.json` in the cache may change `fleet.LIMITS` at any time.
"""

import copy
import os
import pickle
import random
import sys
import time
from functools import partial
from pathlib import Path
from statistics import fmean

import torch
from msgspec.structs import replace

from experiments.size.spread import quick
from experiments.size.spread.fleet import SpreadFleet
from experiments.size.spread.sites import SharedReplica
from experiments.size.spread.threads import pool_of, product
from experiments.size.spread.worker import Machine, guarded
from skerry.formats.visits import cell_of
from skerry.lab.simulate.members import deaths_of
from skerry.lab.simulate.outage import Outage
from skerry.lab.simulate.sweep import grid, trial_of, use_one_core
from skerry.lab.simulate.trial import set_up
from skerry.lab.simulate.whole.ledger import Ledger
from skerry.lab.simulate.whole.passes import _SAVED, _Run
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits import shifts
from skerry.merge.align.whole.states import State
from skerry.passes.judge.pass_record import PassRecord
from skerry.storage.files import write_atomically
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.scoring import score
from skerry.tensors.correction import apply, encode

PORT, REPORTED, SAVED = 9100, 10, 25  # the last two are in passes


class SpreadRun(_Run):
    def __init__(self, fleet):
        setup = fleet.setup
        ledger = Ledger(setup.costs, setup.align.allowance_bytes - setup.visits.closing_bytes)
        deaths = deaths_of(setup.trial, random.Random(setup.trial.seed))
        super().__init__(fleet, None, ledger, deaths, Outage(setup, fleet.records))
        self.records, taken = {site: PassRecord() for site in range(setup.trial.sites)}, shifts.taken
        shifts.taken = lambda *arguments, **options: self._foresee(taken(*arguments, **options))

    def visit(self, records):
        self._readings |= self._fleet.known
        return super().visit(records)

    def without_states(self):
        return pickle.dumps(({name: getattr(self, name) for name in _SAVED}, self._outage.course, self.records))

    def _foresee(self, after):
        """So that an owner can make the next change straight after its step."""
        baton = shifts.following(self._plan, replace(self._baton, course=rules.ended(after, self._plan.visit_s)))
        self._fleet.following = cell_of(baton.number, len(self._cells)), shifts.grain(baton).coarseness
        self._fleet.visits_left = rules.visits_left(self._plan, after)
        return after


def lead(setup, hosts):
    began_s, trial, path, pool = time.monotonic(), setup.trial, setup.passes_file, pool_of(setup.trial.threads)
    replica, saver = SharedReplica(setup, pool), pool_of(1)
    model, heldout = replica.model, setup.task.heldout(FleetInfo(trial.sites, trial.seed))
    average = copy.deepcopy(state_of(model))
    quick.install(partial(product, pool, trial.threads), torch.linalg.eigh)
    run = SpreadRun(fleet := SpreadFleet(setup, replica.blocks, hosts, PORT, Path(trial.cache, "limits.json")))

    def say(*words):
        print(f"{time.monotonic() - began_s:.0f} s:", *words, flush=True)

    def scores():
        return {name: round(each, 3) for name, each in score(setup.task, model, heldout).items() if type(each) is float}

    def save(label, course, totals, states):
        write_atomically(path, saved := pickle.dumps((course, totals, written := states())))
        fleet.mesh.send([1], "keep", saved)
        replica.load(
            (each, State.read(each, setup.visits.settings, written[each.number]).weights) for each in replica.blocks
        )
        say("SCORE", label, scores())

    def begin_saving():
        label = f"{run.course.passes} passes at {run.course.progress:.3f}"
        return saver.submit(guarded, save, label, run.without_states(), fleet.totals.copy(), fleet.ask_for_states())

    if path.exists():
        course, fleet.totals, written = pickle.loads(path.read_bytes())
        run.records |= run.restore(pickle.dumps((*pickle.loads(course), written)))
        fleet.known, fleet.totals["resumed"] = dict(run._readings), fleet.totals["resumed"] + 1
    say("begins after", run.course.passes, "passes")
    last = run.course.passes
    while run.visit(run.records):
        if last == (last := run.course.passes):
            continue
        if last % REPORTED == 0 or last < REPORTED:
            steering, pace = run.steering, " ".join(f"{each:.3g}" for each in run.steering.pace)
            times = " ".join(f"{name}={fmean(each):.4g}" for name, each in fleet.noted.items())
            say(last, f"passes at {run.course.progress:.3f}, {fleet.visits_left} left; withheld loss {steering.loss};")
            say(" ", f"pace {pace}; {times}; swaps={fleet.pacing.swaps} slowness={fleet.pacing.slowness()}")
            fleet.noted.clear()
        if last % SAVED == 0:
            begin_saving()
    begin_saving().result()
    exact, final, layout = scores(), state_of(model), layout_of(model)
    load_state(model, apply(average, encode(final, average, layout, setup.align.sums.final_bits), layout))
    torch.set_num_threads(trial.threads)
    with replica.threaded.plain():  # the last score is taken in float32
        figures = scores() | {f"whole_{name}": each for name, each in exact.items()} | run.figures() | fleet.totals
    say("RESULT", *(f"{name}={each:.6g}" for name, each in figures.items()))


def main(line, rank, *hosts):
    setup = set_up(trial_of(next(grid(line))))
    use_one_core()
    sys.setswitchinterval(0.001)
    Path(setup.trial.cache).mkdir(parents=True, exist_ok=True)
    guarded(lambda: Machine(setup, hosts, int(rank), PORT).run() if int(rank) else lead(setup, hosts))
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
