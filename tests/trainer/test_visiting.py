"""Two real cells make whole passes and a closing, while a loop is killed, a site is stopped, and one comes late."""

import pytest

from skerry.daemon.folder import StateFolder
from tests.trainer import own_loop
from tests.trainer.sites import running_fleet, wait_until

pytestmark = pytest.mark.xdist_group("visiting")


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    folder = tmp_path_factory.mktemp("visiting")
    sites = running_fleet(folder, 8, training_s=12, steps=20, cell_size=4, grace="10s", turns="whole")
    (stopped, *_), (late, *_) = ([sites[site] for site in cell if site] for cell in sites[0].bundle.plan.cells)
    try:
        sites[0].fork(own_loop.train)
        for site in set(sites[1:]) - {late}:
            site.fork()
        stopped.wait_for("averaged")
        late.fork()
        sites[0].wait_for("visit_sent", 2)
        sites[0].kill()
        sites[0].sent_before = len(sites[0].events("visit_sent"))
        sites[0].fork(own_loop.train)
        stopped.wait_for("visit_sent", 2)
        assert stopped.terminate() == 0
        stopped.views = {path.name for path in StateFolder(stopped.bundle.state_dir).views.iterdir()}
        stopped.fork()
        wait_until(lambda: all(site.events("finished") for site in sites), "the final models")
        yield [sites[0], stopped, late, *set(sites[1:]) - {stopped, late}]
    finally:
        for site in sites:
            site.clean_up()


def test_the_closing_goes_on_from_the_visits_and_all_sites_end_on_its_correction(sites):
    (correction,) = sites[0].manifest.corrections
    visits = max(event["passes"] for site in sites for event in site.events("visits_over"))
    assert all(site.manifest == sites[0].manifest for site in sites)
    assert correction.passes > visits > 20
    assert correction.loss_after < correction.loss_before


def test_a_loop_that_is_run_again_and_a_site_that_missed_the_average_both_shape_it(sites):
    loop, _, late, *_ = sites
    assert len(loop.events("started")) == 1 and len(loop.events("visit_sent")) > loop.sent_before + 1
    assert [entry.site for entry in loop.manifest.excluded] == [late.name]
    assert late.name in loop.manifest.corrections[0].shaped_by


def test_views_outlive_a_stop_but_not_the_visits(sites):
    assert "0" in sites[1].views
    wait_until(lambda: not any(StateFolder(site.bundle.state_dir).views.exists() for site in sites), "no views")
