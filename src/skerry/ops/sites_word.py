"""What shows which plan the sites have begun under, whatever this machine's clock says."""

from contextlib import suppress
from pathlib import Path

from skerry.daemon.inspection import STATUS
from skerry.errors import BadInput
from skerry.fleet.bundle import SITES_DIR, Bundle
from skerry.fleet.config import Fleet
from skerry.fleet.state_owner import WAITING_PHASES, has_begun_in, read_owners
from skerry.formats.migration import read_plan
from skerry.formats.plan import Plan
from skerry.ops.observer import inspect_sites
from skerry.ops.run_records import authority_folder

SITES_PLAN_FILE = "sites-plan.json"
ASKED_SITES = 8


def copied_plan(fleet: Fleet) -> Plan | None:
    """The one that the operator has brought back from a site."""
    return read_plan(path) if (path := authority_folder(fleet) / SITES_PLAN_FILE).exists() else None


def has_begun(plan: Plan, observer: Path) -> bool:
    """By the sites that work in the folder of the bundles, and by a few of those that answer."""
    digest = plan.digest
    for site in plan.sites:
        owners = read_owners(folder := observer.parent / SITES_DIR / site.name, site.name)
        if owners and owners.state.plan == digest and has_begun_in(folder):
            return True
    with suppress(BadInput):
        if (bundle := Bundle.open(observer)).plan == plan:
            asked = range(0, len(plan.sites), len(plan.sites) // ASKED_SITES + 1)
            answers = inspect_sites(bundle, STATUS, [*asked])[0].values()
            return any(each.site.phase not in WAITING_PHASES for each in answers)
    return False
