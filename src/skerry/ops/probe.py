"""`doctor`'s checks that need the network: the site's own port, its peers, their versions and their clocks.

Before a run, a peer may be running a waiting node or a `doctor` of its own, so `doctor` answers as well as asks.
"""

import asyncio
import errno
import os
import random
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cache, partial
from importlib.metadata import version

import msgspec

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.daemon.calling import CALL_BACK, Caller, call_back, calling, known_addresses
from skerry.daemon.doctor_usage import DoctorUsage
from skerry.daemon.inspection import PULSE, RANGES, ParentStock, Pulse, noted_ranges, pulse, readable, torch_version
from skerry.daemon.parent import planned_spare_bytes, stock_of
from skerry.daemon.port import borrowed
from skerry.errors import RunFailed
from skerry.fleet.bundle import PARENT_FILE, Bundle
from skerry.fleet.cells import Topology
from skerry.fleet.roster import Address
from skerry.fleet.units import format_address, format_bytes, format_duration, format_time, list_names
from skerry.formats.plan import OBSERVER
from skerry.formats.task_version import TaskVersion
from skerry.net.transport import Parcel, Refusal, Unreachable
from skerry.ops.doctor_limit import DoctorLimit
from skerry.ops.finding import Finding
from skerry.ops.observer import observing
from skerry.ops.overview import WRONG_CLOCK_S, own_snapshot
from skerry.ops.range_check import check_ranges

PEER_BYTES = 16_000  # the allowance for each peer: a handshake each way, with room for retries
PARENT_SLACK = 1.25  # neighbours gossip while they send it
NOT_LISTENING = os.strerror(errno.ECONNREFUSED)
_NAT_REMEDY = "Forward or open that port, or add [overlay] to the fleet file"


@dataclass(frozen=True)
class _Reply:
    ahead_s: float  # our clock, of the peer's
    versions: dict[str, str]  # by program
    parent: ParentStock
    task: TaskVersion | None
    needs_ranges: bool


@asynccontextmanager
async def probing(bundle: Bundle, wait_s: float) -> AsyncIterator[list[Finding]]:
    """Tries peers for up to `wait_s`, and goes on answering them until the block ends."""
    probe = _Probe(bundle, wait_s)
    if bundle.index == OBSERVER:
        async with observing(bundle, only_looks=True) as observer:
            yield await probe.ask_all(observer, list(range(len(bundle.plan.sites))))
        return
    peers, usage = Topology(bundle.plan.cells).neighbours(bundle.index), DoctorUsage(bundle.path)
    allowed = DoctorLimit(bundle, usage)
    limit_bytes, why_not = allowed.for_this_run(PEER_BYTES * len(peers))
    if why_not:
        yield [Finding("peers", "not checked", why_not), _check_clock(bundle, [])]
        return
    async with AsyncExitStack() as stack:
        try:
            allowance = stack.enter_context(usage.running_up(limit_bytes))
        except OSError as error:
            yield [
                Finding("disk", "failed", f"cannot write to {bundle.path}: {error.strerror}"),
                Finding("peers", "not checked", "what asking them costs must first be written to the disk"),
                _check_clock(bundle, []),
            ]
        else:
            caller, port = await probe.open(stack, allowance)
            findings = await probe.ask_all(caller, peers)
            if port.verdict == "ok":
                findings += await probe.check_incoming(caller)
            allowed.note(probe.spent_bytes, allowance.sent_bytes)
            cost = f"asking sent {format_bytes(allowance.sent_bytes)}, which the site's budget will pay"
            yield [port, *findings, Finding("budget", "ok", cost)]


class _Probe:
    def __init__(self, bundle: Bundle, wait_s: float) -> None:
        self._bundle, self._addresses = bundle, known_addresses(bundle)
        is_site = bundle.index != OBSERVER
        self._parent = stock_of(bundle, planned_spare_bytes(bundle.plan, bundle.index)) if is_site else ParentStock()
        self._deadline = time.monotonic() + wait_s
        self._called: dict[int, asyncio.Event] = defaultdict(asyncio.Event)
        self._answered: list[int] = []
        self.spent_bytes: list[int] = []  # by this site, as the members of its cell have recorded it

    async def open(self, stack: AsyncExitStack, meter: Meter) -> tuple[Caller, Finding]:
        bundle = self._bundle
        address = format_address(bundle.addresses[bundle.index])
        if bundle.is_occupied:
            port = Finding("port", "ok", f"this site's node is running, on {address}")
        elif not stack.enter_context(borrowed(bundle.path)):
            port = Finding("port", "not checked", f"this site's node is starting, or another doctor has {address}")
        else:
            try:
                listening = calling(bundle, meter, partial(self._answer, meter), addresses=self._addresses)
                caller = await stack.enter_async_context(listening)
                return caller, Finding("port", "ok", f"can listen on {address}")
            except RunFailed as error:
                port = Finding("port", "failed", str(error))
        return await stack.enter_async_context(calling(bundle, meter)), port

    async def ask_all(self, caller: Caller, peers: list[int]) -> list[Finding]:
        answers = dict(zip(peers, await asyncio.gather(*(self._ask(caller, peer) for peer in peers)), strict=True))
        replies = {self._name(peer): answer for peer, answer in answers.items() if isinstance(answer, _Reply)}
        silent = {peer: answer for peer, answer in answers.items() if isinstance(answer, str)}
        clock = _check_clock(self._bundle, [reply.ahead_s for reply in replies.values()])
        stocks = {peer: answer.parent for peer, answer in answers.items() if isinstance(answer, _Reply)}
        parent = _check_parent(self._bundle, stocks | {self._bundle.index: self._parent})
        task = _check_task(self._bundle.settings.task_version, {name: each.task for name, each in replies.items()})
        refused = [peer for peer, answer in answers.items() if isinstance(answer, _Reply) and answer.needs_ranges]
        ranges = await check_ranges(caller, list(stocks), refused)
        return [*self._judge(silent, len(peers)), clock, *_check_versions(replies), *task, *parent, *ranges]

    async def check_incoming(self, caller: Caller) -> list[Finding]:
        """Has a peer dial this site, and a second one if that fails."""
        bundle, failures = self._bundle, []
        own = bundle.addresses[bundle.index]
        for peer in random.sample(self._answered, min(2, len(self._answered))):
            with suppress(Unreachable, OverBudget):
                if not (reason := await caller.ask(peer, CALL_BACK, bytes, hold_s=2 * bundle.plan.link.patience_s)):
                    return [Finding("incoming", "ok", f"{self._name(peer)} can dial this site")]
                failures.append(f"{self._name(peer)} ({reason.decode()})")
        if failures:
            detail = f"this site can only dial out: {list_names(failures)} could not call it at {format_address(own)}"
            return [Finding("incoming", "failed", f"{detail}. {_NAT_REMEDY}")]
        if not self._answered and await asyncio.to_thread(_is_behind_nat, own):
            detail = f"{own[0]} is not an address of this machine, so behind NAT it can probably only dial out"
            return [Finding("incoming", "not checked", f"{detail}. {_NAT_REMEDY}")]
        if bundle.settings.admission:
            return [Finding("incoming", "not checked", "the others learn this site's address when its node starts")]
        return []

    async def _answer(self, meter: Meter, peer: int, request: bytes) -> Parcel:
        if peer != OBSERVER and request == msgspec.msgpack.encode(CALL_BACK):
            why_not = await call_back(self._bundle, self._addresses, meter, peer)
            return Parcel(msgspec.msgpack.encode(why_not), Purpose.UPKEEP)
        ranges = noted_ranges(self._bundle) if peer == OBSERVER else None
        if peer == OBSERVER and request == msgspec.msgpack.encode(RANGES):
            return Parcel(msgspec.msgpack.encode(msgspec.json.encode(ranges)), Purpose.UPKEEP)
        if request != msgspec.msgpack.encode(PULSE):
            raise Refusal("it is running `skerry doctor`, not its node")
        self._called[peer].set()
        return Parcel(
            msgspec.msgpack.encode(pulse(None, self._parent, self._bundle.settings.task_version, ranges)),
            Purpose.UPKEEP,
        )

    async def _ask(self, caller: Caller, peer: int) -> _Reply | str:
        """A refused connection costs one packet, so only that is tried again."""
        pause_s = 1.0
        while True:
            self._called[peer].clear()
            try:
                with readable():
                    theirs = msgspec.msgpack.decode(await caller.ask_among_many(peer, PULSE), type=Pulse)
                self._answered.append(peer)
                self.spent_bytes += [] if theirs.asker_spent_bytes is None else [theirs.asker_spent_bytes]
                versions = {"skerry": theirs.version, "PyTorch": theirs.torch_version}
                return _Reply(
                    time.time() - theirs.unix_s,
                    versions,
                    theirs.parent or ParentStock(),
                    theirs.task,
                    theirs.needs_ranges,
                )
            except (Unreachable, OverBudget) as error:
                left_s = self._deadline - time.monotonic()
                if str(error) != NOT_LISTENING or left_s <= 0:
                    return str(error)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._called[peer].wait(), min(pause_s, left_s))
            pause_s *= 2

    def _judge(self, silent: dict[int, str], asked: int) -> list[Finding]:
        if not silent:
            return [Finding("peers", "ok", f"all {asked} answer, with the same model and plan")]
        bundle = self._bundle
        may_be_first = time.time() < bundle.plan.start_unix_s or not (bundle.index == OBSERVER or bundle.is_occupied)
        nobody_yet = list(silent.values()).count(NOT_LISTENING) == asked and may_be_first  # also after an upgrade
        groups: dict[str, list[str]] = defaultdict(list)
        for peer, reason in silent.items():
            reason = "nothing listens there; start `skerry node` or `doctor`" if reason == NOT_LISTENING else reason
            groups[reason].append(f"{self._name(peer)} ({format_address(self._bundle.addresses[peer])})")
        return [
            Finding("peers", "not checked" if nobody_yet else "failed", f"{list_names(names)} unreachable: {reason}")
            for reason, names in groups.items()
        ]

    def _name(self, peer: int) -> str:
        return self._bundle.plan.site(peer).name


def _check_parent(bundle: Bundle, stocks: dict[int, ParentStock]) -> list[Finding]:
    """A site checks for itself, and the observer for all. A silent neighbour may have the parent, and all its bytes."""
    plan, topology = bundle.plan, Topology(bundle.plan.cells)

    @cache
    def spare_bytes(peer: int) -> int:
        return stocks[peer].spare_bytes if peer in stocks else planned_spare_bytes(plan, peer)

    stranded = [
        site
        for site, stock in stocks.items()
        if bundle.index in (site, OBSERVER) and stock.lacking_bytes
        if sum(map(spare_bytes, topology.neighbours(site))) < PARENT_SLACK * stock.lacking_bytes
    ]
    if not (stranded and (parent := bundle.settings.parent)):
        return []
    what, neighbours = f"{parent.path}, which the run starts from", topology.neighbours(stranded[0])
    if bundle.index != OBSERVER and all(peer in stocks and not stocks[peer].has_copy for peer in neighbours):
        problem = f"neither this site nor any neighbour has {what}"
    else:
        names = list_names([plan.site(site).name for site in stranded])
        problem = f"{what}, is missing at {names}, and the neighbours lack the copies or the bytes to send it"
    return [Finding("model", "failed", f"{problem}. Copy it to {PARENT_FILE} in each such site's bundle")]


def _check_clock(bundle: Bundle, ahead_s: list[float]) -> Finding:
    """Without peers, all that is known is that the present comes after the provisioning."""
    now_s = time.time()
    if ahead_s:
        error_s = statistics.median(ahead_s)
        side = "ahead of" if error_s > 0 else "behind"
        detail = f"{format_duration(round(abs(error_s), 1))} {side} the median of its peers'"
        wrong = abs(error_s) > WRONG_CLOCK_S
        return Finding("clock", "failed", f"{detail}; set it") if wrong else Finding("clock", "ok", detail)
    if now_s < bundle.settings.written_unix_s - WRONG_CLOCK_S:
        written = format_time(bundle.settings.written_unix_s)
        return Finding(
            "clock", "failed", f"it says {format_time(now_s)}, but the bundle was written at {written}; set it"
        )
    if now_s > bundle.plan.start_unix_s + bundle.plan.duration_s:
        remedy = "set it if that is wrong. An overdue run goes on once its nodes are started"
        detail = f"it says {format_time(now_s)}, after the run's deadline; {remedy}"
        return Finding("clock", "not checked" if own_snapshot(bundle) else "failed", detail)
    return Finding("clock", "not checked", f"it says {format_time(now_s)}, and no peer answered to compare it with")


def _check_versions(replies: dict[str, _Reply]) -> list[Finding]:
    findings = []
    for program, ours in (("skerry", version("skerry")), ("PyTorch", torch_version())):
        theirs = {name: reply.versions[program] for name, reply in replies.items()}
        if others := list_names([f"{name} has {found}" for name, found in theirs.items() if found != ours]):
            findings.append(Finding("version", "failed", f"this site has {program} {ours}, but {others}; install one"))
    return findings


def _check_task(own: TaskVersion | None, theirs: dict[str, TaskVersion | None]) -> list[Finding]:
    if not (own and theirs):
        return []
    newest = max([own, *filter(None, theirs.values())])
    stale = [name for name, each in {"this machine": own, **theirs}.items() if not each or each.digest != newest.digest]
    if not stale:
        return [Finding("task", "ok", f"all that answer have version {own.digest}")]
    remedy = "Until a site has its newest bundle, it adds nothing to the model"
    return [
        Finding("task", "failed", f"the newest version is {newest.digest}, but not at {list_names(stale)}. {remedy}")
    ]


def _is_behind_nat(address: Address) -> bool:
    """Whether the address belongs to another machine, which may or may not forward the port."""
    try:
        family, kind, _, _, (host, *_) = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)[0]
        with socket.socket(family, kind) as unused:
            unused.bind((host, 0))
    except OSError as error:
        return error.errno == errno.EADDRNOTAVAIL
    return False
