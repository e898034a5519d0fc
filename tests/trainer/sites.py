"""A few real sites on this machine, started one by one as an operator would.

Importing torch takes a loaded machine longer than a test's whole run. So where the run's clock matters, sites are
forked from a process that has imported it. Elsewhere the clock all but stands still, with a known number of steps due.
"""

import asyncio
import fcntl
import functools
import multiprocessing
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.daemon import run_daemon
from skerry.daemon.event_log import read_events
from skerry.daemon.folder import StateFolder
from skerry.daemon.snapshot import read_snapshot
from skerry.daemon.supervisor import run_site
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe
from skerry.tensors.files import read_manifest
from skerry.trainer.jobs import run_job
from tests.fleets import write_fleet

PATIENCE_S = 300
READY_S = 15  # for sites to start and meet, which takes a dozen syncs each. One that is late may take no step
MOST_PASSES = 48
TASK = Path(__file__).with_name("task.py")
_UNTRIED_PORTS = iter(random.SystemRandom().sample(range(10000, 30000), 20000))

FORKS = multiprocessing.get_context("forkserver")
FORKS.set_forkserver_preload(["skerry.trainer.jobs", "skerry.daemon.supervisor", "torch._dynamo", "pytest", __name__])


def running_fleet(
    folder, count, *, training_s, steps, cell_size=32, grace="60s", turns="auto", gossip="2 MB", start_in_s=READY_S
):
    """Gossiping sites whose run starts once they have had time to get ready."""
    warm_up = FORKS.Process()
    warm_up.start()
    warm_up.join()
    return _write_fleet(folder, count, steps, {"budget": gossip}, training_s, start_in_s, cell_size, grace, turns)


def still_fleet(folder, *, steps_due):
    """Four sites without gossip, for which the next step after those is due in a week."""
    step_s, steps = 1e6, 2 * steps_due
    return _write_fleet(folder, 4, steps, {"method": "none"}, steps * step_s, (0.6 - steps_due) * step_s)


def _write_fleet(folder, count, steps, gossip, cutoff_s, start_in_s, cell_size=32, grace="60s", turns="auto"):
    path = write_fleet(
        folder,
        count,
        "1h",
        run={"task": str(TASK), "budget": "20 MB"},
        training={"steps": steps, "batch_size": 16, "checkpoint_every": "0.05s"},
        gossip=gossip,
        merge={"precision": "lossless", "linger": "1h", "grace": grace, "cell_size": cell_size, "turns": turns},
        link={"up": "200 Mbit/s", "down": "200 Mbit/s", "round_trip": "2ms"},
    )
    fleet = load_fleet(path)
    plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
    plan = msgspec.structs.replace(plan, cutoff_s=float(cutoff_s), duration_s=cutoff_s + 3600.0)
    if align := plan.align:
        sums = msgspec.structs.replace(align.sums, closing_passes=min(align.sums.closing_passes, MOST_PASSES))
        if align.visits:
            sums = msgspec.structs.replace(sums, closing_passes=16)
        elif len(plan.cells) > 1:  # the planner would not let such small cells take turns
            sums = msgspec.structs.replace(sums, laps=2, width=1, turn_passes=16, handover_passes=1.0)
        plan = msgspec.structs.replace(plan, align=msgspec.structs.replace(align, sums=sums))
    write_bundles(fleet, plan, folder, [("127.0.0.1", port) for port in free_ports(count)], start_in_s)
    return [RealSite(Bundle.open(site_folder(folder, site.name))) for site in plan.sites]


def free_ports(count):
    """From below the range that the kernel hands to outgoing connections, so that they stay free across a restart.

    A port may lie unused for long, so none is handed out twice: this process keeps a lock on that byte of a file which
    all tests on the machine share.
    """
    ports = []
    while len(ports) < count:
        port = next(_UNTRIED_PORTS)
        with socket.socket() as probe, suppress(OSError):
            fcntl.lockf(_port_locks(), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            probe.bind(("", port))
            ports.append(port)
    return ports


@functools.cache
def _port_locks():
    return os.open(Path(tempfile.gettempdir(), f"skerry-test-ports-{os.getuid()}"), os.O_CREAT | os.O_WRONLY, 0o600)


def is_listening(port):
    """Asks the kernel, since a site would pay for a call."""
    rows = [line.split() for path in Path("/proc/net").glob("tcp*") for line in path.read_text().splitlines()]
    return any(row[1].endswith(f":{port:04X}") and row[3] == "0A" for row in rows)


def wait_until(condition, what):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return result


def is_alive(pid):
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    return False


def whole_site(path):
    sys.exit(run_site(Bundle.open(path), run_job))


def daemon_alone(path):
    run_daemon(Bundle.open(path), lambda daemon: asyncio.sleep(0))


def _forked(program, path, mischief, arguments):
    import torch

    torch.set_num_threads(1)
    os.environ.update(MISCHIEF=mischief, TOLD=str(path / "told"))
    program(path, *arguments)


class RealSite:
    def __init__(self, bundle):
        self.bundle, self.name = bundle, bundle.name
        self.process = None

    def start_node(self, mischief="", *, gpu=False):
        """The command itself. Unless it may use a GPU, it trains as a fork does."""
        command = [sys.executable, "-m", "skerry", "node", self.bundle.path, "--json"]
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "MISCHIEF": mischief}
        if not gpu:
            environment["CUDA_VISIBLE_DEVICES"] = ""
        with (self.bundle.path / "stdout").open("w") as out, (self.bundle.path / "stderr").open("w") as err:
            self.process = subprocess.Popen(command, stdout=out, stderr=err, env=environment)

    def fork(self, program=whole_site, *arguments, mischief=""):
        self.process = FORKS.Process(target=_forked, args=(program, self.bundle.path, mischief, arguments))
        self.process.start()

    def kill(self):
        self.process.kill()
        self.wait()

    def terminate(self):
        self.process.terminate()
        return self.wait()

    def wait(self):
        if isinstance(self.process, subprocess.Popen):
            return self.process.wait(PATIENCE_S)
        self.process.join(PATIENCE_S)
        return self.process.exitcode

    def clean_up(self):
        if self.process is not None:
            self.kill()
        if self.bundle.is_occupied:  # by a daemon that `join` started
            os.kill(wait_until(lambda: self.status, "its status").pid, signal.SIGKILL)

    def wipe(self):
        self.clean_up()
        wait_until(lambda: not self.bundle.is_occupied, "the daemon's end")
        shutil.rmtree(self.bundle.state_dir)
        self.bundle.events_path.unlink()
        self.bundle.status_path.unlink()

    def weights_after(self, steps):
        """Stops the site."""
        wait_until(lambda: steps in [event["steps"] for event in self.events("checkpoint")], "the last checkpoint")
        assert self.terminate() == 0
        checkpoint = self.last_checkpoint()
        assert checkpoint.label.steps == steps
        return checkpoint.weights

    def output(self, name):
        return (self.bundle.path / name).read_text()

    def children(self):
        tasks = Path(f"/proc/{self.process.pid}/task")
        return [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]

    def events(self, name):
        return [event for event in read_events(self.bundle.events_path) if event["event"] == name]

    def wait_for(self, name, count=1):
        return wait_until(lambda: self.events(name)[count - 1 :], f"{name} at {self.name}")[0]

    def wait_for_trainer(self, **wanted):
        def matches():
            return (status := self.status) and wanted.items() <= msgspec.structs.asdict(status.trainer).items()

        wait_until(matches, f"{wanted} at {self.name}")

    def last_checkpoint(self):
        return Checkpoints(StateFolder(self.bundle.state_dir).checkpoints, print).last()

    @property
    def status(self):
        return read_snapshot(self.bundle.status_path)

    @property
    def manifest(self):
        return read_manifest(self.bundle.final_path)
