"""One whole run of real sites, most of which have something wrong with them.

Its plan has time to spare. Training ends by an order, once all that is to go wrong has.
"""

import asyncio
import json
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Excluded
from skerry.merge.average.fitness import UNTRAINED
from skerry.ops.finish import order_finish
from skerry.tensors.files import read_state
from tests.trainer import own_loop, task
from tests.trainer.sites import daemon_alone, running_fleet, still_fleet, wait_until

STEPS, PLANNED_STEPS = 400, 2000
MISCHIEFS = {"raises": "raise when told", "hangs": "hang", "nan": "nan", "explodes": "explode"}
ROLES = ["healthy", "second", "own_loop", *MISCHIEFS, "wiped", "absent"]

pytestmark = pytest.mark.xdist_group("troubled fleet")


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    planned = running_fleet(folder, 9, training_s=200, steps=PLANNED_STEPS, gossip="10 MB")
    sites = dict(zip(ROLES, planned, strict=True))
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
        earlier = len(wiped.events("checkpoint"))
        wiped.fork()
        wait_until(lambda: any(each["steps"] for each in wiped.events("checkpoint")[earlier:]), "steps after the wipe")
        sites["nan"].wait_for("rolled_back")
        wait_until(lambda: is_caught(sites["explodes"]), "the explosion to be caught")
        wait_until(lambda: sites["healthy"].status.trainer.steps >= STEPS, "the steps")
        (sites["raises"].bundle.path / "told").touch()
        sites["raises"].wait_for("resumed")
        asyncio.run(order_finish(Bundle.open(folder / "observer")))
        sites["healthy"].wait_for("trained")
        absent.fork()
        for site in sites.values():
            site.wait_for("scored")
            wait_until(lambda site=site: site.status.score, "its score")
        yield SimpleNamespace(**sites, all=list(sites.values()))
    finally:
        for site in sites.values():
            site.clean_up()


def is_caught(site):
    """A site that its peers already hold takes back each step's swelling, and so has nothing to roll back."""
    trainer = site.status.trainer
    return "rolled back" in (trainer.problem or "") or "made its weights swell" in (trainer.suspicion or "")


def is_sound(site):
    return all(np.abs(values).max() < 100 for values in site.last_checkpoint().weights.values())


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
    assert steps_of(fleet.healthy, fleet) == fleet.healthy.wait_for("trained")["steps"] <= PLANNED_STEPS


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


def test_a_site_whose_code_hangs_early_still_keeps_and_gives_way_to_those_that_trained(fleet):
    assert fleet.hangs.status.trainer.state == "stalled"
    assert 0 < fleet.hangs.last_checkpoint().label.steps < task.MISCHIEF_AT
    assert Excluded(fleet.hangs.name, UNTRAINED) in fleet.healthy.manifest.excluded
    assert fleet.hangs.name in [event["keeper"] for site in fleet.all for event in site.events("acknowledged_by")]


def test_unsound_weights_are_rolled_back(fleet):
    assert "rolled back" in fleet.nan.status.trainer.problem and is_sound(fleet.nan)
    assert not fleet.healthy.events("rolled_back")


def test_exploding_weights_are_taken_back_and_the_site_says_so(fleet):
    assert is_caught(fleet.explodes) and is_sound(fleet.explodes)
    assert not is_caught(fleet.healthy)


def test_exploding_weights_that_no_peer_holds_are_rolled_back(tmp_path):
    explodes, *others = sites = still_fleet(tmp_path, steps_due=2 * task.MISCHIEF_AT)
    try:
        explodes.fork(mischief="explode")
        for site in others:
            site.fork(daemon_alone)
        explodes.wait_for("rolled_back")
        wait_until(lambda: "rolled back" in (explodes.status.trainer.problem or ""), "its status to say so")
        assert explodes.terminate() == 0 and is_sound(explodes)
    finally:
        for site in sites:
            site.clean_up()


def test_a_wiped_site_catches_up_before_it_trains(fleet):
    states = [event["state"] for event in fleet.wiped.events("trainer")]
    second_life = states[len(states) - states[::-1].index("waiting") :]
    assert second_life[:2] == ["fetching_model", "training"]
    assert steps_of(fleet.wiped, fleet) > 0


def test_a_site_that_missed_the_training_is_excluded_and_exits_with_3(fleet):
    assert [each.site for each in fleet.healthy.manifest.excluded if each.reason != UNTRAINED] == [fleet.absent.name]
    assert fleet.absent.terminate() == 3
    fleet.absent.start_node()
    fleet.absent.wait_for("finished", 2)
    assert fleet.absent.terminate() == 3
    assert json.loads(fleet.absent.output("stdout"))["site"]["outcome"] == "excluded"
