"""Small fleets of real processes, started as a user would start them."""

import json
import subprocess
import sys
from pathlib import Path

import tomli_w

from skerry.verify.record import RunRecord
from skerry.verify.verify import verify
from tests.fleets import write_fleet

SKERRY = [sys.executable, "-m", "skerry"]
STEADY = [sys.executable, Path(__file__).with_name("steady.py")]


def can_shape_links():
    probe = "PATH=$PATH:/usr/sbin:/sbin; ip link add type ifb && tc qdisc && nft add table ip probe"
    return subprocess.run(f"unshare -rn sh -c '{probe}'", shell=True, capture_output=True).returncode == 0


def write_faults(folder, *faults):
    (folder / "faults.toml").write_text(tomli_w.dumps({"fault": list(faults)}))
    return folder / "faults.toml"


def skerry(*arguments, steady=None):
    """`steady` names one of the changes in steady.py, and its arguments."""
    command = [*STEADY, steady] if steady else SKERRY
    return subprocess.run([*command, *map(str, arguments)], capture_output=True, text=True, timeout=600)


class Rehearsal:
    def __init__(self, folder, faults=(), options=(), steady=None, **fleet):
        self.out = folder / "out"
        files = write_fleet(folder, **fleet), "--faults", write_faults(folder, *faults)
        self.process = skerry("local", *files, "--out", self.out, "--json", *options, steady=steady)
        assert self.process.stdout, self.process.stderr
        self.summary = json.loads(self.process.stdout)
        self.record = RunRecord(self.out)


def statuses(path):
    return {check.name: check.status for promise in verify(path).promises for check in promise.checks}


def failed(path):
    return {name for name, status in statuses(path).items() if status == "failed"}
