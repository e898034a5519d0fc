"""Checks on a site's own rows that standardising suits the model, before anything depends on it.

The measure is the same model on rows that were standardised by hand. Mostly one batch settles it: the model with its
scalers gets the very same gradient. If it does not, short trials show whether it learns as well all the same, with its
scalers or on raw readings. If neither does, the task is refused.
"""

import copy
import itertools
import math
import time
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data import nested
from skerry.data.batches import Data, for_model, shuffled
from skerry.data.devices import host_copy, on_host, tolerated
from skerry.errors import BadInput
from skerry.formats.learning import LearningSettings
from skerry.formats.plan import Plan
from skerry.learning.optimizer import NORMS
from skerry.learning.recipe import Recipe
from skerry.tasks.conversion import converted_for, measure_scales, scalers_of
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.own_losses import aims_at_targets, has_units
from skerry.tasks.scaling.meter import are_codes
from skerry.tasks.scaling.readings import Columns, Readings, tensors_by_place, with_tensors
from skerry.tasks.tracing.passes import floats_in
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept
from skerry.tensors.scales import is_identity

BATCHES, BATCH_ROWS, MOST_BYTES = 128, 32, 64 << 20
SAME_GRADIENT = 0.15  # of its length; the two ways of measuring differ by chance
TRIAL_STEPS = (256, 1024)
AS_GOOD, TOO_BAD = 0.01, 0.05  # in R², or in shares of the first loss
FAR_CODE = 5.0  # in spreads
USELESS = 0.5
FINE, CONSTANT = 2.0**-16, 2.0**-44  # spreads against their means: scales suit none between these, but float64 does
LARGEST = torch.finfo(torch.float32).max
CUT_SHORT = 0.5  # a trial without time for all its steps refuses only below this share of the score
LEAST_TRIAL_S, TRIAL_SHARE = 8.0, 0.002  # of the training time, for one trial
# Of a step of the default optimizer, of one before a GroupNorm, and of a task's: journal/bug-parents-scales-lost.md
MOST_JOLT, GROUPED_JOLT, OWN_JOLT = 0.25, 0.5, 3.0
UNSCALED_PARENT = (
    "init_from: the readings are in raw units, and the parent's layers got no scales, since {}. In a short trial, "
    "training ruined it. Mend that and provision the run again, or give build_optimizer a rate "
    "that suits raw units."
)
UNREAD = "its file has none, and neither heldout() nor the first site's rows could be read where the run was planned"


def sampled(data: Data) -> list[Any]:
    batches = shuffled(data, BATCH_ROWS, [0])
    return list(itertools.islice(batches, most_batches(next(batches))))


def most_batches(batch: Any) -> int:
    return max(2, min(BATCHES, MOST_BYTES // max(1, nested.size_bytes(batch))))


def trial_s(plan: Plan) -> float:
    return max(LEAST_TRIAL_S, TRIAL_SHARE * plan.cutoff_s)


def is_better_unscaled(
    task: Task,
    model: nn.Module,
    objective: Objective,
    batches: Sequence[Any],
    most_s: float = LEAST_TRIAL_S,
    in_loop: nn.Module | None = None,
    *,
    has_begun: Callable[[], bool] = lambda: False,
) -> bool:
    """`model` is converted, and is left as it is. Raises `BadInput` if it trains badly either way.

    `in_loop` is its twin, which a user's loop has been running in its own way. A parent is not tried once the site
    `has_begun`, as under a release with a milder trial: the plan is pinned by then, so a refusal would stall the run.
    A model that fails on standardised rows, such as one that reads a category from a column, has no measure to miss.
    """
    with on_host(model, in_loop):  # the trials make up values
        return _is_better_unscaled(task, host_copy(model), objective, batches, most_s, in_loop, has_begun)


def _is_better_unscaled(
    task: Task,
    model: nn.Module,
    objective: Objective,
    batches: Sequence[Any],
    most_s: float,
    in_loop: nn.Module | None,
    has_begun: Callable[[], bool],
) -> bool:
    columns, trials, too_fine = dict[int, Columns](), None, list[str]()
    with tolerated(), random_state_kept(), torch.enable_grad():
        readings = Readings(raw := [for_model(batch, model) for batch in batches])
        columns = dict(readings.columns)
        with modes_kept(model), buffers_kept(model):
            aims = len(list(nested.leaves(batches[0]))) < 2 or aims_at_targets(objective, model, batches[0])
        if not aims:  # such a loss converts its targets itself, as by a logarithm, and needs them raw
            columns.pop(-1, None)
        fitting = {place: each.measures.roomy for place, each in columns.items()}
        if -1 in columns and len(tensors_by_place(raw[0])) > 1:
            fitting[-1] = columns[-1].measures.of_targets(are_real=task.targets.real is not None)
        scales = {at: torch.from_numpy(each.scales()).view(2, *columns[at].shape) for at, each in fitting.items()}
        coarse = copy.deepcopy(scales)
        too_fine = [readings.name(at, column) for at in scales for column in _refine(scales[at], raw, at)]
        if not all(is_identity(each.numpy()) for each in scales.values()):
            trials = _Trials(task, model, objective, raw, [_by_hand(batch, scales) for batch in raw], aims)
    if trials is None:
        return False
    if not in_loop and (layout := converted_for(model)) and layout.inheritance.lacks_scales and not has_begun():
        is_ruined = False
        for trial in trials.is_jolted, partial(trials.trails_a_new_model, most_s):
            with tolerated(), random_state_kept(), torch.enable_grad():
                is_ruined = is_ruined or trial()
        if is_ruined:
            raise BadInput(
                UNSCALED_PARENT.format(f"the model cannot be traced ({x})" if (x := layout.untraced) else UNREAD)
            )
    if any(scaler.is_too_coarse for scaler in scalers_of(in_loop or trials.models["scaled"])):
        problem = "and autocast keeps too few of their digits for the final model to read them"
    else:
        way, wanted, best = "scaled", 0.0, 0.0
        with tolerated(), random_state_kept(), torch.enable_grad():
            way, wanted, best = trials.best_way(most_s)
            if too_fine and not way and trials.does_as_well([_scrambled(each, scales, coarse) for each in raw], best):
                by_hand, too_fine = [_by_hand(batch, coarse) for batch in raw], []
                way, wanted, best = _Trials(task, model, objective, raw, by_hand, aims).best_way(most_s)
        if way:
            return way == "raw"
        if too_fine:
            raise BadInput(
                f"{task.name}: {too_fine[0]} varies only in digits that skerry's scales cannot hold, which are "
                "float32. Subtract its offset in site_data, the same one at all sites."
            )
        problem = (
            "and skerry cannot standardise them inside this model. In a short trial it scored "
            f"{100 * wanted:.0f} on standardised rows, and at best {100 * best:.0f} on these"
        )
    arguments = [_argument("features", "axis", columns[min(columns)])]
    if objective.kind in ("quantities", None) and -1 in columns:
        arguments.append(_argument("targets", "target_axis", columns[-1]))
    remedy = f"End build_model with: return skerry.Standardized(model, {', '.join(arguments)})"
    if objective.own_loss and len(arguments) > 1:
        remedy = (
            "First take out of your loss any constant in the targets' units, such as a rating that divides them or the "
            f"0 of `y > 0`. It will get standardised targets, and would train the wrong model. {remedy}"
        )
    raise BadInput(f"{task.name}: the readings are in raw units, {problem}. {remedy}")


def _refine(scales: Tensor, batches: Sequence[Any], place: int) -> list[int]:
    """Gives their true scales to the columns that vary only in the digits of float64, and returns those."""
    if (tensors := [tensors_by_place(batch)[place] for batch in batches])[0].dtype != torch.float64:
        return []
    rows = torch.cat([each.reshape(-1, scales[0].numel()) for each in tensors]).cpu()
    means = rows.nanmean(0)
    spreads = (rows - means).square().nanmean(0).sqrt()
    are_fine = (CONSTANT * means.abs() < spreads) & (spreads < FINE * means.abs())
    scales.view(2, -1)[:, are_fine] = torch.stack([means, spreads])[:, are_fine]
    return are_fine.nonzero()[:, 0].tolist()


def _argument(name: str, axis_name: str, columns: Columns) -> str:
    """The signals lie along the axis on which the readings' sizes differ most."""
    usual = columns.measures.usual
    sizes = np.log(np.hypot(usual.mean, usual.spread) + 1e-30).reshape(columns.shape or (1,))
    axis = max(range(-1, -1 - sizes.ndim, -1), key=lambda axis: sizes.var(axis).mean())
    return f"{name}={sizes.shape[axis]}" + f", {axis_name}={axis}" * (axis != -1)


class _Trials:
    def __init__(
        self, task: Task, model: nn.Module, objective: Objective, raw: list[Any], by_hand: list[Any], aims: bool
    ) -> None:
        self._has_r2 = aims and objective.kind not in ("classes", "flags")
        self._task, self._objective, self._judging = task, objective, max(1, len(raw) // 8)
        self._batches = {"scaled": raw, "raw": raw, "by hand": by_hand}
        self.models = {way: copy.deepcopy(model).train() for way in self._batches}
        for way, each in self.models.items():
            for scaler in scalers_of(each):
                scaler.measuring = False
                if way == "by hand" or not scaler.scaling.given:
                    scaler.values.copy_(torch.tensor([[0.0], [1.0]]))
        measure_scales(self.models["scaled"], objective.loss, raw[:BATCH_ROWS])
        self._last_trial = 0.0, 0  # by hand: its merit and its steps
        self._first_loss = self._loss("by hand", self.models["by hand"])

    def best_way(self, most_s: float) -> tuple[str, float, float]:
        """Which way to take, or "" for none. Also gives the merit by hand, and the best other.

        The first batches' scales miss what a log begins without.
        """
        if self._is_equivalent("scaled"):
            return "scaled", 0.0, 0.0
        if rest := self._batches["scaled"][BATCH_ROWS:]:  # which the scales by hand have measured too
            self.models["scaled by all"] = copy.deepcopy(self.models["scaled"])
            self._batches["scaled by all"] = self._batches["scaled"]
            measure_scales(self.models["scaled by all"], self._objective.loss, rest)
            if self._is_equivalent("scaled by all"):
                return "scaled", 0.0, 0.0
        if self._is_equivalent_afresh():
            return "scaled", 0.0, 0.0
        for steps in TRIAL_STEPS:
            (by_hand, taken), merits = self._merit("by hand", steps, most_s), dict[str, float]()
            self._last_trial = by_hand, taken
            if by_hand < USELESS and self._has_units:  # which spoil the loss for standardised rows
                by_hand = self._merit("by hand", taken, loss=Objective("quantities").loss)[0]
            for way in ("scaled", "scaled by all", "raw") if rest else ("scaled", "raw"):
                merits[way] = self._merit(way, taken)[0]
                if merits[way] >= by_hand - AS_GOOD:
                    return way, by_hand, merits[way]
            if taken < steps:
                break
        way = max(merits, key=merits.__getitem__)
        will_do = merits[way] >= (by_hand - TOO_BAD) * (1 if taken == steps else CUT_SHORT)
        return way if will_do else "", by_hand, merits[way]

    def does_as_well(self, scrambled: list[Any], best: float) -> bool:
        """Whether noise in some columns' place closes half of the gap. In few rows, any column helps to memorise."""
        by_hand, steps = self._last_trial
        self.models["scrambled"], self._batches["scrambled"] = self.models["by hand"], scrambled
        return self._merit("scrambled", steps)[0] >= min(by_hand - TOO_BAD, (by_hand + best) / 2)

    def is_jolted(self) -> bool:
        """Whether one step moves a classifier's first layer by much of what tells rows apart there.

        That goes by the readings' units, so sites find the same. A loss shows the ruin of a rare fault only at some.
        """
        model, batch = copy.deepcopy(self.models["scaled"]), self._batches["scaled"][0]
        layers = [each for each in model.modules() if [*each.parameters(recurse=False)]]
        norms = [each for each in layers if isinstance(each, NORMS)]
        are_grouped = all(isinstance(each, nn.GroupNorm) and each.num_groups < each.num_channels for each in norms)
        if self._has_r2 or (norms and (self._task.build_optimizer or not are_grouped)):
            return False  # a norm of each channel by itself takes out a jolt
        calls: list[tuple[nn.Module, Tensor]] = []
        for each in layers:
            each.register_forward_pre_hook(lambda layer, args: calls.extend((layer, x) for x in floats_in(args)))
        settings = LearningSettings(warm_up_steps=0)
        recipe = Recipe(model, None, self._task.build_optimizer, self._objective.loss, 1, True, settings)
        recipe.backward(batch)
        layer, readings = calls[0]
        with random_state_kept():  # so that any dropout in the layer is the same both times
            before, *_ = floats_in(layer(readings))
        with random_state_kept():
            recipe.update(0)
        after, *_ = floats_in(layer(readings))
        most = OWN_JOLT if self._task.build_optimizer else GROUPED_JOLT if norms else MOST_JOLT
        return bool(0 < most * (before - before.mean(0)).norm() < (after - before).norm())

    def trails_a_new_model(self, most_s: float) -> bool:
        """Whether the parent does, on raw rows.

        Its weights take raw rows, so it is no measure for itself on standardised ones.
        """
        torch.manual_seed(0)
        trials, fresh = copy.copy(self), self._task.build_model().cpu().train()
        trials.models, trials._first_loss = self.models | {"by hand": fresh}, self._loss("by hand", fresh)
        wanted, taken = trials._merit("by hand", TRIAL_STEPS[0], most_s)
        return (wanted - TOO_BAD) * (1 if taken == TRIAL_STEPS[0] else CUT_SHORT) > trials._merit("scaled", taken)[0]

    def _is_equivalent_afresh(self) -> bool:
        """A parent's scales are kept, and differ from those by hand as last month's rows do from these."""
        model = self.models["afresh"] = copy.deepcopy(self.models["scaled"])
        if not any(x.scaling.given and not is_identity(np.array(x.scaling.given)) for x in scalers_of(model)):
            return False
        for scaler in scalers_of(model):
            scaler.scaling = replace(scaler.scaling, given=())
            scaler.forget()
        measure_scales(model, self._objective.loss, self._batches.setdefault("afresh", self._batches["scaled"]))
        return self._is_equivalent("afresh")

    def _is_equivalent(self, scaled: str) -> bool:
        gradients = []
        for way in (scaled, "by hand"):
            torch.manual_seed(0)
            model = copy.deepcopy(self.models[way])
            torch.autograd.backward(self._objective.loss(model, self._batches[way][0]))
            gradients.append(torch.cat([p.grad.to_dense().flatten() for p in model.parameters() if p.grad is not None]))
        return bool((gradients[0] - gradients[1]).norm() <= SAME_GRADIENT * gradients[1].norm())

    def _merit(self, way: str, steps: int, most_s: float = math.inf, loss: Loss | None = None) -> tuple[float, int]:
        """From 0 to 1, on batches that did not train. Also returns the steps that there was time for."""
        torch.manual_seed(0)
        model, began_s = copy.deepcopy(self.models[way]), time.thread_time()
        recipe = Recipe(model, None, self._task.build_optimizer, loss or self._objective.loss)
        for step, batch in zip(range(steps), itertools.cycle(self._batches[way][self._judging :])):
            if (progress := max(step / steps, (time.thread_time() - began_s) / most_s)) >= 1:
                steps = step
                break
            recipe.step(batch, progress)
        judging, parts = self._batches[way][: self._judging], Objective(None).split(self._batches[way][0])
        if not self._has_r2 or not parts or not parts.targets.is_floating_point():
            merit = 1 - self._loss(way, model) / self._first_loss
        else:
            merit = _r2(model.eval(), judging, self._taught)
        return (min(1.0, merit) if merit > 0 else 0.0), steps

    @cached_property
    def _has_units(self) -> bool:
        is_plain = self._has_r2 and self._objective.kind in ("quantities", None)
        return is_plain and has_units(self._objective, self.models["raw"], self._batches["raw"][0])

    @cached_property
    def _taught(self) -> list[Tensor]:
        """Of each judging batch, the targets that the loss reads. Its mask finds no code in standardised rows."""
        model, found = copy.deepcopy(self.models["scaled"]), []
        for batch in self._batches["scaled"][: self._judging]:
            *others, targets = nested.leaves(batch)
            shift, slopes = nn.Parameter(torch.zeros(targets.shape).to(targets.device, targets.dtype)), None
            with tolerated(), random_state_kept():
                loss = self._objective.loss(model, nested.with_leaves(batch, iter([*others, targets + shift])))
                slopes = torch.autograd.grad(loss, shift)[0]
            found.append(torch.ones_like(shift, dtype=torch.bool) if slopes is None else slopes != 0)
        return found if any(each.any() for each in found) else [~each for each in found]

    def _loss(self, way: str, model: nn.Module) -> float:
        losses = (self._objective.loss(model, batch).item() for batch in self._batches[way][: self._judging])
        return sum(losses) or 1e-30


def _r2(model: nn.Module, batches: Sequence[Any], taught: Sequence[Tensor]) -> float:
    """Each target is judged by the output that fits it best, since only the loss knows which is meant for it."""
    outputs, targets = [], []
    for (inputs, _, wanted), counts in zip(map(Objective(None).parts, batches), taught, strict=True):
        given = [each.detach() for each in floats_in(model(*inputs)) if each.shape[:1] == wanted.shape[:1]]
        outputs.append(torch.cat([each.reshape(len(each), -1) for each in given], 1))
        targets.append(wanted.masked_fill(~counts, math.nan).reshape(len(wanted), -1))
    alike = [place for place, each in enumerate(targets) if each.shape[1] == targets[0].shape[1]]
    found, true = (torch.cat([each[place] for place in alike]).double() for each in (outputs, targets))
    true, found = true[:, :: true.shape[1] // 256 | 1], found.nan_to_num(0, LARGEST, -LARGEST)
    known, true = true.isfinite().double(), true.nan_to_num(0, 0, 0)
    starts = (true.sum(0) / known.sum(0)).nan_to_num()  # squares of raw values would drown the errors of fine ones
    middles = found.median(0).values
    ours, theirs, gaps = known * (true - starts), found - middles, starts[:, None] - middles
    squares = ours.square().sum(0)[:, None] - 2 * ours.T @ theirs + known.T @ theirs.square()
    squares += gaps * (gaps * known.sum(0)[:, None] - 2 * known.T @ theirs)
    errors, spreads = squares.amin(1), ours.square().sum(0)
    return float((1 - errors / spreads)[spreads > 0].clamp_min(0).mean())


def _by_hand(batch: Any, scales: dict[int, Tensor]) -> Any:
    """An error code stays as it is, so that a mask still finds it."""
    raw, scaled = tensors_by_place(batch), {}
    for place, each in scales.items():
        standard = (raw[place] - each[0].to(raw[place])) / each[1].to(raw[place])
        is_code = torch.from_numpy(are_codes(raw[place].float().numpy())) & (standard.abs() > FAR_CODE)
        scaled[place] = torch.where(is_code, raw[place], standard)
    return with_tensors(batch, scaled)


def _scrambled(batch: Any, scales: dict[int, Tensor], coarse: dict[int, Tensor]) -> Any:
    """By hand, but each column that has a finer scale than in `coarse` holds noise, which a row keeps."""
    scaled = tensors_by_place(batch := _by_hand(batch, scales))
    are_coarse = {at: (scales[at] == coarse[at]).all(0) for at in scales}
    return with_tensors(
        batch, {at: scaled[at].where(are_coarse[at], 2**0.5 * (1e4 * scaled[at]).sin()) for at in scales}
    )
