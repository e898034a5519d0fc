"""The second stage of a simulated run: the shipped aligner at every site, with its real bytes, added up in trees."""

import copy
import random
from collections.abc import Sequence
from functools import partial

import torch
from msgspec.structs import replace

from skerry.formats.align import AlignPlan, AlignReport, SumSize
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.shared import SharedModel
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.simulate.fleet import Fleet, Shard
from skerry.learning.simulate.site import Site
from skerry.learning.simulate.trial import Setup
from skerry.planning.align import plan_align
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tensors.addends import add
from skerry.tensors.state import State

FAN_IN = 6


class AligningSite:
    def __init__(self, site: Site, plan: AlignPlan, initial: State, shared: SharedModel) -> None:
        self._site, trial = site, site.setup.trial
        self._gradients = TaskGradients(site.setup.task, shared.model, site.all_rows, site.info)
        self.aligner = Aligner(
            plan,
            site.model,
            initial,
            rows=site.rows,
            seed=trial.seed,
            sound=site.mixer.may_contribute,
            shared=shared,
        )

    def addends(self) -> list[bytes] | None:
        if not self._site.takes_part:
            return None
        torch.manual_seed(self._site.random.getrandbits(63))
        self._gradients.add_to(self.aligner)
        return self.aligner.addends(None if self._site.setup.trial.own_loop else self._gradients.withheld_loss)


def align(fleet: Fleet) -> dict[str, float]:
    """Leaves every surviving site with its corrected model, and gives no weight to those that die."""
    trial, model_bytes = fleet.setup.trial, layout_of(fleet.setup.initial).model_bytes
    if (plan := _plan(fleet.setup)) is None:
        return {}
    chance = random.Random(trial.seed)
    dying = set(chance.sample(range(trial.sites), round(trial.align.dead * trial.sites)))
    fleet.each_shard(_start, plan)
    sent_bytes, round_, done = 0.0, 0, False
    while not done:
        away = {site for site in range(trial.sites) if round_ and chance.random() < trial.align.late}
        away |= dying if round_ > plan.passes / 2 else set()
        found = {site: each for shard in fleet.each_shard(_addends) for site, each in shard.items() if site not in away}
        addends, size = [found[site] for site in sorted(found)], plan.each_pass if round_ else plan.preview
        totals = [_total([each[s] for each in addends], size, chance) for s in range(size.slices)]
        sent_bytes += sum(len(part) for each in addends for part in each) / trial.sites + sum(map(len, totals))
        done, report = fleet.each_shard(_apply, totals, round_ / plan.passes)[0]
        round_ += 1
    fleet.each_shard(_finish, dying)
    losses = {"loss_before": report.loss_before, "loss_after": report.loss_after}
    figures = {"passes": report.passes, "best_pass": report.best_pass, "align_models": sent_bytes / model_bytes}
    return figures | {name: loss for name, loss in losses.items() if loss is not None}


def _plan(setup: Setup) -> AlignPlan | None:
    layout, settings = layout_of(setup.initial), setup.trial.align
    payload_bytes, moved_values = int(settings.models * layout.model_bytes), setup.gossip.core_values or None
    plan = plan_align(layout, payload_bytes, settings.most_passes, moved_values=moved_values)
    return plan and replace(plan, each_pass=replace(plan.each_pass, slices=settings.slices))


def _total(addends: Sequence[bytes], size: SumSize, chance: random.Random) -> bytes:
    addends = chance.sample(addends, len(addends))
    while len(addends) > FAN_IN:
        groups = -(-len(addends) // FAN_IN)
        partial_sum = partial(add, room_bytes=size.addend_bytes // size.slices)
        addends = [partial_sum(addends[group::groups], seed=chance.getrandbits(63)) for group in range(groups)]
    return add(addends, size.total_bytes // size.slices, chance.getrandbits(63))


def _start(shard: Shard, plan: AlignPlan) -> None:
    initial, trial = state_of(shard.setup.initial), shard.setup.trial
    shared = SharedModel(plan, copy.deepcopy(shard.setup.initial), initial, trial.seed, trial.align.settings)
    shard.notes["shared"] = shared
    shard.notes["aligning"] = {index: AligningSite(site, plan, initial, shared) for index, site in shard.sites.items()}


def _addends(shard: Shard) -> dict[int, list[bytes]]:
    return {index: addends for index, site in shard.notes["aligning"].items() if (addends := site.addends())}


def _apply(shard: Shard, totals: list[bytes], progress: float) -> tuple[bool, AlignReport]:
    for site in shard.notes["aligning"].values():
        site.aligner.apply(totals, progress)
    return site.aligner.done, site.aligner.report()


def _finish(shard: Shard, dead: set[int]) -> None:
    for index, site in shard.notes.pop("aligning").items():
        load_state(shard.sites[index].model, site.aligner.corrected(in_preview=not shard.setup.trial.align.own_models))
        shard.sites[index].rows *= index not in dead
