"""Whether some rows and a model's outputs can mean what the contract says, or what was taken in its place."""

from itertools import islice
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import Data, for_model, shuffled, some_rows
from skerry.data.devices import ranges_checked
from skerry.data.nested import leaves
from skerry.errors import BadInput
from skerry.tasks.checks.losses import labels_refusal, split_refusal
from skerry.tasks.checks.shapes import axis_refusal, inputs_refusal, shape_refusal
from skerry.tasks.checks.units import converting_refusal
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.contract import Parts
from skerry.tasks.objective import Objective, has_class_axis
from skerry.tasks.tracing.chances import are_chances
from skerry.tasks.undo import eagerly, modes_kept, random_state_kept

SHAPED_BATCHES = 8  # in which rows of varying length may show which axis holds the classes


def meaning_refusal(objective: Objective, model: nn.Module, data: Data, place: str) -> BadInput | None:
    """Runs the model on a few rows, in eval mode. `place` names them, as in "task.py: the data of north-1"."""
    if objective.kind is None and objective.own_loss:
        return labels_refusal(objective, model, some_rows(data, model), place)
    contract, batch = objective.contract, for_model(next(shuffled(data, 2, [0])), model)
    versions = [each._version for each in leaves(batch) if isinstance(each, Tensor)]
    parts = objective.split(batch)
    if versions != [each._version for each in leaves(batch) if isinstance(each, Tensor)]:
        return BadInput(f"{place}: the contract's split changes a tensor in place. Have it return a new one.")
    if parts is None:
        return split_refusal(objective, model, some_rows(data, model), place)
    if refusal := inputs_refusal(contract, parts, model, place):
        return refusal
    if refusal := shape_refusal(objective.kind, contract, parts, outputs := _outputs(objective, model, parts), place):
        return refusal
    if objective.kind == "classes" and not (contract.predicts or contract.outputs):
        some = (objective.parts(for_model(each, model)) for each in islice(shuffled(data, 2, [0]), SHAPED_BATCHES))
        if outputs.ndim > 2 and all(has_class_axis(_outputs(objective, model, x), x.targets, 1) for x in some):
            return axis_refusal(contract, place, list(outputs.shape[1:]))
    if objective.kind in ("classes", "flags") and not contract.outputs:
        chances, to_logits = are_chances(outputs), "logit(1e-7)" if objective.kind == "flags" else "log()"
        if chances or (chances is None and objective.kind == "flags"):
            return BadInput(
                f"{place}: the outputs must be logits, but a sigmoid or a softmax comes after the model's last layer. "
                "If they are logits all the same, write outputs=lambda result: result. If they are chances, "
                + line_to_add(contract, f"outputs=lambda result: result.{to_logits}")
            )
    batch = some_rows(data, model) if objective.kind != "quantities" or objective.own_loss else batch
    refusal = labels_refusal(objective, model, batch, place) or converting_refusal(objective, model, batch, place)
    if not refusal and objective.kind == "flags" and (objective.targets(batch) > 1).any():
        line = line_to_add(contract, "predicts=skerry.Quantities()")
        return BadInput(f"{place} has labels above 1, but the run takes them for flags. If they are quantities, {line}")
    if objective.kind == "classes" and not objective.own_loss and (objective.targets(batch) == -1).any():
        line = line_to_add(contract, "predicts=skerry.Classes(missing=-1)")
        return BadInput(f"{place} has a label below 0. Number the classes from 0. If -1 is a missing label, {line}")
    return refusal


def unplanned_flags_refusal(objective: Objective, batch: Any, place: str) -> BadInput | None:
    """For flags that nobody has stated, and that another site's 0s and 1s have been taken for."""
    written = objective.contract.parts(batch)
    if written and ((labels := written.targets).isfinite() & (labels != 0) & (labels != 1)).any():
        return BadInput(
            f"{place} has other labels than 0 and 1, which were taken for flags. If they are flags all the same, write "
            f"Flags() below. If they are quantities, {line_to_add(objective.contract, 'predicts=skerry.Quantities()')}"
        )
    return None


def _outputs(objective: Objective, model: nn.Module, parts: Parts) -> Any:
    """With a graph that shows each step, as that of a compiled model does not."""
    with eagerly(), modes_kept(model), random_state_kept(), torch.enable_grad(), ranges_checked(model):
        return objective.contract.scores(parts.run(model.eval()))
