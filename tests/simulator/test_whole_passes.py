"""Stories of whole passes. Every one also passes the checks of the promises."""

import pytest

from simulator.plans import HOUR_S, planned_passes
from simulator.visit_checks import mean_steps
from tests.simulator.telling import DAY_S, run_to, story

MOMENTS = "visit", "visit_followed", "visit_sent", "visit_stepped", "visit_offered"


def visiting(sites=15, **setting):
    usual = {"cell_size": 5, "turns": "whole", "passes": None, "steps": 8, "duration_s": 3 * HOUR_S}
    return story(sites, **usual | setting)


def site_at(fleet, moment, number=8):
    def found():
        return [event for event in fleet.history[-1:] if event.name == moment and event.fields["number"] >= number]

    assert fleet.run_until(found, DAY_S)
    return fleet.events(moment)[-1].site


def lost_steps(fleet):
    assert fleet.finish(DAY_S)
    return planned_passes(fleet.plan) - mean_steps(fleet, fleet.finals[0].manifest)
