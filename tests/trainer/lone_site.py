"""A trainer in the test's own process, whose daemon is a stand-in with a clock that is nearly at the cutoff."""

import shutil
import time
from contextlib import nullcontext

from msgspec.structs import replace

from skerry.daemon import trainer_messages as messages
from skerry.daemon.checkpoints import Checkpoints
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe
from skerry.trainer import joining
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.run import Run
from tests.fleets import write_fleet

CUTOFF_S = 1e9


class LoneSite:
    """It is told to stop once it has drawn `stop_at` batches, and that the cutoff has come at `cutoff_at`."""

    def __init__(self, folder, monkeypatch, task, *, steps, updates=None, align=True, checkpoint_every="1h", **more):
        training = {"steps": steps or 1, "batch_size": 16, "checkpoint_every": checkpoint_every} | more
        run, merge = {"task": str(task), "budget": "20 MB"}, {"align": align}
        fleet = load_fleet(
            write_fleet(folder, 4, "1h", run=run, training=training, gossip={"method": "none"}, merge=merge)
        )
        plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
        training = replace(plan.training, steps=steps, updates=updates)
        plan = replace(plan, cutoff_s=CUTOFF_S, duration_s=2 * CUTOFF_S, training=training)
        write_bundles(fleet, plan, folder, [("127.0.0.1", 1 + index) for index in range(4)])
        self.bundle = Bundle.open(site_folder(folder, plan.sites[0].name))
        self.bundle.state_dir.mkdir(exist_ok=True)
        self.checkpoints = Checkpoints.of(self.bundle)
        self.stop_at = self.cutoff_at = float("inf")
        self.progress = lambda drawn: 0.9  # of the clock
        self.statuses = []
        monkeypatch.setattr(joining, "DaemonLink", lambda *_, **__: self)
        monkeypatch.setattr(joining, "Run", self._start)

    def last(self):
        return self.checkpoints.last()

    def wipe(self):
        shutil.rmtree(self.bundle.state_dir)
        self.bundle.state_dir.mkdir()

    def _start(self, bundle, trainee, *others):
        self._feed, self._told = trainee.feed, None
        return Run(bundle, trainee, *others)

    @property
    def is_stopping(self):
        return self._feed.drawn > self.stop_at

    def receive(self, timeout_s, may_stop=True):
        if may_stop and self._feed.drawn >= self.stop_at:
            raise Stopped
        cutoff_s = CUTOFF_S if self._feed.drawn < self.cutoff_at else 0.0
        if (clock := (cutoff_s, self.progress(self._feed.drawn))) == self._told:
            return time.sleep(min(timeout_s, 0.01))
        self._told = clock
        return messages.Clock(time.monotonic() - clock[1] * CUTOFF_S, cutoff_s)

    def send(self, message):
        messages.frame(message)
        assert isinstance(message, messages.Report), "the trainer has gone on to aligning"
        self.statuses.append(message.status)

    def attached(self):
        return nullcontext()

    def emit(self, *_, **__):
        pass

    close = interrupt = emit
