"""A fleet of which no site can accept a connection, through real NAT and Nebula."""

import json
import multiprocessing
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

import pytest

from skerry.daemon.snapshot import read_snapshot
from skerry.fleet.bundle import Bundle
from skerry.lab.rehearsal.namespaces import address
from tests.fleets import write_fleet
from tests.ops.nat import SHARED_ADDRESS, Nat, can_run_overlay
from tests.ops.projects import await_passes, skerry, skerry_json
from tests.ops.virtual_time import LONGEST_MERGE_S, merge_s
from tests.trainer.sites import wait_until

pytestmark = pytest.mark.skipif(not can_run_overlay(), reason="needs user namespaces, nftables, tun and Nebula")
NAMES = [f"site-{index}" for index in range(4)]
SKERRY = sys.executable, "-m", "skerry"


def in_own_process(work, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(work, *arguments).result()


def run_json(nat, host, *arguments):
    return json.loads(nat.start(host, *SKERRY, *arguments, "--json", stdout=subprocess.PIPE).communicate()[0])


def verdicts(nat, host, bundle):
    return {check["check"]: check for check in run_json(nat, host, "doctor", bundle, "--wait", "0 s")["checks"]}


def run_fleet(out):
    """Host 0 is the relay. The sites and the observer are behind the NAT."""
    nat, sites = Nat(public=1, private=5), [out / "sites" / name for name in NAMES]
    try:
        for host, bundle in enumerate([out / "relays/1", *sites, out / "observer"]):
            nat.start(host, "nebula", "-config", bundle / "identity/nebula.yml", stdout=subprocess.DEVNULL)
        for host, bundle in enumerate(sites, 1):
            nat.start(host, *SKERRY, "node", bundle)

        def all_sites(condition):
            return all((snapshot := read_snapshot(site / "status.json")) and condition(snapshot) for site in sites)

        wait_until(lambda: all_sites(lambda snapshot: snapshot.trainer.steps), "training")
        checks = verdicts(nat, 1, sites[0])
        run_json(nat, 5, "finish", out / "observer")
        await_passes(sites[0])
        wait_until(lambda: all_sites(lambda snapshot: snapshot.score), "the merge")
        fetched = run_json(nat, 5, "fetch", out / "observer", "--out", out.parent / "result", "--audit", "1")
        status = run_json(nat, 5, "status", out / "observer")
        return checks, fetched, status, nat.network.sent_bytes()[1:5]
    finally:
        nat.close()


def test_a_fleet_behind_nat_finishes_within_what_the_plan_allows(tmp_path):
    tables = {"run": {"start": "in 1 s"}, "training": {"steps": 4096}, "merge": {"grace": "30 s"}}
    fleet = write_fleet(tmp_path, 4, "15 min", overlay={"relays": [f"{address(0)}:4242"]}, **tables)
    skerry("provision", fleet, "--out", tmp_path / "bundles")
    checks, fetched, status, kernel_bytes = in_own_process(run_fleet, tmp_path / "bundles")
    assert (checks["peers"]["verdict"], checks["incoming"]["verdict"]) == ("ok", "ok")
    assert [contributor["site"] for contributor in fetched["manifest"]["contributors"]] == NAMES
    skerry("verify", tmp_path / "result")
    allowed_bytes = skerry_json("plan", fleet)["overlay_bytes"]
    for name, sent_bytes in zip(NAMES, kernel_bytes, strict=True):
        metered_bytes = status["sites"][name]["site"]["bytes_spent"]
        assert 0.95 * metered_bytes < sent_bytes < metered_bytes + allowed_bytes
    assert merge_s(Bundle.open(tmp_path / "bundles/observer").plan) < LONGEST_MERGE_S


def examine_without_overlay(bundle):
    nat = Nat(public=1, private=1)
    try:
        return verdicts(nat, 1, bundle)
    finally:
        nat.close()


def test_doctor_names_nat_when_no_site_can_be_reached(tmp_path):
    fleet = write_fleet(tmp_path, duration="1 h")
    fleet.write_text(fleet.read_text().replace("count = 5", 'file = "sites.csv"'))
    rows = "".join(f"{name},{SHARED_ADDRESS}:{7400 + index}\n" for index, name in enumerate(NAMES))
    (tmp_path / "sites.csv").write_text(f"name,address\n{rows}")
    skerry("provision", fleet, "--out", tmp_path / "bundles")
    checks = in_own_process(examine_without_overlay, tmp_path / "bundles/sites/site-0")
    assert checks["peers"]["verdict"] == "failed" and "only dial out" in checks["incoming"]["detail"]


def test_a_replaced_machines_tunnel_key_is_blocked_and_no_key_travels_with_the_task(tmp_path):
    def pki(name):
        return json.loads((tmp_path / "bundles" / name / "identity/nebula.yml").read_text())["pki"]

    (tmp_path / "task.py").write_text("from skerry.tasks.tiny import *\n")
    run = {"task": "task.py", "files": ["*"]}
    fleet = write_fleet(tmp_path, 4, "1 h", run=run, overlay={"relays": ["192.0.2.1:4242"]})
    skerry("provision", fleet, "--out", tmp_path / "bundles")
    before = [pki(f"sites/{name}")["key"] for name in NAMES]
    shutil.rmtree(tmp_path / "bundles/sites")
    skerry("provision", fleet, "--out", tmp_path / "bundles", "--replace", "site-2")
    assert [pki(f"sites/{name}")["key"] == key for name, key in zip(NAMES, before, strict=True)] == [1, 1, 0, 1]
    assert len(pki("relays/1")["blocklist"]) == 1
    assert {path.name for path in (tmp_path / "bundles/sites/site-0/task").rglob("*")} == {"task.py", "fleet.toml"}


def test_the_tunnel_key_of_a_site_that_has_left_the_roster_is_blocked(tmp_path):
    for sites, name in ((5, "january"), (4, "february")):
        fleet = write_fleet(tmp_path, sites, "1 h", run={"name": name}, overlay={"relays": ["192.0.2.1:4242"]})
        skerry("provision", fleet, "--out", tmp_path / name)
        config = json.loads((tmp_path / name / "relays/1/identity/nebula.yml").read_text())
        assert len(config["pki"]["blocklist"]) == 5 - sites
