"""Looking at a live run's model, and ending it early, through the commands and on separately started nodes."""

import runpy
import shutil
from pathlib import Path

import msgspec
import pytest
import torch
from safetensors.torch import load_file

from skerry.fleet.bundle import Bundle
from skerry.formats.orders import End
from skerry.net.tls.identity import Identity
from skerry.net.tls.signatures import is_genuine, sign_order
from tests.ops.projects import SITES, Project, await_passes, skerry, skerry_json
from tests.ops.virtual_time import LONGEST_MERGE_S, merge_s
from tests.trainer.sites import wait_until

OWN_LOOP = Path(__file__).with_name("own_loop.py")
SLOW_PASSES = """
import skerry
CONTRACT = skerry.Contract(skerry.Classes())

def loss(model, batch):
    import os, time
    time.sleep(0.5 * os.path.exists({marker!r}))
    return nn.functional.cross_entropy(model(batch[0]), batch[1])
"""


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
    for name in SITES:
        command = "fetch", project.observer, "--snapshot", "--site", name, "--out", out
        wait_until(lambda command=command: "allowance" in skerry(*command, status=None), "the end of the allowance")

    allowed_bytes = project.bundle("east").plan.budget.observer_bytes
    wait_until(lambda: not skerry_json("status", project.observer)["sites"], "the end of every site's allowance")
    assert all(project.status(name)["bytes_by_purpose"]["observer"] <= allowed_bytes for name in SITES)

    first = skerry_json("finish", project.observer)
    again = skerry_json("finish", project.observer)
    assert first["is_new"] and not again["is_new"] and again["cutoff_s"] == first["cutoff_s"]
    await_passes(project.site("east"))
    for name in SITES:
        project.await_event(name, "scored")
    manifest = skerry_json("fetch", project.observer, "--out", out, "--wait", "--audit", 1)["manifest"]
    assert {contributor["site"] for contributor in manifest["contributors"]} == set(SITES)
    assert accuracy(project, out / "final.safetensors") > 90
    assert not first["quick"] and first["merge_s"] > 0 and not manifest.get("cut_short")
    project.wait("west")
    skerry("verify", out)
    skerry("report", out)
    assert merge_s(project.bundle("east").plan) < LONGEST_MERGE_S


def test_the_average_is_fetched_while_the_fleet_aligns_and_an_order_then_seals_it(project):
    """The sites' gradients slow to a crawl after the cutoff, so aligning would take hours."""
    task = project.folder / "task.py"
    task.write_text(task.read_text() + SLOW_PASSES.format(marker=str(project.folder / "slow")))
    project.set(start="in 1 s", duration="1 h")
    project.add("training", "steps = 100_000")
    project.add("training", 'checkpoint_every = "1 s"')
    project.provision()
    for name in SITES:
        project.start(name)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("checkpoint_steps", 0) > 100, name)
    assert "--quick stops there" in skerry("finish", project.observer)
    (project.folder / "slow").touch()
    for name in SITES:
        wait_until(lambda name=name: (project.status(name)["align"] or {}).get("passes"), f"a pass at {name}")
    assert "Turn 1 of 1, by all sites" in " ".join(skerry("status", project.observer).split())

    out = project.folder / "result"
    assert "No site has the final model yet" in skerry("fetch", project.observer, "--out", out, "--audit", 1)
    assert (out / "average.safetensors").read_bytes() == (project.site("east") / "average.safetensors").read_bytes()
    assert not (out / "final.safetensors").exists()
    promises = skerry_json("verify", out, "--promises", status=1)["promises"]
    assert promises[0]["status"] == "passed"
    assert [c["name"] for each in promises for c in each["checks"] if c["status"] == "failed"] == ["finished"]
    skerry("verify", project.site("east"), status=1)
    skerry("verify", out / "average.safetensors")

    assert not skerry_json("finish", project.observer)["quick"]
    assert "try --quick first" in " ".join(skerry("finish", project.observer, "--give-up", status=2).split())
    (notes,) = project.observer.glob("orders-*.json")
    notes.unlink()
    notes.mkdir()  # so the order cannot be noted, and stands all the same
    assert skerry_json("finish", project.observer, "--quick")["quick"]
    notes.rmdir()
    assert skerry_json("finish", project.observer)["quick"]
    manifest = skerry_json("fetch", project.observer, "--out", out, "--wait")["manifest"]
    assert manifest["stage"] == "final" and manifest["cut_short"]
    assert all(
        manifest["cut_short"] in " ".join(skerry(*command).split())
        for command in (("verify", out), ("status", project.observer))
    )


@pytest.mark.parametrize(
    "trick", ["none", "another run", "another time", "giving up", "a site", "another fleet", "a retired key"]
)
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
    order = sign_order(signer, digest[::-1] if trick == "another run" else digest, End(20.0))
    if trick == "another time":
        order = msgspec.structs.replace(order, deed=End(10.0))
    elif trick == "giving up":
        order = msgspec.structs.replace(order, deed=End(20.0, gives_up=True))
    assert is_genuine(Identity.load(project.bundle("east").identity_dir), digest, order) == (trick == "none")


def test_finish_gives_no_time_for_a_merge_that_lacks_a_quorum(project):
    project.set(start="in 1 s", duration="1 h")
    project.add("training", "steps = 100_000")
    project.provision()
    for name in SITES:
        project.start(name)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps", 0), name)
    for name in SITES[2:]:
        project.stop(name)
    said = " ".join(skerry("finish", project.observer).split())
    assert "The merge takes about" not in said
    assert "time is unknown" in said and all(name in said for name in SITES[2:])
