"""Rows that a site does not have, with the final model's outputs for their targets.

Each is a real row whose readings and embeddings have been moved. Near rows get noise, and far rows are drawn from the
fleet's scales, so they stand for other conditions and other sites. Made rows are moved until the final model takes
them for some class, such as a fault yet to come. They never leave the site, and are never stored.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from itertools import chain, cycle, islice, product
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import for_model
from skerry.data.devices import ranges_checked, tolerated
from skerry.data.nested import copied, leaves, with_leaves
from skerry.learning.structure import tables_of
from skerry.tasks.contract import Parts
from skerry.tasks.conversion import scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.undo import buffers_kept, eagerly

STAND_IN_ROWS, TUNING_BATCHES, CHECKING_BATCHES = 32, 64, 48  # of each kind
REAL_BATCHES = 4  # from which all are made
NEAREST, FURTHEST = 0.5, 16.0  # of the noise, in the site's own spreads
OUT_OF_RANGE = -60_000.0  # as an index
STEPS, FIRST_STEP, GROWTH = 8, 0.3, 1.3  # of a made row. The longest step is in spreads, of a typical reading
WIDEST = 3.0  # in spreads, so that a spike or a code is not taken for a way in which rows differ
MOST_SURE = 12.0  # in log odds
FEWEST_FOUND = 4  # stand-ins of each class that a site lacks. Fewer cannot show that it is kept
MOST_LOST = 0.005  # of the recall of those classes
FEW_ROWS = 256  # of them. A kind of stand-in with fewer counts as having so many
MOST_DRIFT = 0.01  # of the variance of the quantities


class Moved(NamedTuple):
    """A batch of stand-ins."""

    real: Parts
    moves: list[Tensor]  # for each tensor of readings, and for what each embedding gives
    aims: Tensor


class StandIns:
    """Build it while the model holds the final weights. `is_lacking` marks classes or flags, if the task has those."""

    def __init__(
        self, model: nn.Module, objective: Objective, batches: Iterable[Any], is_lacking: Tensor | None, seed: int
    ) -> None:
        self._model, self._objective, self._is_lacking = model, objective, is_lacking
        self._random = torch.Generator().manual_seed(seed)
        self._scales = [each.values for each in scalers_of(model) if not each.scaling.outputs]
        real = cycle([objective.parts(for_model(each, model)) for each in islice(batches, REAL_BATCHES)])
        first = next(real)
        self._free = [self._free_columns(first, place) for place in range(len(self._values(first)))]
        kinds = [self._near, self._far] + [self._made] * (is_lacking is not None and bool(self._free))
        stocks, self._checking = (
            [[self._moved(next(real), kind) for _ in range(count)] for kind in kinds]
            for count in (TUNING_BATCHES, CHECKING_BATCHES)
        )
        self._tuning = cycle(zip(*stocks, strict=True))
        self._aims = torch.cat([each.aims.flatten(0, 1) for each in chain(*self._checking)])
        self._spreads = _spreads(self._aims)

    @property
    def can_check(self) -> bool:
        """Not if the model has neither readings nor embeddings, or if no stand-in has reached some class."""
        if self._is_lacking is None or not self._free:
            return bool(self._free)
        is_missed = self._is_lacking & (self._guesses(self._aims).sum(0) < FEWEST_FOUND)
        return set(is_missed.nonzero()[:, 0].tolist()) <= set(self._objective.contract.retired)

    def plain_loss(self, real: Parts) -> Tensor:
        """On real rows, in the units of `loss`."""
        outputs = self._outputs(real, torch.clone)
        if self._is_lacking is None:
            return self._drift(outputs, real.targets.to(outputs).reshape(outputs.shape))
        return self._objective.of_outputs(outputs, real.targets)

    def loss(self, lift: float) -> Tensor:
        """For one step. `lift` adds to the log odds of the classes that the site lacks, as its rows push those down.

        Among the classes that the site has, its own rows decide.
        """
        outputs, aims = self._both(next(self._tuning))
        if self._is_lacking is None:
            return self._drift(outputs, aims)
        is_held = self._is_lacking | ~self._is_lacking.any()
        aims = (aims + lift * self._is_lacking).nan_to_num()
        if self._objective.kind == "flags":
            return functional.binary_cross_entropy_with_logits(outputs, aims.sigmoid(), is_held.to(aims))
        found, wanted = (_with_others_as_one(each, is_held) for each in (outputs, aims))
        return -(wanted.softmax(-1) * found.log_softmax(-1)).sum(-1).mean()

    @torch.no_grad()
    def forgetting(self) -> float:
        """On the worst kind of unseen stand-ins, against what is allowed. It is NaN for a model that has blown up.

        For classes it is the recall that is lost if the final model's chances are true. No row's gain makes up for
        another's loss, since the lift brings gains that real rows would not have.
        """
        return float(torch.stack([*map(self._lost, self._checking)]).max())

    def _both(self, batches: Sequence[Moved]) -> tuple[Tensor, Tensor]:
        """The model's outputs and the final model's, with a line for each place in a row."""
        found = torch.cat([self._at(each.real, each.moves).flatten(0, 1) for each in batches])
        return found, torch.cat([each.aims.flatten(0, 1) for each in batches])

    def _lost(self, checking: list[Moved]) -> Tensor:
        found, aims = self._both(checking)
        if (aims.isfinite() & ~found.isfinite()).any():
            return found.new_tensor(torch.nan)
        if self._is_lacking is None:
            return self._drift(found, aims) / MOST_DRIFT
        chances = aims.sigmoid() if self._objective.kind == "flags" else aims.softmax(-1)
        chances = chances.nan_to_num() * self._is_lacking
        lost = (chances * self._guesses(aims) - chances * self._guesses(found)).sum(-1).relu()
        return lost.sum() / chances.sum().clamp(min=FEW_ROWS) / MOST_LOST

    def _drift(self, outputs: Tensor, aims: Tensor) -> Tensor:
        return ((outputs - aims).where(aims.isfinite(), 0) / self._spreads).square().mean()

    def _guesses(self, logits: Tensor) -> Tensor:
        if self._objective.kind == "flags":
            return logits > 0
        return functional.one_hot(logits.argmax(-1), logits.shape[-1]).bool()

    def _outputs(self, real: Parts, move: Callable[[Tensor], Tensor]) -> Tensor:
        """By row, place in the row, and output. `move` gets the readings, and then what each embedding gives."""

        def moved(values: Any) -> Any:
            is_movable = isinstance(values, Tensor) and values.is_floating_point()
            return move(values) if is_movable and values.shape[:1] == real.targets.shape[:1] else copied(values)

        args, kwargs = with_leaves(call := (real.args, real.kwargs), map(moved, leaves(call)))
        with ExitStack() as hooks, buffers_kept(self._model), eagerly():
            for table in tables_of(self._model):
                hooks.enter_context(table.register_forward_hook(lambda _, __, values: moved(values)))
            outputs = self._objective.contract.scores(self._model(*args, **kwargs)).float()
        return outputs.reshape(len(outputs), -1, outputs.shape[-1] if outputs.ndim > 1 else 1)  # type: ignore[no-any-return]

    def _at(self, real: Parts, moves: Iterable[Tensor]) -> Tensor:
        left = iter(moves)
        return self._outputs(real, lambda values: values + next(left).to(values))

    @torch.no_grad()
    def _values(self, real: Parts) -> list[Tensor]:
        found: list[Tensor] = []
        self._outputs(real, lambda values: (found.append(values.float().clone()), values.clone())[1])  # type: ignore[func-returns-value]
        return found

    def _free_columns(self, real: Parts, place: int) -> Tensor:
        """Not those that the model cannot take out of their range, such as a category that it looks up."""
        values = self._values(real)

        def may_move(columns: Tensor) -> bool:
            with tolerated(), ranges_checked(self._model), torch.no_grad():
                self._at(real, (OUT_OF_RANGE * columns if at == place else 0 * x for at, x in enumerate(values)))
                return True
            return False

        everywhere = values[place].new_ones(values[place].shape[1:][-1:])
        if may_move(everywhere):
            return everywhere.new_ones(())
        lone = torch.eye(everywhere.numel()).to(everywhere)
        return everywhere.new_tensor([*map(may_move, lone)]).view_as(everywhere)

    def _moved(self, real: Parts, kind: Callable[[Parts, list[Tensor], list[Tensor]], list[Tensor]]) -> Moved:
        values = self._values(real)
        moves = kind(real, values, [_spreads(each) * free for each, free in zip(values, self._free, strict=True)])
        with torch.no_grad():
            return Moved(real, moves, self._at(real, moves))

    def _near(self, real: Parts, values: list[Tensor], units: list[Tensor]) -> list[Tensor]:
        sizes = NEAREST * (FURTHEST / NEAREST) ** torch.rand(len(real.targets), generator=self._random)
        return [_by_row(sizes, own) * self._noise(own) * unit for own, unit in zip(values, units, strict=True)]

    def _far(self, real: Parts, values: list[Tensor], units: list[Tensor]) -> list[Tensor]:
        """Near ones, for values of which the fleet has no scales."""
        moves = self._near(real, values, units)
        for (place, own), scales in product(enumerate(values), self._scales):
            for axis in (axis for axis in range(1, own.ndim) if scales.shape[1] == own.shape[axis]):
                means, spreads = scales.to(own).view(2, -1, *[1] * (own.ndim - 1 - axis))
                moves[place] = (means + spreads * self._noise(own) - own) * self._free[place]
        return moves

    def _made(self, real: Parts, values: list[Tensor], units: list[Tensor]) -> list[Tensor]:
        """Each row goes up its odds of some class, until the model is as sure as it is of real rows.

        Half of them move only in the ways in which real rows differ, and so look like real ones. The others take the
        shortest way, which also finds a fault that breaks those patterns. Most make for a class that the site lacks.
        """
        assert self._is_lacking is not None
        rows, lacking = len(real.targets), self._is_lacking.cpu().float()
        chances = lacking / lacking.sum().clamp(min=1) + 1 / len(lacking)
        classes = torch.multinomial(chances, rows, replacement=True, generator=self._random)
        ways = torch.cat(
            [((x - x.nanmedian(0).values) / unit).reshape(rows, -1) for x, unit in zip(values, units, strict=True)], 1
        )
        ways, sizes = ways.nan_to_num(0, 0, 0).clamp(-WIDEST, WIDEST), [each[0].numel() for each in values]
        is_along, steps = torch.arange(rows, device=ways.device)[:, None] % 2 == 0, torch.zeros_like(ways)

        def moves(steps: Tensor) -> list[Tensor]:
            parts = zip(torch.split(steps, sizes, 1), values, units, strict=True)
            return [part.reshape(own.shape) * unit for part, own, unit in parts]

        with torch.no_grad():
            logits = self._at(real, moves(steps))
        sure = self._odds(logits, logits.argmax(-1)).abs().nanmedian().clamp(max=MOST_SURE)
        goals = 2 * sure * torch.rand(rows, generator=self._random).to(sure)
        places = torch.randint(logits.shape[1], (rows,), generator=self._random)
        for number in range(STEPS):
            with torch.enable_grad():
                logits = self._at(real, moves(steps.requires_grad_()))[torch.arange(rows), places]
                odds = self._odds(logits, classes.to(logits.device))
                slopes = torch.autograd.grad(odds.sum(), steps, materialize_grads=True)[0].nan_to_num(0, 0, 0)
            way = functional.normalize(torch.where(is_along, slopes @ ways.T @ ways, slopes), dim=1)
            lengths = ((goals - odds.detach()) / ((way * slopes).sum(1) + 1e-12)).nan_to_num()
            steps = steps.detach() + way * lengths.clamp(0, FIRST_STEP * GROWTH**number * sum(sizes) ** 0.5)[:, None]
        return moves(steps)

    def _odds(self, logits: Tensor, classes: Tensor) -> Tensor:
        """The log odds of a class against all others, or of a flag being up."""
        own = logits.gather(-1, classes[..., None])[..., 0]
        if self._objective.kind == "flags":
            return own
        return own - logits.scatter(-1, classes[..., None], -torch.inf).logsumexp(-1)

    def _noise(self, like: Tensor) -> Tensor:
        return torch.randn(like.shape, generator=self._random).to(like)


def _with_others_as_one(logits: Tensor, is_held: Tensor) -> Tensor:
    others = [] if is_held.all() else [logits[..., ~is_held].logsumexp(-1, keepdim=True)]
    return torch.cat([logits[..., is_held], *others], -1)


def _by_row(values: Tensor, like: Tensor) -> Tensor:
    return values.to(like).view(-1, *[1] * (like.ndim - 1))


def _spreads(values: Tensor) -> Tensor:
    """Of each column, whatever spikes it has. One that hardly ever varies gets 1."""
    low, high = (values.float().nanquantile(share, 0) for share in (0.05, 0.95))
    return ((high - low) / 3.3).where(high > low, 1.0)
