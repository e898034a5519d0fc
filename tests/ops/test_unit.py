import configparser
import re
import subprocess
import sys
from pathlib import Path

import pytest

from skerry.fleet.bundle import Bundle
from tests.trainer.sites import wait_until

NET_ADMIN = 1 << 12
# As under the unit: not root, with this one capability.
AS_THE_UNIT = ["unshare", "--map-current-user", "--keep-caps", "setpriv", "--securebits=+noroot", "--no-new-privs"]
AS_THE_UNIT += ["--inh-caps=-all,+net_admin", "--ambient-caps=-all,+net_admin"]
SPY = """
import pathlib
pathlib.Path(__file__).with_name("seen").write_text(pathlib.Path("/proc/self/status").read_text())
"""


def can_grant():
    try:
        return subprocess.run([*AS_THE_UNIT, "true"], capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def permitted(status):
    return int(re.search(r"CapPrm:\s*(\w+)", status)[1], 16)


def test_the_unit_restarts_neither_an_excluded_site_nor_bad_input(project):
    project.provision()
    unit = configparser.ConfigParser()
    unit.read(project.site("north") / "skerry.service")
    assert unit["Service"]["Restart"] == "on-failure"
    assert unit["Service"]["RestartPreventExitStatus"].split() == ["2", "3", "4"]


@pytest.mark.skipif(not can_grant(), reason="needs user namespaces and util-linux")
def test_the_daemon_keeps_its_capability_and_the_task_gets_none(project):
    project.provision()
    folder = project.site("north")
    task, seen = folder / "task/task.py", folder / "task/seen"
    project.plant_task("north", task.read_text() + SPY)
    node = project.processes["north"] = subprocess.Popen([*AS_THE_UNIT, sys.executable, "-m", "skerry", "node", folder])
    assert permitted(wait_until(lambda: seen.exists() and seen.read_text(), "the task to be imported")) == 0
    assert permitted(Path(f"/proc/{node.pid}/status").read_text()) == NET_ADMIN


def test_the_unit_restarts_a_site_before_it_can_be_excluded(project):
    project.provision()
    unit = configparser.ConfigParser()
    unit.read(project.site("north") / "skerry.service")
    first, longest = (int(unit["Service"][key].removesuffix("ms")) for key in ("RestartSec", "RestartMaxDelaySec"))
    assert 0 < first <= longest < 1000 * Bundle.open(project.site("north")).plan.merge.grace_s
