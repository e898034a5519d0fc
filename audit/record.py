"""What a fleet left behind: each machine's events, lives, disks and interface counter, and the log of faults."""

import json
import sqlite3
from collections import defaultdict
from contextlib import closing
from functools import cached_property

from safetensors import safe_open
from safetensors.numpy import load_file


def read_lines(path):
    """The whole lines of a JSON-lines file that may be growing, or not there yet."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def read_plan(folder):
    return json.loads((folder / "bundles/observer/plan.json").read_text())


def read_history(bundle):
    """A site's events, beginning with any that it has moved aside with its state."""
    paths = [*bundle.glob("earlier/*/events.jsonl"), bundle / "events.jsonl"]
    return [event for path in paths for event in read_lines(path)]


def read_metadata(path, key):
    with safe_open(path, "np") as file:
        return json.loads(file.metadata()[key])


def read_series(folder, prefix):
    """The pieces of each series with that prefix on the disks under `folder`, by the rest of its name."""
    series = defaultdict(dict)
    for path in folder.rglob("shelf.db"):
        with closing(sqlite3.connect(path)) as piece_db:
            if not piece_db.execute("select 1 from sqlite_master where name = 'entries'").fetchone():
                continue
            for key, value in piece_db.execute("select key, value from entries where key like ?", [f"{prefix}%"]):
                name, piece = key.removeprefix(prefix).split("#")
                series[name][int(piece)] = value
    return series


def read_copies(folder):
    """The pieces of each contribution, by (site index, digest)."""
    return {(int(name.split("/")[0]), name.split("/")[1]): each for name, each in read_series(folder, "copy/").items()}


class Machine:
    def __init__(self, bundle):
        self.bundle = bundle
        facts = json.loads((bundle / "machine.json").read_text())
        self.site, self.lives, self.sent_bytes = facts["site"], facts["lives"], facts["sent_bytes"]
        self.history = read_history(bundle)
        ends = [life["first_event"] for life in self.lives[1:]] + [None]
        for life, end in zip(self.lives, ends, strict=True):
            life["events"] = self.history[life["first_event"] : end]
            for event in life["events"]:
                event["time"] = event.get("time", 0) - life.get("clock_offset_s", 0)
        self.average, self.final = bundle / "average.safetensors", bundle / "final.safetensors"
        self.ticks = list(read_lines(bundle / "steps.jsonl"))  # after each step: the true time, and the model's count
        self.gradients = set(read_lines(bundle / "gradients.jsonl"))  # the weights at which it took one, in aligning

    def events(self, kind):
        return [event for event in self.history if event["event"] == kind]

    @property
    def gone(self):
        """Killed for good, or replaced by another copy of the site."""
        last = self.lives[-1]
        return last["killed"] or self.retired or (last["exit"] == 1 and bool(self.events("superseded")))

    @property
    def retired(self):
        """The scenario started it with a key that had been replaced, and it ended as on bad input."""
        return self.lives[-1].get("retired_key", False) and self.lives[-1]["exit"] == 2

    @cached_property
    def status(self):
        return json.loads((self.bundle / "status.json").read_text())

    @cached_property
    def copies(self):
        """On this machine's disks, lost ones included."""
        return read_copies(self.bundle)

    @cached_property
    def chunk_lists(self):
        return read_series(self.bundle, "chunks/")


class Record:
    def __init__(self, folder):
        self.folder = folder
        self.plan = read_plan(folder)
        self.settings = json.loads((folder / "settings.json").read_text())
        self.align = self.plan.get("align")
        self.names = [site["name"] for site in self.plan["sites"]]
        self.machines = [Machine(path.parent) for path in sorted(folder.glob("bundles/*/*/machine.json"))]
        log = json.loads((folder / "log.json").read_text())
        self.faults, self.claims, self.views = log["faults"], log["claims"], log["views"]
        self.counters = log.get("counters", [])
        self.finals = sorted(folder.rglob("final.safetensors"))
        self.averages = sorted(path for path in folder.rglob("average.safetensors") if path.parent.name != "state")

    def events(self, kind):
        return [event for machine in self.machines for event in machine.events(kind)]

    def machines_of(self, site):
        return [machine for machine in self.machines if machine.site == site]

    @cached_property
    def doomed(self):
        """The sites that the scenario meant never to finish, for want of budget or of a lost contribution."""
        return {site for fault in self.faults if fault["fault"] in ("drained", "stranded") for site in fault["sites"]}

    @cached_property
    def manifest(self):
        """The final model's, or else the average's."""
        return read_metadata((self.finals or self.averages)[0], "skerry")

    @cached_property
    def struck(self):
        return {site for fault in self.faults for site in fault["sites"]}

    @cached_property
    def contributors(self):
        return {entry["site"]: entry for entry in self.manifest["contributors"]}

    @property
    def corrections(self):
        return self.manifest.get("corrections", [])

    @property
    def passes(self):
        """That were made on the way to the last model."""
        return max([entry["passes"] for entry in self.corrections or self.events("aligned")], default=0)

    @property
    def planned_passes(self):
        sums = self.align["sums"]
        if visits := self.align.get("visits"):
            return visits["laps"] * len(self.plan["cells"]) + sums["closing_passes"]
        return sums["laps"] * (len(self.plan["cells"]) // sums["width"]) * sums["turn_passes"] + sums["closing_passes"]

    @cached_property
    def initial(self):
        return load_file(next(self.folder.glob("bundles/sites/*/state/initial.safetensors")))

    def whole_copy(self, machine, site, digest):
        """The pieces of that contribution in order, or None unless the machine has them all."""
        pieces = machine.copies.get((self.names.index(site), digest[:16]), {})
        return [pieces[p] for p in sorted(pieces)] if len(pieces) == self.plan["merge"]["pieces"] else None

    def contribution(self, site):
        copies = (self.whole_copy(machine, site, self.contributors[site]["digest"]) for machine in self.machines)
        return next(filter(None, copies), None)
