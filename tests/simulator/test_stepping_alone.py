"""No part of the fleet goes on with whole passes by itself."""

from itertools import groupby

from simulator.plans import HOUR_S, planned_passes
from skerry.formats.visits import cell_of
from tests.simulator.telling import DAY_S, story
from tests.simulator.test_ending import fleet_of, make_passes


def stepping_cells(fleet, since_s=0):
    numbers = {each.fields["number"] for each in fleet.events("visit_stepped") if each.time_s >= since_s}
    return [cell_of(number, len(fleet.plan.cells)) for number in sorted(numbers)]


def test_a_cell_that_was_dark_does_not_make_the_last_passes_alone():
    setting = {"turns": "whole", "passes": None, "is_standing": False, "coarse": True, "parts": 3}
    with story(12, cell_size=4, steps=4, duration_s=6 * HOUR_S, **setting) as (fleet, trouble):
        make_passes(fleet, 4)
        starts = [trouble.crash(site) for site in fleet.plan.cells[2][:2]]
        assert fleet.run_until(lambda: fleet.annals.most_passes >= 0.4 * planned_passes(fleet.plan), DAY_S)
        for start in starts:
            start()
        assert fleet.finish(DAY_S)
        cells = stepping_cells(fleet)
        assert set(cells[-5:]) == {0, 1, 2} and max(len(list(run)) for _, run in groupby(cells)) <= 2


def test_the_side_of_a_split_that_can_call_only_two_cells_of_five_waits():
    with fleet_of(True, 5) as (fleet, trouble):
        make_passes(fleet, 3)
        smaller = [site for n, cell in enumerate(fleet.plan.cells) for site in (cell[:3] if n in (0, 2) else cell[3:])]
        assert fleet.run_until(lambda: stepping_cells(fleet)[-1] == 4, DAY_S)
        fleet.run_until(lambda: fleet.history[-1].name == "visit" and fleet.history[-1].site in smaller[:3], DAY_S)
        heal, since_s = trouble.isolate(smaller), fleet.now_s + 120
        fleet.run_for(fleet.plan.duration_s + HOUR_S - fleet.now_s)
        cells = stepping_cells(fleet, since_s)
        assert {1, 3, 4} <= set(cells) and cells.count(0) + cells.count(2) <= 1
        heal()
