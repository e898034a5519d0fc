"""The daemon's end of the link to its trainer.

A trainer runs the user's code, so it may fail, hang or vanish at any moment. Every wait on it here has a bound, and the
server keeps the last that it heard, so that a site's status can say what happened.

Only a trainer that has loaded the run's version of the task is attached. All that a site computes from its rows comes
this way, so that one rule keeps a stale site out of gossip, the passes and the seal.
"""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from skerry.cell.run_task import RunTask
from skerry.daemon import trainer_messages as messages
from skerry.daemon.snapshot import TrainerState, TrainerStatus
from skerry.daemon.task_watch import TaskWatch
from skerry.errors import RunFailed
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.formats.task_version import task_problem
from skerry.formats.withheld import Withheld
from skerry.merge.align.dialogue import Errand, Offer
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.waiting import AwakeClock, Signal, change, until

ACTIVE: tuple[TrainerState, ...] = ("waiting", "fetching_model", "training", "aligning")
WRITING: tuple[TrainerState, ...] = ("stopping", "freezing")
AWAY: tuple[TrainerState, ...] = ("absent", "failed", "stopped")
UNSAVED: tuple[TrainerState, ...] = ("fetching_model", "training", *WRITING)
LEAST_PATIENCE_S = 10.0  # several times the gap between a trainer's reports
CLOCK_TOLERANCE_S = 0.05
TICK_S = 1.0
DISMISSAL_S = 100.0  # for ending a step and writing a checkpoint, within what the unit allows
COMEBACK_S = 180.0  # how long a trainer in trouble is expected back
HUNG_STEP_S = 60.0  # or one that is still in a step from before the cutoff

_decoder: msgspec.msgpack.Decoder[messages.FromTrainer] = msgspec.msgpack.Decoder(messages.FromTrainer)
# A trainer that starts after the cutoff has measured none of these, and its checkpoint does not hold them.
_OF_TRAINING = ("exchanges", "rollbacks", "loss", "drift", "accuracy", "score", "metric", "suspicion")


class TrainerServer:
    def __init__(
        self,
        plan: Plan,
        emit: Emit,
        last_status: TrainerStatus,
        on_report: Callable[[], None],
        watch: TaskWatch | None = None,
    ) -> None:
        self._watch, self._run_task = watch, watch.task if watch else RunTask()
        self.task = ""  # the digest of the version that the last trainer had loaded
        self.visits = 0  # how many trainers have attached
        self.dismissed = False
        self.awake_s = AwakeClock(TICK_S, lambda: time.monotonic())  # a trainer sleeps with its machine
        self.has_process = False  # the supervisor runs one, and watches it
        self.is_idle = False  # the trainer's process has lately used no processor time
        self.align_port: TrainerPort | None = None
        self._exchange: asyncio.Task[None] | None = None  # the trainer's open question to that port
        self._answered: asyncio.Future[Offer | None] | None = None  # by the trainer's next offer
        self._plan, self._emit, self._on_report = plan, emit, on_report
        self._clock = messages.Clock(math.inf, plan.cutoff_s)
        self._status = replace(last_status, state="absent") if last_status.state in ACTIVE + WRITING else last_status
        self._trainer: asyncio.StreamWriter | None = None
        self._heard_at_s = self.awake_s()
        self._first_failed_at_s = math.inf  # since the last step, gradient or score that a trainer gave
        self._standing: dict[type, messages.FromDaemon] = {}
        self._turns: dict[int, asyncio.Future[bytes | None]] = {}
        self._changed = Signal()

    @property
    def status(self) -> TrainerStatus:
        silent_s = self.awake_s() - self._heard_at_s
        if self._status.state in ACTIVE and silent_s > self.patience_s:
            return replace(self._status, state="stalled", problem=f"the trainer has been silent for {silent_s:.0f} s")
        if self._status.state in AWAY and self.is_idle:
            return replace(self._status, state="stalled", problem="the trainer hangs in opening the task or its data")
        return self._status

    @property
    def attached(self) -> bool:
        return self._trainer is not None

    @property
    def awaits_order(self) -> bool:
        return self._exchange is not None and not self._exchange.done()

    @property
    def is_lost(self) -> bool:
        """A trainer that is busy starting is not, however long it takes. Any other trouble must have lasted a while."""
        state, silent_s = self.status.state, self.awake_s() - self._heard_at_s
        if self._run_task.is_stale:
            return True
        if state in AWAY and self.has_process:
            return False
        if state == "stalled":
            return silent_s > self.patience_s + (HUNG_STEP_S if self._status.state == "training" else COMEBACK_S)
        if state == "failed":
            return self.awake_s() - self._first_failed_at_s > COMEBACK_S
        has_left = self.visits > 0 and not self.attached
        return has_left and (state == "done" or silent_s > COMEBACK_S)  # SIGTERM also comes before a restart

    @property
    def patience_s(self) -> float:
        """A trainer listens only between steps."""
        return max(LEAST_PATIENCE_S, self._plan.link.patience_s) + 3 * self._status.step_s

    @property
    def gossips(self) -> bool:
        return self.status.state in ("training", "fetching_model")

    @property
    def has_trained(self) -> bool:
        is_under_way = self._status.state in ("training", "freezing", "aligning", "done")
        return self._status.steps > 0 or (self._plan.training.is_skipped and is_under_way)

    @property
    def behind(self) -> bool:
        return self.status.state == "fetching_model"

    def announce(self, message: messages.Clock | messages.Stop | messages.Finished | messages.Failed) -> None:
        """Tell the trainer, and any that attaches later."""
        self._standing[type(message)] = message
        self._send(message)

    def set_clock(self, elapsed_s: float, cutoff_s: float, is_paused: bool = False) -> None:
        clock = messages.Clock(time.monotonic() - elapsed_s, cutoff_s, is_paused)
        moved_s = abs(clock.start_monotonic_s - self._clock.start_monotonic_s)
        if moved_s > CLOCK_TOLERANCE_S or (cutoff_s, is_paused) != (self._clock.cutoff_s, self._clock.is_paused):
            self._clock = clock
            self.announce(clock)

    async def dismiss(self) -> None:
        """Have the trainer checkpoint and leave, and wait for that. Raises `RunFailed` if its last steps are lost."""
        self.dismissed = True
        self.announce(messages.Stop())
        if self._status.state in UNSAVED:
            await self.wait_for(lambda: self._status.state not in UNSAVED, DISMISSAL_S)
            if self._status.state in (*UNSAVED, "failed"):
                cause = self.status.problem or f"the trainer took over {DISMISSAL_S:.0f} s"
                raise RunFailed(f"The site has stopped without a new checkpoint: {cause.rstrip('.')}.")
        await self.wait_for(lambda: not self.attached or self.status.state == "stalled", self.patience_s)

    def record_failure(self, problem: str) -> None:
        self._note_failure()
        if (self._status.state, self._status.problem) != ("failed", problem):
            self._update(replace(self._status, state="failed", problem=problem))

    async def wait_for(self, condition: Callable[[], bool], timeout_s: float | None) -> None:
        """Until the condition holds, which is tested whenever the trainer reports, attaches or leaves."""
        await until(condition, self._changed, timeout_s=timeout_s)

    async def say(self, exchange: int, round: int, heard: bytes | None, *, opening: bool) -> bytes | None:
        if not self.gossips or exchange in self._turns:
            return None
        self._turns[exchange] = asyncio.get_running_loop().create_future()
        self._send(messages.Turn(exchange, round, opening, heard))
        try:
            return await asyncio.wait_for(self._turns[exchange], self.patience_s)
        except TimeoutError:
            self._emit("slow_turn", round=round)
            return None
        finally:
            del self._turns[exchange]

    async def score(self, correction: list[bytes] | None, *, adjusts: bool) -> Withheld | None:
        return await self.align_port.score(correction, adjusts) if self.align_port else None

    async def ask(self, errand: Errand, number: int) -> Offer | None:
        """Of the trainer with this number among `visits`, once it is free. None if it leaves. It may take for ever."""

        def has_left() -> bool:
            return self.visits != number or not self.attached

        await self.wait_for(lambda: self.awaits_order or has_left(), None)
        if has_left():
            return None
        self._end_exchange()
        self._answered = asyncio.get_running_loop().create_future()
        self._send(errand)
        return await self._answered

    def drop(self, exchange: int) -> None:
        if self.gossips:
            self._send(messages.Drop(exchange))

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """One connection. The newest trainer wins: it holds the folder's lock, so any older one is dead."""
        try:
            hello = await _receive(reader)
            if not isinstance(hello, messages.Attach) or (hello.plan, hello.version) != (
                self._plan.digest,
                messages.LINK_VERSION,
            ):
                writer.write(messages.frame(messages.Failed("it belongs to another run or version. Stop it first")))
                return
            if self._watch:
                await self._watch.look()
            if refusal := self._refusal(hello.task):
                writer.write(messages.frame(refusal))
                return
            self.task, self._status = hello.task, replace(self._status, program=hello.program)
            self._attach(writer)
            while True:  # one that was sent away still logs its last checkpoint
                message = await _receive(reader)
                if self._trainer is writer or isinstance(message, messages.Event):
                    self._handle(message)
        except (asyncio.IncompleteReadError, ConnectionError):
            if self._trainer is writer:
                self._detach()
        except asyncio.CancelledError:
            pass  # the daemon is ending, and Python 3.11 prints a traceback for a handler that ends cancelled
        finally:
            writer.close()

    async def keep_to_task(self) -> None:
        """Sends a trainer away as soon as its version is no longer the run's."""
        while True:
            await change(self._run_task.changed)
            if self.attached and (refusal := self._refusal(self.task)):
                self._send(refusal)
                if self._status.state != "done":
                    self._update(replace(self._status, state="stopped"))
                self._detach()

    def _refusal(self, loaded: str) -> messages.Outdated | None:
        if problem := task_problem(self._run_task.own_digest, self._run_task.digest):
            return messages.Outdated(problem)
        if loaded != self._run_task.digest and self._watch:
            return messages.Outdated("its task was mended after this program had loaded it. Start the program again")
        return None

    def hang_up(self) -> None:
        if (trainer := self._trainer) is not None:
            self._trainer = None
            trainer.close()

    def _attach(self, writer: asyncio.StreamWriter) -> None:
        self.hang_up()
        self._end_exchange()
        self._trainer, self._heard_at_s = writer, self.awake_s()
        self.visits += 1
        self._changed.fire()
        for message in (messages.Welcome(), *self._standing.values()):
            self._send(message)

    def _detach(self) -> None:
        self._trainer = None
        self._end_exchange()
        for exchange in self._turns:
            self._answer(exchange, None)
        if self._status.state in ACTIVE + WRITING:
            if messages.Finished in self._standing:  # nothing waits for it now, and the supervisor ends it
                self._update(replace(self._status, state="done"))
            else:
                self.record_failure("the trainer was killed")
        self._changed.fire()

    def _handle(self, message: messages.FromTrainer) -> None:
        self._heard_at_s = self.awake_s()
        match message:
            case messages.Report(status):
                self.is_idle = False
                before = self._status  # which may be that of an earlier trainer
                if status.state == "training" and status.steps > before.steps:
                    self._first_failed_at_s = math.inf
                elif status.state == "failed":  # no supervisor records this for a program with its own loop
                    self._note_failure()
                names = ("problem", "skip_cause", "program", *(() if status.state == "training" else _OF_TRAINING))
                kept = {name: getattr(status, name) or getattr(before, name) for name in names}
                self._update(replace(status, skipped_rows=max(status.skipped_rows, before.skipped_rows), **kept))
                self._on_report()
            case messages.Event(name, fields):
                self._emit(name, **fields)
            case messages.Said(exchange, payload):
                self._answer(exchange, payload)
            case Offer() if self.align_port:
                if message.addends or message.scores:
                    self._first_failed_at_s = math.inf
                offer = Offer() if self._answered else message
                self._end_exchange(message)
                self._exchange = asyncio.create_task(self._answer_offer(self.align_port, offer))
                self._changed.fire()

    def _note_failure(self) -> None:
        self._first_failed_at_s = min(self._first_failed_at_s, self.awake_s())

    async def _answer_offer(self, port: TrainerPort, offer: Offer) -> None:
        self._send(await port.exchange(offer))

    def _end_exchange(self, answer: Offer | None = None) -> None:
        if self._exchange:
            self._exchange.cancel()
        if self._answered and not self._answered.done():
            self._answered.set_result(answer)
        self._exchange = self._answered = None

    def _update(self, status: TrainerStatus) -> None:
        before, self._status = self._status, status
        if status.state == "failed":
            self._emit("trainer_failed", problem=status.problem, steps=status.steps)
        elif status.state != before.state:
            self._emit("trainer", state=status.state, steps=status.steps)
        self._changed.fire()

    def _answer(self, exchange: int, payload: bytes | None) -> None:
        if (said := self._turns.get(exchange)) is not None and not said.done():
            said.set_result(payload)

    def _send(self, message: messages.FromDaemon) -> None:
        if self._trainer is not None and not self._trainer.is_closing():
            self._trainer.write(messages.frame(message))


async def _receive(reader: asyncio.StreamReader) -> messages.FromTrainer:
    (length,) = messages.LENGTH.unpack(await reader.readexactly(messages.LENGTH.size))
    return _decoder.decode(await reader.readexactly(length))
