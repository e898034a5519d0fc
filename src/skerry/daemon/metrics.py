"""Prometheus metrics: a site's latest snapshot, which the server reads from a thread of its own."""

import asyncio
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import get_args
from wsgiref.simple_server import WSGIServer

import msgspec
from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from skerry.daemon.snapshot import Snapshot, TrainerState
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_address
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.formats.status import Phase, as_ordered
from skerry.storage.records import Record


async def serve_metrics(bundle: Bundle, snapshot: Callable[[], Snapshot], emit: Emit) -> None:
    """Serves until cancelled. If the port is taken, as by another site on this machine, any free one will do.

    The address goes into the bundle, in the form that Prometheus reads for `file_sd_configs`.
    """
    assert bundle.settings.metrics
    registry = CollectorRegistry()
    registry.register(SiteCollector(bundle.plan, snapshot, bundle.state_dir / "counters.json", bundle.stamp))
    host, port = bundle.settings.metrics
    try:
        server = _listen(host, port, registry)
    except OSError as error:
        return emit("metrics_failed", problem=f"cannot listen on {host}: {error.strerror}")
    try:
        address = format_address((host, server.server_port))
        emit("metrics", address=address)
        with suppress(OSError):
            bundle.metrics_path.write_bytes(msgspec.json.encode([{"targets": [address]}]))
            bundle.metrics_path.chmod(0o644)  # Prometheus runs as another user
        await asyncio.Future()
    finally:
        server.shutdown()
        server.server_close()


def _listen(host: str, port: int, registry: CollectorRegistry) -> WSGIServer:
    try:
        return start_http_server(port, host, registry)[0]
    except OSError:
        return start_http_server(0, host, registry)[0]


class _Counters:
    """The highest value that each counter has shown, also before a restart.

    The meter refunds estimates that were too high. Prometheus would take each such fall for a reset to zero.
    """

    def __init__(self, record: Record) -> None:
        self._record, self._lock = record, threading.Lock()
        self._highest = Counter[str]()
        with suppress(OSError, msgspec.ValidationError):
            self._highest.update(msgspec.convert(record.read(), dict[str, int]))

    def raised_to(self, values: Mapping[str, int]) -> Counter[str]:
        with self._lock:
            if (highest := self._highest | Counter(values)) != self._highest:
                self._highest = highest
                with suppress(OSError):
                    self._record.write(dict(highest))
            return highest


class SiteCollector(Collector):
    def __init__(self, plan: Plan, snapshot: Callable[[], Snapshot], counters_path: Path, stamp: str = "") -> None:
        self._plan, self._snapshot, self._sent = plan, snapshot, _Counters(Record(counters_path, stamp))

    def collect(self) -> Iterator[Metric]:
        snapshot = self._snapshot()
        site, trainer, withheld = snapshot.site, snapshot.trainer, snapshot.site.withheld
        labels = {"run": self._plan.name, "site": site.site}
        for name, meaning, value in (
            ("elapsed_seconds", "Time since the start, on the run's clock", site.elapsed_s),
            (
                "deadline_seconds",
                "When the run should be over, on the same clock",
                as_ordered(self._plan, [site]).duration_s,
            ),
            ("clock_error_seconds", "How far this machine's clock is ahead of its cell's", site.clock_error_s),
            ("budget_bytes", "The most that this site may send", site.budget_bytes),
            ("spent_bytes", "Charged to the budget, over all of the site's incarnations", site.bytes_spent),
            ("saved", "1 once three peers have acknowledged the contribution", site.saved),
            ("final_share", "Share of the finished sum that this site holds", site.pieces_held / site.pieces),
            ("unreachable_peers", "Peers that did not answer when last asked", len(site.unreachable)),
            ("steps", "Training steps taken", trainer.steps),
            ("loss", "Recent training loss", trainer.loss),
            ("accuracy_percent", "Of this site's own model, on some held-out rows", trainer.accuracy),
            ("score", "Likewise, by the run's headline metric", trainer.score),
            ("skipped_rows", "Rows that could not be read or learned from", trainer.skipped_rows),
            ("skipped_batches", "Batches that are not among the steps", trainer.skipped_batches),
            ("drift", "Distance to peers' models, as measured by exchanges", trainer.drift),
            ("exchanges", "Completed gossip exchanges", trainer.exchanges),
            ("rollbacks", "Returns to a checkpoint after unsound weights", trainer.rollbacks),
            ("aligning_passes", "Passes so far, over all turns", site.align.passes if site.align else None),
            ("aligning_left_seconds", "At the pace so far", site.align.left_s if site.align else None),
            ("aligning_cut_short", "1 if aligning ended before its time", site.cut_short is not None),
            ("withheld_score", "The final model's, on all sites' withheld rows", withheld.final if withheld else None),
            (
                "model_of_use",
                "0 if that is no better than a constant or its parent",
                withheld is None or withheld.is_of_use,
            ),
        ):
            if value is not None:
                gauge = GaugeMetricFamily(f"skerry_{name}", meaning)
                gauge.add_sample(gauge.name, labels, float(value))
                yield gauge
        for name, current, states in (
            ("phase", site.phase, get_args(Phase)),
            ("trainer", trainer.state, get_args(TrainerState)),
            ("outcome", site.outcome, ("unknown", "contributed", "excluded")),
        ):
            flags = GaugeMetricFamily(f"skerry_{name}", "1 for the current state", labels=[*labels, "state"])
            for state in states:
                flags.add_metric([*labels.values(), state], state == current)
            yield flags
        sent = CounterMetricFamily("skerry_sent_bytes", "Bytes sent, by purpose", labels=[*labels, "purpose"])
        for purpose, amount in self._sent.raised_to(site.bytes_by_purpose).items():
            sent.add_metric([*labels.values(), purpose], amount)
        yield sent
        needed = GaugeMetricFamily("skerry_waiting_for", "Peers that this site needs", labels=[*labels, "peer"])
        for peer in sorted({peer for waiting in site.waiting for peer in waiting.sites}):
            needed.add_metric([*labels.values(), peer], 1)
        yield needed
