"""One rehearsal of two cells, and `verify` on honest and on tampered copies of its folder."""

import json
import shutil
import sqlite3
from contextlib import closing

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.torch import load_file

from skerry.formats.manifest import Excluded
from skerry.formats.series import copy_series, piece_key
from skerry.storage.sqlite import read_values
from skerry.tasks import tiny
from skerry.tensors.files import read_manifest, read_state, write_state
from skerry.tensors.state import tensors_digest
from skerry.verify.record import Launch, RunRecord, write_json
from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, failed, skerry, statuses

pytestmark = pytest.mark.xdist_group("two cells")

TASK = """
import skerry
from skerry.tasks.tiny import *

CONTRACT = skerry.Contract(may_miss=0.15)  # the site that dies has 12% of the rows
"""
FAULTS = [
    {"kind": "kill", "sites": [0], "at": "checkpoint", "lasts": "0.5s"},
    {"kind": "kill", "sites": [3], "at": "saved"},
    {"kind": "clock_offset", "sites": [4], "at": "start-1h", "offset": "-3h"},
]


@pytest.fixture(scope="module")
def rehearsed(tmp_path_factory):
    (task := tmp_path_factory.mktemp("run") / "task.py").write_text(TASK)
    merge = {"cell_size": 5, "precision": "8 bits"}
    run = Rehearsal(task.parent, FAULTS, sites=10, run={"task": str(task)}, merge=merge)
    assert run.process.returncode == 0, run.process.stderr
    return run.out


@pytest.fixture
def run(rehearsed, tmp_path):
    shutil.copytree(rehearsed, tmp_path / "out", ignore=shutil.ignore_patterns("*.sock", "checkpoints"))
    return RunRecord(tmp_path / "out")


def rewrite(run, sites, tensors=False, manifest=lambda same: same, cover_up=False, files=("average", "final")):
    digests = {}
    for name in files:
        path = sites[0].folder / f"{name}.safetensors"
        state, stated = dict(read_state(path)), manifest(read_manifest(path))
        if tensors:
            state["2.weight"] = state["2.weight"].copy()
            state["2.weight"][5, 7] = np.nextafter(state["2.weight"][5, 7], np.float32(9))
        if cover_up:
            digests[name] = tensors_digest(state)
            named = stated.average_digest and digests.get("average", stated.average_digest)
            stated = replace(stated, model_digest=digests[name], average_digest=named).sealed()
        for site in sites:
            write_state(site.folder / path.name, run.plan.layout, state, stated)


def with_first(**change):
    def changed(manifest):
        first, *rest = manifest.contributors
        return replace(manifest, contributors=(replace(first, **change), *rest))

    return changed


def edit_events(site, edit):
    lines = (json.dumps(edit(event)) + "\n" for event in site.events)
    (site.folder / "events.jsonl").write_text("".join(lines))


def destroy(site, declared=True):
    """As its folder is when the site's machine is gone."""
    shutil.rmtree(site.folder)
    if declared:
        write_json(site.folder / "launch.json", Launch(lost=True))


def drop_a_piece(keeper, of):
    with closing(sqlite3.connect(keeper.folder / "state" / "shelf.db")) as piece_db, piece_db:
        piece_db.execute(f"DELETE FROM entries WHERE key LIKE 'copy/{of.index}/%#3'")


def keepers_of(run, site):
    names = {event["keeper"] for event in site.named("acknowledged_by")}
    return [other for other in run.sites if other.name in names]


def passed(path):
    return {name for name, status in statuses(path).items() if status == "passed"}


def test_the_summary_tells_what_happened(run):
    summary = json.loads((run.folder / "summary.json").read_text())
    assert (summary["sites"], summary["cells"], summary["finished"], summary["contributors"]) == (10, 2, 9, 10)
    assert (summary["distinct_final_models"], summary["lost"]) == (1, ["site-3"])
    assert summary["exit_statuses"]["site-0"] == [-9, 0]
    assert 0 < summary["max_bytes_sent"] <= summary["budget_bytes"]
    assert summary["bytes_by_purpose"]["unreported"] > 0
    assert 0 < summary["merge_share_of_bytes"] < 1
    assert summary["merge_window_T"] > 0
    assert 0 <= summary["balanced_accuracy"] <= 100
    assert run.sites[4].snapshot.site.clock_error_s == pytest.approx(-3 * 3600, abs=60)


def test_the_final_model_loads_with_plain_pytorch(run):
    tiny.build_model().load_state_dict(load_file(run.finished[0].final_path))


def test_an_honest_run_passes_all_that_can_be_checked(run):
    found = statuses(run.folder)
    assert found.pop("accuracy") == "not checked"
    assert set(found.values()) == {"passed"}
    assert skerry("verify", run.folder).returncode == 0


def test_a_model_alone_is_checked_as_far_as_it_can_be(run):
    for path in (run.finished[0].final_path, run.finished[0].average_path):
        assert statuses(path) == {"file": "passed", "average": "not checked"}


@pytest.mark.parametrize("change", [{"tensors": True}, {"manifest": with_first(weight=7)}])
def test_one_tampered_copy_fails(run, change):
    rewrite(run, run.finished[:1], **change)
    assert failed(run.finished[0].final_path) == {"file"}
    assert failed(run.folder) == {"identical"}


def test_a_truncated_copy_fails(run):
    path = run.finished[0].final_path
    path.write_bytes(path.read_bytes()[:-1])
    assert skerry("verify", path).returncode == 1


@pytest.mark.parametrize(
    ("change", "checks"),
    [
        ({"tensors": True}, {"average", "manifest"}),
        ({"manifest": with_first(weight=7)}, {"average", "manifest"}),
        ({"manifest": with_first(steps=1)}, {"manifest"}),
        ({"manifest": with_first(digest="00" * 32)}, {"manifest", "counted"}),
        ({"manifest": with_first(digest="no hex")}, {"file"}),
        ({"manifest": with_first(site="stranger")}, {"file"}),
        ({"manifest": lambda m: replace(m, contributors=m.contributors[1:])}, {"file"}),
        ({"manifest": lambda m: replace(m, contributors=m.contributors + m.contributors[:1])}, {"file"}),
    ],
)
def test_tampering_with_every_copy_and_its_digests_fails(run, change, checks):
    rewrite(run, run.finished, **change, cover_up=True)
    assert checks <= failed(run.folder)


@pytest.mark.parametrize("file", ["average", "final"])
def test_a_final_model_that_is_not_the_average_plus_the_correction_fails(run, file):
    assert read_manifest(run.finished[0].final_path).corrections
    rewrite(run, run.finished, tensors=True, cover_up=True, files=[file])
    assert "correction" in failed(run.folder)


def test_a_finished_site_without_the_average_fails(run):
    run.finished[0].average_path.unlink()
    assert failed(run.folder) == {"identical"}


def test_a_keeper_without_the_copy_that_it_acknowledged_fails(run):
    drop_a_piece(keepers_of(run, run.sites[1])[0], run.sites[1])
    assert failed(run.folder) == {"durable"}


def test_going_back_behind_a_checkpoint_fails(run):
    edit_events(run.sites[0], lambda event: event | {"steps": 0} if event["event"] == "resumed" else event)
    assert failed(run.folder) == {"resumed"}


def test_a_killed_site_counts_as_having_sent_all_that_it_could(run):
    budget_bytes = run.plan.sites[3].budget_bytes
    edit_events(run.sites[3], lambda event: event | {"ceiling": budget_bytes + 1} if "ceiling" in event else event)
    assert failed(run.folder) == {"budget"}


def test_a_destroyed_machine_neither_fails_nor_passes_what_needs_its_record(run):
    keeper = keepers_of(run, run.sites[1])[0]
    destroy(keeper)
    assert (failed(run.folder), passed(run.folder)) == (set(), {"file", "average", "correction", "finished"})
    assert verify(run.folder).unseen == {keeper.name: "lost for good, with no log or disk here"}
    printed = skerry("verify", run.folder)
    assert printed.returncode == 0
    assert f"{keeper.name}: lost for good" in printed.stdout
    assert skerry("report", run.folder).returncode == 0


def test_a_missing_site_that_nobody_called_lost_has_not_finished(run):
    destroy(run.sites[1], declared=False)
    assert (failed(run.folder), passed(run.folder)) == ({"finished"}, {"file", "average", "correction"})


def test_faults_of_the_other_sites_still_show_beside_a_destroyed_machine(run):
    destroy(run.sites[9])
    site = run.sites[2]
    drop_a_piece(keepers_of(run, site)[0], site)
    edit_events(run.sites[0], lambda event: event | {"steps": 0} if event["event"] == "resumed" else event)
    edit_events(run.sites[3], lambda event: event | {"ceiling": 10**12} if "ceiling" in event else event)
    edit_events(site, lambda event: event | {"outcome": "excluded"} if event["event"] == "finished" else event)
    for other in run.sites[4:9]:
        edit_events(other, lambda event: event | {"digest": "00"} if event["event"] == "saved" else event)
    assert failed(run.folder) == {"durable", "resumed", "budget", "told", "counted"}


@pytest.mark.parametrize(("change", "check"), [({"digest": "00" * 32}, "manifest"), ({"weight": 7}, "average")])
def test_a_false_entry_for_a_destroyed_machine_still_fails(run, change, check):
    destroy(run.sites[0])
    assert read_manifest(run.finished[0].final_path).contributors[0].site == "site-0"
    rewrite(run, run.finished, manifest=with_first(**change), cover_up=True)
    assert check in failed(run.folder)


def test_a_killed_site_whose_disk_is_here_is_not_excused(run):
    victim = run.sites[3]
    (victim.folder / "state" / "shelf.db").unlink()
    edit_events(run.sites[1], lambda e: e | {"keeper": victim.name} if e["event"] == "acknowledged_by" else e)
    assert "durable" in failed(run.folder)


def test_a_survivor_is_not_excused_for_lacking_its_disk_or_its_log(run):
    keeper = next(keeper for keeper in keepers_of(run, run.sites[1]) if not keeper.launch.lost)
    shutil.rmtree(keeper.folder / "state")
    (run.sites[2].folder / "events.jsonl").unlink()
    assert failed(run.folder) == {"durable", "manifest"}
    assert "budget" not in passed(run.folder)


def test_a_site_without_a_model_or_an_answer_to_fetch_passes_nothing(run, tmp_path):
    ashore = tmp_path / "ashore"
    ashore.mkdir()
    for path in (run.finished[0].final_path, run.folder / "plan.json"):
        shutil.copy(path, ashore)
    summaries = {site.name: site.snapshot for site in run.sites}
    killed = summaries["site-3"]
    summaries["site-3"] = replace(killed, site=replace(killed.site, outcome="unknown"))
    (ashore / "summaries.json").write_bytes(msgspec.json.encode(summaries))
    assert (failed(ashore), passed(ashore)) == (set(), {"file", "counted", "budget"})
    assert list(verify(ashore).unseen) == ["site-3"] and "no model" in verify(ashore).unseen["site-3"]

    summaries["site-3"] = replace(killed, site=replace(summaries["site-1"].site, site="site-3"))
    (ashore / "summaries.json").write_bytes(msgspec.json.encode(summaries))
    assert passed(ashore) == {"file", "identical", "counted", "told", "budget"}

    del summaries["site-0"]
    (ashore / "summaries.json").write_bytes(msgspec.json.encode(summaries))
    assert (failed(ashore), passed(ashore)) == (set(), {"file", "counted"})  # it is in the model, saved or not
    assert list(verify(ashore).unseen) == ["site-0"]

    stated = read_manifest(ashore / "final.safetensors")
    left_out = replace(stated, contributors=stated.contributors[1:], excluded=(Excluded(site="site-0", reason="no"),))
    write_state(
        ashore / "final.safetensors", run.plan.layout, read_state(run.finished[0].final_path), left_out.sealed()
    )
    assert passed(ashore) == {"file"}  # an excluded site may be saved, and untold
    assert list(verify(ashore).unseen) == ["site-0"]


@pytest.mark.parametrize(("gap", "sites", "status"), [(1.9, 10, "passed"), (2.1, 10, "failed"), (0, 4, "not checked")])
def test_accuracy_is_judged_against_a_saved_baseline(run, gap, sites, status):
    summary = json.loads((run.folder / "summary.json").read_text())
    scores = {"accuracy": summary["accuracy"], "balanced_accuracy": summary["balanced_accuracy"] + gap}
    (run.folder / "baseline.json").write_text(json.dumps(scores | {"sites": sites, "seed": 0}))
    assert statuses(run.folder)["accuracy"] == status


def test_an_audit_of_a_few_pieces_ashore(run, tmp_path):
    ashore, pieces = tmp_path / "ashore", [2, 11]
    (ashore / "audit").mkdir(parents=True)
    models = run.finished[0].final_path, run.finished[0].average_path, run.folder / "initial.safetensors"
    for path in (*models, run.folder / "plan.json"):
        shutil.copy(path, ashore)
    (ashore / "summaries.json").write_bytes(msgspec.json.encode({site.name: site.snapshot for site in run.finished}))
    assert statuses(ashore)["average"] == "not checked"

    (ashore / "audit.json").write_text(json.dumps({"pieces": pieces}))
    digests = {
        entry.site: bytes.fromhex(entry.digest) for entry in read_manifest(ashore / "final.safetensors").contributors
    }
    for site in run.sites:
        keys = [piece_key(copy_series(site.index, digests[site.name]), piece) for piece in pieces]
        stored = read_values(site.folder / "state" / "shelf.db", keys)
        for piece, content in zip(pieces, stored, strict=True):
            (ashore / "audit" / f"{site.index}-{piece}.piece").write_bytes(content)
    assert (statuses(ashore)["average"], failed(ashore)) == ("passed", set())

    shutil.copy(ashore / "audit" / "0-2.piece", ashore / "audit" / "1-2.piece")
    assert failed(ashore) == {"average"}
