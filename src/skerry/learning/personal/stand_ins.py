"""Rows that a site does not have, with the final model's outputs for their targets.

Near rows are real ones with noise, and far rows are drawn from the fleet's scales. They stand for other conditions and
other sites. Made rows have been moved until the final model takes them for some class, such as a fault yet to come.
"""

from dataclasses import replace
from functools import cached_property
from itertools import product
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from skerry.learning.personal.codes import Place
from skerry.learning.personal.made_rows import SET_ROWS, make_rows
from skerry.learning.personal.odds import Reading
from skerry.learning.personal.twin import Inputs, Moves, Twin

STEP_ROWS = 24  # of each kind
NEAREST, FURTHEST = 0.5, 16.0  # of the noise, in the site's own spreads
OUT_OF_RANGE = -60_000.0  # as an index
TUNING_SETS, CHECKING_SETS = 32, 24
FEWEST_FOUND = 32  # stand-ins of the classes that a site lacks. Fewer cannot show that those are kept
MOST_LOST = 0.005  # of the recall of those classes
FEW_ROWS = 256  # of them. A kind of stand-in with fewer counts as having so many
MOST_DRIFT = 0.01  # of the variance of its quantities


class StandIns:
    """For quantities. `twin` has the final model for its parent, and `scales` has the fleet's means and spreads."""

    def __init__(self, twin: Twin, real: Inputs, scales: list[Tensor], seed: int) -> None:
        self._twin, self._real, self._random = twin, real, torch.Generator().manual_seed(seed)
        self._values, self._scales = twin.movable(real), scales
        self._spreads = {key: _spreads(values) for key, values in self._values.items()}
        self._are_free = {key: self._free_columns(key) for key in self._values}

    @property
    def can_check(self) -> bool:
        return bool(self._spreads)

    def plain_loss(self, targets: Tensor) -> Tensor:
        """On the real rows, in the units of `loss`."""
        outputs = self._twin.child(self._real)
        return self._distance(outputs, targets.to(outputs).reshape(outputs.shape))

    def loss(self, lift: float) -> Tensor:
        """For one step. `lift` adds to the log odds of the classes that the site lacks, as its rows push those down."""
        rows = self._drawn()
        return self._distance(self._read(self._twin.child(rows)), self._known(rows), lift)

    @torch.no_grad()
    def forgetting(self) -> float:
        """On stand-ins that no step has seen, against what is allowed. It is NaN for a model that has blown up."""
        found = torch.cat([self._read(self._twin.child(rows)) for rows in self._checked])
        has_blown_up = (self._expected.isfinite() & ~found.isfinite()).any()
        return torch.nan if has_blown_up else self._forgetting(found, self._expected)

    def _forgetting(self, found: Tensor, expected: Tensor) -> float:
        return float(self._distance(found, expected)) / MOST_DRIFT

    def _distance(self, outputs: Tensor, aims: Tensor, lift: float = 0.0) -> Tensor:
        return ((outputs - aims).where(aims.isfinite(), 0) / self._output_spreads).square().mean()

    def _read(self, outputs: Any) -> Tensor:
        return torch.as_tensor(outputs).float()

    @torch.no_grad()
    def _known(self, rows: Inputs) -> Tensor:
        return self._read(self._twin.parent(rows))

    def _drawn(self) -> Inputs:
        return _joined(self._near(STEP_ROWS), self._far(STEP_ROWS))

    def _for_checks(self) -> list[Inputs]:
        return [draw(SET_ROWS) for draw in (self._near, self._far) for _ in range(CHECKING_SETS)]

    @cached_property
    def _checked(self) -> list[Inputs]:
        return self._for_checks()

    @cached_property
    def _expected(self) -> Tensor:
        return torch.cat([self._known(rows) for rows in self._checked])

    @cached_property
    def _output_spreads(self) -> Tensor:
        return _spreads(self._expected)

    def _free_columns(self, key: Place) -> Tensor:
        """Not those that the model cannot take out of their range, such as a category that it looks up."""
        values = self._values[key]
        everywhere = values.new_ones(values.shape[1:][-1:])

        def may_move(columns: Tensor) -> bool:
            return self._twin.takes(replace(self._real, moves={key: OUT_OF_RANGE * columns.expand_as(values)}))

        if key[0] != "input" or may_move(everywhere):
            return everywhere
        lone = torch.eye(everywhere.numel()).to(values)
        return values.new_tensor(list(map(may_move, lone))).view_as(everywhere)

    def _near(self, count: int) -> Inputs:
        rows = self._real[torch.randint(self._real.count, (count,), generator=self._random)]
        sizes, moves = NEAREST * (FURTHEST / NEAREST) ** torch.rand(count, 1, generator=self._random), Moves()
        for key, spreads in self._spreads.items():
            noise = sizes * torch.randn(count, spreads.numel(), generator=self._random)
            moves[key] = noise.to(spreads).view(count, *spreads.shape) * spreads * self._are_free[key]
        return replace(rows, moves=moves)

    def _far(self, count: int) -> Inputs:
        """Near ones, for a model of whose readings the fleet has no scales."""
        chosen, moves = torch.randint(self._real.count, (count,), generator=self._random), Moves()
        for key, values in self._values.items():
            moves[key] = torch.zeros_like(values := values[chosen])
            for scales, axis in product(self._scales, range(1, values.ndim)):
                if scales.shape[1] == values.shape[axis]:
                    means, spreads = scales.view(2, -1, *[1] * (values.ndim - 1 - axis))
                    moves[key] = (means + spreads * torch.randn(values.shape, generator=self._random)).to(
                        values
                    ) - values
            moves[key] *= self._are_free[key]
        return replace(self._real[chosen], moves=moves) if any(map(torch.any, moves.values())) else self._near(count)


class ClassStandIns(StandIns):
    """For classes or flags. Half of the made rows are of those that the site lacks."""

    def __init__(
        self, twin: Twin, real: Inputs, scales: list[Tensor], seed: int, reading: Reading, is_lacking: Tensor
    ) -> None:
        super().__init__(twin, real, scales, seed)
        self._reading, self._is_lacking = reading, is_lacking

    @property
    def can_check(self) -> bool:
        if not (super().can_check and self._is_lacking.any()):
            return super().can_check
        return bool((self._guesses(self._expected) & self._is_lacking).sum() >= FEWEST_FOUND)

    def plain_loss(self, targets: Tensor) -> Tensor:
        return self._reading.loss(self._read(self._twin.child(self._real)), self._reading.truths(targets))

    def _forgetting(self, found: Tensor, expected: Tensor) -> float:
        """The recall that is lost if the final model's chances are true, on the worst of the three kinds of row.

        No row's gain makes up for another's loss, since the lift brings gains that real rows would not have.
        """
        chances = self._chances(expected).nan_to_num() * self._is_lacking
        lost = (chances * self._guesses(expected) - chances * self._guesses(found)).sum(-1).relu()
        lost, rows = (each.reshape(3, -1).sum(1) for each in (lost, chances))
        return float((lost / rows.clamp(min=FEW_ROWS)).max()) / MOST_LOST

    def _chances(self, logits: Tensor) -> Tensor:
        return logits.sigmoid() if self._reading.has_flags else logits.softmax(-1)

    def _guesses(self, logits: Tensor) -> Tensor:
        return logits > 0 if self._reading.has_flags else functional.one_hot(logits.argmax(-1), logits.shape[-1]).bool()

    def _distance(self, outputs: Tensor, aims: Tensor, lift: float = 0.0) -> Tensor:
        """Among the classes that the site has, its own rows decide."""

        def absent(logits: Tensor) -> Tensor:
            others = [] if self._reading.has_flags else [logits[..., ~self._is_lacking].logsumexp(-1, keepdim=True)]
            return logits if self._is_lacking.all() else torch.cat([logits[..., self._is_lacking], *others], -1)

        return self._reading.loss(absent(outputs), self._chances(absent(aims + lift * self._is_lacking)))

    def _read(self, outputs: Any) -> Tensor:
        return self._reading.logits(outputs)

    def _drawn(self) -> Inputs:
        made = self._stock[int(torch.randint(TUNING_SETS, (), generator=self._random))]
        return _joined(made[torch.randperm(SET_ROWS, generator=self._random)[:STEP_ROWS]], super()._drawn())

    def _for_checks(self) -> list[Inputs]:
        return [*super()._for_checks(), *(self._made() for _ in range(CHECKING_SETS))]

    @cached_property
    def _stock(self) -> list[Inputs]:
        return [self._made() for _ in range(TUNING_SETS)]

    @torch.enable_grad()
    def _made(self) -> Inputs:
        lacking = self._is_lacking.cpu().float()
        chances = lacking / lacking.sum().clamp(min=1) + 1 / len(lacking)
        classes = torch.multinomial(chances, SET_ROWS, replacement=True, generator=self._random)
        made = make_rows(self._twin, self._reading, self._real, classes, self._random)
        assert made
        return made


def _joined(first: Inputs, second: Inputs) -> Inputs:
    moves = {key: torch.cat([each, second.moves[key]]) for key, each in first.moves.items()}
    return replace(first + second, moves=moves)


def _spreads(values: Tensor) -> Tensor:
    """Of each column, whatever spikes it has. One that hardly ever varies gets 1."""
    low, high = (values.float().nanquantile(share, 0) for share in (0.05, 0.95))
    return ((high - low) / 3.3).where(high > low, 1.0)
