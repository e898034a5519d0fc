"""`doctor`'s look at a site's readings: whether the site is far from the fleet.

A run finds that out by gossip. Before it, the fleet is what can be read here: other sites' rows, or the held-out ones.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

from skerry.daemon.checkpoints import Checkpoints
from skerry.data.batches import Data, shuffled
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.learning.statistics.panel import LEAST_JUDGES, Panel, Profile, far_reason, packed_codes, summed_up
from skerry.tasks.loading import FleetInfo, Task
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.readings import Readings
from skerry.trainer.proof import sampled
from skerry.trainer.scoring import site_info

MOST_OTHERS = 8


def check_readings(bundle: Bundle, task: Task, data: Data) -> None:
    """Call it last, since it reads other files than the site's."""
    if not bundle.holds_earlier_run:
        last = Checkpoints.of(bundle).last(weights_only=True, gives_up=True)
        if last and last.label.refused:
            when = "That is its last checkpoint's word: a restart on mended data judges it anew"
            raise BadInput(f"{bundle.name} trains no shared weight: {last.label.refused}. {when}")
    if bundle.name in bundle.plan.training.keep_outliers:
        return
    readings, own = profile_of(bundle.index, data, task.meaning)
    if len(own.parts) > 2 and not task.contract.has_split:  # an unread tensor, such as timestamps, excludes no site
        unused = task.targets.unused(next(shuffled(data, 2, [0])))
        own = Profile(
            own.site, 1, {part: each for part, each in own.parts.items() if int(part) not in unused}, codes=own.codes
        )
    panel = Panel()
    panel.add([own, *(profile_of(index, rows, task.meaning)[1] for index, rows in _others(bundle, task))])
    with suppress(BadInput):
        fleet = FleetInfo(len(bundle.plan.sites), bundle.plan.seed)
        if len(panel.judges) < LEAST_JUDGES and (heldout := task.heldout(fleet)) is not None:
            panel.add(profile_of(-1 - vote, heldout, task.meaning)[1] for vote in range(LEAST_JUDGES))
    if far := panel.far_column(own):
        reason = far_reason(readings.name(int(far[0]), far[1]), far[2])
        raise BadInput(f"{bundle.name} would train no shared weight: {reason}")


def profile_of(site: int, data: Data, objective: Objective) -> tuple[Readings, Profile]:
    readings = Readings(map(objective.readings, sampled(data)))
    parts, far = summed_up({str(at): (each.measures, each.measures.usual) for at, each in readings.columns.items()})
    return readings, Profile(site, 1, parts, far=far, codes=packed_codes(readings))


def _others(bundle: Bundle, task: Task) -> Iterator[tuple[int, Data]]:
    """The roster's paths are known only where the other bundles lie beside this one, as they were provisioned."""
    sites, own = bundle.plan.sites, site_info(bundle)
    for index in set(range(0, len(sites), -(-len(sites) // MOST_OTHERS))) - {bundle.index}:
        with suppress(BadInput):
            path = Bundle.open(bundle.path.parent / sites[index].name).data if own.data else ""
            if not path or path != own.data:
                yield index, task.site_data(replace(own, index=index, name=sites[index].name, data=path))
