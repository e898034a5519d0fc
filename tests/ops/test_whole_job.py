"""The whole job through the commands, with separately started nodes."""

import json
import os
import shutil
import signal
import time
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import torch
from prometheus_client.parser import text_string_to_metric_families
from safetensors.torch import load_file

from skerry.daemon.doctor_usage import DoctorUsage
from skerry.merge.average.fitness import UNTRAINED
from skerry.tensors.files import read_manifest
from tests.ops.projects import SITES, skerry, skerry_json
from tests.trainer.sites import wait_until

OWN_LOOP = Path(__file__).with_name("own_loop.py")


def check_all_sites(project):
    """Runs every site's doctor at once. That takes about as long as starting their nodes will, on this machine."""
    project.provision()
    began_s = time.monotonic()
    for name in SITES:
        project.start(name, "-m", "skerry", "doctor", "--json", "--wait", "5 min")
    for name in SITES:
        assert {check["verdict"] for check in json.loads(project.wait(name))["checks"]} == {"ok"}
    return time.monotonic() - began_s


def schedule(project, name, startup_s):
    project.set(name=name, start=f"in {1.5 * startup_s:.0f} s", duration=f"{25 + startup_s:.0f} s", steps=256)
    project.provision()


def start_sites(project):
    for name in SITES[:3]:
        project.start(name)
    project.start("west", OWN_LOOP)


def stop_sites(project):
    for name in SITES[:3]:
        assert "contributed" in project.stop(name)
    os.kill(project.status("west")["pid"], signal.SIGTERM)
    wait_until(lambda: not project.status("west")["running"], "the end of the daemon that join started")


def scrape(project, name):
    (target,) = json.loads((project.site(name) / "metrics.json").read_text())[0]["targets"]
    assert target.startswith("127.0.0.1:")
    with build_opener(ProxyHandler({})).open(f"http://{target}/metrics") as answer:
        families = text_string_to_metric_families(answer.read().decode())
        return {family.name: family.samples for family in families}


def fetch_and_verify(project, out):
    project.wait("west")
    for name in SITES:
        project.await_event(name, "scored")
    fetched = skerry_json("fetch", project.observer, "--out", out, "--audit", 2)
    for file in ("average.safetensors", "final.safetensors"):
        assert {(project.site(name) / file).read_bytes() for name in SITES} == {(out / file).read_bytes()}
    assert {contributor["site"] for contributor in fetched["manifest"]["contributors"]} == set(SITES)
    assert all(score["accuracy"] > 85 and len(score["recall"]) == 6 for score in fetched["scores"].values())
    assert fetched["scores"].keys() == set(SITES)
    checks = {c["name"]: c["status"] for promise in skerry_json("verify", out)["promises"] for c in promise["checks"]}
    assert [checks[name] for name in ("file", "average", "correction", "identical", "budget")] == ["passed"] * 5
    return read_manifest(out / "final.safetensors")


def test_two_runs_from_init_to_report(project):
    startup_s = check_all_sites(project)
    owed_bytes = DoctorUsage(project.site("north")).owed_bytes()
    assert owed_bytes > 0
    schedule(project, "january", startup_s)
    assert project.status("north")["phase"] == "not_started"
    start_sites(project)
    for name in SITES:
        project.await_event(name, "progress")
        assert scrape(project, name)["skerry_budget_bytes"][0].labels == {"run": "january", "site": name}
    assert skerry_json("status", project.observer)["sites"].keys() == set(SITES)

    result = project.folder / "result"
    skerry("fetch", project.observer, "--out", result, "--wait")
    january = fetch_and_verify(project, result)
    mine, final = torch.load(project.site("west") / "mine.pt"), load_file(result / "final.safetensors")
    assert mine.keys() == final.keys() and all(torch.equal(mine[name], final[name]) for name in final)
    assert DoctorUsage(project.site("north")).owed_bytes() == 0
    fleet = skerry_json("status", project.observer)
    assert fleet["phases"] == {"finished": 4} and fleet["trend"][-1]["median_loss"] > 0
    sent = fleet["sites"]["north"]["site"]["bytes_by_purpose"]
    assert sent["observer"] > 0 and sent["upkeep"] > owed_bytes
    skerry("report", result)
    assert all(name in (result / "report.html").read_text() for name in SITES)
    for name in SITES:
        written = ("state", "events.jsonl", "status.json", "final.safetensors", "metrics.json")
        assert [(project.site(name) / file).stat().st_mode & 0o077 for file in written] == [0, 0, 0, 0, 0o044]
    stop_sites(project)

    last_months = shutil.copytree(project.observer, project.folder / "last month's observer")
    for name in ("south", "west"):  # a node and a loop that lack the model to start from
        (project.site(name) / "final.safetensors").unlink()
    project.set(init_from="result/final.safetensors")
    schedule(project, "february", startup_s)
    ashore = result.rename(project.folder / "out of the sites' reach")
    start_sites(project)
    project.wait("west")
    ashore.rename(result)
    february = fetch_and_verify(project, project.folder / "second result")
    assert (february.run, february.parent, february.initial_digest) == ("february", "january", january.model_digest)
    assert february.average_digest not in (None, january.model_digest)
    assert (february.model_digest == january.model_digest) == february.keeps_parent  # its rows are January's again
    assert read_manifest(project.site("east") / "earlier/january/final.safetensors") == january
    skerry("fetch", last_months, "--out", project.folder / "again")
    assert read_manifest(project.folder / "again/final.safetensors") == january
    assert "another run" in skerry("fetch", project.observer, "--out", result, status=2)
    stop_sites(project)


def test_a_stuck_merge_names_the_missing_sites_and_is_salvaged(project):
    startup_s = check_all_sites(project)
    project.set(name="stuck", start=f"in {startup_s:.0f} s", duration=f"{25 + startup_s:.0f} s", steps=256)
    project.provision()
    for name in SITES:
        project.start(name)
    for name in ("south", "west"):
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps"), f"steps at {name}")
    for name in ("south", "west"):
        project.stop(name)

    wait_until(lambda: project.status("north")["overdue"] and project.status("north")["waiting"], "the deadline")
    assert "held up by south, west" in skerry("status", project.site("north"))
    fleet = skerry_json("status", project.observer)
    assert fleet["overdue"] and fleet["unreachable"].keys() == {"south", "west"}
    assert fleet["waiting"][0]["sites"] == ["south", "west"]
    assert "has finished" in skerry("fetch", project.observer, "--out", project.folder / "nothing", status=1)
    for name in ("north", "east"):
        project.stop(name)
    steps = {name: project.status(name)["trainer"]["checkpoint_steps"] for name in ("north", "east")}

    shutil.rmtree(project.site("west"))
    project.provision("--replace", "west")
    skerry("salvage", project.fleet, "--out", project.out, "--start", f"in {1.5 * startup_s:.0f} s")
    for name in SITES:
        project.start(name)
    for name in SITES:
        project.await_event(name, "finished")
    result = project.folder / "result"
    manifest = skerry_json("fetch", project.observer, "--out", result, "--audit", 1)["manifest"]
    assert manifest["run"] == "stuck-salvage"
    assert {contributor["site"]: contributor["steps"] for contributor in manifest["contributors"]} == steps
    assert [(each["site"], each["reason"] == UNTRAINED) for each in manifest["excluded"]] == [
        ("south", True),
        ("west", False),
    ]
    assert manifest["withheld"]["final"] > 85 and project.events("north", "turn")
    skerry("verify", result)
    assert not list(project.out.glob("sites/*/earlier/stuck/final.safetensors"))
    project.stop("west", status=3)
