"""A trainer's part in whole passes: it does the errands of its daemon's desk, at weights that the desk gives it."""

from collections.abc import Callable
from functools import partial

import numpy as np
from blake3 import blake3

from skerry.fleet.bundle import Bundle
from skerry.learning.resting import RestingInPasses
from skerry.learning.structure import teachers_of
from skerry.merge.align.dialogue import Correct, Errand, Load, Offer, Pass, Read
from skerry.merge.align.whole.parts import joined, parts_of
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica
from skerry.passes.whole.task_source import TaskSource
from skerry.tasks.model import load_state
from skerry.tasks.projection import bounded_in_raw_units
from skerry.tensors import correction
from skerry.tensors.state import State
from skerry.trainer.aligning.current import is_due, keep_current
from skerry.trainer.aligning.unmoved import unmoved_in
from skerry.trainer.initial import initial_weights, site_task
from skerry.trainer.trainee import Trainee

Timer = Callable[[float], Callable[[], bool]]

CHOOSING_VISITS = 3  # of other cells, in each of which a member may choose rows for as long as a gradient may take


class Visitor:
    """Without `gradients` it can still write the correction."""

    def __init__(self, bundle: Bundle, trainee: Trainee, average: State, gradients: TaskGradients | None) -> None:
        plan, model = bundle.plan, trainee.model
        assert plan.align and plan.align.visits
        self._layout, self._sums, self._plan, self._average = plan.layout, plan.align.sums, plan.align.visits, average
        settings, training = self._plan.settings, plan.training
        model.zero_grad()
        load_state(model, average)
        teachers = teachers_of(plan.layout, average, initial := initial_weights(bundle))
        resting = RestingInPasses(model, average, initial, unmoved_in(bundle))
        task = gradients.task if gradients else site_task(bundle)
        self._replica = Replica(model, settings, teachers, resting, task.contract)
        self._member: Member | None = None
        self._keep_current = partial(keep_current, bundle, trainee, gradients) if gradients else None
        self._cells, self._passes, self._digests = len(plan.cells), 0, dict[int, bytes]()
        if gradients:
            source = TaskSource(gradients, model, bundle.index, training.metric)
            self._member = Member(
                self._replica, source, settings.coding, trainee.rows, training.least_rows, len(plan.cells)
            )
        self._is_at_last_pass, self._loaded = False, set[int]()
        self._choosing_s = self._plan.gradient_s * min(CHOOSING_VISITS, max(1, len(plan.cells) - 1))

    def obey(self, errand: Errand, timer: Timer) -> Offer:
        replica, member = self._replica, self._member
        is_unscored, loaded = self._is_at_last_pass, self._loaded
        self._is_at_last_pass, self._loaded = False, set()
        is_loaded = len(loaded) == len(replica.blocks)
        match errand:
            case Load(weights):
                replica.put((replica.blocks[n], np.frombuffer(each, np.float32)) for n, each in weights.items())
                self._loaded = loaded | weights.keys()
                self._digests |= {n: blake3(each).digest() for n, each in weights.items()}
            case Pass(steering, within_s, size, present) if member and is_loaded:
                replica.load()
                self._passes = steering.visits - 1
                if messages := (member.send(steering, self._plan.rows, timer(within_s), size, present)):
                    self._is_at_last_pass, parts = True, parts_of(replica.blocks, self._plan.settings)
                    return Offer(addends=[joined(messages[block.number] for block in each.blocks) for each in parts])
            case Read():
                if member and is_unscored:
                    member.choose_rows(timer(self._choosing_s))
                    self._score(member, timer(self._choosing_s))
                return Offer(kinds=replica.kinds, reading=member.reading() if member else None)
            case Correct() if is_loaded:
                return self._corrected()
        return Offer()

    def _score(self, member: Member, has_time: Callable[[], bool]) -> None:
        member.score_view(has_time)
        if self._keep_current and self._passes > 0 and is_due(self._passes // self._cells, self._plan.laps):
            name = blake3(b"".join(self._digests[n] for n in sorted(self._digests))).hexdigest(8)
            self._replica.load()  # which undoes whatever the site's rows have written into buffers
            self._keep_current(name, self._passes, self._replica.moved())
        if member.wants_average:
            self._replica.load((block, block.base) for block in self._replica.blocks)
            member.score_average()

    def _corrected(self) -> Offer:
        replica, sums = self._replica, self._sums
        replica.load()
        average, bits = dict(self._average), sums.correction_bits if sums.closing_passes else sums.final_bits
        model, bounded = {**average, **replica.moved()}, bounded_in_raw_units(replica.model)
        try:
            return Offer(handover=(correction.encode(model, average, self._layout, bits, bounded), []))
        except ValueError:
            return Offer(has_failed=True)
