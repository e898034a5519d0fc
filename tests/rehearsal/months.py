"""Wind farms that export a file each month, and a fleet that is trained on each month's files in turn."""

import itertools
import json
import runpy
import subprocess
import time
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch.utils.data import DataLoader

from skerry.daemon.snapshot import read_snapshot
from skerry.data import agreement
from skerry.data.batches import take
from skerry.fleet.bundle import Bundle
from skerry.trainer.initial import site_info, site_task
from skerry.trainer.kept_files import keeping_of
from skerry.trainer.scoring import withholding_of
from tests.fleets import write_fleet
from tests.ops.projects import skerry
from tests.rehearsal.rehearsals import SKERRY
from tests.verify.cards import check_class

CLASSES = ["ok", "gear", "bearing", "<b>ice</b>"]
SENSORS, ROWS, STEPS = [f"s{number}" for number in range(9)], 5000, 128
BOTH = "withheld", "heldout"
TASK = f"""
import skerry
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(9, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 4))

def earlier_and_later(site):
    return skerry.read_rows(site.data, label="state", features={SENSORS}, classes={CLASSES}).split(0.3)

def site_data(site):
    return earlier_and_later(site)[0]

def site_heldout(site):
    return earlier_and_later(site)[1]
"""


def write_export(path, seed, shares, is_miswired):
    """Each fault raises three sensors of its own. A miswired site logs the rows of each class as the next."""
    random = np.random.default_rng(seed)
    labels = random.choice(4, ROWS, p=[1 - sum(shares), *shares])
    readings = 40 + 5 * (random.normal(size=(ROWS, 9)) + 2 * (np.arange(9) // 3 + 1 == labels[:, None]))
    states = np.array(CLASSES)[(labels + is_miswired) % 4]
    np.savetxt(path, np.c_[readings.round(2), states], "%s", ",", header=",".join([*SENSORS, "state"]), comments="")


class Month:
    def __init__(self, folder, number, sites, shares, parent=None, miswired=None, options=(), merge=None):
        self.folder, self.sites, self.parent = folder / f"month-{number}", sites, parent
        self.folder.mkdir()
        for index, name in enumerate(sites):
            write_export(self.folder / f"{name}.csv", [number, index], shares, name == miswired)
        (self.folder / "task.py").write_text(TASK)
        (self.folder / "sites.csv").write_text("name,data\n" + "".join(f"{x},{self.folder / x}.csv\n" for x in sites))
        fleet = write_fleet(
            self.folder,
            duration="3 min",
            run={"name": self.folder.name, "task": "task.py"},
            training={"steps": 4000, "init_from": parent and str(parent.files["final"])},
            merge=merge or {"align_time": "4 s"},
        )
        fleet.write_text(fleet.read_text().replace("count = 5", 'file = "sites.csv"'))
        self.out = self.folder / "out"
        self._rehearse(fleet, options)
        self.card = json.loads((self.out / "summary.json").read_text())["scorecard"]
        self.files = {name: self.out / "sites" / sites[0] / f"{name}.safetensors" for name in ("final", "average")}
        self.files |= {"parent": parent.files["final"]} if parent else {}
        self.task = runpy.run_path(str(self.folder / "task.py"))

    def check_classes(self, lines, sites, sets=BOTH):
        rows = (getattr(self, each)(site) for site in sites for each in sets)
        features, labels, weights = map(torch.cat, zip(*rows, strict=True))
        assert {each["name"] for each in lines} == {*map(str, labels.tolist())}
        for model, line in itertools.product(self.files, lines):
            chances, number = self.chances(model, features), int(line["name"])
            check_class(line, model, labels == number, chances.argmax(1) == number, chances[:, number], weights, 1)

    def check_scorecard(self, sets=BOTH):
        self.check_classes(self.card["classes"], self.sites, sets)
        assert {each["name"] for each in self.card["sites"]} == {*self.sites}
        for model in self.files:
            for line in self.card["sites"]:
                readings, states, _ = self.heldout(line["name"])
                right = 100 * (self.chances(model, readings).argmax(1) == states).double().mean().item()
                assert (line["rows"], line[model]) == (len(states), pytest.approx(right, rel=1e-3))
                assert line["low"] < line["final"] < line["high"] < line["low"] + 6

    def heldout(self, site):
        features, labels = self._rows("site_heldout", site)
        return features, labels, torch.ones(len(labels))

    def withheld(self, site):
        """Those that judge, with the weights that give each class its share of the site's rows. Some are older."""
        features, labels = self._rows("site_data", site)
        cut = json.loads((self.out / "sites" / site / "state/rows.json").read_text())
        own = features[cut["scored"]], labels[cut["scored"]], torch.tensor(cut["weights"])
        if not (self.parent and site in self.parent.sites):
            return own
        bundle = Bundle.open(self.out / "sites" / site)
        data = (task := site_task(bundle)).site_data(site_info(bundle))
        data, joined, *_ = keeping_of(bundle).added_to(data, withholding_of(bundle).cut(data), task)
        agreement.forget()
        features, labels = take(data, torch.from_numpy(joined.judging))
        earlier = self.parent.withheld(site)[0]
        assert sorted(features.tolist()) == sorted([*own[0].tolist(), *earlier.tolist()])
        return features, labels, torch.from_numpy(joined.weights).float()

    def chances(self, model, features):
        (built := self.task["build_model"]()).load_state_dict(load_file(self.files[model]))
        return built(features).detach().double().softmax(1)

    def _rehearse(self, fleet, options):
        """Training is planned with minutes to spare, and is ended once every site has taken its steps."""

        def has_trained(site):
            snapshot = read_snapshot(self.out / "sites" / site / "status.json")
            return snapshot and snapshot.trainer.steps >= STEPS

        command, log = [*SKERRY, "local", fleet, "--out", self.out, *options], self.folder / "local.log"
        with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
            try:
                while process.poll() is None and not all(map(has_trained, self.sites)):
                    time.sleep(0.2)
                skerry("finish", self.out / "observer", status=None)
                assert process.wait(600) == 0, log.read_text()
            finally:
                process.terminate()

    def _rows(self, function, site):
        return next(iter(DataLoader(self.task[function](SimpleNamespace(data=self.folder / f"{site}.csv")), ROWS)))
