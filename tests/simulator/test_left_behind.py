"""Aligning never costs a site its contribution."""

import asyncio
from unittest import mock

from tests.simulator.telling import contributors, story


def test_a_site_that_cannot_finish_aligning_freezes_before_its_cell_gives_up_on_it():
    setting = {"passes": 16, "parameters": 200_000, "rate_bytes_s": 10**6, "round_trip_s": 0.01, "duration_s": 150}
    with story(6, **setting) as (fleet, _):
        assert fleet.plan.merge.own_fault_deadline_s < fleet.plan.merge.grace_s
        align = fleet.machines[2].incarnation.site.align
        take_rounds = align._take_rounds

        async def never_learn_of_the_end():
            await take_rounds()
            await asyncio.Event().wait()

        with mock.patch.object(align, "_take_rounds", never_learn_of_the_end):
            assert contributors(fleet) == set(range(6))
