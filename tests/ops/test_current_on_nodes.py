"""The model so far, from real nodes that make their passes meanwhile."""

import pytest
import torch
from safetensors.torch import load_file

from skerry.data.batches import take
from skerry.trainer.initial import site_info, site_task
from tests.ops.projects import skerry, skerry_json
from tests.trainer.sites import free_ports, wait_until

FLEET = """
[run]
name = "so-far"
task = "skerry.tasks.tiny"
start = "in 1 s"
duration = "40 min"
budget = "200 models"
[training]
steps = 20000
[merge]
turns = "{}"
cell_size = 4
linger = "1 h"
[link]
up = "8 Mbit/s"
down = "8 Mbit/s"
round_trip = "10 ms"
[sites]
file = "sites.csv"
"""


def fresh_accuracy(project, path, names):
    """On those sites' held-out rows, with each site counting by its training rows."""
    task, right, weight = site_task(project.bundle("west")), 0.0, 0
    (model := task.build_model()).load_state_dict(load_file(path))
    for site in (site_info(project.bundle(name)) for name in names):
        held, count = task.site_heldout(site), len(task.site_data(site))
        rows, labels = take(held, torch.arange(len(held)))
        with torch.no_grad():
            right, weight = right + count * float((model(rows).argmax(1) == labels).float().mean()), weight + count
    return 100 * right / weight


@pytest.mark.parametrize("turns", ["whole", "sketch"])
def test_it_scores_as_status_says_and_the_run_goes_on_to_its_seal(project, turns, caplog):
    def fetch(*options, status=0):
        return (skerry if status else skerry_json)("fetch", project.observer, "--out", out, *options, status=status)

    def has_model(name):
        return project.status(name).get("current")

    out, names = project.folder / "look", ["west", *"abcdefg"][: 8 if turns == "whole" else 4]
    rows = (f"{name},127.0.0.1:{port}" for name, port in zip(names, free_ports(len(names)), strict=True))
    (project.folder / "sites.csv").write_text("\n".join(["name,address", *rows]))
    project.fleet.write_text(FLEET.format(turns))
    project.provision()
    assert "no site answered" in fetch("--current", status=1)
    for name in names:
        project.start(name)
    wait_until(lambda: all(project.status(name).get("trainer", {}).get("steps") for name in names), "some steps")
    assert "--snapshot brings" in fetch("--current", status=1) and not out.exists()
    skerry("finish", project.observer)
    wait_until(lambda: all(map(has_model, names)), "the first passes")

    assert "Recall so far" in skerry("status", project.observer)
    project.processes["west"].kill()
    fetched = fetch("--current")
    scores, path = fetched["scores"], out / "current.safetensors"
    assert "west" not in scores["sites"] and scores["withheld"]["rows"] >= 48 and not fetched["sealed"]
    said = scores["heldout"]["scores"]["accuracy"]
    assert fresh_accuracy(project, path, scores["sites"]) == pytest.approx(said, abs=1)
    assert "unsealed" in skerry("verify", path, status=1) and "Do not deploy" in skerry("verify", out, status=1)

    project.processes["west"].wait()
    project.start("west")
    wait_until(lambda: (has_model("west") or [0, 0])[1] > fetched["passes"], "further passes")
    skerry("finish", project.observer, "--quick")
    manifest = fetch("--wait")["manifest"]
    assert manifest["stage"] == "final" and manifest["corrections"][0]["passes"] > fetched["passes"]
    assert "has been sealed" in fetch("--current", status=1)
    wait_until(lambda: not [*project.out.glob("sites/*/state/[co]*.safetensors")], "the copies to go")
    assert load_file(path).keys() == load_file(out / "final.safetensors").keys()

    project.fleet.write_text(FLEET.format(turns).replace("[merge]", 'init_from = "look/current.safetensors"\n[merge]'))
    skerry("plan", project.fleet)
    assert "is unsealed" in caplog.text
