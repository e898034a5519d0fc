"""One site's part in a run, as a training loop sees it.

Everything here happens on the user's thread, between two of its steps, so nothing races with a step and a checkpoint is
always consistent. While it waits for a step to fall due, the run takes gossip turns and reports to the daemon.
"""

import math
import time
from collections import deque
from collections.abc import Iterator
from functools import partial

from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest
from skerry.node import trainer_messages as messages
from skerry.node.checkpoints import Checkpoints
from skerry.node.folder import StateFolder
from skerry.node.snapshot import TrainerState, TrainerStatus
from skerry.tasks.model import load_state
from skerry.tensors.files import read_manifest, read_state
from skerry.training.checkpointer import Checkpointer
from skerry.training.exchanges import Exchanges
from skerry.training.feed import Batch, Loader
from skerry.training.link import Link
from skerry.training.pace import Pace
from skerry.training.scoring import score_final_model
from skerry.training.trainee import Trainee

REPORT_EVERY_S = 1.0
CHECK_SHARE = 0.005  # the most of the training time that routine checks of the weights may take
LOSSES_AVERAGED = 32


class Run:
    """Made by `skerry.join`. `manifest` is set by `final_model`."""

    def __init__(self, bundle: Bundle, trainee: Trainee, link: Link) -> None:
        self.manifest: Manifest | None = None
        self._bundle, self._plan, self._trainee, self._link = bundle, bundle.plan, trainee, link
        checkpoints = Checkpoints(StateFolder(bundle.state_dir).checkpoints, link.emit)
        self._checkpointer = Checkpointer(checkpoints, bundle.plan, bundle.index, link.emit)
        self._pace, self._exchanges = Pace(bundle.plan), Exchanges(link.emit)
        self._state: TrainerState = "waiting"
        self._problem: str | None = None
        self._warning: str | None = None
        self._start_monotonic_s = math.inf
        self._report_at_s = self._check_at_s = self._step_s = 0.0
        self._step_began_s: float | None = None
        self._losses: deque[Tensor | float] = deque(maxlen=LOSSES_AVERAGED)
        self._accuracy: float | None = None
        self._rollbacks = 0
        self._stepped = self._checked = self._finished = False
        self._frozen = bundle.salvaged_state_dir is not None
        if (checkpoint := self._checkpointer.last()) is not None:
            trainee.resume(checkpoint)
            link.emit("resumed", steps=trainee.steps)
            self._frozen |= not checkpoint.rest
        self._enter("done" if self._frozen else "waiting")

    @property
    def steps(self) -> int:
        """How many steps are in the model, over all of the site's lives. One batch is one step."""
        return self._trainee.steps

    @property
    def progress(self) -> float:
        """From 0 at the start to 1 at the cutoff."""
        drawn = self._trainee.feed.drawn - (self._step_began_s is not None)
        return 1.0 if self._frozen else self._pace.progress(drawn, self._elapsed_s())

    def record_loss(self, loss: Tensor | float) -> None:
        """Show this step's loss in the site's status and history. Does not wait for the GPU."""
        self._losses.append(loss.detach() if isinstance(loss, Tensor) else loss)

    def record_accuracy(self, percent: float | None) -> None:
        """Show how the site's own model does on held-out rows."""
        self._accuracy = percent

    def batches(self, loader: Loader[Batch]) -> Iterator[Batch]:
        """Batches from pass after pass over the loader, each when its step is due, until the cutoff.

        In place of a loader, a function may take the number of batches used so far and return all that follow.
        That resumes at once, where a loader has to read its way back to the middle of a pass.
        """
        self._begin()
        batches = self._trainee.feed.batches(loader)
        while self._await_step():
            began_s = time.monotonic()
            try:
                batch = next(batches)
            except StopIteration:
                break
            self._step_began_s = began_s
            yield batch
            self._end_step()
        self._freeze()

    def final_model(self) -> nn.Module:
        """Wait for the merge, load its result into the model that was given to `join`, and return that model."""
        self._begin()
        self._freeze()
        while not self._finished:
            self._listen(REPORT_EVERY_S)
        load_state(self._trainee.model, read_state(self._bundle.final_path))
        self.manifest = read_manifest(self._bundle.final_path)
        try:
            score_final_model(self._bundle)
        except (BadInput, OSError) as error:
            self._link.emit("score_failed", problem=str(error))
        return self._trainee.model

    def leave(self, problem: str | None) -> None:
        """Called by `join`. A step that failed halfway is no state to resume from, so that makes no checkpoint."""
        if not self._frozen and problem is None:
            self._enter("stopping")
            self._end_step()
            if self._stepped:
                self._checkpoint()
        self._checkpointer.wait()
        if not self._frozen:
            self._problem = problem or self._problem
            self._enter("stopped" if problem is None else "failed")

    def _begin(self) -> None:
        self._end_step()  # of a loop that was left with `break`
        if self._state == "waiting":
            self._trainee.enter_loop()
            while self._elapsed_s() < 0:
                self._listen(-self._elapsed_s())
            self._trainee.mixer.resume(self._clock_progress())
            self._follow_mixer()

    def _await_step(self) -> bool:
        """False once there are no more steps to take."""
        feed = self._trainee.feed
        if not self._frozen:
            self._listen(0)
        while not (self._frozen or self._pace.is_over(feed.drawn, self._elapsed_s())):
            if self._stepped and self._checkpointer.is_due():
                self._checkpoint()
            behind = self._trainee.mixer.behind
            wait_s = (self._plan.cutoff_s if behind else self._pace.due_s(feed.drawn)) - self._elapsed_s()
            if wait_s <= 0:
                return not behind
            self._listen(wait_s)
        return False

    def _end_step(self) -> None:
        if self._step_began_s is None:
            return
        self._step_s, self._step_began_s = time.monotonic() - self._step_began_s, None
        self._stepped, self._checked = True, False
        self._trainee.steps += 1
        self._trainee.mixer.after_step(self.progress)
        self._pace.note_step(self._elapsed_s())
        if time.monotonic() >= self._check_at_s:
            self._ensure_sound()

    def _freeze(self) -> None:
        """Gossip until the cutoff, then write the checkpoint that the daemon will contribute."""
        if self._frozen:
            return
        if self._stepped:
            self._link.emit("trained", steps=self.steps)
        if self._stepped and self._plan.cutoff_s - self._elapsed_s() > self._plan.training.checkpoint_every_s:
            self._checkpoint()
        changed = self._stepped or self._elapsed_s() < self._plan.cutoff_s
        while (wait_s := self._plan.cutoff_s - self._elapsed_s()) > 0:
            self._listen(wait_s)
        self._enter("freezing")
        self._exchanges.drop_all()
        if changed:
            self._checkpoint(weights_only=True)
        self._checkpointer.wait()
        self._frozen = True
        self._enter("done")

    def _checkpoint(self, *, weights_only: bool = False) -> None:
        if self._ensure_sound():
            self._checkpointer.start(partial(self._trainee.capture, weights_only=weights_only))

    def _ensure_sound(self) -> bool:
        """Roll back unless the weights are sound. Returns whether they were."""
        began_cpu_s = time.thread_time()
        sound = self._checked = self._trainee.soundness.holds(self.steps)
        self._check_at_s = time.monotonic() + (time.thread_time() - began_cpu_s) / CHECK_SHARE
        if not sound:
            bad_steps = self.steps
            self._exchanges.drop_all()
            self._trainee.roll_back(self._checkpointer.last())
            self._trainee.mixer.resume(self._clock_progress())
            self._losses.clear()
            self._rollbacks += 1
            self._problem = f"its weights were non-finite or exploding at step {bad_steps}, and were rolled back"
            self._link.emit("rolled_back", from_steps=bad_steps, steps=self.steps)
            self._pace.note_rollback(self._trainee.feed.drawn, self._elapsed_s())
            self._follow_mixer()
        return sound

    def _listen(self, timeout_s: float) -> None:
        """Wait that long at most for the daemon to say something, and deal with all that it has said."""
        if time.monotonic() >= self._report_at_s:
            self._report()
        message = self._link.receive(min(timeout_s, REPORT_EVERY_S))
        while message is not None:
            match message:
                case messages.Clock(start_monotonic_s):
                    self._start_monotonic_s = start_monotonic_s
                case messages.Turn():
                    self._link.send(messages.Said(message.exchange, self._take_turn(message)))
                case messages.Drop(exchange):
                    self._exchanges.drop(exchange)
                case messages.Finished():
                    self._finished = True
                    return
            message = self._link.receive(0)

    def _take_turn(self, turn: messages.Turn) -> bytes | None:
        if self._state not in ("training", "catching_up"):
            return None
        if not (self._checked or self._ensure_sound()):
            return None
        with self._trainee.soundness.gossiping():
            said = self._exchanges.take_turn(self._trainee.mixer, turn)
        if self._state == "catching_up" and not self._trainee.mixer.behind:
            self._checkpoint()  # or a crash or a rollback would make peers pay for it again
        self._follow_mixer()
        return said

    def _follow_mixer(self) -> None:
        state: TrainerState = "catching_up" if self._trainee.mixer.behind else "training"
        if self._state not in (state, "freezing", "stopping"):
            self._enter(state)

    def _enter(self, state: TrainerState) -> None:
        self._state = state
        self._report()

    def _report(self) -> None:
        self._report_at_s = time.monotonic() + min(REPORT_EVERY_S, self._plan.cutoff_s / 100)
        gossip = self._trainee.mixer.report()
        if gossip.warning and not self._warning:
            self._link.emit("drift_warning", drift=gossip.drift, warning=gossip.warning)
        self._warning = gossip.warning
        losses = [loss for loss in map(float, self._losses) if math.isfinite(loss)]
        status = TrainerStatus(
            state=self._state,
            problem=self._problem or self._checkpointer.problem,
            warning=gossip.warning,
            steps=self.steps,
            checkpoint_steps=self._checkpointer.durable_steps,
            step_s=self._step_s,
            loss=sum(losses) / len(losses) if losses else None,
            accuracy=self._accuracy,
            drift=gossip.drift if gossip.exchanges else None,
            exchanges=gossip.exchanges,
            rollbacks=self._rollbacks,
        )
        self._link.send(messages.Report(status))

    def _elapsed_s(self) -> float:
        """Minus infinity until the daemon has the run's clock from its cell, and infinity once it has the result."""
        return math.inf if self._finished else time.monotonic() - self._start_monotonic_s

    def _clock_progress(self) -> float:
        return min(1.0, self._elapsed_s() / self._plan.cutoff_s)
