"""A provisioned fleet on the private network, with an observer that polls it and a log of what was done to it."""

import itertools
import json
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

from audit.record import read_plan
from audit.rig.provision import SKERRY
from audit.rig.site import Site

PATIENCE_S = 240
OBSERVER_INTERVAL_S = 12
COUNTER_INTERVAL_S = 0.2
SAVING_S = 60


class Stuck(Exception):
    """Something that was promised did not happen."""


class Fleet:
    def __init__(self, network, folder, settings, hosts):
        """`folder` has the bundles, and `hosts` gives each site's host by its name."""
        self.network, self.folder, self.settings = network, folder, settings
        self.shore = network.add_host(100_000)
        self.plan = read_plan(folder)
        names = [site["name"] for site in self.plan["sites"]]
        self.sites = [Site(name, folder / "bundles/sites" / name, hosts[name], self.note) for name in names]
        self.cells = [[self.sites[i] for i in cell] for cell in self.plan["cells"]]
        self.clones, self.faults, self.claims, self.views = [], [], [], []
        self.counters = []
        self.over = threading.Event()
        threading.Thread(target=self.read_counters, daemon=True).start()
        threading.Thread(target=self.observe, daemon=True).start()

    def named(self, name):
        return next(site for site in self.sites if site.name == name)

    def others(self, sites):
        return [site for site in self.sites if site not in sites]

    def start(self):
        for site in self.sites:
            site.start()

    def back_up(self, site):
        self.until_event(site, "checkpoint")
        return site.back_up()

    def elapsed_s(self):
        return time.time() - self.plan["start_unix_s"]

    def note(self, fault, *sites):
        self.faults.append({"elapsed_s": round(self.elapsed_s(), 2), "fault": fault, "sites": [s.name for s in sites]})

    def claim(self, text, holds, seen=""):
        """Record a promise that only this scenario can judge."""
        self.claims.append({"text": text, "holds": bool(holds), "seen": str(seen)})

    def at(self, progress, plus_s=0):
        """Sleep until this share of the training time has passed, so 1 is the cutoff."""
        time.sleep(max(0, progress * self.plan["cutoff_s"] + plus_s - self.elapsed_s()))

    def planned_seal_s(self):
        """The cutoff, plus all the time that the plan gives to aligning."""
        return self.plan["cutoff_s"] + (self.plan.get("align") or {"duration_s": 0})["duration_s"]

    def at_planned_seal(self, plus_s):
        time.sleep(max(0, self.planned_seal_s() + plus_s - self.elapsed_s()))

    def until(self, text, condition, every_s=0.03):
        deadline = time.monotonic() + PATIENCE_S
        while not (result := condition()):
            if time.monotonic() > deadline:
                raise Stuck(f"waited {PATIENCE_S} s until {text}")
            time.sleep(every_s)
        return result

    def until_event(self, site, kind):
        return self.until(f"{site} logs {kind}", lambda: site.events(kind, this_life=True))[0]

    def until_finished(self, sites):
        self.until(f"{sites} finish", lambda: all(site.finished or not site.running for site in sites))

    def until_saved(self):
        """A contributor may be saved just after the merge. The checks judge any that is not."""
        deadline = time.monotonic() + SAVING_S
        for cell in self.cells:
            up = [site for site in cell if site.running and site.finished]
            for site in up if len(up) > 3 else []:
                while not (site.events("saved") or site.events("excluded")) and time.monotonic() < deadline:
                    time.sleep(0.2)

    def first_event(self, kind):
        return self.until(f"a site logs {kind}", lambda: [e for site in self.sites for e in site.events(kind)])[0]

    def power_cut(self, sites, backups=None):
        """Kill these sites at one instant. Those in `backups` lose their disks, to that backup or to an empty one."""
        for site in sites:
            site.signal(signal.SIGSTOP)
        for site in sites:
            site.kill()
        for site, backup in (backups or {}).items():
            site.lose_disk(backup)

    def partition(self, *sides):
        """Sides cannot reach each other, and the shore reaches only the first."""
        groups = [[site.host for site in side] for side in sides]
        groups[0].append(self.shore)
        self.network.cut([(a, b) for one, other in itertools.permutations(groups, 2) for a in one for b in other])
        for side in sides[1:]:
            self.note("cut off", *side)

    def cut_off(self, sites):
        self.partition(self.others(sites), *([site] for site in sites))

    def heal(self):
        self.network.cut([])
        self.note("heal")

    def clone(self, site):
        """A second machine with the site's key and a copy of its disk, as after a careless restore."""
        self.until_event(site, "checkpoint")
        bundle = self.folder / "bundles/clones" / site.name
        shutil.copytree(site.bundle, bundle, ignore=shutil.ignore_patterns("state", "attic", "*.jsonl", "*.log"))
        site.back_up(bundle)
        clone = Site(site.name, bundle, self.network.add_host(self.settings.kbit_s), self.note)
        clone.disk = "old"
        self.clones.append(clone)
        self.note("clone", site)
        return clone

    def ashore(self, command, *options):
        line = self.shore.inside(SKERRY, command, self.folder / "bundles/observer", *options)
        return subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)

    def observe(self):
        while not self.over.wait(OBSERVER_INTERVAL_S):
            answer = self.ashore("status", "--json")
            self.views.append({"exit": answer.returncode, "stdout": answer.stdout, "stderr": answer.stderr})

    def read_counters(self):
        while not self.over.wait(COUNTER_INTERVAL_S):
            sent = Counter()
            for site in self.sites + self.clones:
                sent[site.name] += site.sent_bytes()
            self.counters.append({"time": time.time(), "sent_bytes": sent})

    def close(self):
        """Stop every node, and write the rest of the record."""
        if self.over.is_set():
            return
        self.over.set()
        machines = [site for site in self.sites + self.clones if site.lives]
        for site in machines:
            site.resume()
            if site.running:
                site.process.send_signal(signal.SIGTERM)
        deadline = time.monotonic() + 90
        for site in machines:
            try:
                site.process.wait(max(0, deadline - time.monotonic()))
            except subprocess.TimeoutExpired:
                self.claim("SIGTERM stops a node", False, site)
                site.kill()
            site.reap()
        time.sleep(1)
        for site in machines:
            machine = {"site": site.name, "lives": site.lives, "sent_bytes": site.sent_bytes()}
            (site.bundle / "machine.json").write_text(json.dumps(machine, indent=1))
        log = {"faults": self.faults, "claims": self.claims, "views": self.views, "counters": self.counters}
        (self.folder / "log.json").write_text(json.dumps(log, indent=1))
