"""Four real sites, one of which has wrong data, or gradients that are 256 times too large from its 60th step on."""

import pytest
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.daemon.snapshot import scorecard_of
from skerry.ops.overview import overview_of
from tests.trainer import task
from tests.trainer.sites import running_fleet, wait_until, whole_site


def plain_loop(bundle_path):
    """Adam hides the fault until the passes."""
    model, data = task.build_model(), TensorDataset(*task.rows(sum(bundle_path.name.encode()), 400))
    optimizer = task.build_optimizer(model.parameters())
    with skerry.join(bundle_path, model, optimizer, rows=len(data)) as run:
        for batch in run.batches(DataLoader(data, 16, shuffle=True)):
            optimizer.zero_grad()
            task.loss(model, batch).backward()
            optimizer.step()
        run.final_model()


def finished(tmp_path, program, mischief):
    sites = running_fleet(tmp_path, 4, training_s=30, steps=400)
    try:
        for site in sites:
            site.fork(program, mischief=mischief if site is sites[0] else "")
        for site in sites:
            site.wait_for("scored")
            wait_until(lambda site=site: site.status.score, "its score")
        plan, manifest, snapshots = sites[0].bundle.plan, sites[1].manifest, {site.name: site.status for site in sites}
    finally:
        for site in sites:
            site.clean_up()
    return plan, manifest, snapshots


@pytest.mark.xdist_group("faulty site")
@pytest.mark.parametrize("program", [whole_site, plain_loop])
def test_the_faulty_site_contributes_and_is_the_only_suspect(tmp_path, program):
    plan, manifest, snapshots = finished(tmp_path, program, "loud")
    (suspect,) = scorecard_of(plan, manifest, snapshots.values()).suspects
    assert suspect.site == plan.sites[0].name and "times too large" in suspect.reason
    assert overview_of(plan, snapshots, {}).suspects == (suspect,)
    assert len(manifest.contributors) == 4 and all(each.score["accuracy"] > 80 for each in snapshots.values())


@pytest.mark.xdist_group("faulty site")
def test_a_site_with_shuffled_labels_is_the_only_suspect(tmp_path):
    plan, manifest, snapshots = finished(tmp_path, whole_site, "shuffled labels")
    (suspect,) = scorecard_of(plan, manifest, snapshots.values()).suspects
    assert suspect.site == plan.sites[0].name and "labels" in suspect.reason
    assert overview_of(plan, snapshots, {}).suspects == (suspect,)
