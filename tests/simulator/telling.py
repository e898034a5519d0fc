"""What stories are told with."""

from contextlib import contextmanager
from dataclasses import replace

import pytest

from simulator.checks import Checks
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting
from skerry.daemon.site import Site

DAY_S = 24 * HOUR_S
SEATINGS = pytest.mark.parametrize("is_standing", [True, False], ids=["standing", "visiting"])


@contextmanager
def story(sites=8, ending="finished", parts=None, seed=1, **setting):
    with simulate(Setting(sites, **{"linger_s": 10 * DAY_S, **setting}).plan(), seed, parts=parts) as fleet:
        checks, trouble = Checks(fleet), Trouble(fleet)
        fleet.run_for(10)
        try:
            yield fleet, trouble
            fleet.finish(within_s=5 * DAY_S)
        finally:
            checks.safety(trouble.harmed)
        assert checks.progress() == ending


def run_to(fleet, event, site=None):
    if event == "cutoff":
        fleet.run_for(fleet.plan.cutoff_s - 1 - fleet.now_s)
    else:
        assert fleet.run_until(lambda: fleet.events(event, site), within_s=DAY_S)


def contributors(fleet):
    assert fleet.finish(within_s=5 * DAY_S)
    return {int(entry.site.removeprefix("site-")) for entry in fleet.finals[0].manifest.contributors}


def status(fleet, site):
    return fleet.machines[site].incarnation.ask(Site.status)


def holders(fleet, site):
    return [site, *fleet.topology.keepers(site)[:3]]


def seat(monkeypatch, scenarios, is_standing):
    """The module's seeds get these owners, whatever they would draw."""
    monkeypatch.setattr(scenarios, "with_seating", lambda setting, _: replace(setting, is_standing=is_standing))
