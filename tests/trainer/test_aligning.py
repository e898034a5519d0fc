"""Two real cells take turns while one site restarts, one has a loop of its own, and one a rotting disk."""

import os

import numpy as np
import pytest

from skerry.daemon.folder import StateFolder
from skerry.formats.class_shares import decode_shares
from skerry.tensors.files import read_manifest, read_state
from tests.trainer import own_loop
from tests.trainer.sites import running_fleet, wait_until

STEPS = 20  # so few that the passes have much to gain


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    sites = running_fleet(tmp_path_factory.mktemp("aligning"), 8, training_s=12, steps=STEPS, cell_size=4)
    try:
        for site in sites[1:]:
            site.fork()
        sites[0].fork(own_loop.train)
        sites[1].wait_for("aligning")
        sites[1].kill()
        sites[1].fork()
        idle = next(site for site in sites[2:] if site.bundle.index in site.bundle.plan.cells[1])
        idle.wait_for("averaged")
        with StateFolder(idle.bundle.state_dir).average.open("r+b") as file:
            file.seek(-64, os.SEEK_END)
            file.write(b"\xff" * 64)
        wait_until(lambda: all(site.events("finished") for site in sites), "the final models")
        yield sites
    finally:
        for site in sites:
            site.clean_up()


pytestmark = pytest.mark.xdist_group("aligning")


def test_all_sites_end_on_one_correction_that_the_loop_has_shaped_too(sites):
    (correction,) = sites[0].manifest.corrections
    assert all(site.manifest == sites[0].manifest for site in sites)
    assert all(len(site.events("turn_over")) > 1 for site in (sites[0], *sites[2:]))
    assert correction.passes > 0
    assert correction.loss_after <= correction.loss_before
    assert {site.name for site in (sites[0], *sites[2:])} <= set(correction.shaped_by)
    assert sites[2].wait_for("aligned")["passes"] >= correction.passes


def test_an_average_that_has_rotted_is_written_again_before_the_trainer_uses_it(sites):
    assert sum(len(site.events("average_mended")) for site in sites) == 1
    assert len({StateFolder(site.bundle.state_dir).average.read_bytes() for site in sites}) == 1


def test_the_average_is_that_of_the_sites_own_models_and_passes_are_no_steps(sites):
    bundle, frozen = sites[0].bundle, [site.last_checkpoint() for site in sites]
    entries = read_manifest(bundle.average_path).contributors
    steps = {site.name: each.label.steps for site, each in zip(sites, frozen, strict=True)}
    assert sorted((entry.site, entry.steps) for entry in entries) == sorted(steps.items())
    assert max(entry.steps for entry in entries) <= STEPS
    average, final = read_state(bundle.average_path), read_state(bundle.final_path)
    trained = [tensor.name for tensor in bundle.plan.layout.tensors if tensor.trainable]
    for name in trained:
        weights = [each.label.weight for each in frozen]
        mean = np.average([each.weights[name] for each in frozen], axis=0, weights=weights)
        np.testing.assert_allclose(average[name], mean, atol=1e-6)
    assert not all(np.array_equal(final[name], average[name]) for name in trained)


def test_a_task_and_a_loop_and_a_restarted_site_all_tell_their_classes(sites):
    for site in sites[:3]:
        shares = site.last_checkpoint().label.classes
        assert decode_shares(shares, 4).sum() > 0.7 and len(shares) == 2
