"""What every state and view of whole passes is really made of. Messages carry only names, which are looked up here."""

import math
import zlib
from collections.abc import Mapping
from typing import NamedTuple

from skerry.formats.plan import Plan
from skerry.formats.visits import Lineage
from skerry.tensors.cutting import block_shapes, runs


class Steering(NamedTuple):
    serial: int = 0  # in the whole fleet
    visits: int = 0  # that led to it
    progress: float = 0.0
    share: float = 0.0


class PartState(NamedTuple):
    """Counts are over all the steps that led to it."""

    part: int
    steps: int = 0
    members: int = 0  # a bit for each
    gradients: int = 0
    stale: int = 0  # of those, taken at the view of another state than they stepped
    behind: int = 0  # the steps by which those views were behind, in all
    most_behind: int = 0
    restarts: int = 0  # of its optimizer
    serials: int = 0  # a bit for the steering of each
    steering: Steering = Steering()  # of its last step


class View(NamedTuple):
    before: Lineage
    state: int  # that its last change followed
    size: float = 1.0  # of that change, against the usual


class Annals:
    def __init__(self, sizes: list[int]) -> None:
        self.sizes = sizes  # of the parts
        self.states = [PartState(part) for part in range(len(sizes))]  # a state's name is its place
        self.corrections: dict[str, list[PartState]] = {}
        self.closings: dict[str | None, int] = {}  # a bit for each site that has shaped such a correction
        self.steerings = 0
        self.most_passes = 0  # of either kind, in any weights
        self.turnout: dict[int, int] = {}  # a bit for each site that was in the sketched pass of that number
        self._step_turnout: dict[tuple[int, int], int] = {}  # likewise, by visit and part
        self.was_judged = False  # the seal has asked some site to score a correction
        self._totals: list[tuple[Mapping[int, int], Steering]] = []
        self._steps: dict[tuple[int, int], int] = {}
        self._views = {(part, Lineage()): View(Lineage(), part) for part in range(len(sizes))}

    def passes_of(self, site: int) -> float:
        """A whole pass counts by the share of the model whose step the site was in."""
        stepped = sum(self.sizes[part] for (_, part), sites in self._step_turnout.items() if sites >> site & 1)
        return sum(sites >> site & 1 for sites in self.turnout.values()) + (stepped and stepped / sum(self.sizes))

    def view(self, part: int, lineage: Lineage) -> View:
        return self._views[part, lineage]

    def followed(self, part: int, lineage: Lineage, state: int, size: float) -> Lineage:
        after = Lineage(lineage.changes + 1, zlib.crc32(state.to_bytes(8), lineage.mark))
        self._views[part, after] = View(lineage, state, size)
        return after

    def summed(self, taken_at: Mapping[int, int], steering: Steering) -> int:
        """Names a total. `taken_at` has the state that each member's view had followed."""
        self._totals.append((taken_at, steering))
        return len(self._totals) - 1

    def stepped(self, state: int, total: int) -> int:
        """A standby that repeats a step gets the same state."""
        if (state, total) not in self._steps:
            self._steps[state, total] = self._stepped(state, *self._totals[total])
        return self._steps[state, total]

    def _stepped(self, state: int, taken_at: Mapping[int, int], steering: Steering) -> int:
        old = self.states[state]
        assert not old.serials >> steering.serial & 1, "a part took two steps in one visit"
        self._step_turnout[steering.visits, old.part] = sum(1 << site for site in taken_at)
        behind = [abs(old.steps - self.states[each].steps) for each in taken_at.values() if each != state]
        return self._add(
            old._replace(
                steps=old.steps + 1,
                members=old.members | sum(1 << site for site in taken_at),
                gradients=old.gradients + len(taken_at),
                stale=old.stale + len(behind),
                behind=old.behind + sum(behind),
                most_behind=max([old.most_behind, *behind]),
                serials=old.serials | 1 << steering.serial,
                steering=steering,
            )
        )

    def restarted(self, state: int) -> int:
        return self._add(self.states[state]._replace(restarts=self.states[state].restarts + 1))

    def _add(self, state: PartState) -> int:
        self.states.append(state)
        self.most_passes = max(self.most_passes, state.steps)
        return len(self.states) - 1


def part_sizes(plan: Plan, parts: int | None) -> list[int]:
    """As in a real model, the last is small."""
    if not (plan.align and plan.align.visits):
        return []
    weights, settings = plan.layout.size, plan.align.visits.settings
    most = settings.block_values
    if len(plan.layout.tensors) > 1:
        blocks = (math.prod(shape) for tensor in plan.layout.tensors for shape in block_shapes(tensor.shape, settings))
        most = max(map(sum, runs(blocks, settings)))
    shares = [*[4] * (parts - 1 if parts else round(weights / most)), 1]
    return [weights * share // sum(shares) for share in shares]
