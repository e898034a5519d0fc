"""A trainer that has reached the cutoff. Its arithmetic is real, and its time is that of the rows that it has taken."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import closing
from functools import partial
from queue import SimpleQueue
from typing import Any, cast

import msgspec
import torch

from skerry.daemon import trainer_messages as messages
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import TrainerServer
from skerry.data.batches import row_count
from skerry.data.nested import rows_in
from skerry.fleet.bundle import Bundle
from skerry.formats.events import Emit
from skerry.merge.align.dialogue import Offer, Order, Pass
from skerry.passes.source.task_gradients import TaskGradients
from skerry.trainer.aligning.follower import Follower
from skerry.trainer.initial import build_model, initial_weights, site_info, site_task
from skerry.trainer.scoring import withholding_of
from skerry.trainer.trainee import Trainee

FORWARD_SHARE = 1 / 3  # of the time of a row that gives a gradient
LEAST_BATCH_ROWS = 64  # as in `trainer.jobs.train`

_DECODER: msgspec.msgpack.Decoder[messages.FromDaemon] = msgspec.msgpack.Decoder(messages.FromDaemon)


class Worker(threading.Thread):
    """A `Follower` blocks until its next order, so it has a thread. That runs only while `obey` waits for it."""

    def __init__(self, bundle: Bundle, row_s: Callable[[], float]) -> None:
        super().__init__(daemon=True)
        self._bundle, self._row_s = bundle, row_s
        self._orders, self._offers = SimpleQueue[Order | None](), SimpleQueue[Offer | BaseException]()
        self.trainee: Trainee | None = None
        self.busy_s, self.trained_rows = 0.0, 0

    def obey(self, order: Order) -> Offer:
        if self.ident is None:
            self.start()
            self._next_offer()
        self._orders.put(order)
        return self._next_offer()

    def close(self) -> None:
        if self.ident is not None:
            self._orders.put(None)
            self.join()

    def run(self) -> None:
        try:
            self._follow()
        except BaseException as error:
            self._offers.put(error)

    def _follow(self) -> None:
        bundle, plan, site = self._bundle, self._bundle.plan, site_info(self._bundle)
        torch.set_flush_denormal(True)
        model = build_model(bundle, task := site_task(bundle)).train()
        data, batch_rows = task.site_data(site), max(plan.training.batch_size, LEAST_BATCH_ROWS)
        gradients = TaskGradients(task, model, data, site, batch_rows, withholding_of(bundle))
        idle, initial = torch.optim.SGD(model.parameters()), partial(initial_weights, bundle)
        self.trainee = Trainee(plan, model, idle, row_count(data), {}, initial, bundle.index)
        model.register_forward_pre_hook(lambda _, *inputs: self._spend(inputs), with_kwargs=True)
        Follower(bundle, self.trainee, self._exchange).follow(gradients)

    def _spend(self, inputs: Any) -> None:
        rows, is_trained = rows_in(inputs), torch.is_grad_enabled()
        self.busy_s += rows * self._row_s() * (1 if is_trained else FORWARD_SHARE)
        self.trained_rows += rows * is_trained

    def _exchange(self, offer: Offer) -> Order | None:
        self._offers.put(offer)
        return self._orders.get()

    def _next_offer(self) -> Offer:
        if isinstance(offer := self._offers.get(), BaseException):
            raise offer
        return offer


def busy_s() -> float:
    """In place of the clock by which a trainer limits its rows."""
    return cast(Worker, threading.current_thread()).busy_s


class _Socket:
    """The daemon's end writes to this, and reads from `reader`."""

    def __init__(self) -> None:
        self.reader, self.orders = asyncio.StreamReader(), asyncio.Queue[Order]()

    def send(self, message: messages.FromTrainer) -> None:
        self.reader.feed_data(messages.frame(message))

    def write(self, frame: bytes) -> None:
        if isinstance(message := _DECODER.decode(frame[messages.LENGTH.size :]), Order):
            self.orders.put_nowait(message)

    def is_closing(self) -> bool:
        return False

    def close(self) -> None:
        pass


async def attend(server: TrainerServer, bundle: Bundle, row_s: Callable[[], float], emit: Emit) -> None:
    """Runs until cancelled."""
    socket, status = _Socket(), TrainerStatus(state="aligning")

    async def work(worker: Worker) -> None:
        nonlocal status
        for message in messages.Attach(bundle.plan.digest), messages.Report(status), Offer():
            socket.send(message)
        while order := await socket.orders.get():
            began_s, rows = worker.busy_s, worker.trained_rows
            offer = worker.obey(order)
            await asyncio.sleep(worker.busy_s - began_s)
            if isinstance(order, Pass) and offer.addends:
                emit("gradient_taken", rows=worker.trained_rows - rows)
            if worker.trainee and worker.trainee.is_barred != status.is_barred:
                status = msgspec.structs.replace(status, is_barred=worker.trainee.is_barred)
                socket.send(messages.Report(status))
            socket.send(offer)

    with closing(Worker(bundle, row_s)) as worker:
        await asyncio.gather(server.serve(socket.reader, cast(asyncio.StreamWriter, socket)), work(worker))
