"""With a second relay, Nebula's tunnels may never mend. `experiments/overlay/tunnels.py --relays 2` shows that."""

import json
import shutil
import socket
import subprocess
import time

import pytest

from skerry.fleet.bundle import Bundle
from skerry.fleet.overlay import OverlayTable
from skerry.ops.overlay import Overlay
from skerry.planning import planner
from skerry.planning.billing import outage_bytes
from tests.fleets import write_fleet
from tests.ops.projects import skerry, skerry_json

RELAYS = ["192.0.2.1:4242", "192.0.2.2:4242"]


@pytest.mark.parametrize("command", ["plan", "provision"])
def test_a_second_relay_is_refused_by_name_before_anything_is_written(tmp_path, command):
    fleet = write_fleet(tmp_path, 4, "1 h", overlay={"relays": RELAYS})
    before = set(tmp_path.iterdir())
    options = ["--out", tmp_path / "bundles"] if command == "provision" else []
    refusal = " ".join(skerry(command, fleet, *options, status=2).split())
    assert "overlay.relays: give one relay, not 2" in refusal
    assert set(tmp_path.iterdir()) == before


@pytest.mark.skipif(not shutil.which("nebula-cert"), reason="needs Nebula")
def test_a_run_that_already_has_two_relays_can_still_replace_a_machine(tmp_path, monkeypatch):
    fleet, out = write_fleet(tmp_path, 4, "1 h", overlay={"relays": RELAYS}), tmp_path / "bundles"
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(planner, "check_one_relay", lambda _: None)
        skerry("provision", fleet, "--out", out)
    start_s = Bundle.open(out / "observer").plan.start_unix_s
    monkeypatch.setattr("time.time", lambda: start_s + 60)  # until then, it would be planned anew
    skerry("provision", fleet, "--out", out, "--replace", "site-2")
    assert len(json.loads((out / "relays/2/identity/nebula.yml").read_text())["pki"]["blocklist"]) == 1


@pytest.mark.skipif(not shutil.which("nebula"), reason="needs Nebula")
def test_a_relay_that_is_down_costs_no_more_than_the_plan_allows(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as relay:
        relay.bind(("127.0.0.1", 0))
        relay.settimeout(120)
        table = OverlayTable(relays=[f"127.0.0.1:{relay.getsockname()[1]}"])
        config = json.loads(Overlay(table, tmp_path, {"north": 1}, 0.05).member_config("north", "10.74.0.10"))
        (path := tmp_path / "nebula.yml").write_text(json.dumps(config | {"tun": {"disabled": True}}))
        with subprocess.Popen(["nebula", "-config", path], stdout=subprocess.DEVNULL) as nebula:
            try:
                sent, began = len(relay.recv(2000)), time.monotonic()
                sent += sum(len(relay.recv(2000)) for _ in range(19))
            finally:
                nebula.kill()
    assert sent + 20 * 48 <= outage_bytes(time.monotonic() - began, 0.05, "north")  # with headers of IPv6 and UDP


def test_the_plan_allows_for_a_relay_that_is_down_for_the_whole_run(tmp_path):
    fleet = write_fleet(tmp_path, 4, "1 h", overlay={"relays": RELAYS[:1]})
    assert skerry_json("plan", fleet)["overlay_bytes"] > 107 * 3600
