"""The rows of a site that has refused the run's scales count in its exclusion, although it is down at the cutoff."""

import pytest

from tests.simulator.telling import contributors, run_to, story

REFUSING = 3


def recorded_rows(said, *, others="stay"):
    with story(4) as (fleet, trouble):
        step_s, mates = fleet.plan.cutoff_s / 10, range(REFUSING)
        fleet.run_for(step_s)
        starts = [trouble.crash(site) for site in mates if others == "start late"]
        for rows in said:
            fleet.machines[REFUSING].incarnation.learner.refusals.put_nowait(rows)
            fleet.run_for(step_s)
        for start in starts:
            start()
        fleet.run_for(3 * step_s)
        come_back = trouble.crash(REFUSING)
        for site in mates if others == "restart" else ():
            trouble.crash(site)()
        run_to(fleet, "finished", site=0)
        come_back()
        assert REFUSING not in contributors(fleet)
    [excluded] = fleet.finals[0].manifest.excluded
    return excluded.refused_rows


@pytest.mark.parametrize("others", ["stay", "start late", "restart"])
def test_its_cell_records_them(others):
    assert recorded_rows([400], others=others) == 400


def test_a_site_whose_data_was_mended_has_refused_none():
    assert recorded_rows([400, 0]) == 0
