"""With a second relay, Nebula's tunnels may never mend. `experiments/overlay/tunnels.py --relays 2` shows that."""

import json
import shutil

import pytest

from skerry.planning import planner
from tests.fleets import write_fleet
from tests.ops.projects import skerry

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
    skerry("provision", fleet, "--out", out, "--replace", "site-2")
    assert len(json.loads((out / "relays/2/identity/nebula.yml").read_text())["pki"]["blocklist"]) == 1
