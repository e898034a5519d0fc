"""Which feature columns the fleet's sites read, as far as this machine can tell."""

import logging
import sys
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from skerry.data.agreement import ADVICE, difference, first_columns
from skerry.data.options import column_key
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.fleet.units import list_names
from skerry.tasks.loading import fleets_site, load_task

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class FleetColumns:
    columns: list[str] | None = None  # those of most sites; empty if no site's are known, None without `read_rows`
    disagreement: str | None = None


def fleet_columns(fleet: Fleet) -> FleetColumns:
    task = load_task(fleet.run.task, check_names=False)
    if not _mentions_read_rows(fleet.run.task):
        return FleetColumns()  # `site_data` may then be slow, or work only at a site
    by_site: dict[str, list[str]] = {}
    for index, site in enumerate(fleet.sites):
        try:
            columns = first_columns(partial(task.site_data, fleets_site(fleet, index)))
        except BadInput:
            continue  # its files are elsewhere, or it will say what is wrong with them itself
        if columns is not None:
            by_site[site.name] = columns
        elif not by_site:
            return FleetColumns()
    if not by_site:
        return FleetColumns([])
    keys = {name: tuple(map(column_key, columns)) for name, columns in by_site.items()}
    [(usual, _)] = Counter(keys.values()).most_common(1)
    columns = next(by_site[name] for name in keys if keys[name] == usual)
    if not (odd := [name for name in keys if keys[name] != usual]):
        return FleetColumns(columns)
    found = difference(by_site[odd[0]], columns)
    return FleetColumns(columns, f"The feature columns differ at {list_names(odd)}: at {odd[0]}, {found}. {ADVICE}")


def require_same_columns(fleet: Fleet) -> None:
    """For a rehearsal, which has every site's files."""
    if disagreement := fleet_columns(fleet).disagreement:
        raise BadInput(disagreement)


def columns_for_bundles(fleet: Fleet) -> list[str] | None:
    found = fleet_columns(fleet)
    if found.disagreement:
        log.warning("%s Those sites will refuse to train.", found.disagreement)
    if found.columns == []:
        log.warning(
            "The task's feature columns cannot be learnt here. Unless it passes features=[...] to read_rows, a site "
            "whose files have named columns will refuse to train."
        )
    return found.columns


def _mentions_read_rows(task: str) -> bool:
    """In the task's file, or in a module beside it that it imported."""
    folder = Path(task if task.endswith(".py") else str(sys.modules[task].__file__)).parent
    names = (getattr(module, "__dict__", {}).get("__file__") for module in list(sys.modules.values()))
    files = [Path(name) for name in names if isinstance(name, str) and Path(name).is_relative_to(folder)]
    own = [file for file in files if "site-packages" not in file.relative_to(folder).parts]
    return any(b"read_rows" in file.read_bytes() for file in own if file.suffix == ".py" and file.is_file())
