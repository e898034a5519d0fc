"""One site's part in a run, as a training loop sees it.

Everything here happens on the user's thread, between two of its steps, so nothing races with a step and a checkpoint is
always consistent. While it waits for a step to fall due, the run takes gossip turns and reports to the daemon.

A loop that adds up several batches gets them without a wait, so that the weights stay as they are until it steps. One
that always has a forward pass open is not waited for: weights are written through `.data`, so its backward pass works.
"""

import math
import os
import time
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import islice
from typing import Any

from torch import Tensor, nn
from torch.optim.lr_scheduler import LRScheduler

from skerry.daemon import trainer_messages as messages
from skerry.daemon.checkpoints import Checkpoint, Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.daemon.snapshot import TrainerState
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest
from skerry.passes.source.task_gradients import TaskGradients
from skerry.planning.compute import site_updates
from skerry.tasks.conversion import release
from skerry.tasks.failures import describe_error
from skerry.tasks.model import load_state
from skerry.tasks.projection import breach, constrain
from skerry.tasks.undo import modes_kept
from skerry.tensors.files import read_manifest, read_state
from skerry.trainer.aligning.follower import Follower
from skerry.trainer.aligning.source import GradientSource
from skerry.trainer.buffer_undo import BufferUndo
from skerry.trainer.checkpointer import Checkpointer
from skerry.trainer.daemon_link import DaemonLink, Stopped
from skerry.trainer.effort import Effort
from skerry.trainer.exchanges import Exchanges
from skerry.trainer.feed import Batch, Loader
from skerry.trainer.inbox import Inbox
from skerry.trainer.initial import initial_weights
from skerry.trainer.intake import Intake
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.own_loop import OwnLoop
from skerry.trainer.pace import Pace
from skerry.trainer.recording import Recording
from skerry.trainer.refreshing import check_refresh
from skerry.trainer.reporter import Reporter
from skerry.trainer.schedules import Schedules, all_lengths, latecomers_named
from skerry.trainer.scoring import score_final_model
from skerry.trainer.signals import keep_sigterm
from skerry.trainer.trainee import Trainee
from skerry.trainer.unplanned import thawed

_END = object()
LONG_UPDATE, COUNTED_BATCHES = 1024, 2048  # batches
FIRST_RECOUNT_S, LONGEST_RECOUNT_SHARE = 1.0, 1 / 32  # of the training time
CHECK_SHARE = 0.005  # the most of the training time that routine checks of the weights may take


class Run(Recording):
    """Made by `skerry.join`. `manifest` is set by `final_model`."""

    def __init__(
        self, bundle: Bundle, trainee: Trainee, link: DaemonLink, loop: OwnLoop, lengths: Mapping[LRScheduler, int]
    ) -> None:
        self.manifest: Manifest | None = None
        self.ends_update = True  # whether the optimizer moves the weights with this batch, or only adds its gradient
        self._stated_lengths, self._schedules, self._holding = lengths, Schedules({}), ExitStack()
        self._optimizers = OptimizerWatch(trainee.model, trainee.optimizers)
        self._optimizers.before_step = trainee.shocks.before_step
        self._optimizers.before_update = lambda optimizer: trainee.unmoved.before_step(optimizer)
        self._bundle, self._link = bundle, link
        self.intake = Intake(bundle, trainee, loop)
        checkpoints = Checkpoints.of(bundle, link.emit)
        self._checkpointer = Checkpointer(checkpoints, bundle.plan, bundle.index, link.emit)
        self._pace, self._exchanges = Pace(bundle.plan, bundle.index, trainee.rows), Exchanges(link.emit)
        self._effort = Effort(bundle.plan, trainee.rows)
        super().__init__(bundle.plan, trainee, Reporter(bundle.plan, trainee, self._checkpointer, link))
        self._source = GradientSource(bundle, trainee, self.intake, self._reporter, self._optimizers, loop)
        self._pid = os.getpid()
        self._buffers = BufferUndo(trainee.model, [each.name for each in bundle.plan.layout.tensors if each.changes])
        self._inbox = Inbox(link, self._reporter, self._pace, self._exchanges, self._take_turn)
        self._elapsed_s, self._inbox.on_pause = self._inbox.elapsed_s, self._save_for_a_pause
        self.show_life = trainee.feed.on_replay = self._reporter.report_if_due
        self._owes_mixer = self._has_begun = self._has_updated = False
        self._step_began_s: float | None = None  # set while the user's loop holds a batch
        self._check_at_s = 0.0
        self._stepped = False  # since this program started
        self._checked = False  # the weights are sound, and no step has followed
        self._frozen = bundle.salvaged_state_dir is not None
        if (checkpoint := self._checkpointer.last()) is not None:
            if loop.stated_rows is None:
                self._weigh(max(trainee.rows, checkpoint.label.weight))
            trainee.resume(checkpoint)
            link.emit("resumed", steps=trainee.steps)
            self._frozen |= trainee.has_frozen or bool(trainee.earlier_refusal)
        self._lacks_rows = False
        self._check_rows()
        self._follower = Follower(bundle, trainee, self._inbox.offer, self._reporter.report_if_due)
        self._reporter.enter(self._frozen_state() if self._frozen and not self._lacks_rows else "waiting")

    @property
    def steps(self) -> int:
        """How many steps are in the model, over all restarts. One batch is one step."""
        return self._trainee.steps

    @property
    def least_steps(self) -> int:
        """How many it will take if the site is up throughout."""
        return site_updates(self._plan, self._trainee.rows) or 0

    @property
    def progress(self) -> float:
        """From 0 at the start to 1 at the cutoff."""
        return 1.0 if self._frozen else self._pace.progress(self._trainee.feed.updates, self._elapsed_s())

    def batches(self, loader: Loader[Batch]) -> Iterator[Batch]:
        """Batches of the `DataLoader`'s dataset in a random order, each when its step is due, until the cutoff.

        They have its batch size and its `collate_fn`. The site then takes its part in aligning, before this ends.
        """
        self._end_step()  # of a loop that was left with `break`
        if loop := self._source.loop:
            loader = loop.take(loader, is_exact=self._trainee.feed.exact)
            self._take_loop(loop)
        self._begin()
        batches = self._source.batches(loader)
        if self._plan.training.is_skipped and not self._frozen:
            check_refresh(
                self._trainee.model, self._trainee.optimizers, has_stated_loss=not loop or loop.states_its_loss
            )
            self._count_classes(batches, self._pace.end_s + self._plan.merge.grace_s / 4)
            self._checkpoint()
        while self._await_batch():
            began_s = time.monotonic()
            self._trainee.begin_batch()
            if (batch := self._next(batches)) is _END:
                break
            if not self._is_mid_step:
                constrain(self._trainee.model)
            self._step_began_s = began_s
            updates, last_s = self._trainee.feed.updates, self._reporter.step_s
            self.ends_update = self._effort.ends_update(batch, updates, self._elapsed_s(), last_s)
            self._optimizers.begin_batch(updates, self.ends_update)
            self._schedules.follow(self.progress)
            if self._source.loop:  # a task's stepper does this itself
                self._buffers.remember()
            if isinstance(batch, Exception):
                self.skip(batch)
            else:
                with self._source.watching(batch), self.intake.watching(batch):
                    yield batch
            self._end_step()
        self._freeze()
        self._align()

    def loss(self, batch: Any) -> Tensor:
        """The loss that the passes use: the task's, or the one that `join` was given. It also shows in the status."""
        assert self._source.loop
        self.record_loss(loss := self._source.loop.loss(self._trainee.model, batch))
        return loss

    def take_task(self, gradients: TaskGradients | None) -> None:
        """For `skerry node`, whose batches come from a function of their number."""
        self._source.loop = None
        self._source.take_gradients(gradients)
        self.record_problem(gradients.problem if gradients else None)
        self._optimizers.constraints.weights = []

    def await_rows(self, count: Callable[[], int]) -> bool:
        """For `skerry node`. Whether a site that had too few rows has found enough by the cutoff."""
        pause_s = FIRST_RECOUNT_S
        while self._lacks_rows and self._elapsed_s() < self._pace.end_s:
            due_s, pause_s = time.monotonic() + pause_s, min(2 * pause_s, LONGEST_RECOUNT_SHARE * self._plan.cutoff_s)
            while (wait_s := min(due_s - time.monotonic(), self._pace.end_s - self._elapsed_s())) > 0:
                self._inbox.listen(wait_s)
            if self._plan.training.hides(count()):
                return True
        return False

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Entered by `join`."""
        with self._optimizers.watching(), self._holding:
            yield

    def final_model(self) -> nn.Module:
        """Wait for the merge, load its result into the model that was given to `join`, and return that model."""
        self._begin()
        self._freeze()
        self._align()  # a loop that was left early still gets the correction
        while not self._inbox.finished:
            self._inbox.listen(math.inf)
        self._holding.close()
        release(self._trainee.model)
        load_state(self._trainee.model, read_state(self._bundle.final_path))
        self.manifest = read_manifest(self._bundle.final_path)
        if share := breach(self._trainee.model):
            warnings.warn(f"`project` would move a tensor of the final model by {share:.1%} of its norm.", stacklevel=2)
        try:
            score_final_model(self._bundle, breach=share)
        except (BadInput, OSError) as error:
            self._link.emit("score_failed", problem=describe_error(error))
        return self._trainee.model

    def leave(self, problem: str | None) -> None:
        """Called by `join`. A step that failed halfway is no state to resume from, so that makes no checkpoint.

        Raises `RunFailed` if the checkpoint could not be written.
        """
        if os.getpid() != self._pid:  # a fork that is ending
            return
        if not self._frozen and problem is None:
            self._reporter.enter("stopping")
            self._end_step()
            self._trainee.drop_open_update()
            if self._stepped:
                self._checkpoint()
        self._checkpointer.wait()
        is_unsaved = problem is None and self._stepped and self._checkpointer.durable_steps < self._trainee.steps
        problem = problem or (self._checkpointer.problem if is_unsaved and not self._frozen else None)
        if not self._frozen or self._lacks_rows or self._follower.is_due:
            self._reporter.problem = problem or self._reporter.problem
            self._reporter.enter("stopped" if problem is None else "failed")
        if is_unsaved and problem:
            raise RunFailed(f"The steps after step {self._checkpointer.durable_steps:,} are lost, because {problem}.")

    def _count_classes(self, batches: Iterator[Any], until_s: float) -> None:
        """Training would count them as it goes. The passes and the seal need to know which site has which."""
        for _ in islice(batches, min(COUNTED_BATCHES, self._trainee.rows // 4)):
            self._inbox.listen(0)
            if self._elapsed_s() > until_s:
                break

    def _take_loop(self, loop: OwnLoop) -> None:
        self._trainee.batch_rows = loop.batch_rows
        if loop.gradients and not self._has_begun:
            self.intake.take_loop(loop.gradients.training_rows)
        self._source.take_gradients(loop.gradients)
        self.record_problem(loop.warning or (loop.gradients.problem if loop.gradients else None))
        self.record_problem(self.intake.keep_rows(loop.gradients) if loop.gradients else None)
        self._source.check_loss(self.record_problem)
        if not self._has_begun:
            self._weigh(loop.rows)
            self._check_rows()

    def _weigh(self, rows: int) -> None:
        self._trainee.weigh(rows)
        self._pace.plan_for(rows)
        self._effort = Effort(self._plan, rows)

    def _check_rows(self) -> None:
        """A site with too few takes no step, no turn and no pass."""
        if not (self._plan.training.hides(self._trainee.rows) or self._lacks_rows):
            self._lacks_rows = not self._frozen
            self._frozen, self._reporter.problem = True, self._plan.training.too_few_rows
            self._link.emit("too_few_rows", problem=self._reporter.problem)

    def _begin(self) -> None:
        keep_sigterm()
        self._end_step()  # of a loop that was left with `break`
        if self._has_begun:
            return
        self._has_begun = True
        self._enter_loop()
        if self._lacks_rows:
            self._give_up_on_rows()
        elif not self._frozen:
            while self._elapsed_s() < 0:
                self._inbox.listen(-self._elapsed_s())
            self._trainee.mixer.resume(self.progress, self._clock_progress())
            self._follow_mixer()

    def _enter_loop(self) -> None:
        """With `steps`, each batch is an update, so a scheduler without a stated length keeps the loop's pace."""
        found = self._trainee.schedulers() if self._plan.training.updates and not self._frozen else []
        schedules = Schedules(all_lengths(found, self._stated_lengths, self.least_steps), self.record_problem)
        self._trainee.enter_loop(lambda scheduler: schedules.step_at(scheduler, self.progress), schedules.replayed)
        self._schedules = schedules
        self._holding.enter_context(schedules.held())
        if self._plan.training.updates or schedules.lengths:
            self._holding.enter_context(latecomers_named(self._trainee.optimizers, self.record_problem))
        schedules.begin()

    def _check_constraints(self) -> None:
        constraints = self._optimizers.constraints
        constraints.bounds.check()
        if name := constraints.bounds.found or constraints.habit:
            self.record_problem(f"training writes to {name} by hand. If that is a constraint, it needs a `project`")

    def _give_up_on_rows(self) -> None:
        """A loop that has trained here must be run again once its rows are back."""
        while self.steps and self._elapsed_s() == -math.inf:
            self._inbox.listen(math.inf)
        if self.steps and self._elapsed_s() < self._pace.end_s:
            raise RunFailed(
                f"This site has trained, but now {self._reporter.problem}. Run this again once they are back."
            )
        self._lacks_rows = False
        self._reporter.enter(self._frozen_state())

    def _next(self, batches: Iterator[Any]) -> Any:
        """The signal that stops this program may have killed its loader's workers too."""
        try:
            batch = next(batches, _END)
        except Exception:
            if not self._link.is_stopping:
                raise
            raise Stopped from None
        if isinstance(batch, Exception) and self._link.is_stopping:
            raise Stopped
        return batch

    def _await_batch(self) -> bool:
        """False once there are no more steps to take."""
        keep_sigterm()
        if self._frozen or not self._is_mid_step:
            return self._await_step()
        self._inbox.listen(0, hold_turns=True)
        return not self._pace.is_over(self._trainee.feed.updates, self._elapsed_s())

    @property
    def _is_mid_step(self) -> bool:
        return bool(self._source.loop) and self._optimizers.is_accumulating and not self._trainee.mixer.lacks_model

    @property
    def _relapses(self) -> bool:
        """The next rollback would return to a checkpoint of this swelling, and peers would take that for no stride."""
        return self._pace.is_recovering(self._trainee.feed.updates) and self._trainee.soundness.swells()

    def _await_step(self) -> bool:
        feed = self._trainee.feed
        if not self._frozen:
            self._inbox.listen(0)
        while not (self._frozen or self._pace.is_over(feed.updates, self._elapsed_s())):
            if self._stepped and self._checkpointer.is_due() and not (self._trainee.is_mid_update or self._relapses):
                self._checkpoint()
            lacks_model = self._trainee.mixer.lacks_model
            wait_s = (self._pace.end_s if lacks_model else self._pace.due_s(feed.updates)) - self._elapsed_s()
            if wait_s <= 0:
                return not lacks_model
            self._inbox.listen(wait_s)
        return False

    def _end_step(self) -> None:
        if self._step_began_s is None:
            return
        self._reporter.step_s, self._step_began_s = time.monotonic() - self._step_began_s, None
        self._optimizers.end_batch()
        self._check_constraints()
        if self._optimizers.skipped:
            self.skip("its gradient is NaN or infinite")
        if not self._is_skipped and self._buffers.has_spoiled:
            self.skip("it put NaN or infinity into a buffer")
        if self._is_skipped:
            self._buffers.undo()
        if not self._stepped:
            self._trainee.check_buffers()
        self._stepped, self._checked = True, False
        if self._is_skipped:
            self._trainee.feed.skipped += 1
            self._is_skipped, self._check_at_s = False, 0.0  # the weights may be why
        else:
            self._trainee.steps += 1
        if self.ends_update:
            self._trainee.feed.updates += 1
            self._owes_mixer = True
            self._pace.note_step(self._elapsed_s())
        if self._optimizers.has_updated if self._source.loop else self.ends_update:
            self._end_update()
        elif self._source.loop and self._optimizers.unstepped == LONG_UPDATE:
            self.record_problem(f"its loop took {LONG_UPDATE:,} batches without an update, and so without a checkpoint")
        if not self._is_mid_step:
            self._settle()

    def _end_update(self) -> None:
        self._trainee.end_update()
        if self._has_updated:
            return
        self._has_updated = True
        try:
            self._trainee.check_state()
        except BadInput:
            if not self._checkpointer.durable_steps:  # starting again would not help
                StateFolder(self._bundle.state_dir).joined.unlink(missing_ok=True)
            raise

    def _settle(self) -> None:
        """What follows a step, and may change the weights."""
        if self._owes_mixer:
            self._owes_mixer = False
            self._trainee.mixer.after_step(self.progress, momentum=not self._optimizers.rivalry)
            self._follow_mixer()
        if time.monotonic() >= self._check_at_s:
            self._ensure_sound()

    def _freeze(self) -> None:
        """Gossip until the cutoff, then write the checkpoint that the daemon will contribute."""
        if self._frozen:
            return
        self._trainee.drop_open_update()
        if self._stepped:
            self._link.emit("trained", steps=self.steps)
        if self._stepped and self._pace.end_s - self._elapsed_s() > self._plan.training.checkpoint_every_s:
            self._checkpoint()
        changed = self._stepped or self._plan.training.is_skipped or self._elapsed_s() < self._pace.end_s
        while (wait_s := self._pace.end_s - self._elapsed_s()) > 0:
            self._inbox.listen(wait_s)
        self._reporter.enter("freezing")
        self._exchanges.drop_all()
        self._trainee.mixer.finish()
        if changed:
            self._write_last_checkpoint()
        self._checkpointer.wait()
        self._frozen = True
        self._reporter.enter(self._frozen_state())

    def _write_last_checkpoint(self) -> None:
        """Waits for room on a full disk. In time to be stored, an older checkpoint is better than none."""
        merge, checkpointer = self._plan.merge, self._checkpointer
        ends_s = time.monotonic() + (merge.grace_s / 2 if checkpointer.durable_steps else merge.store_deadline_s / 2)
        while True:
            self._checkpoint(at_cutoff=True)
            checkpointer.wait()
            if not checkpointer.has_failed or (due_s := time.monotonic() + merge.grace_s / 8) > ends_s:
                return
            while (wait_s := due_s - time.monotonic()) > 0:
                self._inbox.listen(wait_s)

    def _frozen_state(self) -> TrainerState:
        return "aligning" if self._follower.is_due else "done"

    def _align(self) -> None:
        model = self._trainee.model
        self._trainee.mixer.rest()
        initial_weights(self._bundle)  # derives them again for the daemon, if its copy has gone bad
        if self._follower.is_due:
            if not self._inbox.finished:
                gradients = self._source.gradients()
                with thawed(model, self._plan.layout), modes_kept(model):
                    self._follower.follow(gradients)
            self._reporter.enter("freezing")
            self._follower.finish()
            self._reporter.enter("done")

    def _save_for_a_pause(self) -> None:
        """Machines may be switched off in it."""
        is_unsaved = self._stepped and self._trainee.updated_steps > self._checkpointer.durable_steps
        if is_unsaved and self._reporter.state == "training" and not self._relapses:
            self._checkpoint()

    def _checkpoint(self, *, at_cutoff: bool = False) -> None:
        if self._ensure_sound():
            constrain(self._trainee.model)
            self._checkpointer.start(partial(self._trainee.capture, self._clock_progress(), at_cutoff=at_cutoff))

    def _ensure_sound(self) -> bool:
        """Roll back unless the weights are sound. Returns whether they were."""
        began_cpu_s = time.thread_time()
        sound = self._checked = self._trainee.soundness.holds(self._trainee.updated_steps)
        self._check_at_s = time.monotonic() + (time.thread_time() - began_cpu_s) / CHECK_SHARE
        if not sound:
            self._roll_back()
        return sound

    def _go_back_to(self, checkpoint: Checkpoint | None) -> None:
        self._exchanges.drop_all()
        with thawed(self._trainee.model, self._plan.layout):
            self._trainee.roll_back(checkpoint, self._optimizers.optimizers)
        self._optimizers.forget_gradients()
        self._trainee.mixer.resume(self.progress, self._clock_progress())

    def _roll_back(self) -> None:
        bad_steps, reporter = self.steps, self._reporter
        self._go_back_to(self._checkpointer.last())
        self._optimizers.screens = True  # a site that has met one bad batch is likely to meet more
        self._pace.note_rollback(self._trainee.feed.updates, self._elapsed_s())
        self._link.emit("rolled_back", from_steps=bad_steps, steps=self.steps)
        reporter.losses.clear()
        reporter.rollbacks += 1
        reporter.problem = f"its weights were non-finite or exploding at step {bad_steps}, and were rolled back"
        self._follow_mixer()

    def _take_turn(self, turn: messages.Turn) -> bytes | None:
        if self._reporter.state not in ("training", "fetching_model"):
            return None
        seen_rows = self.steps * self._plan.training.batch_size
        is_early = self._trainee.may_show_a_row or (seen_rows and not self._plan.training.hides(seen_rows))
        if is_early and not self._trainee.mixer.lacks_model:
            return None
        if not (self._checked or self._ensure_sound()):
            return None
        was_behind = self._trainee.mixer.behind
        with self._trainee.soundness.gossiping():
            said = self._exchanges.take_turn(self._trainee.mixer, turn)
        if was_behind and not self._trainee.mixer.behind:
            self._link.emit("up_to_date", steps=self.steps)
            self._checkpoint()  # or a crash or a rollback would make peers pay for it again
        self._follow_mixer()
        return said

    def _follow_mixer(self) -> None:
        state: TrainerState = "fetching_model" if self._trainee.mixer.behind else "training"
        if self._reporter.state not in (state, "freezing", "stopping"):
            self._reporter.enter(state)

    def _clock_progress(self) -> float:
        return min(1.0, self._elapsed_s() / self._plan.cutoff_s)
