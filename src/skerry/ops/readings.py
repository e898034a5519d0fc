"""`doctor`'s look at a site's readings: whether any are wild, and whether the site is far from the fleet.

A run finds that out by gossip. Before it, the fleet is what can be read here: other sites' rows, or the held-out ones.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

from skerry.daemon.checkpoints import Checkpoints
from skerry.data import agreement
from skerry.data.batches import Data
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.learning.statistics.panel import LEAST_JUDGES, Panel, Profile, far_reason, packed
from skerry.tasks.loading import FleetInfo, Task
from skerry.tasks.scaling.screen import Screen
from skerry.trainer.proof import sampled
from skerry.trainer.scoring import site_info

MOST_OTHERS = 8


def check_readings(bundle: Bundle, task: Task, data: Data) -> list[str]:
    """Returns notes. Call it last, since it reads other files than the site's."""
    if not bundle.holds_earlier_run:
        last = Checkpoints.of(bundle).last(weights_only=True, gives_up=True)
        if last and last.label.refused:
            when = "That is its last checkpoint's word: a restart early in training judges it anew"
            raise BadInput(f"{bundle.name} trains no shared weight: {last.label.refused}. {when}")
    names, (screen, own) = [read.columns for read in agreement.reads.values()], profile_of(bundle.index, data)
    notes = [] if screen.first_wild is None else [f"{screen.name(*screen.first_wild, names)} has wild readings"]
    if bundle.name in bundle.plan.training.keep_outliers:
        return notes
    panel = Panel()
    panel.add([own, *(profile_of(index, rows)[1] for index, rows in _others(bundle, task))])
    with suppress(BadInput):
        fleet = FleetInfo(len(bundle.plan.sites), bundle.plan.seed)
        if len(panel.judges) < LEAST_JUDGES and (heldout := task.heldout(fleet)) is not None:
            panel.add(profile_of(-1 - vote, heldout)[1] for vote in range(LEAST_JUDGES))
    if far := panel.far_column(own):
        reason = far_reason(screen.name(int(far[0]), far[1], names), far[2])
        raise BadInput(f"{bundle.name} would train no shared weight: {reason}")
    return notes


def profile_of(site: int, data: Data) -> tuple[Screen, Profile]:
    screen = Screen()
    screen.measuring = True
    for batch in sampled(data):
        screen(batch)
    return screen, Profile(site, 1, {str(place): packed(each.moments) for place, each in screen.columns.items()})


def _others(bundle: Bundle, task: Task) -> Iterator[tuple[int, Data]]:
    """The roster's paths are known only where the other bundles lie beside this one, as they were provisioned."""
    sites, own = bundle.plan.sites, site_info(bundle)
    for index in set(range(0, len(sites), -(-len(sites) // MOST_OTHERS))) - {bundle.index}:
        with suppress(BadInput):
            path = Bundle.open(bundle.path.parent / sites[index].name).data if own.data else ""
            if not path or path != own.data:
                yield index, task.site_data(replace(own, index=index, name=sites[index].name, data=path))
