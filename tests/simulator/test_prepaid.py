"""What a finished site sets aside, so that it can serve the result alone."""

from tests.simulator.telling import DAY_S, story
from tests.simulator.test_running_low import SMALL


def test_once_the_fleet_has_left_any_one_site_can_serve_both_files_of_a_small_model():
    with story(4, passes=None, linger_s=600, **SMALL) as (fleet, _):
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 4, within_s=DAY_S)
        assert fleet.finals[0].manifest.corrections
        assert all(
            fleet.events("prepaid", site)[-1].fields["bytes"] >= fleet.plan.budget.seal_bytes for site in range(4)
        )
