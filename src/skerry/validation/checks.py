"""What `plan` and `doctor` refuse: rows that cannot be withheld as the fleet file says."""

from contextlib import suppress

from skerry.data.batches import Data
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.formats.plan import Withhold
from skerry.tasks.loading import SiteInfo, Task, fleets_site, fleets_task
from skerry.tasks.undo import random_state_kept
from skerry.validation.copies import MISLEADING
from skerry.validation.labels import stated_labels
from skerry.validation.split import Withholding


def check_cut(task: Task, data: Data, site: SiteInfo, withhold: Withhold | None, *, aligns: bool) -> list[str]:
    """Returns any warning. The rows of a `site_heldout` can judge whatever the withheld ones are like."""
    checks_copies = aligns and not (withhold or task.has_site_heldout)
    if not (checks_copies or withhold == "groups"):
        return []
    withholding = Withholding(site, withhold=withhold, checks_copies=checks_copies)
    if (doubt := withholding.cut(data, lambda: stated_labels(data, task.meaning)).doubt) in MISLEADING:
        raise BadInput(f"{task.name}: at {site.name}, {doubt}.")
    return [doubt] if doubt else []


def check_fleets_cuts(fleet: Fleet, *, only_first: bool = False) -> None:
    """On a few sites' rows, if they can be read here."""
    task, count, withhold = fleets_task(fleet), len(fleet.sites), fleet.training.withhold
    indices = {0} if only_first else {0, count // 2, count - 1}
    for index in sorted(indices) if withhold == "groups" or not task.has_site_heldout else ():
        site, data = fleets_site(fleet, index), None
        with suppress(BadInput, RunFailed), random_state_kept():
            data = task.site_data(site)
        if data is not None:
            check_cut(task, data, site, withhold, aligns=fleet.merge.align)
