"""Looking at a live run's model, and ending it early, through the commands and on separately started nodes."""

import runpy
import shutil
from pathlib import Path

import msgspec
import pytest
import torch
from safetensors.torch import load_file

from skerry.fleet.bundle import Bundle
from skerry.net.tls.identity import Identity
from skerry.net.tls.signatures import is_genuine, sign_order
from tests.ops.projects import SITES, Project, skerry, skerry_json
from tests.trainer.sites import wait_until

OWN_LOOP = Path(__file__).with_name("own_loop.py")


def accuracy(project, path):
    task = runpy.run_path(project.folder / "task.py")
    model, (features, labels) = task["build_model"](), task["heldout"]()
    model.load_state_dict(load_file(path))
    with torch.no_grad():
        return 100 * (model(features).argmax(1) == labels).float().mean().item()


def test_a_run_of_an_hour_is_looked_at_and_finished_in_its_first_minute(project):
    project.set(start="in 1 s", duration="1 h")
    project.add("training", "steps = 100_000")
    project.add("training", 'checkpoint_every = "1 s"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    out = project.folder / "result"
    assert "no site took the order" in skerry("finish", project.observer, status=1)
    for name in SITES[:3]:
        project.start(name)
    project.start("west", OWN_LOOP)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("checkpoint_steps", 0) > 200, name)

    fetched = skerry_json("fetch", project.observer, "--snapshot", "--site", "east", "--out", out)
    assert fetched["site"] == "east" and fetched["steps"] > 200 and accuracy(project, out / "snapshot.safetensors") > 80
    command = "fetch", project.observer, "--snapshot", "--site", "east", "--out", out
    wait_until(lambda: "allowance" in skerry(*command, status=None), "the end of the allowance")

    allowed_bytes = project.bundle("east").plan.budget.observer_bytes
    wait_until(lambda: not skerry_json("status", project.observer)["sites"], "the end of every site's allowance")
    assert all(project.status(name)["bytes_by_purpose"]["observer"] <= allowed_bytes for name in SITES)

    first = skerry_json("finish", project.observer)
    again = skerry_json("finish", project.observer)
    assert first["is_new"] and not again["is_new"] and again["cutoff_s"] == first["cutoff_s"]
    for name in SITES:
        project.await_event(name, "scored")
    manifest = skerry_json("fetch", project.observer, "--out", out, "--wait", "--audit", 1)["manifest"]
    assert {contributor["site"] for contributor in manifest["contributors"]} == set(SITES)
    assert accuracy(project, out / "final.safetensors") > 90
    assert all(project.events(name, "aligned")[0]["complete"] for name in SITES)
    project.wait("west")
    skerry("verify", out)
    skerry("report", out)


@pytest.mark.parametrize("trick", ["none", "another run", "another time", "a site", "another fleet", "a retired key"])
def test_only_the_present_observer_can_order_this_run(project, tmp_path, trick):
    project.provision()
    signer, digest = (
        shutil.copytree(project.observer / "identity", tmp_path / "key"),
        project.bundle("east").plan.digest,
    )
    if trick == "a site":
        signer = project.bundle("north").identity_dir
    elif trick == "another fleet":
        (other := Project(tmp_path / "other")).provision()
        signer = Bundle.open(other.observer).identity_dir
    elif trick == "a retired key":
        project.provision("--replace", "observer")
    order = sign_order(signer, digest[::-1] if trick == "another run" else digest, 20.0)
    if trick == "another time":
        order = msgspec.structs.replace(order, cutoff_s=10.0)
    assert is_genuine(Identity.load(project.bundle("east").identity_dir), digest, order) == (trick == "none")
