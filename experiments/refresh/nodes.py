"""Months of the year on provisioned nodes, through the commands of the manual: journal/refresh.md.

    unshare -rn python -m experiments.refresh.nodes FOLDER

The first month is a usual run. The others are refreshes, each from the model that `fetch` brought for the last.
Each site has a network namespace and one folder, over which every month's bundle is copied. In each refresh, two sites
are killed during the passes, and two are cut off. FOLDER goes on from the months that it has.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import tomli_w

from experiments.refresh import farms
from experiments.refresh.year import central, scores, write_task

SKERRY, SCORED, OUTAGE_S = [sys.executable, "-m", "skerry"], 1000, 15


def ip(words, inside=()):
    subprocess.run([*inside, "ip", *words.split()], check=True)


class Site:
    def __init__(self, index, home, stack):
        self.index, self.folder, self.node = index, home / f"site-{index}", None
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
        stack.callback(holder.kill)
        stack.callback(self.kill)
        holder.stdout.readline()
        self.inside, self.host = ["nsenter", "-n", "-t", str(holder.pid)], f"10.9.0.{index + 2}"
        ip(f"link add v{index} master fleet up type veth peer name eth0 netns {holder.pid}")
        for words in f"address add {self.host}/24 dev eth0", "link set eth0 up", "link set lo up":
            ip(words, self.inside)

    def start(self):
        with self.folder.with_suffix(".log").open("a") as log:
            self.node = subprocess.Popen([*self.inside, *SKERRY, "node", self.folder], stdout=log, stderr=log)

    def kill(self):
        if self.node:
            self.node.kill()
            self.node.wait()

    def connect(self, is_connected):
        ip(f"link set v{self.index} {'master fleet' if is_connected else 'nomaster'}")

    def wait_for(self, *events):
        log = self.folder / "events.jsonl"
        while not (log.exists() and any(f'"{each}"' in log.read_text() for each in events)):
            time.sleep(0.5)


def provision(year, month, folder, sites, given):
    parent = folder.with_name(str(month - 1)) / "result/final.safetensors"
    is_refresh = month > year.since
    run = {"name": f"month-{month}", "task": write_task(year, month, folder).name, "start": "in 40 s"}
    fleet = {
        "run": run | {"duration": given.duration, "budget": given.budget if is_refresh else "40 models"},
        "training": {"metric": "balanced_accuracy"} | ({"steps": 0, "init_from": str(parent)} if is_refresh else {}),
        "link": {"up": "16 Mbit/s", "down": "16 Mbit/s", "round_trip": "10ms"},
        "merge": {"turns": given.turns, "cell_size": given.cell_size} if is_refresh else {},
        "sites": {"file": "sites.csv"},
    }
    (folder / "fleet.toml").write_text(tomli_w.dumps(fleet))
    roster = [f"{each.folder.name},{each.host}:7400" for each in sites]
    (folder / "sites.csv").write_text("\n".join(["name,address", *roster, ""]))
    if is_refresh:
        shutil.copytree(folder.with_name(str(month - 1)) / "authority", folder / "authority", dirs_exist_ok=True)
    for command in "plan fleet.toml", "provision fleet.toml --out bundles":
        subprocess.run([*SKERRY, *command.split()], cwd=folder, check=True)


def run_month(year, month, folder, sites, given):
    provision(year, month, folder, sites, given)
    for site in sites:
        shutil.copytree(folder / "bundles/sites" / site.folder.name, site.folder, dirs_exist_ok=True)
    late = [sites[each] for each in farms.NEW_AT if given.late and month == farms.NEW_FROM]
    for site in sites:
        if site not in late:
            site.start()
    if month > year.since:
        time.sleep(40)
        sites[0].wait_for("averaged")
        for site in late:
            site.start()
        sites[0].wait_for("visit_followed", "turn", "sealed")
        killed, cut_off = sites[5::8], sites[4::7]
        for site in killed:
            site.kill()
        for site in cut_off:
            site.connect(False)
        time.sleep(OUTAGE_S)
        for site in killed:
            site.start()
        for site in cut_off:
            site.connect(True)
    for command in "fetch bundles/observer --out result --wait --audit 2", "verify result":
        print(command, "exits with", subprocess.run([*SKERRY, *command.split()], cwd=folder).returncode, flush=True)
    for site in sites:
        site.wait_for("finished")
    for site in sites:
        site.kill()


def print_scores(year, month, folder):
    central(year, month, folder / "central.safetensors")
    paths = {"final": folder / "result/final.safetensors", "central": folder / "central.safetensors"}
    if month > year.since:
        paths["parent"] = folder.with_name(str(month - 1)) / "result/final.safetensors"
    for name, path in paths.items():
        found = {key: np.round(x, 1).tolist() for key, x in scores(year, month, path, SCORED).items()}
        print("Month", month, name, found, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--sites", type=int, default=15)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--months", type=int, nargs=2, default=(5, 8), metavar=("FIRST", "LAST"))
    parser.add_argument("--budget", default="20 models", help="of a refresh")
    parser.add_argument("--duration", default="4 min")
    parser.add_argument("--turns", default="whole")
    parser.add_argument("--cell-size", type=int, default=8)
    parser.add_argument("--late", action="store_true", help="the sites with the new fault miss that month's cutoff")
    given = parser.parse_args()
    os.environ["OMP_NUM_THREADS"] = "1"
    (first, last), home = given.months, given.folder.absolute()
    year = farms.Year(given.sites, given.seed, first)
    for words in "link add fleet up type bridge", "address add 10.9.0.1/24 dev fleet":
        ip(words)
    with contextlib.ExitStack() as stack:
        sites = [Site(index, home, stack) for index in range(year.sites(last))]
        for month in range(first, last + 1):
            (folder := home / str(month)).mkdir(parents=True, exist_ok=True)
            if not (folder / "result/final.safetensors").exists():
                run_month(year, month, folder, sites[: year.sites(month)], given)
            print_scores(year, month, folder)


if __name__ == "__main__":
    main()
