"""One whole run of real sites, most of which have something wrong with them."""

import json
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from skerry.tensors.files import read_state
from tests.trainer import own_loop, task
from tests.trainer.sites import running_fleet, wait_until

STEPS = 400
MISCHIEFS = {"raises": "raise", "hangs": "hang", "nan": "nan", "explodes": "explode"}
ROLES = ["healthy", "second", "own_loop", *MISCHIEFS, "wiped", "absent"]

pytestmark = pytest.mark.xdist_group("troubled fleet")


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    sites = dict(zip(ROLES, running_fleet(tmp_path_factory.mktemp("run"), 9, training_s=40, steps=STEPS), strict=True))
    wiped, absent = sites["wiped"], sites["absent"]
    try:
        for role, site in sites.items():
            if role == "own_loop":
                site.fork(own_loop.train)
            elif site is not absent:
                site.fork(mischief=MISCHIEFS.get(role, ""))
        wait_until(lambda: any(event["exchanges"] > 25 for event in sites["healthy"].events("progress")), "gossip")
        wiped.kill()
        shutil.rmtree(wiped.bundle.state_dir)
        wiped.fork()
        sites["healthy"].wait_for("trained")
        absent.fork()
        for site in sites.values():
            site.wait_for("scored")
            wait_until(lambda site=site: site.status.score, "its score")
        yield SimpleNamespace(**sites, all=list(sites.values()))
    finally:
        for site in sites.values():
            site.clean_up()


def steps_of(site, fleet):
    return next(each.steps for each in fleet.healthy.manifest.contributors if each.site == site.name)


def test_every_site_holds_the_same_sound_model_and_scores_it(fleet):
    assert len({site.bundle.final_path.read_bytes() for site in fleet.all}) == 1
    assert all(np.abs(values).max() < 20 for values in read_state(fleet.healthy.bundle.final_path).values())
    for site in fleet.all:
        assert site.status.score["accuracy"] > 70
        assert len(site.status.score["recall"]) == 4


def test_a_healthy_site_reports_its_progress(fleet):
    progress = fleet.healthy.events("progress")
    assert progress[-1]["loss"] < next(event["loss"] for event in progress if event["loss"])
    assert [point.steps for point in fleet.healthy.status.history] == [event["steps"] for event in progress]
    assert steps_of(fleet.healthy, fleet) == fleet.healthy.wait_for("trained")["steps"] <= STEPS


def test_an_own_loop_gets_the_final_model(fleet):
    assert fleet.own_loop.wait() == 0
    returned = torch.load(fleet.own_loop.bundle.path / "returned.pt")
    np.testing.assert_equal({k: v.numpy() for k, v in returned.items()}, read_state(fleet.healthy.bundle.final_path))
    assert fleet.own_loop.bundle.is_occupied
    assert not fleet.own_loop.events("bad_turn")


def test_a_site_whose_code_raises_is_restarted_and_contributes_its_last_checkpoint(fleet):
    assert "ValueError: the gearbox fell off (at task.py line" in fleet.raises.status.trainer.problem
    assert fleet.raises.events("resumed")
    assert steps_of(fleet.raises, fleet) == fleet.raises.last_checkpoint().label.steps


def test_a_site_whose_code_hangs_still_keeps_and_contributes(fleet):
    assert fleet.hangs.status.trainer.state == "stalled"
    assert 0 < steps_of(fleet.hangs, fleet) < task.MISCHIEF_AT
    assert fleet.hangs.name in [event["keeper"] for site in fleet.all for event in site.events("acknowledged_by")]


@pytest.mark.parametrize("role", ["nan", "explodes"])
def test_unsound_weights_are_rolled_back(fleet, role):
    site = getattr(fleet, role)
    assert site.events("rolled_back")
    assert "rolled back" in site.status.trainer.problem
    assert all(np.abs(values).max() < 100 for values in site.last_checkpoint().weights.values())
    assert not fleet.healthy.events("rolled_back")


def test_a_wiped_site_catches_up_before_it_trains(fleet):
    states = [event["state"] for event in fleet.wiped.events("trainer")]
    second_life = states[len(states) - states[::-1].index("waiting") :]
    assert second_life[:2] == ["fetching_model", "training"]
    assert steps_of(fleet.wiped, fleet) > 0


def test_a_site_that_missed_the_training_is_excluded_and_exits_with_3(fleet):
    assert [each.site for each in fleet.healthy.manifest.excluded] == [fleet.absent.name]
    assert fleet.absent.terminate() == 3
    fleet.absent.start_node()
    fleet.absent.wait_for("finished", 2)
    assert fleet.absent.terminate() == 3
    assert json.loads(fleet.absent.output("stdout"))["site"]["outcome"] == "excluded"
