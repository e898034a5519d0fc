"""The daemon: a `Site` on a real clock, network and disk, with a server for its trainer. It never imports torch."""

import asyncio
import signal
import socket
import sys
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import uvloop
from msgspec.structs import replace

from skerry import linux
from skerry.budget.meter import Purpose
from skerry.daemon import trainer_messages as messages
from skerry.daemon.calling import CALL_BACK, call_back, known_addresses
from skerry.daemon.current import CurrentModel
from skerry.daemon.doctor_usage import DoctorUsage
from skerry.daemon.earlier_runs import earlier_handlers
from skerry.daemon.event_log import EventLog
from skerry.daemon.folder import StateFolder
from skerry.daemon.gossip_relay import GossipRelay
from skerry.daemon.host import Host
from skerry.daemon.inspection import PULSE, RANGES, answer_inspection, noted_ranges, pulse
from skerry.daemon.learner import FolderLearner
from skerry.daemon.metrics import serve_metrics
from skerry.daemon.parent import ParentModel
from skerry.daemon.port import kept_for_node
from skerry.daemon.rounded_model import rounded_model
from skerry.daemon.site import NO_MODEL, Site
from skerry.daemon.site_model import LONGEST_TUNING_S
from skerry.daemon.snapshot import Snapshot
from skerry.daemon.status_writer import StatusWriter
from skerry.daemon.task_watch import TaskWatch, make_way_for_new_plan
from skerry.daemon.trainer_server import TrainerServer
from skerry.errors import EXCLUDED_STATUS, NO_MODEL_STATUS, BadInput, exit_status, shareable
from skerry.fleet.bundle import Bundle
from skerry.fleet.state_owner import EARLIER_DIR, STATE_DIR
from skerry.formats.current import CURRENT_PREFIX
from skerry.formats.messages import MODEL, Gossip, Inspect, Pull, PullParent
from skerry.formats.plan import OBSERVER
from skerry.formats.site_model import SiteModel
from skerry.formats.status import Waiting
from skerry.net.link_emulator import EmulatedLink
from skerry.net.packets import SEGMENT_BYTES
from skerry.net.tcp import TcpTransport
from skerry.net.tls.generations import Generations, with_earlier_retirements
from skerry.net.tls.identity import FIRST_GENERATION, OBSERVER_NAME, Identity
from skerry.net.tls.signatures import is_genuine
from skerry.net.transport import Refusal
from skerry.planning.extension import bought
from skerry.stopwatch import Stopwatch
from skerry.storage.sqlite import SqliteDisk
from skerry.waiting import Background, change, race

WORKER_THREADS = 3
MOST_TIMER_SLACK_S = 0.02
PARTING_S = 60.0  # how long the companion may hold up a site that has lingered long enough

Companion = Callable[["Daemon"], Coroutine[Any, Any, None]]


class _Loop(Stopwatch, uvloop.Loop):  # type: ignore[misc]
    pass


def run_daemon(
    bundle: Bundle,
    companion: Companion,
    wall_clock: Callable[[], float] = time.time,
    link: EmulatedLink | None = None,
) -> int:
    """Run a site until it has finished and lingered, or is told to stop, and return its exit status.

    The companion runs alongside, to look after the trainer. If it raises, the daemon ends with that error.
    """
    if bundle.index == OBSERVER:
        raise BadInput(f"{bundle.path} is the observer's bundle, which is for `status` and `fetch`. Give a site's.")

    async def main(stack: ExitStack) -> int:
        # Waking up is most of what a busy link costs the processor, so timers wait for the next packet.
        packet_s = SEGMENT_BYTES / bundle.plan.site(bundle.index).up_bytes_s
        linux.let_timers_slip(min(packet_s, bundle.plan.link.round_trip_s / 5, MOST_TIMER_SLACK_S))
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(WORKER_THREADS, "skerry-work"))
        daemon = Daemon(bundle, stack, wall_clock, link)
        await daemon.run(companion)
        return EXCLUDED_STATUS if daemon.site.manifest and daemon.site.status().outcome == "excluded" else 0

    say_waiting = partial(print, f"Waiting for `skerry doctor` to give up the port of {bundle.name}.", file=sys.stderr)
    with kept_for_node(bundle.path, say_waiting), bundle.occupy(), ExitStack() as stack:
        return uvloop.run(main(stack), loop_factory=_Loop)


class Daemon:
    def __init__(
        self, bundle: Bundle, stack: ExitStack, wall_clock: Callable[[], float], link: EmulatedLink | None
    ) -> None:
        """What must outlast the event loop and its worker threads is left to `stack` to close."""
        self.bundle, self.folder = bundle, StateFolder(bundle.state_dir)
        plan, index, folder = bundle.plan, bundle.index, self.folder
        log = stack.enter_context(closing(EventLog(bundle.events_path, bundle.name)))
        self._status_writer = StatusWriter(bundle, log, lambda: self.site.clock.elapsed_s())
        self.emit = self._status_writer.emit
        self._task_watch = watch = TaskWatch(bundle)
        self.task = watch.task
        self.trainer = TrainerServer(plan, self.emit, self._status_writer.earlier_trainer, self._on_report, watch)
        control_db, piece_db = self._disks = [self._open(path, stack) for path in (folder.control_db, folder.piece_db)]
        records = bundle.path.glob(f"{EARLIER_DIR}/*/{STATE_DIR}/{folder.generations.name}")
        identity = with_earlier_retirements(Identity.load(bundle.identity_dir), records)
        written_unix_s = bundle.settings.written_unix_s
        self._addresses = known_addresses(bundle, is_node=True)
        transport = TcpTransport(
            plan,
            index,
            self._addresses,
            identity,
            self.emit,
            generations_path=folder.generations,
            link=link,
            earlier_runs=earlier_handlers(bundle.path, bundle.name),
        )
        is_signed = partial(is_genuine, identity, bundle.settings.plan)
        self._learner = FolderLearner(bundle, self.trainer, log.emit)
        host = Host(
            transport=transport,
            control_db=control_db,
            piece_db=piece_db,
            learner=self._learner,
            wall_clock=wall_clock,
            random=Random(),
            offload=asyncio.to_thread,
            emit=self.emit,
            is_genuine=lambda order: is_signed(order, _observers_generation(transport.generations)),
            is_for_this_run=lambda order: is_signed(order, FIRST_GENERATION),
            buy=partial(bought, plan),
            admission=bundle.settings.admission,
            provisioned_unix_s=written_unix_s,
            task=self.task,
        )
        site = Site(plan, index, host)
        self.site: Site = site
        site.order.readiness = lambda: self.trainer.status.readiness if self.trainer.has_trained else "untrained"
        if bundle.settings.salvages:  # it has no steps to gain by waiting for a slower clock
            site.clock.is_untrained = lambda: False
        self.site_model: SiteModel | None = None
        self.trainer.align_port = site.align.trainer if site.align else None
        self._gossip_relay = GossipRelay(plan, index, self.trainer, site.peers, site.clock, site.account, host.random)
        site.route(Gossip, self._gossip_relay.follow)
        self.parent = ParentModel(
            bundle,
            site.peers,
            site.account,
            host.random,
            self.trainer.record_failure,
            site.finished,
            site.is_in_average,
        )
        site.route(PullParent, self.parent.answer)
        self._current = CurrentModel(site, folder, self._status_writer.earlier_current_bytes)
        site.route(Pull, self._current.answer)
        site.route(Inspect, self._answer_inspection)
        self.snapshot()
        stack.callback(self._status_writer.post)

    def _open(self, path: Path, stack: ExitStack) -> SqliteDisk:
        disk = stack.enter_context(closing(SqliteDisk(path, self.bundle.stamp)))
        if disk.set_aside:
            self.emit("disk_damaged", set_aside=disk.set_aside.name)
        return disk

    def snapshot(self, *, running: bool = True) -> Snapshot:
        self._status_writer.look_for_score()
        site = self.site.status()
        unread = (Waiting(f"its own disk ({error})", ()) for disk in self._disks if (error := disk.read_error))
        site = replace(
            site, waiting=(*unread, *self._learner.waiting.values(), *site.waiting), site_model=self.site_model
        )
        return self._status_writer.renew(self._current.added_to(site), self.trainer.status, running=running)

    async def run(self, companion: Companion) -> None:
        told_to_stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, told_to_stop.set)
        server = await asyncio.start_unix_server(self.trainer.serve, sock=self._trainer_socket())
        tasks = Background()
        site, beside = tasks.spawn(self.site.run()), tasks.spawn(companion(self))
        for chore in (self._status_writer.keep_current(self.snapshot), self._train_and_gossip(), self._announce_end()):
            tasks.spawn(chore)
        for chore in (self.trainer.awake_s.run(), self.trainer.keep_to_task(), self._task_watch.run()):
            tasks.spawn(chore)
        tasks.spawn(make_way_for_new_plan(self.bundle, self._is_waiting))
        tasks.spawn(self.parent.obtain(self.site.caught_up))
        for disk in self._disks:
            tasks.spawn(disk.failure())
        tasks.spawn(DoctorUsage(self.bundle.path).keep_settling(self.site.account, self.site.caught_up))
        if self.bundle.settings.metrics:
            tasks.spawn(serve_metrics(self.bundle, lambda: self._status_writer.latest, self.site.account, self.emit))
        try:
            await race(self._outlast(site, beside), self._obey(told_to_stop), tasks.failure())
        except Exception as error:
            self.emit("failed", problem=shareable(error))
            self.trainer.announce(messages.Failed(str(error), exit_status(error)))
            raise
        finally:
            tasks.stop()
            await asyncio.wait([site, beside])
            server.close()
            self.trainer.hang_up()
            self.snapshot(running=False)

    def _is_waiting(self) -> bool:
        """Until it has caught up, the site has only its own clock to go by."""
        return not self.site.caught_up.is_set() or self.site.clock.elapsed_s() < 0

    async def _outlast(self, site: asyncio.Task[object], companion: asyncio.Task[object]) -> None:
        await asyncio.shield(site)
        tuning_s = LONGEST_TUNING_S if self.bundle.plan.training.personalise and self.site.manifest else 0
        await asyncio.wait([companion], timeout=PARTING_S + tuning_s)

    async def _obey(self, told_to_stop: asyncio.Event) -> None:
        await told_to_stop.wait()
        await self.trainer.dismiss()
        self.emit("stopped")

    async def _train_and_gossip(self) -> None:
        await self.site.caught_up.wait()
        gossiping = [] if self.bundle.is_associate else [self._gossip_relay.run()]
        await asyncio.gather(*gossiping, self._keep_trainer_in_time())

    async def _keep_trainer_in_time(self) -> None:
        while True:
            self.trainer.set_clock(self.site.clock.elapsed_s(), self.site.clock.cutoff_s, self.site.peers.is_paused)
            await change(self.site.clock.moved)

    async def _announce_end(self) -> None:
        await self.site.ended.wait()
        self._current.clear_away()
        self.trainer.dismissed |= not self.site.manifest
        self.trainer.announce(messages.Finished() if self.site.manifest else messages.Failed(NO_MODEL, NO_MODEL_STATUS))

    def _on_report(self) -> None:
        if self.site.caught_up.is_set():
            self.trainer.set_clock(self.site.clock.elapsed_s(), self.site.clock.cutoff_s, self.site.peers.is_paused)
            self._status_writer.note_progress(self.trainer.status)

    async def _answer_inspection(self, peer: int, question: Inspect) -> bytes | None:
        if question == MODEL and peer == OBSERVER:
            return await rounded_model(self.bundle, self.site.account.ledger)
        if question.topic.startswith(CURRENT_PREFIX) and peer == OBSERVER:
            return await self._current.offer(question.topic.removeprefix(CURRENT_PREFIX))
        if question == CALL_BACK and peer != OBSERVER:
            return await call_back(self.bundle, self._addresses, self.site.account, peer)
        if question == PULSE:
            ranges = await asyncio.to_thread(noted_ranges, self.bundle) if peer == OBSERVER else None
            return pulse(self.site.recorded_bytes(peer), await self.parent.stock(peer), self.task.own, ranges)
        if question == RANGES and peer == OBSERVER:
            return msgspec.json.encode(await asyncio.to_thread(noted_ranges, self.bundle))
        ledger = self.site.account.ledger

        def spares(amount: int) -> bool:
            """Evidence is a part of the result, and may take half of what is left for the observer's download."""
            return ledger.spares(amount, Purpose.OBSERVER) or ledger.affords(2 * amount, Purpose.OBSERVER, bulk=True)

        return answer_inspection(question, self.snapshot, spares)

    def _trainer_socket(self) -> socket.socket:
        listener = socket.socket(socket.AF_UNIX)
        self.folder.trainer_socket.unlink(missing_ok=True)
        with self.folder.socket_address() as address:
            listener.bind(address)
        self.folder.trainer_socket.chmod(0o600)
        return listener


def _observers_generation(generations: Generations) -> int:
    """An order cannot be taken back, and this site's disk may be from before a key was retired."""
    if not generations.has_heard:
        raise Refusal("it has reached no other site since it started. It gets the order from the first that it does")
    return generations.least(OBSERVER_NAME)
