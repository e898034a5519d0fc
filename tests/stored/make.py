"""Makes an archive of what one release stores, so that every later release can be tested against it.

Run it with that release's skerry installed: `python tests/stored/make.py tests/stored/RELEASE.tar.xz`.
The archive holds one small run of five sites, copied at these moments:

    training/   stopped in training; one site was killed, and the others got SIGTERM
    merge/      killed with three contributions decided, one frozen, and the fifth site away since before the cutoff
    aligning/   killed after some passes (not in 0.2.1)
    finished/   after the end, with the fetched folder in result/

Its features are in raw units. 0.3.0 aligned before the commit, so its aligning/ is before merge/, with four sites.
An archive named RELEASE-whole.tar.xz has eight sites that make whole passes, at the last two of these moments.
RELEASE-next.tar.xz, which is made from RELEASE.tar.xz, has the month after, stopped in training. Only its kept rows
have the last class.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

SITES = ("north", "east", "south", "centre", "west")
SITES_OF_TWO_CELLS = (*SITES, "near", "far", "deep")
SKERRY = (sys.executable, "-m", "skerry")

FLEET = """
[run]
name = "stored"
task = "task.py"
start = "in 20 s"
duration = "150 s"
budget = "2.5 MB"

[training]
steps = 1024
batch_size = 32

[link]
up = "8 Mbit/s"
down = "8 Mbit/s"
round_trip = "50 ms"

[gossip]
budget = "60 kB"

[merge]
precision = "8 bits"
grace = "40 s"
linger = "1 h"

[sites]
file = "sites.csv"
"""

WIDE_MODEL = "nn.Linear(FEATURES, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, CLASSES)"
SMALL_MODEL = "nn.Linear(FEATURES, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 6)"
FEATURES = "centres[labels] + torch.randn(count, FEATURES, generator=random)"


def write_project(is_whole):
    subprocess.run([*SKERRY, "init", "."], check=True)
    whole = FLEET.replace("[merge]", '[merge]\nturns = "whole"\ncell_size = 4').replace("steps = 1024", "steps = 2")
    Path("fleet.toml").write_text(whole if is_whole else FLEET)
    names = SITES_OF_TWO_CELLS if is_whole else SITES
    rows = (f"{name},127.0.0.1:{17401 + index}\n" for index, name in enumerate(names))
    Path("sites.csv").write_text("name,address\n" + "".join(rows))
    task = Path("task.py").read_text().replace(WIDE_MODEL, SMALL_MODEL)
    Path("task.py").write_text(task.replace(FEATURES, f"100 + 20 * ({FEATURES})"))
    subprocess.run([*SKERRY, "provision", "fleet.toml", "--out", "bundles"], check=True)


def start(*names):
    return [subprocess.Popen([*SKERRY, "node", f"bundles/sites/{name}"], start_new_session=True) for name in names]


def stop(nodes, *, kill):
    for node in nodes:
        os.killpg(node.pid, signal.SIGKILL) if kill else node.terminate()
    for node in nodes:
        node.wait()


def wait_for(condition, names):
    paths = [Path(f"bundles/sites/{name}/status.json") for name in names]
    while not all(path.exists() and condition(json.loads(path.read_text())) for path in paths):
        time.sleep(0.05)


def keep(moment):
    shutil.copytree(".", Path("..", moment), ignore=shutil.ignore_patterns("*.sock", "__pycache__"))


def begin():
    nodes = start(*SITES)
    wait_for(lambda status: status["trainer"]["steps"] > 750, SITES)  # with much less, the fifth would be excluded
    stop(nodes[:1], kill=True)
    stop(nodes[1:], kill=False)
    keep("training")

    nodes = start(*SITES[:4])
    wait_for(lambda status: status["site"]["outcome"] == "contributed", SITES[:3])
    stop(nodes, kill=True)
    keep("merge")


def finish(names):
    nodes = start(*names)
    wait_for(lambda status: (status["site"].get("align") or {}).get("passes", 0) > 10, names[:1])
    stop(nodes, kill=True)
    keep("aligning")

    nodes = start(*names)
    wait_for(lambda status: status["score"], names)
    subprocess.run([*SKERRY, "fetch", "bundles/observer", "--out", "result", "--audit", "2"], check=True)
    stop(nodes, kill=False)
    keep("finished")


def begin_next_month(first):
    subprocess.run(["tar", "xf", first, "--strip-components=1", "finished"], check=True)
    fleet = FLEET.replace('"stored"', '"next"').replace('"150 s"', '"90 s"')
    Path("fleet.toml").write_text(fleet.replace("[training]", '[training]\ninit_from = "result/final.safetensors"'))
    task = Path("task.py").read_text().replace("seed=1 + site.index", "seed=11 + site.index")
    Path("task.py").write_text(task.replace("mostly sees one class", "mostly sees one class\n    class_mix[-1] = 0"))
    subprocess.run([*SKERRY, "provision", "fleet.toml", "--out", "bundles"], check=True)
    nodes = start(*SITES)
    wait_for(lambda status: not status["score"] and status["trainer"]["steps"] > 400, SITES)
    stop(nodes, kill=False)
    keep("training")


def main(archive):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "live").mkdir()
        os.chdir(Path(folder, "live"))
        if "-next" in archive.name:
            begin_next_month(archive.with_name(archive.name.replace("-next", "")))
        else:
            write_project(is_whole := "-whole" in archive.name)
            if not is_whole:
                begin()
            finish(SITES_OF_TWO_CELLS if is_whole else SITES)
        os.chdir(folder)
        with tarfile.open(archive, "w:xz", preset=9) as tar:
            for moment in filter(os.path.exists, ("training", "merge", "aligning", "finished")):
                tar.add(moment)


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute())
