"""Aligning never costs a site its contribution."""

import asyncio
from unittest import mock

from tests.simulator.telling import contributors, story


def test_a_site_that_cannot_finish_aligning_freezes_before_its_cell_gives_up_on_it():
    setting = {"passes": 16, "parameters": 200_000, "rate_bytes_s": 10**6, "round_trip_s": 0.01, "duration_s": 150}
    with story(6, **setting) as (fleet, _):
        assert fleet.plan.merge.own_fault_deadline_s < fleet.plan.merge.grace_s
        fleet.record(fleet.machines[2], "FAULT stuck in aligning")
        with mock.patch.object(fleet.machines[2].life.site.align, "_take_rounds", lambda: asyncio.Event().wait()):
            assert contributors(fleet) == set(range(6))
