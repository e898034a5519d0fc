"""Refuses rows that the plan's scales do not suit, and a model that those cannot standardise. See docs/models.md."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data import agreement, nested
from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.errors import BadInput, QuotingError
from skerry.formats.ranges import UNSUITED, SiteRanges
from skerry.tasks.checks.losses import split_refusal
from skerry.tasks.checks.reach import outputs_problem, targets_problem
from skerry.tasks.checks.units import converting_refusal, loss_problem
from skerry.tasks.conversion import converted_for, scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.advice import fitted, has_plain_parent, line_for, ranges_in
from skerry.tasks.ranges.measuring import (
    FINEST,
    WIDEST,
    Met,
    are_standard,
    as_rows,
    column_scales,
    met_in,
    moments,
    watching,
    without_far,
)
from skerry.tasks.scaling.far import FAR_SPREADS, Range
from skerry.tasks.scaling.scaler import SPIKE_SPREADS, InputScaler, OutputScaler, Scaler, channel_axis
from skerry.tasks.scaling.standardized import Clamp, Standardized, Units, clamps_in
from skerry.tasks.tracing.passes import floats_in, trial_pass
from skerry.tensors.scales import is_identity

MOST = 0.5  # of a column's rows
CLAMPED_IN_FLEET, CLAMPED_AT_SITE = 0.03, 0.1  # likewise, of readings that are neither spikes nor a code
SMALLER_UNIT = 100.0
SPIKED_SHARE, LEAST_SPIKES = 0.003, 3  # of a column's rows, from which far values are refused
SPIKED = "{} is far from its usual values in some rows. They train as they are, so state ranges that clamp them"
NARROWER = 32.0  # times the column that it shares a scale with
_OR_RAW = "To train on the readings as they are, set standardize = false under [training]."
_NORMS_COLUMNS = nn.modules.batchnorm._NormBase, nn.Embedding, nn.EmbeddingBag
_DROPOUTS = nn.modules.dropout._DropoutNd


def range_problem(met: Met, *, counts_spikes: bool = False) -> str | None:
    """Whether a column is mostly out of range, or in a smaller unit. The text quotes no reading."""
    for place, rows in met.items():
        if isinstance(place, Clamp):
            low, high = place.limits.flatten(1).double().cpu().numpy()
            centre, spread, limit = (low + high) / 2, (high - low) / 6, 3.0
        else:
            (centre, spread), limit = place.values.double().numpy(), FAR_SPREADS
        distances, known = np.abs(rows - centre) / spread, np.isfinite(rows).sum(0)
        for column in np.flatnonzero((distances > limit).sum(0) > MOST * known):
            levels = np.unique(distances[np.isfinite(distances[:, column]), column])
            if not isinstance(place, Clamp) or (levels > limit).sum() > max(1, MOST * len(levels)):  # or it is dead
                return f"most of {_name(place, column)} is out of range"
        (mean, own), size = moments(rows), np.hypot(centre, spread)
        is_small = (SMALLER_UNIT * np.hypot(mean, own) < size) & ~(np.abs(rows) * SMALLER_UNIT / 3 > size).any(0)
        for column in np.flatnonzero(is_small & (4 * np.abs(centre) > spread) & (4 * np.abs(mean) > own) & (own > 0)):
            return f"{_name(place, column)} is over {SMALLER_UNIT:g} times smaller than its range"
        if counts_spikes and isinstance(place, InputScaler):
            is_blank = ~np.nan_to_num(rows).any(1, keepdims=True) & (rows.shape[1] > 1)  # other zeros may be masks
            is_blank &= not place.reads_steps
            for column in np.flatnonzero(_are_many((distances > SPIKE_SPREADS) & ((rows != 0) | is_blank)))[:1]:
                return f"{_name(place, column)} has far values, which nothing in the model clamps"
    return None


def _clamped_problem(met: Met, share: float) -> str | None:
    """Whether the clamp would flatten real readings, as in a season that the ranges were not made for."""
    for place, rows in met.items():
        if isinstance(place, Clamp):
            low, high = place.limits.flatten(1).double().cpu().numpy()
            beyond = np.maximum(low - rows, rows - high) / (high - low)
            is_clamped = (beyond > 0) & (beyond < SPIKE_SPREADS / 6) & ~Range.of(rows).far(rows)
            for column in np.flatnonzero(is_clamped.mean(0) > share):
                counts = np.unique(rows[is_clamped[:, column], column], return_counts=True)[1]
                if counts.sum() - counts.max() > share * len(rows):
                    return f"much of {_name(place, column)} would be clamped, since its range is too narrow"
    return None


def unplanned_problem(met: Met) -> str | None:
    """Whether a layer meets raw readings that no plan has seen. A few narrow columns may only describe the site."""
    for place, rows in met.items():
        if isinstance(place, Clamp) or place.scaling.is_measured or place.scaling.given:
            continue
        if is_identity(place.values.numpy()):  # or else an earlier release has measured them
            scales, varies = column_scales(rows := without_far(rows)), moments(rows)[1] > 0
            is_raw = ~are_standard(scales)
            if (np.hypot(*scales) > WIDEST).any() or (is_raw & varies).sum() > MOST * varies.sum():
                return f"{_name(place, is_raw.argmax())} is in raw units, and the plan was made without any rows"
    return None


def site_refusal(
    model: nn.Module, objective: Objective, batches: Sequence[Any], site: str, *, has_begun: bool = False
) -> BadInput | None:
    """`model` is on the CPU, with the scales that the site trains on. Once it `has_begun`, the model is not judged."""
    problem = far = range_problem(met := met_in(model, objective, batches), counts_spikes=not has_begun)
    if not (problem or has_begun):
        problem = _clamped_problem(met, CLAMPED_AT_SITE) or unplanned_problem(met)
        problem = problem or layer_problem(model, objective, batches) or targets_problem(model, objective, batches)
        if not (problem or _has_parent(model)) and (problem := outputs_problem(model, objective, batches)):
            return QuotingError(
                f"{site}: {problem}", f"{UNSUITED}: an output needs a scale. Its log has the line to add"
            )
    if not problem:
        return None
    shared = (
        f"{UNSUITED}: {problem}. If its data is wrong, mend it and restart the site. Otherwise run `skerry doctor` on "
        "the observer's bundle, which prints ranges for all sites, and provision again"
    )
    remedy = _remedy(model, objective, batches, may_wrap=not far, at_site=True)
    return QuotingError(f"{site}: {shared}. For this site alone: {remedy}", shared)


def plan_refusal(model: nn.Module, objective: Objective, batches: Sequence[Any], task_name: str) -> BadInput | None:
    """`batches` come from the sites that have set the scales."""
    if refusal := converting_refusal(objective, model, for_model(batches[0], model), task_name):
        return refusal
    is_counted = isinstance(model, Standardized) and model.targets and not model.targets.stated
    if is_counted and objective.split(batches[0]) is None:  # so their scales cannot be measured
        return split_refusal(objective, model, for_model(batches[0], model), f"{task_name}: the data")
    met = met_in(model, objective, batches)
    if problem := bypass_problem(model, met):
        with tolerated(), trial_pass(model, training=True, is_made_up=False), torch.enable_grad():
            objective.loss(model, for_model(nested.copied(batches[0]), model))
            return BadInput(f"{task_name}: {problem}.")
    for scaler, rows in met.items():
        if isinstance(scaler, InputScaler) and not any(isinstance(place, Clamp) for place in met):
            spread, is_far = scaler.values[1].numpy(), Range.of(rows).far(rows)
            is_far &= np.abs(rows - scaler.values[0].numpy()) > FAR_SPREADS * spread
            for column in np.flatnonzero(_are_many(is_far))[:1]:
                example = rows[is_far[:, column], column][0]
                return BadInput(
                    f"{task_name}: {_name(scaler, column)} has far values, such as {example:.7g}, beside which the "
                    "model could not learn the others. If that is a code for a gap, pass it to read_rows under "
                    f"missing_values. Otherwise state the ranges. {_remedy(model, objective, batches)}"
                )
        for column in np.flatnonzero(FAR_SPREADS * _varying(rows) < FINEST * np.abs(moments(rows)[0]))[:1]:
            return BadInput(
                f"{task_name}: {_name(scaler, column)} varies only in digits that float32 cannot hold. Subtract "
                "its offset in site_data, the same one at all sites."
            )
    if problem := range_problem(met, counts_spikes=True):
        if not _has_parent(model) or range_problem({x: rows for x, rows in met.items() if isinstance(x, Clamp)}):
            return BadInput(f"{task_name}: {problem}. {_remedy(model, objective, batches)}")
        return BadInput(
            f"init_from: by the parent's scales, {problem}, so the parent would misread it. Convert it to the unit "
            "that the parent knew, or train a new model without init_from. If the sensor is dead and reads a constant, "
            f"clamp it. {_remedy(model, objective, batches)}"
        )
    if problem := _clamped_problem(met, CLAMPED_IN_FLEET):
        return BadInput(f"{task_name}: {problem}. {_remedy(model, objective, batches)}")
    if problem := layer_problem(model, objective, batches) or targets_problem(model, objective, batches):
        return BadInput(
            f"{task_name}: {problem}. {_OR_RAW} Otherwise: {_remedy(model, objective, batches, may_wrap=True)}"
        )
    if problem := loss_problem(model, objective, batches[0]) or outputs_problem(model, objective, batches):
        return BadInput(f"{task_name}: {problem}")
    return None


def spike_note(model: nn.Module) -> str | None:
    """It reaches the observer, so it quotes no value."""
    names = (_name(scaler, column) for scaler in scalers_of(model) for column in sorted(scaler.far_columns))
    return next((SPIKED.format(name) for name in names), None)


def bypass_problem(model: nn.Module, met: Met) -> str | None:
    if clamps_in(model) and not any(isinstance(place, Clamp) for place in met):
        return (
            "the model's parts or its `forward` are called in its place, so training would miss the clamp that the "
            "final model has. Call the model itself, or take the ranges out and clamp the readings in the rows"
        )
    return None


def coarse_problem(model: nn.Module) -> str | None:
    if any(scaler.is_too_coarse for scaler in scalers_of(model)):
        return "autocast keeps too few digits of the raw readings for the final model to read them"
    return None


def layer_problem(model: nn.Module, objective: Objective, batches: Sequence[Any]) -> str | None:
    """Whether raw readings still reach a layer that trains, or signals of unlike sizes share one scale."""
    if not any(map(_is_large, floats_in(_inputs(objective, batches[0])))):
        return coarse_problem(model)
    scalers = {each.layer: each for each in scalers_of(model) if isinstance(each, InputScaler)}
    names, problems = {layer: name or "itself" for name, layer in model.named_modules()}, list[str]()
    batch = for_model(nested.copied(batches[0]), model)

    def see(layer: nn.Module, values: Tensor) -> None:
        if (scaler := scalers.get(layer)) is None:
            if not values.requires_grad and _is_large(values):
                problems.append(f"the readings are in raw units, and skerry cannot scale the layer {names[layer]}")
        elif not is_identity(scaler.values.numpy()) and _mixes_signals(scaler, values, nested.rows_in(batch)):
            problems.append(f"the layer {names[layer]} reads raw signals of unlike sizes in one column")

    trained = (each for each in names if any(weight.requires_grad for weight in each.parameters(recurse=False)))
    layers = *trained, *(each for each in names if isinstance(each, _DROPOUTS))
    watched = watching((each for each in layers if not isinstance(each, _NORMS_COLUMNS)), see)
    with trial_pass(model, training=True, is_made_up=False), watched, tolerated(), torch.enable_grad():
        objective.loss(model, batch)
    return problems[0] if problems else coarse_problem(model)


def _mixes_signals(scaler: InputScaler, values: Tensor, rows: int) -> bool:
    values = values.detach().movedim(channel_axis(scaler.layer), -1).double()
    if len(values) != rows and (values.ndim > 2 or len(values) % rows):
        return False
    places = values.reshape(rows, -1, values.shape[-1])
    low, high = places.sort(0).values[[rows // 4, -1 - rows // 4]]
    spreads = torch.from_numpy(moments(as_rows(places, -1, places.shape[-1]))[1])
    return bool(((low < high) & (NARROWER * places.std(0) < spreads)).any())


def _remedy(
    model: nn.Module, objective: Objective, batches: Sequence[Any], *, may_wrap: bool = False, at_site: bool = False
) -> str:
    """Far values need only a clamp, and would mislead the checks that call for a wrapper."""
    if has_plain_parent(layout := converted_for(model)) and may_wrap and not at_site:
        return "provision where the rows can be read, or train a new model in skerry.Standardized (docs/models.md)."
    layer, targets = (may_wrap and bool(each(model, objective, batches)) for each in (layer_problem, targets_problem))
    found, covering = (ranges_in(model, objective, batches, covers_far=each) for each in (False, True))
    if layer and isinstance(model, Standardized) and isinstance(model.features, Units):
        return (
            "skerry.Standardized scales only the first input, and `forward` must not count on its raw units. Scale the "
            f"others in `forward`, or take the wrapper off. {line_for(SiteRanges(found.features), None, covering)}"
        )
    found = fitted(found, model, objective, batches[0], is_unscalable=layer, is_unreached=targets)
    if targets and not (layer or at_site or clamps_in(model) or (found.features and found.features.wraps)):
        found = SiteRanges(None, found.targets)
    is_new = at_site or any(each.targets for each in clamps_in(model)) or (layout and layout.inheritance.outputs)
    is_needed = is_new or (found.targets and found.targets.wraps)
    return line_for(found if is_needed else SiteRanges(found.features), layout, covering)


def _has_parent(model: nn.Module) -> bool:
    return bool((layout := converted_for(model)) and layout.inherited)


def _inputs(objective: Objective, batch: Any) -> list[Any]:
    with tolerated():
        batch = objective.parts(batch)[:2]
    return list(nested.leaves(batch))


def _is_large(values: Tensor) -> bool:
    """Whether over an eighth of the rows have such a value in some place."""
    is_plain = values.layout == torch.strided and not values.is_nested and values.ndim and values.numel()
    return bool(is_plain and ((values.abs() > FAR_SPREADS).sum(0) > len(values) / 8).any())


def _varying(rows: Any) -> Any:
    """The spreads, with infinity for a constant."""
    spreads = np.sqrt(np.nansum((rows - moments(rows)[0]) ** 2, 0) / len(rows))
    return np.where(spreads > 2.0**-44 * np.abs(moments(rows)[0]), spreads, np.inf)


def _are_many(cells: Any) -> Any:
    return cells.sum(0) >= max(LEAST_SPIKES, SPIKED_SHARE * len(cells))


def _name(place: Scaler | Clamp, column: int | np.intp) -> str:
    size = place.limits.shape[1] if isinstance(place, Clamp) else place.scaling.size
    if isinstance(place, OutputScaler):
        return "the target" if size == 1 else f"target {column}"
    names = next(
        (each.columns for each in agreement.reads.values() if each.columns and not size % len(each.columns)), ()
    )
    return f"the feature {names[int(column) % len(names)]}" if names else f"feature {column}"
