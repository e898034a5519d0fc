"""Writes a fleet file and a roster, and has `skerry provision` turn them into bundles."""

import json
import shutil
import subprocess
import sys
import time
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import msgspec
import tomli_w
from blake3 import blake3

from audit.record import read_plan

SKERRY = Path(sys.executable).with_name("skerry")
PORT = 7400


@dataclass(frozen=True)
class Settings:
    sites: int = 6
    port: int = PORT
    width: int = 256
    cell_size: int = 32
    budget: str = "7 models"
    precision: str | None = "8 bits"
    gossip: str = "sketch"
    steps: int = 60
    kbit_s: int = 1000
    round_trip_s: float = 0.1
    lead_s: int = 20
    duration_s: int = 75
    grace_s: int | None = 15
    linger_s: int | None = 900
    align: bool = True
    align_s: int | None = None
    laps: int = 0  # of turns that are one cell wide; 0 leaves that to the planner
    whole: bool = False  # passes, in place of sketched turns
    skewed: bool = False
    sabotage: dict[int, str] = field(default_factory=dict)


def site_name(index):
    return f"s{index:02}"


def site_rows(name, skewed=False):
    return (100 + 37 * int(name[1:])) * (10 if skewed else 1)


def provision(folder, settings, addresses, seed):
    """Write `folder`/bundles, and return the plan. On a machine so busy that this uses up the lead, double it."""
    plan = write_bundles(folder, settings, addresses, seed)
    if plan["start_unix_s"] - time.time() >= settings.lead_s / 2:
        return plan
    shutil.rmtree(folder)
    return provision(folder, replace(settings, lead_s=2 * settings.lead_s), addresses, seed)


def write_bundles(folder, settings, addresses, seed):
    folder.mkdir(parents=True)
    task = Path(__file__).with_name("task.py").read_text()
    task = task.replace("WIDTH = 256", f"WIDTH = {settings.width}")
    (folder / "task.py").write_text(task.replace("SKEWED = False", f"SKEWED = {settings.skewed}"))
    (folder / "settings.json").write_text(json.dumps(asdict(settings)))
    rate = f"{settings.kbit_s} kbit/s"
    tables = {
        "run": {
            "name": "audit",
            "task": "task.py",
            "start": f"in {settings.lead_s} s",
            "duration": f"{settings.duration_s} s",
            "budget": settings.budget,
            "seed": seed,
        },
        "training": {"steps": settings.steps},
        "link": {"up": rate, "down": rate, "round_trip": f"{settings.round_trip_s} s", "packet_overhead": "0 B"},
        "gossip": {"method": settings.gossip},
        "merge": {"cell_size": settings.cell_size, "align": settings.align},
        "sites": {"file": "sites.csv"},
    }
    if settings.grace_s:
        tables["merge"]["grace"] = f"{settings.grace_s} s"
    if settings.linger_s:
        tables["merge"]["linger"] = f"{settings.linger_s} s"
    if settings.align_s:
        tables["merge"]["align_time"] = f"{settings.align_s} s"
    if settings.whole:
        tables["merge"]["turns"] = "whole"
    if settings.precision:
        tables["merge"]["precision"] = settings.precision
    (folder / "fleet.toml").write_text(tomli_w.dumps(tables))
    roster = [
        f"{site_name(i)},{address if ':' in address else f'{address}:{settings.port}'},r{i % 4},"
        f"{site_rows(site_name(i), settings.skewed)} {settings.sabotage.get(i, '')}\n"
        for i, address in enumerate(addresses)
    ]
    (folder / "sites.csv").write_text("name,address,region,data\n" + "".join(roster))
    command = [SKERRY, "provision", folder / "fleet.toml", "--out", folder / "bundles"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    if settings.laps:
        narrow_turns(folder, settings.laps)
    return read_plan(folder)


def narrow_turns(folder, laps):
    """Have single cells take turns, on the same bytes. No setting asks for that in so small a fleet."""
    plan = read_plan(folder)
    sums = plan["align"]["sums"]
    handovers = sums["laps"] + bool(sums["laps"]) - laps - 1
    passes = int(sums["laps"] * sums["turn_passes"] + sums["closing_passes"] + handovers * sums["handover_passes"])
    turn_passes = int(0.8 * passes / laps)
    sums.update(laps=laps, width=1, turn_passes=turn_passes, closing_passes=passes - laps * turn_passes)
    text = msgspec.json.encode(plan)
    for path in folder.glob("bundles/**/bundle.json"):
        path.write_text(json.dumps(json.loads(path.read_text()) | {"plan": blake3(text).hexdigest()}))
        path.with_name("plan.json").write_bytes(text)
