"""Refuses a model whose outputs would have to grow to raw sizes that no scale gives them."""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied, leaves, with_leaves
from skerry.tasks.conversion import converted_for, scalers_of
from skerry.tasks.objective import Objective, line_up
from skerry.tasks.ranges.measuring import as_rows, moments, scales_of
from skerry.tasks.ranges.slopes import has_floor
from skerry.tasks.scaling.far import FAR_SPREADS
from skerry.tasks.scaling.last_layers import writers, writing
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.scaling.standardized import Standardized, Units
from skerry.tasks.tracing.passes import trial_pass
from skerry.tensors.scales import is_identity

UNREACHED = 100.0  # an output that is so many times too small will not get there
SWAMPED = 32.0  # times its later size, at which a loss's first gradients leave the later ones too small a step
LARGEST, STEP = 1e20, 10**0.5  # of the levels that are tried for an output
MOST_COLUMNS = 16  # of an output, that are tried one by one

Changes = dict[tuple[int, int | None], Tensor | float]  # by an output's place, and its column or None for all


def targets_problem(model: nn.Module, objective: Objective, batches: Any) -> str | None:
    """Whether raw targets are out of the reach of the first output, so that the model needs their ranges."""
    if (layout := converted_for(model)) and layout.inherited:  # it has learned to reach them
        return None
    with tolerated(), trial_pass(model, training=True, is_made_up=False):
        if (scales := _raw_scales(objective, batches)) is None:
            return None
        parts, size = objective.parts(batch := for_model(copied(batches[0]), model)), scales.shape[1]
        last = [each for each in scalers_of(model) if isinstance(each, OutputScaler)]
        if isinstance(model, Standardized) and model.targets:
            is_cut_off = last[0].values[0].max() > 0 and has_floor(model.model, objective, parts)
            return (
                "the model cannot write negative values, as these ranges of its targets need" * bool(is_cut_off) or None
            )
        if objective.kind is None:
            targets = parts.targets.nan_to_num(float(scales[0].mean()), 0, 0)
            best, *others = (_loss_if({(0, None): k * targets}, model, model, objective, batch) for k in (1, 0.5, 2))
            is_off = np.abs(scales).max() > FAR_SPREADS and best < min(others)
            return (
                "the loss wants the outputs in the targets' raw units, which no layer is known to write" * bool(is_off)
                or None
            )
        if line_up(outputs := objective.outputs(model, parts).detach(), parts.targets):
            written, added = writers(model, last, run := partial(objective.outputs, model, parts))
            units = written.values()
            is_free = torch.stack([torch.ones_like(outputs, dtype=torch.bool), *(each < 0 for each in units)]).all(0)
            mean, spread = moments(outputs.where(is_free, torch.nan).reshape(-1, size).double().numpy())
            is_far = np.hypot(mean - scales[0], spread) > FAR_SPREADS * scales[1]
            is_far |= (UNREACHED * spread < scales[1]) & (scales[1] > FAR_SPREADS)
            if (is_far & is_free.reshape(-1, size).any(0).numpy()).any() or _is_bent(model, written, added, run):
                return "the targets are in raw units, and no last layer writes them as they are"
    return None


def _is_bent(model: nn.Module, units: Mapping[OutputScaler, Tensor], added: Tensor, run: Callable[[], Tensor]) -> bool:
    """Whether the model makes something else of a layer's planned mean, as a softplus does of a small one."""

    def means(scaler: OutputScaler, raw: Tensor) -> Tensor:
        return torch.zeros_like(raw) + scaler.values[0].view(scaler.shape)

    model.eval()
    with writing({each: partial(means, each) for each in units}), torch.no_grad():
        found = run().double() - added
    scaled = ((each.values[:, unit], unit >= 0) for each, unit in units.items() if not is_identity(each.values.numpy()))
    return any((((found - mean).abs() > spread) & is_written).any() for (mean, spread), is_written in scaled)


def outputs_problem(model: nn.Module, objective: Objective, batches: Any) -> str | None:
    """Whether an own loss wants any other output far larger than it is, as it does a variance of raw targets."""
    with tolerated(), trial_pass(model, training=True, is_made_up=False):
        if not objective.own_loss or _raw_scales(objective, batches) is None:
            return None
        batch = for_model(copied(batches[0]), model)
        own = model.model if isinstance(model, Standardized) else model
        last = (each for each in scalers_of(model) if each.scaling.outputs and not isinstance(each.layer, Units))
        paths = {each.layer: each.scaling.modules[0] for each in last}
        for layer in own, *paths:
            result = _result(layer, model, objective, batch)
            if not _line(result, {}):  # the loss calls the model's parts, or it returns an object of its own
                continue
            levels = _far_levels(result, partial(_loss_if, layer=layer, model=model, objective=objective, batch=batch))
            path = paths.get(layer, "").removeprefix("model." * isinstance(model, Standardized))
            if levels:
                return (
                    "the loss wants an output far from where the model starts. To give it that size, add this to "
                    f"build_model, before its return: model{f'.get_submodule({path!r})' * bool(path)}"
                    f".register_forward_hook(lambda _, __, out: {_line(result, levels)})"
                )
            if layer is own:
                break
    return None


def _raw_scales(objective: Objective, batches: Any) -> Any:
    """Of the targets, or None if they are about standard."""
    if objective.kind in ("classes", "flags"):
        return None
    if not (targets := objective.targets(batches[0])).is_floating_point():
        return None
    size = targets.shape[-1] if targets.ndim > 1 else 1
    wanted = np.concatenate([as_rows(objective.targets(batch), -1, size) for batch in batches])
    return None if is_identity(scales := scales_of(wanted, leaves_out_far=True)) else scales


def _result(layer: nn.Module, model: nn.Module, objective: Objective, batch: Any) -> Any:
    """None if the loss never calls it."""
    seen = list[Any]()
    with layer.register_forward_hook(lambda _, __, result: seen.append(result)), torch.enable_grad():
        objective.loss(model, copied(batch))
    return next(iter(seen), None)


def _loss_if(changes: Changes, layer: nn.Module, model: nn.Module, objective: Objective, batch: Any) -> float:
    def changed(real: Any) -> Iterator[Any]:
        for place, each in enumerate(leaves(real)):
            for (at, column), values in changes.items():
                if at == place:
                    given = torch.as_tensor(values).to(each)
                    given = given.reshape(*given.shape, *[1] * (each.ndim - given.ndim))
                    given = given.view_as(each) if given.numel() == each.numel() else given
                    is_chosen = torch.arange(each.shape[-1]) == column if column is not None else torch.tensor(True)
                    each = torch.where(is_chosen, given + 0 * each, each)  # a loss may take its gradient by the inputs
            yield each

    hook = layer.register_forward_hook(lambda _, __, real: with_leaves(real, changed(real)))
    with hook, tolerated(), torch.random.fork_rng(devices=[]), torch.enable_grad():
        return float(objective.loss(model, copied(batch)).detach().nan_to_num(torch.inf))
    return torch.inf


def _far_levels(result: Any, loss_if: Callable[[Changes], float]) -> Changes:
    """The constants that the loss likes best for outputs that are far too small, or that make it far too large."""
    found = Changes()

    def with_level(place: int, column: int | None, level: float) -> float:
        return loss_if(found | {(place, column): level})

    for place, each in enumerate(leaves(result)):
        if not (isinstance(each, Tensor) and each.is_floating_point() and each.ndim):
            continue
        for column in range(each.shape[-1]) if each.ndim > 1 and 1 < each.shape[-1] <= MOST_COLUMNS else [None]:
            size = float((each if column is None else each[..., column]).detach().abs().max())
            before, at = loss_if(found), partial(with_level, place, column)
            for level in (sign * STEP * max(size, least) for least in (1, UNREACHED / STEP) for sign in (1, -1)):
                if (now := at(level)) < before and now < at(level / STEP):
                    while abs(level) < LARGEST and (then := at(STEP * level)) < now:
                        now, level = then, STEP * level
                    is_far = abs(level) >= UNREACHED * max(1, size / STEP) or before - now > SWAMPED * max(1, abs(now))
                    if is_far and abs(level) < LARGEST:
                        found[place, column] = min(
                            (float(f"{level * STEP ** (k / 4):.2g}") for k in range(-3, 4)), key=at
                        )
                        break
    return found


def _line(result: Any, levels: Changes) -> str:
    """An output that is never negative is multiplied. Any other is also moved to its level. Empty for nested ones."""

    def changed(place: int, text: str, real: Tensor) -> str:
        columns = [None] if (place, None) in levels else [*range(real.shape[-1] if real.ndim else 0)]
        if not any((place, column) in levels for column in columns):
            return text
        wanted = [
            (float(levels.get((place, x), 0)), bool((real if x is None else real[..., x]).min() > 0.25))
            for x in columns
        ]
        gains = [abs(level) / (1 if is_positive and level > 0 else 4) or 1 for level, is_positive in wanted]
        offsets = [0 if is_positive and level > 0 else level for level, is_positive in wanted]
        gain, offset = (
            f"{each[0]:g}" if len(each) == 1 else f"{text}.new_tensor([{', '.join(f'{x:g}' for x in each)}])"
            for each in (gains, offsets)
        )
        return f"{text} * {gain}" + f" + {offset}" * any(offsets)

    if isinstance(result, Tensor):
        return changed(0, "out", result)
    keys = [*result] if type(result) is dict else [*range(len(result))] if type(result) in (tuple, list) else []
    if not keys or not all(isinstance(result[key], Tensor) for key in keys):
        return ""
    texts = [changed(place, f"out[{key!r}]", result[key]) for place, key in enumerate(keys)]
    if isinstance(result, Mapping):
        return "{" + ", ".join(f"{key!r}: {text}" for key, text in zip(keys, texts, strict=True)) + "}"
    return f"({', '.join(texts)}{',' * (len(texts) == 1)})"
