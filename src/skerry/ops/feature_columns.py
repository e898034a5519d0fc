"""Which feature columns, categories and classes the fleet's sites read, as far as this machine can tell."""

import logging
import sys
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from skerry.data.agreement import ADVICE, Meaning, first_meaning
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.fleet.units import list_names
from skerry.tasks.loading import fleets_site, load_task

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class FleetColumns:
    columns: list[str]  # those of most sites, as a bundle holds them; empty if no site's are known
    disagreement: str | None = None


def fleet_columns(fleet: Fleet) -> FleetColumns:
    task = load_task(fleet.run.task, check_names=False)
    by_site: dict[str, Meaning] = {}
    for index, site in enumerate(fleet.sites):
        try:
            meaning = first_meaning(site.name, partial(task.site_data, fleets_site(fleet, index)))
        except BadInput:  # its files are elsewhere, or it will say what is wrong with them itself
            if not _may_read_rows(fleet.run.task):
                break  # `site_data` may be slow to fail
            continue
        if meaning is not None:
            by_site[site.name] = meaning
        elif not by_site:
            break  # the task does not call `read_rows`
    if not by_site:
        return FleetColumns([])
    [(key, _)] = Counter(meaning.key for meaning in by_site.values()).most_common(1)
    usual = next(meaning for meaning in by_site.values() if meaning.key == key)
    odd = {name: found for name, meaning in by_site.items() if (found := meaning.difference(usual))}
    if not odd:
        return FleetColumns(usual.for_bundle())
    first, found = next(iter(odd.items()))
    problem = f"The feature columns, or their words, differ at {list_names(list(odd))}: at {first}, {found}. {ADVICE}"
    return FleetColumns(usual.for_bundle(), problem)


def require_same_columns(fleet: Fleet) -> None:
    """For a rehearsal, which has every site's files."""
    if disagreement := fleet_columns(fleet).disagreement:
        raise BadInput(disagreement)


def columns_for_bundles(fleet: Fleet) -> list[str]:
    found = fleet_columns(fleet)
    if found.disagreement:
        log.warning("%s Those sites will refuse to train.", found.disagreement)
    if not found.columns and _may_read_rows(fleet.run.task):
        log.warning(
            "The task's feature columns cannot be learnt here. Unless it passes features=[...] to read_rows, a site "
            "whose files have named columns will refuse to train."
        )
    return found.columns


def _may_read_rows(task: str) -> bool:
    """If this is wrongly false, the bundles hold no columns, and sites are the stricter for it."""
    return "skerry.data.rows" in sys.modules or (task.endswith(".py") and b"read_rows" in Path(task).read_bytes())
