"""One site: its protocols put together, its course from the start to the end of its lingering, and its status."""

import asyncio

import msgspec

from skerry.budget.account import Account
from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.budget.prepaid import Prepaid
from skerry.budget.restarts import PAUSE, Restarts
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.finish_order import FinishOrder
from skerry.cell.member import Member
from skerry.cell.order_log import OrderLog
from skerry.cell.steering import Steering
from skerry.cell.task_news import TaskNews
from skerry.cell.voter import Voter
from skerry.daemon.host import Host
from skerry.daemon.linger import Linger
from skerry.daemon.router import Router
from skerry.errors import NoModel
from skerry.fleet.cells import Topology
from skerry.formats.manifest import Exclusion, Manifest
from skerry.formats.messages import Request
from skerry.formats.orders import Admit
from skerry.formats.plan import Plan
from skerry.formats.status import Outcome, Phase, SiteStatus, Waiting
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.merge import Merge
from skerry.net.peers import Peers
from skerry.planning.serving import serving_bytes
from skerry.stopwatch import stopping_timers
from skerry.waiting import Background, change, now, race, until

TRANCHE_DELAY_S = 0.3  # of queues and syncing, on top of the round trips
CRAWLING_SHARE = (
    0.3  # of its planned rate. Where bytes are tight, a faster site keeps its work, which peers would pay for
)
ONE_DOWNLOAD = 1.1  # finished sums: what serving one latecomer costs, with its calls
OWN_MARGINS = 16  # what a site keeps for its own restarts, unless a neighbour is late. A lost disk takes up to three

REDIAL = "a pause before it calls again, as its calls kept failing"
RESUME = "`skerry resume`, as the run is paused"
SPENT = "a new run, as its budget is spent"
NO_MODEL = "every site was excluded, so there is no model; each site's log says why"


class Site:
    def __init__(self, plan: Plan, index: int, host: Host) -> None:
        self.plan, self.index, self._host = plan, index, host
        topology, self._tasks = Topology(plan.cells), Background()
        lead_bytes = plan.site(index).up_bytes_s * (2 * plan.link.round_trip_s + TRANCHE_DELAY_S)
        bills_both, visits = plan.link.billing == "both", bool(plan.align and plan.align.visits)
        ledger = Ledger(plan.budget, plan.site(index).budget_bytes, lead_bytes, bills_both=bills_both, visits=visits)
        self.account = Account(ledger, host.control_db, host.emit)
        self.peers = Peers(
            plan, index, topology.neighbours(index), host.transport, self._answer_itself, host.random, self._tasks
        )
        self.clock = RunClock(plan, len(topology.members(index)), host.wall_clock, host.provisioned_unix_s)
        self._context = Context(
            plan, index, topology, self.peers, self.account, host.random, self._tasks, host.emit, task=host.task
        )
        self._task_news = TaskNews(self._context, host.control_db)
        self._voter = Voter(self._context, host.control_db, self.clock)
        self.orders = OrderLog(self._context, host.control_db, host.is_genuine, host.is_for_this_run)
        self._member = Member(self._context, self._voter, self.clock, self.orders)
        self.order = FinishOrder(self._context, self.clock, host.control_db, self.orders)
        self._steering = Steering(self._context, self.clock, self.orders, host.buy)
        self.clock.is_untrained = lambda: self.order.readiness() == "untrained"
        self._merge = Merge(
            self._context,
            self._voter,
            self._member,
            self.clock,
            host.piece_db,
            host.control_db,
            host.learner,
            host.offload,
            self.order,
        )
        self._commit = self._merge.commit
        self._prepaid = Prepaid(self.account, host.control_db, host.emit)
        self._restarts = Restarts(plan, index, host.control_db, host.wall_clock, host.emit)
        self._linger = Linger(self._context, host.control_db)
        self._router = Router(self._context, self._voter, self._member, self._merge, self.orders, self.order)
        self.orders.follow(self._note_admissions)
        self.align = self._merge.align
        self.route, self._router.phase = self._router.route, self._phase
        self.caught_up = self._member.caught_up
        self.finished = asyncio.Event()
        self.ended = asyncio.Event()  # with a model, or without
        self.manifest: Manifest | None = None

    async def run(self) -> Manifest:
        """Take part in the run, and then linger for latecomers."""
        await asyncio.gather(self.account.open(), self.orders.open(self._host.admission))
        await self._voter.open()
        await asyncio.gather(self._merge.open(), self._prepaid.open(), self._task_news.open(), self.order.open())
        self._host.emit("started")
        try:
            await self._restarts.pause(self.account.ledger)
            self._tasks.spawn(self.account.keep_reserving(self._context.disk_backoff(0.25)))
            await self._host.transport.start(self.account, self._router.receive)
            self._tasks.spawn(self._steering.run())
            with stopping_timers():
                await race(self._live(), self._tasks.failure())
        finally:
            self._tasks.stop()
            await self._host.transport.close()
            self.account.report(final=True)
        assert self.manifest
        return self.manifest

    def is_in_average(self, site: int) -> bool:
        average, name = self._merge.average, self._context.name(site)
        return average is not None and any(each.site == name for each in average.contributors)

    def recorded_bytes(self, member: int) -> int | None:
        """The most that a member of this cell has said that it may have sent."""
        is_known = self.caught_up.is_set() and member in self._voter.slots()
        return self._voter.memory.ceilings.get(member, 0) if is_known else None

    def status(self) -> SiteStatus:
        ledger, decision = self.account.ledger, self._voter.decided(self.index)
        excluded = isinstance(decision, Exclusion)
        return SiteStatus(
            site=self._context.name(self.index),
            phase=self._phase(),
            elapsed_s=self.clock.elapsed_s(),
            clock_error_s=self.clock.error_s(),
            budget_bytes=self.account.ledger.budget_bytes,
            bytes_spent=ledger.used,
            bytes_by_purpose={purpose.name.lower(): amount for purpose, amount in ledger.by_purpose().items()},
            saved=self._commit.store.saved,
            outcome="excluded" if excluded else "contributed" if decision else self._outcome_of_associate(),
            reason=decision.reason if isinstance(decision, Exclusion) else None,
            pieces_held=self._commit.pieces_held(),
            pieces=self.plan.merge.pieces,
            waiting=self._waiting(),
            unreachable=self._context.names(self.peers.unreachable()),
            ordered_cutoff_s=self.clock.cutoff_s if self.clock.cutoff_s < self.plan.cutoff_s else None,
            model_digest=self.manifest.model_digest if self.manifest else None,
            average_digest=self._merge.average.model_digest if self._merge.average else None,
            align=self.align.status() if self.align else None,
            cut_short=self.manifest.cut_short if self.manifest else self._merge.cut_short(),
            withheld=self.manifest.withheld if self.manifest else None,
            no_gain=bool(self.manifest and self.manifest.has_no_gain),
            keeps_parent=bool(self.manifest and self.manifest.keeps_parent),
            task=self._host.task.own_digest,
            delivered=self._linger.delivered(),
            run_task=self._host.task.digest,
            is_paused=self.peers.is_paused,
            paused_s=self.clock.since_start_s() - self.clock.elapsed_s() if self.clock.terms.pauses else 0.0,
            extended_s=self.clock.terms.by_s,
        )

    def _note_admissions(self) -> None:
        for admission in self.orders.deeds(Admit):
            if admission.index not in self.peers.directory:
                self.peers.directory[admission.index] = admission.site
                self._host.transport.admit(admission)
                if self.caught_up.is_set():  # or every start would log it again
                    self._host.emit("admitted", name=admission.site.name, role=admission.site.role)
        if not self._context.is_associate:
            self.account.ledger.serving_bytes = serving_bytes(self.plan, len(self._context.associates()))

    async def _answer_itself(self, peer: int, request: Request) -> object:
        return await self._router.answer(peer, request)

    async def _live(self) -> None:
        self.peers.share_standing(self.peers.standing, Purpose.UPKEEP)
        self._tasks.spawn(self.order.keep_spreading())
        self._tasks.spawn(self._task_news.run())
        self._tasks.spawn(self._member.stay_caught_up())
        self._tasks.spawn(self.account.keep_witnessing(self._member.witness))
        self._tasks.spawn(self._log_waits())
        self._tasks.spawn(self._prepaid.keep_drawing(self._context.patience_s / 4, self._context.disk_backoff(0.25)))
        if not self._context.is_associate:
            self._tasks.spawn(self._watch_own_link())
        self.manifest = await self._merge.run()
        self.account.ledger.finish()
        standing = msgspec.structs.replace(self.peers.standing, averaged=True, sealed=True)
        self.peers.share_standing(standing, Purpose.SEAL if self.align else Purpose.SPREAD)
        self.ended.set()
        if not self.manifest:
            await self._linger.without_model()
            raise NoModel(NO_MODEL)
        if not self._context.is_associate:
            self._tasks.spawn(self._provide_for_latecomers())
        self.finished.set()
        self._host.emit("finished", model_digest=self.manifest.model_digest, outcome=self.status().outcome)
        self.account.report()
        await self._linger.with_model(self._merge.last_served_at)

    async def _provide_for_latecomers(self) -> None:
        """A lost disk forfeits what is prepaid, so a site that has just restarted first waits to see that it lasts."""
        plan, peers, neighbours = self.plan, self.peers, set(self._context.topology.neighbours(self.index))
        has_restarted = peers.standing.late or not self._commit.begun.is_set()
        if has_restarted and not self.account.ledger.prepaid:
            await until(lambda: peers.is_cell_leaving, peers.changed, timeout_s=plan.merge.grace_s)
        download_bytes = self._download_bytes
        is_needed = not all(peer in peers.averaged and peers.is_up(peer) for peer in neighbours)
        own_bytes = 0 if is_needed else OWN_MARGINS * plan.budget.margin_bytes
        is_alone = not (self.caught_up.is_set() and self._context.reaches_quorum())
        await self._prepaid.pay(download_bytes, own_bytes, is_alone=is_alone)
        if not is_needed:  # as far as it knows: a neighbour may have died unnoticed since the average
            patience_s = self._context.patience_s
            all_have_it = await until(lambda: neighbours.issubset(peers.sealed), peers.changed, timeout_s=patience_s)
            if not all_have_it and self._context.reaches_quorum():
                await self._prepaid.top_up(download_bytes, patience_s)
        await until(lambda: peers.is_cell_leaving, peers.changed)
        if 0 < self.account.ledger.prepaid < download_bytes and self._context.reaches_quorum():
            await self._prepaid.top_up(download_bytes, self._context.patience_s)  # to serve alone after a restart

    @property
    def _download_bytes(self) -> int:
        sum_bytes = round(ONE_DOWNLOAD * billed_bytes(self.plan, self.plan.merge.total_bytes))
        return max(sum_bytes, self.plan.budget.seal_bytes) + self.account.ledger.excess_bytes

    async def _watch_own_link(self) -> None:
        """A slow site says so, and its peers then hand its share of the merge's work to others.

        So does one whose disk fails, or that has long been unable to reach what its share needs. A downlink that crawls
        strains no connection, and shows only in pieces that are late from most members at once.
        """
        await self._commit.begun.wait()
        checks, able_at, abreast_at = self._context.backoff(0.125, growth=1.05), now(), now()
        while self.peers.standing.late or not self.peers.standing.slow:
            await checks.sleep()
            if self.peers.standing.averaged:
                return
            if self._context.reaches_quorum() and not any(item.sites for item in self._commit.out_of_reach()):
                able_at = now()
            if not (self._commit.sum.is_behind_most() or self._commit.copies.is_behind_most()):
                abreast_at = now()
            if (
                self._commit.has_disk_failed()
                or self._host.transport.is_slow(0.5 if self._context.has_ample_bytes() else CRAWLING_SHARE)
                or now() - able_at > self.plan.merge.grace_s + 2 * self._context.repair_s
                or now() - abreast_at > self._context.stalled_s + self._context.repair_s
            ):
                self._host.emit("slow")
                self.peers.hand_off_work()

    async def _log_waits(self) -> None:
        """Log whatever the site has been waiting for since the last look."""
        looks = self._context.backoff(1, growth=1.2)
        previous: tuple[Waiting, ...] = ()
        logged: tuple[Waiting, ...] = ()
        while not self.peers.standing.sealed:
            await asyncio.sleep(self._context.patience_s / 2)
            waiting = self._waiting()
            lasting = tuple(item for item in waiting if item in previous)
            for item in lasting:
                if item not in logged:
                    self._host.emit("waiting", what=item.what, sites=item.sites)
            if waiting == previous:
                signals = self.peers.changed, self._voter.changed
                if await change(*signals, deadline=now() + looks.delay_s()):
                    looks.reset()
            previous, logged = waiting, lasting

    def _outcome_of_associate(self) -> Outcome:
        return "received" if self.manifest and self._context.is_associate else "unknown"

    def _phase(self) -> Phase:
        if self.finished.is_set():
            return "finished"
        if self.plan.site(self.index).has_rows and (self._commit.begun.is_set() or self._commit.pieces_held()):
            return self._merge.phase()
        if not self.caught_up.is_set():
            return "catching_up"
        if self._context.is_associate:
            return "waiting_for_model"
        return "training" if self.clock.elapsed_s() >= 0 else "waiting_for_start"

    def _waiting(self) -> tuple[Waiting, ...]:
        if self._restarts.is_pausing:
            return (Waiting(PAUSE, ()),)
        if self.peers.standing.sealed:
            return self._linger.waiting()
        if self.peers.is_paused:
            return (Waiting(RESUME, ()),)
        if self.account.cannot_count():
            return (Waiting("its own disk, to count what it sends", ()),)
        if self.account.cannot_receive:
            return (Waiting(SPENT, ()),)
        if not self._voter.incarnation or not self._context.reaches_quorum():
            if not self.account.affords(self._context.plan.budget.margin_bytes // 2, Purpose.UPKEEP, bulk=False):
                return (Waiting(SPENT, ()),)
            return self._with_pause(Waiting("a quorum of its cell", self._context.names_down(self._context.members)))
        return self._with_pause(*self._merge.waiting()) if self._commit.begun.is_set() else ()

    def _with_pause(self, *waits: Waiting) -> tuple[Waiting, ...]:
        """A peer that looks down may only not be called."""
        context, awaited = self._context, {name for wait in waits for name in wait.sites}
        paused = context.names_down(filter(self._host.transport.is_paused, context.topology.neighbours(self.index)))
        names = tuple(name for name in paused if name in awaited)
        return (*waits, Waiting(REDIAL, names)) if names else waits
