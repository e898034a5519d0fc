"""What gossip, checkpoints and the daemon cost a site that trains 50 million parameters flat out.

python -m benchmarks.overhead --minutes 10

Four real sites run a slice of the 72-hour plan, with exchanges and checkpoints as frequent as there (or `--harsher`
times more), and then merge. One is measured; the others only idle through their steps, to be its partners. Costs are
processor time, all threads included, so that they hold on a machine that has a single core to give.
"""

import multiprocessing
import os
import signal
import socket
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import click
import torch
from msgspec.structs import replace
from torch.utils.data import DataLoader

import skerry
from benchmarks.memory import peak_memory_bytes
from benchmarks.rehearsals import REAL_SIZE_FLEET
from skerry.cli.output import print_json
from skerry.daemon.event_log import read_events
from skerry.daemon.snapshot import read_snapshot
from skerry.data.batches import label_counts
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.learning.recipe import Recipe
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.loading import load_task
from skerry.tasks.model import describe
from skerry.trainer.scoring import site_info

SITES = 4
STARTUP_S = 60
FAST_BYTES_S = 50e6  # the same bytes cost the same processor time, and the merge need not take half an hour


@click.command()
@click.option("--minutes", default=10.0, help="Of training.")
@click.option("--harsher", default=1.0, help="Exchange and checkpoint this many times more often than planned.")
@click.option("--adamw", is_flag=True, help="In place of the default optimizer, for checkpoints of twice the size.")
def main(minutes: float, harsher: float, adamw: bool) -> None:
    os.environ["OMP_NUM_THREADS"] = "1"
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        paths = write_slice(Path(folder), 60 * minutes, harsher)
        stack.callback(stop_daemons, paths)
        pool = stack.enter_context(ProcessPoolExecutor(SITES, multiprocessing.get_context("spawn")))
        *_, result = pool.map(train, paths, [False] * (SITES - 1) + [True], [adamw] * SITES)
        assert len({(path / "final.safetensors").read_bytes() for path in paths}) == 1
    print_json(result)


def write_slice(folder: Path, training_s: float, harsher: float) -> list[Path]:
    fleet = load_fleet(REAL_SIZE_FLEET, SITES)
    plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
    plan = replace(
        plan,
        start_unix_s=time.time() + STARTUP_S,
        cutoff_s=training_s,
        sites=tuple(replace(site, up_bytes_s=FAST_BYTES_S, down_bytes_s=FAST_BYTES_S) for site in plan.sites),
        gossip=replace(plan.gossip, rounds=int(harsher * plan.gossip.rounds * training_s / plan.cutoff_s + 1)),
        training=replace(plan.training, checkpoint_every_s=0.95 * plan.training.checkpoint_every_s / harsher),
    )
    with ExitStack() as probes:
        addresses = [probes.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname() for _ in plan.sites]
    write_bundles(fleet, plan, folder, addresses)
    return [site_folder(folder, site.name) for site in plan.sites]


def train(path: Path, measured: bool, adamw: bool) -> dict[str, float]:
    bundle = Bundle.open(path)
    task = load_task(bundle.task)
    model, data = task.build_model(), task.site_data(site_info(bundle))
    recipe = Recipe(model, label_counts(data), torch.optim.AdamW if adamw else None)
    first = last = None
    steps_s = 0.0
    with skerry.join(bundle, model, recipe.optimizer, loss="task") as run:
        for batch in run.batches(DataLoader(data, bundle.plan.training.batch_size)):
            last = steps_s, time.process_time(), processor_s(daemon_pid(bundle))
            first = first or last
            began_s = time.thread_time()
            recipe.step(batch, run.progress)
            steps_s += time.thread_time() - began_s
            time.sleep(0 if measured else 5)
        run.final_model()
    steps_s, trainer_s, daemon_s = (b - a for a, b in zip(first, last, strict=True))
    return {
        "step_s": round(steps_s / run.steps, 3),
        "exchanges": read_snapshot(bundle.status_path).trainer.exchanges,
        "checkpoints": sum(event["event"] == "checkpoint" for event in read_events(bundle.events_path)) - 1,
        "daemon_peak_MB": peak_memory_bytes(daemon_pid(bundle)) // 10**6,
        "trainer_peak_MB": peak_memory_bytes(os.getpid()) // 10**6,
        "daemon_percent": round(100 * daemon_s / steps_s, 2),
        "overhead_percent": round(100 * (trainer_s - steps_s + daemon_s) / steps_s, 2),
    }


def daemon_pid(bundle: Bundle) -> int:
    return read_snapshot(bundle.status_path).pid


def processor_s(pid: int) -> float:
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def stop_daemons(paths: list[Path]) -> None:
    for bundle in map(Bundle.open, paths):
        if bundle.is_occupied:
            os.kill(daemon_pid(bundle), signal.SIGKILL)


if __name__ == "__main__":
    main()
