"""A real fleet that aligns while one site is killed and restarted, and another has a loop of its own."""

import numpy as np
import pytest

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.tensors.files import read_state
from tests.trainer import own_loop
from tests.trainer.sites import running_fleet, wait_until

STEPS = 120


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    sites = running_fleet(tmp_path_factory.mktemp("aligning"), 5, training_s=12, steps=STEPS)
    try:
        for site in sites[1:]:
            site.fork()
        sites[0].fork(own_loop.train)
        sites[1].wait_for("aligning")
        sites[1].kill()
        sites[1].fork()
        wait_until(lambda: all(site.events("finished") for site in sites), "the final models")
        yield sites
    finally:
        for site in sites:
            site.clean_up()


def checkpoint(site, kind):
    return Checkpoints(getattr(StateFolder(site.bundle.state_dir), kind), print).last()


pytestmark = pytest.mark.xdist_group("aligning")


def test_the_manifest_says_which_correction_each_contribution_carries(sites):
    manifest = sites[0].manifest
    correction = manifest.corrections[0]
    assert correction.passes > 0
    assert correction.loss_after <= correction.loss_before
    carried = {entry.site: entry.correction for entry in manifest.contributors}
    assert [carried[site.name] for site in (sites[0], *sites[2:])] == [correction.id] * 4
    assert sites[2].status.site.align.passes == correction.passes


def test_sites_in_the_preview_contribute_the_best_pass(sites):
    trained = [tensor.name for tensor in sites[0].bundle.plan.layout.tensors if tensor.trainable]
    own, first, second = (
        np.concatenate([checkpoint(site, kind).weights[name].ravel() for name in trained])
        for site, kind in ((sites[0], "checkpoints"), (sites[0], "corrected"), (sites[2], "corrected"))
    )
    has_gained = sites[0].manifest.corrections[0].best_pass > 0
    assert np.allclose(first, second, atol=1e-5) == has_gained
    assert np.array_equal(first, own) != has_gained


def test_the_final_model_is_the_average_of_the_contributions_and_passes_are_no_steps(sites):
    entries = {entry.site: entry for entry in sites[0].manifest.contributors}
    frozen = [checkpoint(site, "corrected" if entries[site.name].correction else "checkpoints") for site in sites]
    assert [entry.steps for entry in entries.values()] == [
        checkpoint(site, "checkpoints").label.steps for site in sites
    ]
    assert max(entry.steps for entry in entries.values()) <= STEPS
    final = read_state(sites[0].bundle.final_path)
    for name in (tensor.name for tensor in sites[0].bundle.plan.layout.tensors if tensor.trainable):
        mean = np.average(
            [each.weights[name] for each in frozen], axis=0, weights=[each.label.weight for each in frozen]
        )
        np.testing.assert_allclose(final[name], mean, atol=1e-6)
