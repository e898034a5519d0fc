"""Next month's run on separately started nodes, after the roster and the task have both changed."""

import json
import shutil

import torch

from skerry.tensors.files import read_manifest
from skerry.verify.wording import NO_GAIN
from tests.ops.projects import SITES, skerry, skerry_json
from tests.ops.test_whole_job import check_all_sites, schedule
from tests.trainer.sites import free_ports, wait_until


def run_to_the_end(project, names):
    for name in names:
        project.start(name)
    for name in names:
        wait_until(lambda name=name: not project.bundle(name).holds_earlier_run, "the last run's log to make way")
        project.await_event(name, "scored")


def carriers(project, out, *options):
    skerry("provision", project.fleet, "--out", out := project.folder / out, *options)
    return {path.parent.name for path in out.rglob("parent.safetensors")}


def test_a_site_retires_one_joins_one_stays_away_and_the_task_grows(project, caplog):
    startup_s = check_all_sites(project)
    schedule(project, "january", startup_s)
    run_to_the_end(project, SITES)
    result = project.folder / "result"
    skerry("fetch", project.observer, "--out", result)
    for name in SITES:
        project.stop(name)

    roster, task = project.folder / "sites.csv", project.folder / "task.py"
    kept = [row for row in roster.read_text().splitlines() if not row.startswith("west,")]
    added = [f"{name},127.0.0.1:{port},inner" for name, port in zip(("new", "away"), free_ports(2), strict=True)]
    roster.write_text("\n".join(kept + added))
    task.write_text(task.read_text().replace("FEATURES, CLASSES = 32, 6", "FEATURES, CLASSES = 33, 7"))
    project.set(init_from="result/final.safetensors")
    assert "only names can show which of its columns are new" in skerry("plan", project.fleet, status=2)
    task.write_text(task.read_text().replace("FEATURES, CLASSES = 33, 7", "FEATURES, CLASSES = 32, 7"))
    assert "Raise the budget" not in skerry("plan", project.fleet)
    assert "These start anew: the end of 4.weight ([7, 128]" in caplog.text and "4.bias ([7]" in caplog.text
    schedule(project, "february", startup_s)
    assert {path.parent.name for path in project.out.rglob("parent.safetensors")} == {"new", "away"}
    (project.site("new") / "parent.safetensors").unlink()  # so that its neighbours must send it
    out_of_reach = result.rename(project.folder / "out of the sites' reach")
    running = ("north", "east", "south", "new")
    run_to_the_end(project, running)
    out_of_reach.rename(result)

    second = project.folder / "second result"
    scores = skerry_json("fetch", project.observer, "--out", second, "--audit", 2)["scores"]
    assert all(len(scores[name]["recall"]) == 7 and scores[name]["accuracy"] > 85 for name in running)
    manifest = read_manifest(second / "final.safetensors")
    assert manifest.parent == "january" and [entry.site for entry in manifest.excluded] == ["away"]
    assert {entry.site for entry in manifest.contributors} == set(running)
    shaped = {name: skerry_json("verify", second, "--site", name) for name in ("west", "away", "nowhere")}
    assert [each["answer"] for each in shaped.values()] == ["yes", "could not check", "no"]
    assert shaped["west"]["runs"] == ["january"]
    assert project.bundle("new").fetched_parent_path.read_bytes() == (result / "final.safetensors").read_bytes()
    for name, ages in {"north": {0, 1}, "new": {0}}.items():
        assert set(torch.load(project.site(name) / "kept/february.pt")["rows"]["ages"].tolist()) == ages
    verdict = skerry_json("verify", second)
    card = verdict["scorecard"]
    assert {each["name"] for each in card["sites"] if "low" in each} == set(running)
    assert "away, excluded from the average and without a score" in verdict["unjudged"]
    assert card["classes"] and all(each["pr_auc"]["parent"] for each in card["classes"])
    checks = [check for promise in verdict["promises"] for check in promise["checks"]]
    assert {check["name"] for check in checks if check["unseen"] == ["away"]} == {
        "identical",
        "counted",
        "told",
        "budget",
    }
    assert {check["name"] for check in checks if check["status"] == "passed"} == {
        "file",
        "average",
        "correction",
        "task",
    }
    assert list(verdict["unseen"]) == ["away"] and not manifest.cut_short
    unchecked, *notes = verdict["notes"]  # most of January's rows are February's too, so few kept ones judge
    assert unchecked.startswith("Unchecked: east, north, south had too few rows to check whether their kept rows")
    assert notes == ([] if manifest.corrections else [f"The final model is the average: {NO_GAIN}."])
    fleet = skerry_json("status", project.observer)
    assert not fleet["problems"] and not any(project.events(name, "drift_warning") for name in running)

    shutil.rmtree(project.site("west") / "state")
    (project.site("west") / "final.safetensors").unlink()
    project.start("west")
    assert "left the roster" in project.wait("west", status=2)

    summaries = json.loads((second / "summaries.json").read_text())
    del summaries["east"]  # as if it had died once its contribution was saved
    (second / "summaries.json").write_text(json.dumps(summaries))
    assert "south" in carriers(project, "mended", "--replace", "south")
    project.set(name="march", start="in 1 h", init_from="second result/final.safetensors")
    assert carriers(project, "march") == {"east", "south", "away"}
