"""Prometheus metrics: a site's latest snapshot, which the server reads from a thread of its own."""

import asyncio
import socket
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, get_args
from wsgiref.simple_server import WSGIRequestHandler

import msgspec
from prometheus_client import CollectorRegistry, make_wsgi_app
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.exposition import ThreadingWSGIServer
from prometheus_client.registry import Collector

from skerry.budget.ledger import STRANGERS_SHARE
from skerry.budget.meter import Meter, Purpose
from skerry.daemon.snapshot import Snapshot, TrainerState
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_address
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.formats.status import Outcome, Phase, as_ordered
from skerry.net.packets import IP_HEADER_BYTES, TCP_HEADER_BYTES
from skerry.net.sockets.kernel import counters, ip_version, plain_address
from skerry.storage.records import Record

SCRAPES_SHARE = 0.5  # of what callers without a key may cost a site
MOST_SCRAPE_BYTES = 12_000
CLOSING_PACKETS = 2
SPENT = (
    "scrapes from other machines have used up their bytes, so only this machine is served from now on. "
    "If they do not come over the uplink, set metered = false under [metrics]"
)


async def serve_metrics(bundle: Bundle, snapshot: Callable[[], Snapshot], meter: Meter, emit: Emit) -> None:
    """Serves until cancelled. If the port is taken, as by another site on this machine, any free one will do.

    The address goes into the bundle, in the form that Prometheus reads for `file_sd_configs`.
    """
    assert bundle.settings.metrics
    registry = CollectorRegistry()
    registry.register(SiteCollector(bundle.plan, snapshot, bundle.state_dir / "counters.json", bundle.stamp))
    listed, port = bundle.settings.metrics
    for host in listed, "127.0.0.1":
        try:
            server = _Server(bundle, host, port, meter)
        except OSError as error:
            return emit("metrics_failed", problem=f"cannot listen on {host}: {error.strerror}")
        with server:
            address = format_address((host, server.server_port))
            emit("metrics", address=address)
            with suppress(OSError):
                bundle.metrics_path.write_bytes(msgspec.json.encode([{"targets": [address]}]))
                bundle.metrics_path.chmod(0o644)  # Prometheus runs as another user
            await server.serve_until_spent(registry)
        emit("metrics_failed", problem=SPENT)


class _Server(ThreadingWSGIServer):
    """Charges scrapes from other machines to the ledger, as the kernel has counted them."""

    def __init__(self, bundle: Bundle, host: str, port: int, meter: Meter) -> None:
        self._bundle, self._meter, self._loop, self._spent = bundle, meter, asyncio.get_running_loop(), asyncio.Event()
        self.address_family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        self._metered: set[object] = set()
        try:
            super().__init__((host, port), _Handler)
        except OSError:
            super().__init__((host, 0), _Handler)

    async def serve_until_spent(self, registry: CollectorRegistry) -> None:
        self.set_app(make_wsgi_app(registry))
        threading.Thread(target=self.serve_forever, daemon=True).start()
        try:
            await self._spent.wait()
        finally:
            self.shutdown()

    def verify_request(self, request: Any, client_address: Any) -> bool:
        if not self._bundle.settings.meters_scrapes or _is_local(client_address[0], request.getsockname()[0]):
            return True
        self._metered.add(request)
        budget_bytes = self._bundle.plan.site(self._bundle.index).budget_bytes
        needed_bytes = MOST_SCRAPE_BYTES * len(self._metered) + (1 - SCRAPES_SHARE) * STRANGERS_SHARE * budget_bytes
        if not (is_paid := self._meter.affords(round(needed_bytes), Purpose.STRANGERS, bulk=False)):
            self._loop.call_soon_threadsafe(self._spent.set)
        return is_paid

    def close_request(self, request: Any) -> None:
        if request in self._metered:
            self._metered.remove(request)
            sent, overhead_bytes = counters(request), self._bundle.plan.link.packet_overhead_bytes
            header_bytes = IP_HEADER_BYTES[ip_version(request)] + TCP_HEADER_BYTES + overhead_bytes
            amount = sent.bytes_sent + sent.bytes_unsent + (1 + sent.packets_sent + CLOSING_PACKETS) * header_bytes
            self._loop.call_soon_threadsafe(self._meter.record, amount, Purpose.STRANGERS)
        super().close_request(request)


def _is_local(caller: str, own: str) -> bool:
    return caller == own or plain_address(caller).is_loopback


class _Handler(WSGIRequestHandler):
    timeout = 30  # seconds, so that a caller that says nothing is charged too

    def log_message(self, format: str, *args: Any) -> None:
        pass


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
            ("paused", "1 from `skerry pause` until `skerry resume`", site.is_paused),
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
            ("outcome", site.outcome, get_args(Outcome)),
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
