"""Four real sites, one of which computes gradients that are 256 times too large from its 60th step on."""

import pytest

from skerry.daemon.snapshot import scorecard_of
from skerry.ops.overview import overview_of
from tests.trainer.sites import running_fleet, wait_until


@pytest.mark.xdist_group("faulty site")
def test_the_faulty_site_contributes_and_is_the_only_suspect(tmp_path):
    sites = running_fleet(tmp_path, 4, training_s=30, steps=400)
    try:
        for site in sites:
            site.fork(mischief="loud" if site is sites[0] else "")
        for site in sites:
            site.wait_for("scored")
            wait_until(lambda site=site: site.status.score, "its score")
        plan, manifest, snapshots = sites[0].bundle.plan, sites[1].manifest, {site.name: site.status for site in sites}
    finally:
        for site in sites:
            site.clean_up()
    (suspect,) = scorecard_of(plan, manifest, snapshots.values()).suspects
    assert suspect.site == sites[0].name and "times too large" in suspect.reason
    assert overview_of(plan, snapshots, {}).suspects == (suspect,)
    assert len(manifest.contributors) == 4 and all(each.score["accuracy"] > 80 for each in snapshots.values())
