"""What is taken for a task that does not state what it predicts. `plan` prints it, and records it for all sites."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.data import Subset

from skerry.data.batches import IGNORED, Data, Rows, for_model, row_count, shuffled, unguarded
from skerry.data.devices import ranges_checked
from skerry.data.file_rows import FileRows
from skerry.data.types import widened
from skerry.errors import BadInput
from skerry.formats.lineage import Predicts
from skerry.formats.plan import Kind
from skerry.tasks.checks.shapes import inputs_refusal, shape_refusal
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.contract import Classes, Contract, likeliest_class
from skerry.tasks.objective import Objective, counted, has_class_axis, line_up
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tasks.scaling.scaler import SQUARED, Slopes
from skerry.tasks.undo import modes_kept, random_state_kept

SAMPLED_ROWS, SAMPLED_BATCHES = 128, 32  # to tell flags from quantities
LEAST_CHANCE = 1e-7

_OF_CLASSES = nn.CrossEntropyLoss, nn.NLLLoss, functional.cross_entropy, functional.nll_loss
_OF_CHANCES = nn.BCELoss, functional.binary_cross_entropy
_OF_FLAGS = *_OF_CHANCES, nn.BCEWithLogitsLoss, functional.binary_cross_entropy_with_logits
_OF_QUANTITIES = nn.MSELoss, nn.L1Loss, nn.SmoothL1Loss, nn.HuberLoss
_OF_QUANTITIES_TOO = functional.mse_loss, functional.l1_loss, functional.smooth_l1_loss, functional.huber_loss


class UnclearKind(BadInput):
    """These rows do not show it, but others may."""


class Criterion:
    """A task's `loss` that takes (outputs, targets): a module, or a function of `torch.nn.functional`."""

    def __init__(self, given: Callable[..., Tensor], stated: Contract, task_name: str) -> None:
        self._given, self._stated, self._task_name = given, stated, task_name
        self._which: object = type(given) if isinstance(given, nn.Module) else getattr(given, "func", given)
        if isinstance(given, nn.Module) and any(parameter.requires_grad for parameter in given.parameters()):
            raise BadInput(f"{task_name}: loss has weights of its own, which would never train. Make them the model's.")

    @staticmethod
    def is_one(given: object) -> bool:
        function = given.func if isinstance(given, partial) else given
        return isinstance(given, nn.Module) or getattr(function, "__module__", None) == functional.__name__

    @property
    def kind(self) -> Predicts | None:
        """As torch defines its own losses."""
        kinds: dict[Kind, tuple[object, ...]] = {"classes": _OF_CLASSES, "flags": _OF_FLAGS}
        kinds["quantities"] = *_OF_QUANTITIES, *_OF_QUANTITIES_TOO
        return next((kind for kind, losses in kinds.items() if self._which in losses), None)

    @property
    def slopes(self) -> Slopes:
        is_bounded = self._which in (nn.SmoothL1Loss, nn.HuberLoss, functional.smooth_l1_loss, functional.huber_loss)
        return (1.0, 1.0) if self._which in (nn.L1Loss, functional.l1_loss) else (0.0, 1.0) if is_bounded else SQUARED

    @property
    def contract(self) -> Contract:
        """The stated one, with the outputs and the missing label that such a loss implies."""
        contract, settings = self._stated, getattr(self._given, "keywords", None) or vars(self._given)
        if self._which in _OF_CLASSES and contract.missing is None and settings.get("ignore_index", IGNORED) != IGNORED:
            classes = Classes(contract.names, missing=settings["ignore_index"], retired=contract.retired)
            contract = replace(contract, predicts=classes)
        if self._which in _OF_CLASSES and not contract.has_split:
            contract = replace(contract, split=likeliest_class)
        implied = _classes_last if self._which in _OF_CLASSES else _logits if self._which in _OF_CHANCES else None
        return replace(contract, outputs=contract.outputs or implied)

    def __call__(self, model: nn.Module, batch: Any) -> Tensor:
        if (parts := Objective(None, None, replace(self._stated, predicts=None)).split(batch)) is None:
            raise BadInput(f"{self._task_name}: a row is not (features, label). Give the task's contract a split.")
        outputs, targets = self._stated.scores(parts.run(model)), parts.targets
        if self._stated.outputs and self._which in _OF_CLASSES:
            outputs = outputs.movedim(-1, 1)
        elif self._stated.outputs and self._which in _OF_CHANCES:
            outputs = outputs.sigmoid()
        if isinstance(self._given, nn.Module):
            self._given.to(targets.device)
        if isinstance(outputs, Tensor) and outputs.numel() == targets.numel():
            if not line_up(outputs, targets):
                shapes = f"{list(outputs.shape[1:])} for a row, whose targets have the shape {list(targets.shape[1:])}"
                raise BadInput(f"{self._task_name}: the model returns {shapes}. Return the targets' shape.")
            outputs = widened(outputs)  # half precision would round the targets
            targets = targets.reshape(outputs.shape).to(outputs.dtype)  # or a column would broadcast against a row
        if self.kind != "quantities" or not LossScale.of(model).counts_torchs_losses:
            return self._given(outputs, targets)
        return counted(model, lambda: self._stated.scores(parts.run(model)), outputs, targets, self._given)


def sample_batches(data: Data) -> Iterator[Any]:
    """A small batch first, which the model runs on."""
    yield next(shuffled(data, 2, [0]))
    if isinstance(data, Rows):
        yield data.features, data.labels
    else:
        yield from islice(shuffled(data, min(SAMPLED_ROWS, row_count(data)), [0]), SAMPLED_BATCHES)


def is_from_files(data: Data) -> bool:
    return is_from_files(data.dataset) if type(data) is Subset else isinstance(unguarded(data), FileRows)


def default_kind(
    contract: Contract, model: nn.Module, batches: Iterable[Any], place: str, *, by_types: bool, is_for_all: bool
) -> Kind:
    """`read_rows` has been told the kind, so its rows go `by_types`.

    One site's quantities may happen to be 0s and 1s. So those make flags only in an answer that `is_for_all` sites.
    """
    plain, later = Objective(None, None, contract), iter(batches)
    parts = plain.split(for_model(first := next(later), model))
    with modes_kept(model), random_state_kept(), torch.no_grad(), ranges_checked(model):
        if refusal := inputs_refusal(contract, parts, model.eval(), place):
            raise refusal
        outputs = parts and contract.scores(parts.run(model))
    if refusal := shape_refusal(None, contract, parts, outputs, place):
        raise refusal
    assert parts is not None
    if has_class_axis(outputs, parts.targets):
        return "classes"
    if by_types or parts.targets.dtype == torch.bool:
        return "quantities" if parts.targets.is_floating_point() else "flags"
    values = set[float]()
    for batch in chain([first], later):
        targets = plain.targets(batch).detach().double()
        values.update(torch.unique(targets[targets.isfinite()])[:5].tolist())
        if not values <= {IGNORED, -1, 0, 1}:
            return "quantities"
    if values == {0, 1} and is_for_all:
        return "flags"
    raise UnclearKind(
        f"{place} has only the labels {', '.join(f'{each:g}' for each in sorted(values))}, which could be flags or "
        "quantities. For quantities, write Quantities() in place of Flags() below. For flags, of which -1 is a missing "
        f"one, {line_to_add(contract, 'predicts=skerry.Flags()')}"
    )


def _classes_last(outputs: Tensor) -> Tensor:
    return outputs.movedim(1, -1)


def _logits(chances: Tensor) -> Tensor:
    return widened(chances).logit(LEAST_CHANCE)
