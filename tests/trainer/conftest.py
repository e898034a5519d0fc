import pytest

from tests.trainer.sites import daemon_alone, still_fleet


@pytest.fixture
def site(tmp_path):
    """One site with 240 steps due, in a fleet whose other daemons give it a quorum."""
    first, *others = sites = still_fleet(tmp_path, steps_due=240)
    for other in others:
        other.fork(daemon_alone)
    yield first
    for each in sites:
        each.clean_up()
