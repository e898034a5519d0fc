"""Gloo's half, through `torch.distributed`."""

import os
import queue
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist
from blake3 import blake3

from benchmarks.allreduce.outcome import MODEL_BYTES, VALUES, Outcome, error_of
from benchmarks.links.fleet import FORKS, fork
from skerry.lab.rehearsal.namespaces import Network, Rates

_PATIENCE_T = 4  # Gloo's timeout; its default of 30 minutes would only make a failure take longer


def measure(sites: int, precision: str, killed: int, rate_bytes_s: float, seed: int) -> Outcome:
    """Call it in a fork: it moves into new namespaces."""
    dtype, model_s = getattr(torch, precision), MODEL_BYTES / rate_bytes_s
    network = Network([Rates(rate_bytes_s, rate_bytes_s)] * sites)
    vectors = torch.randn(sites, VALUES, generator=torch.Generator().manual_seed(seed))
    exact = vectors.mean(0, dtype=torch.float64).numpy()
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
            error = error_of(vector.double().numpy() / sites, exact)
            results.put((time.monotonic(), blake3(vector.numpy().tobytes()).hexdigest(), error))
        time.sleep(timeout.total_seconds())  # its neighbours may still be reading

    with tempfile.TemporaryDirectory() as folder:
        processes = [fork(run_site, site, Path(folder, "group")) for site in range(sites)]
        step.wait()
        start_s, before = time.monotonic(), network.sent_bytes()
        if killed:
            time.sleep(model_s * dtype.itemsize / 4)
        for site in range(killed):
            network.set_dropping(site, "up", True)
            network.set_dropping(site, "down", True)
            processes[site].kill()
        ends = []
        try:
            while len(ends) < sites - killed:
                ends.append(results.get(timeout=max(120, 3 * _PATIENCE_T * model_s)))
        except queue.Empty:
            ends.append((time.monotonic(), None, None))  # the rest hang
        sent_bytes = max(after - earlier for after, earlier in zip(network.sent_bytes(), before, strict=True))

    digests = [digest for _, digest, _ in ends if digest]
    error = max((error for _, digest, error in ends if digest), default=None)
    window_s = max(end_s for end_s, _, _ in ends) - start_s
    return Outcome(precision, len(digests), sites if digests else 0, len(set(digests)), error, window_s, sent_bytes)
