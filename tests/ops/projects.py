"""The starter project, on free ports, and ways to work on it as its user would."""

import json
import os
import re
import subprocess
import sys

from click.testing import CliRunner

from skerry.cli.main import main
from skerry.daemon.event_log import read_events
from skerry.daemon.snapshot import read_snapshot
from skerry.fleet.bundle import Bundle
from skerry.fleet.task_folder import content_digest
from tests.trainer.sites import PATIENCE_S, free_ports, wait_until

SITES = ("north", "east", "south", "west")


def skerry(*arguments, status=0):
    """Runs a command in this process, which has already imported torch, and returns all that it printed."""
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert status in (result.exit_code, None), result.output
    return result.output


def skerry_json(*arguments, status=0):
    return json.JSONDecoder().raw_decode(skerry(*arguments, "--json", status=status))[0]  # notes may follow


def await_passes(folder):
    """Of a running site. On a busy machine, a thousand take longer than a test waits for one thing."""

    def progress():
        site = read_snapshot(folder / "status.json").site
        return "finished" if site.phase == "finished" else site.align.passes if site.align else 0

    while (seen := progress()) != "finished":
        wait_until(lambda seen=seen: progress() != seen, "the next pass")


class Project:
    def __init__(self, folder):
        self.folder, self.fleet, self.out = folder, folder / "fleet.toml", folder / "bundles"
        self.observer = self.out / "observer"
        self.processes = {}
        skerry("init", folder)
        ports = iter(free_ports(len(SITES)))
        roster = folder / "sites.csv"
        roster.write_text(re.sub(r":\d+", lambda _: f":{next(ports)}", roster.read_text()))
        self.set(start="in 1 h", linger="1 h")

    def set(self, **settings):
        text = self.fleet.read_text()
        for key, value in settings.items():
            text, found = re.subn(rf"(?m)^(# )?{key} = .*", f"{key} = {json.dumps(value)}", text)
            assert found == 1
        self.fleet.write_text(text)

    def add(self, table, line):
        self.fleet.write_text(self.fleet.read_text().replace(f"[{table}]\n", f"[{table}]\n{line}\n"))

    def provision(self, *options, status=0):
        return skerry("provision", self.fleet, "--out", self.out, *options, status=status)

    def site(self, name):
        return self.out / "sites" / name

    def plant_task(self, name, text):
        """As if it had been provisioned, and only behaved otherwise at this site."""
        (self.site(name) / "task/task.py").write_text(text)
        path = self.site(name) / "bundle.json"
        settings = json.loads(path.read_text())
        settings["task_files"]["task.py"] = content_digest(text.encode())
        path.write_text(json.dumps(settings))

    def bundle(self, name):
        return Bundle.open(self.site(name))

    def status(self, name):
        return skerry_json("status", self.site(name))

    def events(self, name, kind):
        return [event for event in read_events(self.site(name) / "events.jsonl") if event["event"] == kind]

    def await_event(self, name, kind):
        return wait_until(lambda: self.events(name, kind), f"{kind} at {name}")[0]

    def start(self, name, *command, folder=None):
        """A process of its own: by default, the site's node."""
        command = command or ("-m", "skerry", "node")
        with (self.folder / f"{name}.log").open("w") as log:
            environment = {**os.environ, "OMP_NUM_THREADS": "1"}
            self.processes[name] = subprocess.Popen(
                [sys.executable, *command, folder or self.site(name)], stdout=log, stderr=log, env=environment
            )

    def wait(self, name, status=0):
        exit_status = self.processes[name].wait(PATIENCE_S)
        log = (self.folder / f"{name}.log").read_text()
        assert exit_status == status, log
        return log

    def stop(self, name, status=0):
        self.processes[name].terminate()
        return self.wait(name, status)
