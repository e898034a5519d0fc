"""Second months on real nodes, whose shipped files are scored on fresh rows: journal/table-of-months.md.

    python -m experiments.months.table FOLDER [--seed 0] [--jobs 2] [PATTERN ...]

A month is named KIND/TRAINER/STORY, and patterns are as in a shell. FOLDER keeps the parents for the next call.
"""

import argparse
import json
import multiprocessing
import os
import runpy
import shlex
import shutil
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from fnmatch import fnmatch
from pathlib import Path

import numpy as np
import tomli_w
import torch
from safetensors.torch import load_file

from experiments.months import farms
from skerry.cli.main import main as command_line

HERE = Path(__file__).parent
KINDS, OF_FAULTS = ("classes", "flags", "targets"), ("classes", "flags")
USUAL, NO_BLADE = {"blade": 0.03, "bearing": 0.03}, {"bearing": 0.03}
CLASS_POINTS, R2_POINTS = 5, 2  # that a class's recall, or a target's R², may lose to the parent
DOUBT = 2  # times that, within which the few rows that judge may leave `verify` either way


def spikes(share, least, most):
    def change(random, columns, is_last_week):
        count = len(columns["State"])
        columns["Vibration"] += (random.random(count) < share) * random.uniform(least, most, count)

    return change


def smaller_unit(sensor):
    def change(random, columns, is_last_week):
        columns[sensor] *= 10

    return change


def spoil(random, columns, is_last_week):
    """Until the last week, blade faults are not logged, and the strain gauge reads too little."""
    if not is_last_week:
        columns["State"][columns["blade"] == 1] = "ok"
        columns["blade"] *= 0
        columns["Strain"] *= 0.8


@dataclass(frozen=True)
class Story:
    kinds: tuple = OF_FAULTS
    shares: dict = field(default_factory=USUAL.copy)
    at_last_site: dict = field(default_factory=dict)  # further faults
    last_week: dict = field(default_factory=dict)  # its `shares` or `wind`
    change: Callable = lambda *_: None
    lasts: bool = False  # the change does, so the new model meets it in fresh rows
    sensors: tuple = farms.SENSORS
    faults: tuple = ("blade", "bearing", "pitch")  # the parent has an output for the last, and no rows
    targets: tuple = ("Watts", "Strain")
    sites: int = 4
    rows: int = 1500  # of a turbine
    fleet: dict = field(default_factory=dict)
    is_spoiled: bool = False  # so the model may be worse, if `verify` says so


FIRST = Story()
STORIES = {
    "nothing-new": Story(KINDS),
    "few-rows": Story(KINDS, rows=200),
    "absent": Story(shares=NO_BLADE),
    "scarce": Story(shares=USUAL | {"blade": 0.001}),
    "no-faults": Story(shares={}),
    "new-fault": Story(shares=NO_BLADE | {"pitch": 0.03}),
    "new-fault-no-gossip": Story(at_last_site={"pitch": 0.1}, fleet={"gossip": {"method": "none"}}),
    "new-sensor": Story(KINDS, NO_BLADE, sensors=("Wind", "Oil", *farms.SENSORS[1:])),
    "new-output": Story(
        KINDS,
        NO_BLADE | {"gear": 0.03},
        sensors=(*farms.SENSORS, "Oil"),
        faults=(*FIRST.faults, "gear"),
        targets=(*FIRST.targets, "Noise"),
    ),
    "new-output-no-gossip": Story(
        at_last_site={"gear": 0.3},
        sensors=(*farms.SENSORS, "Oil"),
        faults=(*FIRST.faults, "gear"),
        fleet={"gossip": {"method": "none"}},
    ),
    "new-site": Story(KINDS, at_last_site={"pitch": 0.1}, sites=5),
    "new-unit": Story(KINDS, NO_BLADE, change=smaller_unit("Air"), lasts=True),
    "spikes": Story(shares=NO_BLADE, change=spikes(0.03, 5, 10)),
    "huge-spikes": Story(KINDS, NO_BLADE, change=spikes(0.02, 100, 300)),
    "quiet-week": Story(KINDS, last_week={"shares": {}, "wind": 5}),
    "stormy-week": Story(KINDS, last_week={"shares": {"bearing": 0.25}, "wind": 14}),
    "spoiled": Story(KINDS, change=spoil, is_spoiled=True),
}
MONTHS = [f"{kind}/{by}/{name}" for by in ("task", "loop") for name, story in STORIES.items() for kind in story.kinds]


def _command(arguments, log):
    with log.open("w") as file:
        for stream in 1, 2:
            os.dup2(file.fileno(), stream)
    command_line(arguments, "skerry")


def skerry(log, *arguments):
    """Its exit status. The process is forked from one that has imported torch, which saves a fifth of the time."""
    (context := multiprocessing.get_context("forkserver")).set_forkserver_preload([__name__, "torch._dynamo"])
    (process := context.Process(target=_command, args=([*map(str, arguments)], log))).start()
    process.join()
    return process.exitcode


@dataclass
class Month:
    folder: Path
    kind: str
    story: Story = FIRST

    @property
    def final(self):
        return self.folder / "out/sites/farm-0/final.safetensors"

    def run(self, seed, parent=None, trainer="task"):
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir(parents=True)
        self._write_exports(seed, bool(parent))
        (task := self.folder / "task.py").write_text(f"{(HERE / 'task.py').read_text()}\nCOLUMNS = {self._columns()}\n")
        fleet = self.story.fleet | {
            "run": {"name": self.folder.name, "task": "task.py", "duration": "36 s", "budget": "3 MB", "seed": seed},
            "training": {"steps": 256, "init_from": str(parent.final)} if parent else {"steps": 1024},
            "link": {"up": "8 Mbit/s", "down": "8 Mbit/s", "round_trip": "10 ms"},
            "sites": {"file": "sites.csv"},
            "merge": {"align_time": "2 s"},
        }
        (self.folder / "fleet.toml").write_text(tomli_w.dumps(fleet))
        loop = ["--loop", shlex.join([sys.executable, f"{HERE}/loop.py", str(task), self.kind]) + " {data} {bundle}"]
        log, options = self.folder / "local.log", loop * (trainer == "loop")
        skerry(log, "local", self.folder / "fleet.toml", "--out", self.folder / "out", *options)
        assert self.final.exists(), log.read_text()

    def scores(self):
        """Each class's recall or each target's R², on rows that no site had. Nothing of skerry takes part."""
        story, random = self.story, np.random.default_rng(999)
        columns = farms.turbine(random, 100_000, dict.fromkeys(farms.FAULTS, 0.1 * (self.kind != "targets")))
        if story.lasts:
            story.change(random, columns, True)
        (model := runpy.run_path(str(self.folder / "task.py"))["build_model"]()).load_state_dict(load_file(self.final))
        outputs = model(torch.tensor(np.stack([columns[x] for x in story.sensors], 1)).float()).detach().numpy()
        if self.kind == "targets":
            guesses = zip(story.targets, outputs.T, strict=True)
            return {name: 100 - 100 * np.mean((x - columns[name]) ** 2) / columns[name].var() for name, x in guesses}
        are_found = outputs == outputs.max(1, keepdims=True)
        if self.kind == "flags":
            are_found = np.c_[(outputs <= 0).all(1), outputs > 0]
        taught = {"ok", *USUAL, *story.shares, *story.at_last_site}
        found = zip(("ok", *story.faults), are_found.T, strict=True)
        return {name: 100 * each[columns["State"] == name].mean() for name, each in found if name in taught}

    def beside(self, parent):
        """Its line of the table, and what is wrong with it."""
        before, after = parent.scores(), self.scores()
        lost = max(before[x] - after[x] for x in before) / (R2_POINTS if self.kind == "targets" else CLASS_POINTS)
        wrong = ["it is worse than its parent"] * int(lost > 1 and not self.story.is_spoiled)
        wrong += [f"it has not learned {name}" for name in after.keys() - before.keys() if after[name] < 80]
        for path in self.final, self.folder / "out":
            status = skerry(log := self.folder / "verify.json", "verify", path, "--json")
            if lost <= 1 if status else lost > DOUBT:
                wrong.append(f"verify {path.name} exits with {status}")
        found, _ = json.JSONDecoder().raw_decode(log.read_text())
        said = next(each["status"] for each in found["use"] if each["name"] == "parent")
        scores = (f"{name} {after[name]:.1f} ({after[name] - before.get(name, 0):+.1f})" for name in after)
        return f"{', '.join(scores)}; beside the parent: {said}", wrong

    def _columns(self):
        labels = {
            "classes": {"label": "State", "classes": ["ok", *self.story.faults]},
            "flags": {"label": [*self.story.faults]},
            "targets": {"label": [*self.story.targets], "regression": True},
        }
        return {"features": [*self.story.sensors]} | labels[self.kind]

    def _write_exports(self, seed, is_second):
        story, roster = self.story, ["name,data"]

        def turbine(random, shares):
            late = round(farms.LAST_WEEK * story.rows)
            earlier = farms.turbine(random, story.rows - late, shares)
            later = farms.turbine(random, late, **{"shares": shares} | story.last_week)
            story.change(random, earlier, False)
            story.change(random, later, True)
            return {name: np.r_[earlier[name], later[name]] for name in earlier}

        for site in range(story.sites):
            random, path = np.random.default_rng([seed, is_second, site]), self.folder / f"farm-{site}.csv"
            shares = story.shares | (story.at_last_site if site == story.sites - 1 else {})
            farms.write_export(path, 3 + is_second, [turbine(random, shares) for _ in range(farms.TURBINES)])
            roster.append(f"{path.stem},{path}")
        (self.folder / "sites.csv").write_text("\n".join(roster))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda each: Path(each).absolute())
    parser.add_argument("patterns", nargs="*", default=["*"])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_intermixed_args()
    names = [name for name in MONTHS if any(fnmatch(name, each) for each in options.patterns)]
    folder = options.folder / f"seed-{options.seed}"
    parents = {kind: Month(folder / kind / "first", kind) for kind in {name.split("/")[0] for name in names}}

    def is_right(name):
        kind, trainer, story = name.split("/")
        try:
            (month := Month(folder / name, kind, STORIES[story])).run(options.seed, parents[kind], trainer)
            line, wrong = month.beside(parents[kind])
        except AssertionError:
            line, wrong = "no model", ["see its local.log"]
        print(f"{name:34} {line}{''.join(f'. WRONG: {each}' for each in wrong)}", flush=True)
        return not wrong

    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(lambda each: each.final.exists() or each.run(options.seed), parents.values()))
        right = sum(pool.map(is_right, names))
    print(f"{right} of {len(names)} months are right")
    return right < len(names)


if __name__ == "__main__":
    sys.exit(main())
