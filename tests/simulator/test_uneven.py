"""Fleets whose roster gives one site a smaller budget and a slower link."""

from functools import partial
from random import Random
from unittest import mock

import pytest

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.merge.align.visits.closing import Writer
from skerry.planning.planner import plan_for
from tests.planning.test_uneven import with_sites
from tests.simulator.telling import contributors, story


def with_a_poor_site(request, speed=0.25, count=1, share=0.4):
    site = request.sites[0]
    rates = {"up_bytes_s": speed * site.up_bytes_s, "down_bytes_s": speed * site.down_bytes_s}
    return plan_for(with_sites(request, count, budget_bytes=int(share * site.budget_bytes), **rates))


@pytest.mark.parametrize(("sites", "turns"), [(8, "none"), (24, "sketch"), (24, "whole")])
def test_a_poor_and_slow_site_gossips_to_the_end_and_costs_the_others_no_passes(sites, turns):
    setting = {"cell_size": 8, "turns": turns, "budget_models": 8, "passes": 48, "duration_s": 6 * HOUR_S, "steps": 512}
    with mock.patch("simulator.plans.plan_for", with_a_poor_site), story(sites, **setting) as (fleet, _):
        plan, sent = fleet.plan, fleet.network.sent_bytes
        assert plan.budget.usual_bytes == plan.sites[1].budget_bytes
        fleet.network.whole_gossip = True
        fleet.run_for(0.8 * plan.cutoff_s)
        early_bytes = sent[0][Purpose.GOSSIP]
        assert contributors(fleet) == set(range(sites))
        assert 0 < early_bytes < sent[0][Purpose.GOSSIP] < sent[1][Purpose.GOSSIP] / 2
        manifest = fleet.finals[0].manifest
        assert not manifest.cut_short
        assert manifest.corrections[0].passes >= 0.9 * plan.align.passes(len(plan.cells))
        assert fleet.events("finished")[-1].time_s < plan.duration_s


def test_a_poor_site_is_not_the_one_to_share_the_result_of_whole_passes():
    setting = {"cell_size": 5, "turns": "whole", "parameters": 43_000, "budget_models": 20, "passes": None}
    draw = Random.sample

    def poor_first(random, sites, k):
        drawn = draw(random, sites, k)
        return sorted(drawn, key=lambda site: site not in (0, 1))

    with (
        mock.patch("simulator.plans.plan_for", partial(with_a_poor_site, speed=1, count=2, share=0.25)),
        mock.patch.object(Random, "sample", poor_first),
        mock.patch.object(Writer, "write", autospec=True, side_effect=Writer.write) as make,
        story(10, **setting) as (fleet, _),
    ):
        assert fleet.run_until(lambda: fleet.finals, fleet.plan.duration_s)
        assert not fleet.finals[0].manifest.cut_short
        assert make.call_args.args[0]._setting.context.me not in (0, 1)
