"""Gloo's all-reduce on the links that skerry's merge is measured on: `python -m benchmarks.allreduce`.

Each site is a process in a network namespace behind a kernel-shaped link, and holds one vector of the model's size.
Time is in T (one float32 model over the uplink) and bytes are the busiest site's IP bytes, in M (one float32 model).
Setting up the group is left out of both. A kill comes halfway through, and leaves the site's link silent.
"""

import json
import os
import queue
import tempfile
import time
from dataclasses import asdict, dataclass
from datetime import timedelta
from functools import partial
from itertools import product
from pathlib import Path

import click
import torch
import torch.distributed as dist
from blake3 import blake3

from benchmarks.links.fleet import FORKS, fork
from skerry.lab.forks import in_fork
from skerry.lab.namespaces import Network, Rates

_PATIENCE_T = 4  # Gloo's timeout; its default of 30 minutes would only make a failure take longer


@dataclass(frozen=True)
class Outcome:
    sites: int
    precision: str
    killed: int
    finished: int  # sites that hold a sum
    distinct_results: int
    largest_error: float | None  # of any site's average, against float64
    window_T: float  # until the last site had a sum or an error
    max_bytes_M: float


def measure(sites: int, precision: str, killed: int, parameters: int, rate_bytes_s: float) -> Outcome:
    """Call it in a fork: it moves into new namespaces."""
    dtype, model_bytes = getattr(torch, precision), 4 * parameters
    model_s = model_bytes / rate_bytes_s
    torch.set_num_threads(1)
    network = Network([Rates(rate_bytes_s, rate_bytes_s)] * sites)
    vectors = torch.randn(sites, parameters, generator=torch.Generator().manual_seed(0))
    exact = vectors.mean(0, dtype=torch.float64)
    step, results = FORKS.Barrier(sites + 1), FORKS.Queue()

    def run_site(site: int, meeting: Path) -> None:
        network.enter(site)
        os.environ["GLOO_SOCKET_IFNAME"] = "eth0"
        timeout = timedelta(seconds=max(60, _PATIENCE_T * model_s))
        dist.init_process_group("gloo", meeting.as_uri(), timeout, world_size=sites, rank=site)
        dist.barrier()
        vector = vectors[site].to(dtype, copy=True)
        step.wait()
        try:
            dist.all_reduce(vector)
        except RuntimeError:
            results.put((time.monotonic(), None, None))
        else:
            error = float((vector.double() / sites - exact).abs().max())
            results.put((time.monotonic(), blake3(vector.numpy().tobytes()).hexdigest(), error))
        time.sleep(timeout.total_seconds())  # its neighbours may still be reading

    with tempfile.TemporaryDirectory() as folder:
        processes = [fork(run_site, site, Path(folder, "group")) for site in range(sites)]
        step.wait()
        start_s, before = time.monotonic(), network.sent_bytes()
        if killed:
            time.sleep(model_s * dtype.itemsize / 4)
        for site in range(killed):
            network.set_cut_off(site, True)
            processes[site].kill()
        ends = []
        try:
            while len(ends) < sites - killed:
                ends.append(results.get(timeout=max(120, 3 * _PATIENCE_T * model_s)))
        except queue.Empty:
            ends.append((time.monotonic(), None, None))  # the rest hang
        sent_bytes = max(after - earlier for after, earlier in zip(network.sent_bytes(), before, strict=True))

    digests = [digest for _, digest, _ in ends if digest]
    largest_error = max((error for _, digest, error in ends if digest), default=None)
    window_T = round((max(end_s for end_s, _, _ in ends) - start_s) / model_s, 2)
    bytes_M = round(sent_bytes / model_bytes, 2)
    return Outcome(sites, precision, killed, len(digests), len(set(digests)), largest_error, window_T, bytes_M)


@click.command(help=__doc__)
@click.option("--sites", multiple=True, type=click.IntRange(2), default=(16, 64), show_default=True)
@click.option("--precision", multiple=True, type=click.Choice(["float32", "float16"]), default=("float32", "float16"))
@click.option("--killed", multiple=True, type=click.IntRange(0), default=(0, 1), show_default=True)
@click.option("--parameters", default=1_000_000, show_default=True)
@click.option("--kbit-s", default=2000, show_default=True, help="Each site's link, up and down.")
def main(sites: list[int], precision: list[str], killed: list[int], parameters: int, kbit_s: int) -> None:
    for setting in product(sites, precision, killed):
        click.echo(json.dumps(asdict(in_fork(partial(measure, *setting, parameters, kbit_s * 125)))))


if __name__ == "__main__":
    main()
