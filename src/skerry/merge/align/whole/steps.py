"""How each kind of block steps, given the members' total gradient. Nothing here knows how that was sent.

A rule keeps all that it remembers in `state`, as matrices. They are rounded between any two steps.
"""

import math
from abc import ABC, abstractmethod
from typing import Any, ClassVar, NamedTuple, TypeVar, cast

import numpy as np

from skerry.formats.whole import StepSettings
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.steep import Steep, at_first
from skerry.tensors.addends import Values
from skerry.tensors.masks import Flags

Matrix = TypeVar("Matrix")

TINY = 1e-30
NEWTON_SCHULZ = (3.4445, -4.775, 2.0315)  # Muon's coefficients
LONGEST_STEP = 3.0  # of one weight under Adam, in rates
SHORTEST_ROW = 0.02  # against the usual row of a step: a shorter one is not made as long
DAMPING_STEPS = 120  # over which it sets in, since at first the steep directions have the most to learn
SURVEY_STEPS = 8  # in which statistics are taken as they are measured


class Pace(NamedTuple):
    rate: float  # the share of the settings' rates
    decay: float = 0.0  # the share of each matrix that this step removes
    retreats: bool = False  # to the base, in place of a step
    floor: float = 1.0  # the share of its floor that a small matrix steps by
    boost: float = 1.0  # how many times as long the steps of all matrices are, with the same decay


class Rule(ABC):
    sizes: ClassVar[tuple[str, ...]] = ()  # these parts of the state matter by their logarithms

    def __init__(self, block: Block, settings: StepSettings) -> None:
        self.block, self.settings = block, settings
        self.state: dict[str, Values] = {}
        self.steps = 0
        self.stride = 0.0  # the spread of a step that it has just made, if it knows

    @abstractmethod
    def step(self, weights: Values, total: Values, pace: Pace) -> None:
        """Changes `weights`."""

    @property
    def steep(self) -> Values | None:
        """Rows along which an error in a row of the weights costs most, if the rule knows any."""
        return None

    def retreat(self, weights: Values) -> None:
        weights[:] = self.block.base
        self.state |= {name: np.zeros_like(each) for name, each in self.state.items() if name not in self.sizes}

    def _zeros(self, columns: int | None = None) -> Values:
        return np.zeros((self.block.shape[0], columns or self.block.shape[1]), np.float32)

    def _with_momentum(self, total: Values, rows: Flags | slice = slice(None)) -> Values:
        momentum, settings = self.state["momentum"], self.settings
        momentum[rows] += (1 - settings.momentum) * (total - momentum[rows])
        return np.asarray(momentum[rows] + settings.fresh * (total - momentum[rows]))


class Muon(Rule):
    """The momentum, with all its singular values made about equal (Jordan et al. 2024), and then its rows.

    Every pass's total counts alike, however long it is. Steep directions are damped first, so that they do not decide
    which way the flat ones turn.
    """

    def __init__(self, block: Block, settings: StepSettings) -> None:
        super().__init__(block, settings)
        self.state["momentum"] = self._zeros()
        if settings.damping:
            self.state |= {"outputs": at_first(*block.shape), "inputs": at_first(*block.shape[::-1])}

    def step(self, weights: Values, total: Values, pace: Pace) -> None:
        step, settings, (outputs, inputs) = self._direction(total), self.settings, self.block.pieces[0].shape
        aspect = min(max(inputs / outputs, 1 / settings.most_aspect), settings.most_aspect)
        rate = settings.rate * (settings.end_share if self.block.is_end else aspect)
        weights *= 1 - self.block.fading * pace.decay
        self.stride = pace.rate * pace.boost * rate * self.block.unit(pace.floor)
        weights -= step * (self.stride / (spread(step) + TINY))

    @property
    def steep(self) -> Values:
        return self.state.get("inputs", self.state["momentum"])

    def _direction(self, total: Values) -> Values:
        step = self._with_momentum(total := total / np.float32(spread(total) + TINY))
        if (damping := self.settings.damping) and total.any():
            for side in "outputs", "inputs":
                total, step = total.T, step.T
                found = Steep.after(self.state[side], total, self.steps)
                self.state[side], step = found.rows, found.damped(step, damping * min(1, self.steps / DAMPING_STEPS))
        step = orthogonal(step)
        lengths = np.sqrt(np.vecdot(step, step))[:, None]
        return np.asarray(step / np.maximum(lengths, SHORTEST_ROW * spread(lengths) + TINY))


class RowAdam(Rule):
    """For embeddings: one scale for each row, and a row that no member used stands still and does not fade."""

    sizes = ("sizes",)

    def __init__(self, block: Block, settings: StepSettings) -> None:
        super().__init__(block, settings)
        self.state |= {"momentum": self._zeros(), "sizes": self._zeros(1)}

    def step(self, weights: Values, total: Values, pace: Pace) -> None:
        live = np.asarray(total.any(axis=1))
        total, before = total[live], np.square(self.state["sizes"][live])
        now = np.square(total).mean(axis=1, keepdims=True)
        sizes = np.sqrt(np.where(before > TINY, before + (1 - self.settings.memory) * (now - before), now))
        self.state["sizes"][live] = sizes
        step = self._with_momentum(total, live) / (sizes + TINY)
        self.stride = pace.rate * self.settings.table_rate * self.block.unit()
        step *= self.stride / math.sqrt(1 - self.settings.momentum)
        weights[live] = (1 - self.block.fading * pace.decay) * weights[live] - step


class Adam(Rule):
    sizes = ("sizes",)

    def __init__(self, block: Block, settings: StepSettings) -> None:
        super().__init__(block, settings)
        self.state |= {"momentum": self._zeros(), "sizes": self._zeros()}

    def step(self, weights: Values, total: Values, pace: Pace) -> None:
        squares, fresh = np.square(self.state["sizes"]), max(1 - self.settings.memory, 1 / self.steps)
        sizes = self.state["sizes"] = np.sqrt(squares + fresh * (np.square(total) - squares))
        step = (self._with_momentum(total) / (sizes + TINY)).clip(-LONGEST_STEP, LONGEST_STEP)
        weights -= pace.rate * self.settings.vector_rate * self.block.units * step


class Follow(Rule):
    """For statistics, whose "gradient" is how far they are from what the members measured."""

    def step(self, weights: Values, total: Values, pace: Pace) -> None:
        share = self.settings.statistics_rate * math.sqrt(pace.rate)  # so that both lag and noise fade
        weights -= (1.0 if self.steps <= SURVEY_STEPS else share) * total


def rule_for(block: Block, settings: StepSettings) -> Rule:
    rules: dict[str, type[Rule]] = {"matrix": Muon, "table": RowAdam, "vectors": Adam, "statistics": Follow}
    return rules[block.kind](block, settings)


def orthogonal(matrix: Values) -> Values:
    """Nearly."""
    x = matrix / (float(np.abs(matrix).max()) + TINY)
    return newton_schulz(x / (spread(x) * math.sqrt(x.size) + TINY))


def newton_schulz(matrix: Matrix) -> Matrix:
    """Takes the singular values of an array or a tensor, which must be at most 1, to about 1."""
    x: Any = matrix
    is_tall, (a, b, c) = x.shape[0] > x.shape[1], NEWTON_SCHULZ
    x = x.T if is_tall else x
    for _ in range(5):
        gram = x @ x.T
        x = a * x + (b * gram + c * (gram @ gram.T)) @ x
    return cast(Matrix, x.T if is_tall else x)
