"""When to checkpoint. Training pauses only to copy its state; another thread hashes, writes and syncs the copy."""

import threading
import time
from collections.abc import Callable
from dataclasses import replace

import msgspec

from skerry.daemon.checkpoints import WRITE_FAILED, Checkpoint, Checkpoints
from skerry.formats.events import Emit
from skerry.formats.plan import Plan

COPY_SHARE = 0.01  # the most of the training time that copying may take, however often the plan asks for it


class Checkpointer:
    def __init__(self, checkpoints: Checkpoints, plan: Plan, index: int, emit: Emit) -> None:
        self.durable_steps = 0
        self.problem: str | None = None
        self.has_failed = False  # the last one
        self._checkpoints, self._emit = checkpoints, emit
        self._every_s = plan.training.checkpoint_every_s
        self._first_s = self._every_s * (index + 1) / len(plan.sites)  # sites that share a disk take turns
        self._due_at_s: float | None = None
        self._writer: threading.Thread | None = None
        self._earlier_steps = 0  # those in the weights that were on another version of the task

    def is_due(self) -> bool:
        """The first call starts the timer."""
        if self._due_at_s is None:
            self._due_at_s = time.monotonic() + self._first_s
        return time.monotonic() >= self._due_at_s and not (self._writer and self._writer.is_alive())

    def start(self, capture: Callable[[], Checkpoint]) -> None:
        self.wait()
        began_s, began_cpu_s = time.monotonic(), time.thread_time()
        self._writer = threading.Thread(
            target=self._write, args=(self._with_task(capture()),), name="skerry-checkpoint"
        )
        self._due_at_s = began_s + max(self._every_s, (time.thread_time() - began_cpu_s) / COPY_SHARE)
        self._writer.start()

    def wait(self) -> None:
        if self._writer is not None:
            self._writer.join()

    def last(self) -> Checkpoint | None:
        self.wait()
        checkpoint = self._checkpoints.last_patiently()
        self.durable_steps = checkpoint.label.steps if checkpoint else 0
        if label := checkpoint and checkpoint.label:
            self._earlier_steps = label.earlier_steps if label.task in ("", self._checkpoints.task) else label.steps
        return checkpoint

    def _with_task(self, checkpoint: Checkpoint) -> Checkpoint:
        self._earlier_steps = earlier = min(self._earlier_steps, checkpoint.label.steps)  # it may have started over
        label = msgspec.structs.replace(checkpoint.label, task=self._checkpoints.task, earlier_steps=earlier)
        return replace(checkpoint, label=label)

    def _write(self, checkpoint: Checkpoint) -> None:
        try:
            self._checkpoints.write(checkpoint)
        except OSError as error:
            self.problem, self.has_failed = f"{WRITE_FAILED}: {error}", True
            self._emit("checkpoint_failed", problem=str(error))
        else:
            self.durable_steps, self.has_failed = checkpoint.label.steps, False
            self._emit("checkpoint", steps=checkpoint.label.steps)
