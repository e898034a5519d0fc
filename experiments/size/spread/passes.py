"""The learning simulator's whole passes, spread over machines. See journal/size.md.

    torchrun OPTIONS -m experiments.size.spread.passes "task=large_gearbox sites=600 budget=5 threads=2 cache=FOLDER"

Every rank follows the same course, and has some of each cell's members and some of the blocks. Ranks beyond a cell's
size are spares. It takes classifiers with one input, no dropout and no BatchNorm, from their initial weights. The last
score is that of the rounded result, which the seal would be offered. The first rank saves the run in the cache, from
which any number of ranks can go on. If END is set to a Unix time, the run makes only the passes that fit until then, as
a fleet does that is short of time.
"""

import copy
import os
import pickle
import random
import sys
import time
from collections import deque
from functools import partial
from types import SimpleNamespace

from experiments.size.spread.ranks import Ranks
from experiments.size.spread.threads import Threaded, pool_of
from experiments.size.spread.worker import SpreadWorker
from skerry.data.batches import row_count
from skerry.formats.manifest import Record
from skerry.learning.influence.pass_record import PassRecord
from skerry.learning.simulate.members import deaths_of
from skerry.learning.simulate.outage import Outage
from skerry.learning.simulate.site import classes_of
from skerry.learning.simulate.sweep import grid, trial_of, use_one_core
from skerry.learning.simulate.trial import set_up
from skerry.learning.simulate.whole import worker
from skerry.learning.simulate.whole.ledger import Ledger
from skerry.learning.simulate.whole.passes import _SAVED, _Run
from skerry.learning.statistics.balance import pooled_mix
from skerry.merge.visits import course as rules
from skerry.storage.files import write_atomically
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of, load_state, load_tensors, state_of, tensors_of
from skerry.tasks.scoring import score
from skerry.tensors.correction import apply, encode

TRACES, TIMED_PASSES, FIRST_PASSES = 10, (2, 5, 10, 20, 30, 50, 75), 30


class SpreadFleet:
    """Stands in for the simulator's `Fleet`."""

    def __init__(self, setup, ranks):
        self.setup, self.workers, self._ranks = setup, ranks.count, ranks

    def scatter(self, function, arguments):
        own = arguments[self._ranks.own]
        if function is worker.start:
            self.worker = SpreadWorker(self._ranks, self.setup, own[0])
            self.rows = {site: member._source._gradients.data for site, member in self.worker._members.items()}
            objective = partial(self.setup.task.objective, self.setup.initial)
            own = {site: objective(data).class_counts(data) for site, data in self.rows.items()}
            counts = {site: each for part in self._ranks.shared(own) for site, each in part.items()}
            counted = SimpleNamespace(kind="classes", class_counts=counts.get)  # so that no rank draws all rows
            vars(self.setup)["_fleet_mix"] = pooled_mix(sorted(counts), counted)
            return []
        result = getattr(self.worker, own[0].__name__)(*own[1:])
        with self.worker._timed("wait for " + own[0].__name__):
            results, late = zip(*self._ranks.shared((result, self.worker.late)), strict=True)
        self.worker.late, self.late = {}, getattr(self, "late", {}) | {k: v for each in late for k, v in each.items()}
        return results

    def each_shard(self, function, call):
        return self.scatter(function, [call] * self.workers)


class SpreadRun(_Run):
    def __init__(self, setup, ranks, base):
        fleet, self._ranks = SpreadFleet(setup, ranks), ranks
        ledger = Ledger(setup.costs, setup.align.allowance_bytes - setup.visits.closing_bytes)
        super().__init__(fleet, base, ledger, deaths_of(setup.trial, random.Random(setup.trial.seed)), None)
        rows = vars(fleet).pop("rows")
        own = [Record(k, b"", row_count(v), 0, classes=classes_of(v, setup.task.meaning)) for k, v in rows.items()]
        self._outage = Outage(setup, {each.site: each for part in ranks.shared(own) for each in part})
        self._times_s, self.in_time, limits = deque(maxlen=200), 1e9, rules._limits
        rules._limits = lambda *state: limits(*state) | {rules.LATE: min(self.in_time, limits(*state)[rules.LATE])}
        self.records = {site: PassRecord() for site in range(setup.trial.sites)}

    def _pass(self, *arguments):
        """The loss of a member's pool is known a pass later, which is long before its next visit."""
        self._fleet.late = {}
        super()._pass(*arguments)
        self._readings |= self._fleet.late
        if end_s := float(os.environ.get("END", "0")):
            self._times_s.append(now_s := self._ranks.from_first(time.time()))
            if len(self._times_s) > FIRST_PASSES:
                each_s = (now_s - self._times_s[FIRST_PASSES // 2]) / (len(self._times_s) - 1 - FIRST_PASSES // 2)
                self.in_time = max(1, (end_s - now_s) / each_s)

    def save(self, path):
        parts = self._ranks.at_first(self._fleet.worker.saved())
        if not self._ranks.own:
            own, blocks = {name: getattr(self, name) for name in _SAVED}, {k: v for p in parts for k, v in p.items()}
            write_atomically(path, pickle.dumps((own, self._outage.course, self.records, blocks)))

    def weights(self):
        """At the first rank."""
        parts = self._ranks.at_first(self._fleet.worker.exact())
        return None if self._ranks.own else self._fleet.worker.tensors({k: v for p in parts for k, v in p.items()})


def main(line):
    ranks, began_s = Ranks(), time.monotonic()
    setup = set_up(trial := trial_of(next(grid(line))))
    use_one_core()
    run, path = SpreadRun(setup, ranks, tensors_of(copy.deepcopy(setup.initial))), setup.passes_file
    heldout = None if ranks.own else setup.task.heldout(FleetInfo(trial.sites, trial.seed))
    model = None if ranks.own else copy.deepcopy(setup.initial)
    if model:
        average, threaded = state_of(model), Threaded(model, pool_of(trial.threads), trial.threads)

    def say(*words):
        print(f"{time.monotonic() - began_s:.0f} s:", *words, flush=True)

    def scores():
        threaded.refresh()
        return {name: round(each, 3) for name, each in score(setup.task, model, heldout).items() if type(each) is float}

    if saved := ranks.from_first(path and path.exists() and path.read_bytes()):
        run.records |= run.restore(saved)
    say(line, "|", len(saved or b""), "bytes restored")
    traced, first = int(TRACES * run.course.progress), run.course.passes
    while run.visit(run.records):
        if (passes := run.course.passes - first) in TIMED_PASSES or passes % 100 == 0:
            spent_s = run._fleet.worker.spent_s
            say(
                run.course.passes,
                f"passes at {run.course.progress:.3f}, floor {run.steering.pace.floor:.2f};",
                *(f"{name} {each:.1f}," for name, each in spent_s.items()),
            )
            spent_s.clear()
        if traced < (traced := int(TRACES * run.course.progress)) < TRACES:
            if path:
                run.save(path)
            if weights := run.weights():
                load_tensors(model, weights)
                say(
                    f"{run.course.progress:.2f}",
                    run.steering.pace,
                    scores(),
                    f"forgetting={run.course.rota.forgetting:.2f}",
                )
    if weights := run.weights():
        load_tensors(model, weights)
        exact, final, layout = scores(), state_of(model), layout_of(model)
        say("exact", exact)
        load_state(model, apply(average, encode(final, average, layout, setup.align.sums.final_bits), layout))
        del model.forward  # the last score is taken in float32
        figures = scores() | {f"whole_{name}": each for name, each in exact.items()} | run.figures()
        say("RESULT", line, "|", *(f"{name}={each:.4g}" for name, each in figures.items()))
    ranks.shared(None)


if __name__ == "__main__":
    main(sys.argv[1])
