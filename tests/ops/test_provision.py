import os
import shutil
import time

import msgspec
import pytest

from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle, ParentFile, file_digest
from tests.ops.projects import SITES, Project, skerry, skerry_json


def key_of(project, name):
    return (project.site(name) / "identity/key.pem").read_bytes()


def begin(project, name="north"):
    """Leaves what a node would."""
    bundle = project.bundle(name)
    with bundle.occupy():
        (bundle.state_dir / "votes").write_text(bundle.plan.name)
        bundle.final_path.write_text(bundle.plan.name)
    return bundle


def move_off_this_machine(project):
    roster = project.folder / "sites.csv"
    roster.write_text(roster.read_text().replace("127.0.0.1", "192.0.2.1"))


def test_init_never_overwrites(project):
    before = project.fleet.read_text()
    assert "already exists" in skerry("init", project.folder, status=2)
    assert project.fleet.read_text() == before


def test_keys_are_private_and_the_authority_stays_ashore(project):
    project.add("run", 'files = ["*"]')
    project.provision()
    project.provision()
    authority = project.folder / "authority/authority.json"
    for secret in (authority, *project.out.rglob("identity/*")):
        assert secret.stat().st_mode & 0o777 == 0o600
    copied = [file.read_bytes() for file in project.out.rglob("*") if file.is_file()]
    assert authority.read_bytes() not in copied
    assert [copied.count(key_of(project, name)) for name in SITES] == [1] * 4
    assert "authority" in skerry("provision", project.fleet, "--out", project.folder, status=2)


def test_a_later_run_leaks_no_keys_of_an_earlier_one(project):
    project.add("run", 'files = ["*"]')
    project.provision()
    skerry("provision", project.fleet, "--out", project.folder / "later")
    assert not list((project.folder / "later/sites/north/task").rglob("key.pem"))


def test_provisioning_again_gives_the_same_plan_and_keys(project, monkeypatch):
    first = skerry_json("provision", project.fleet, "--out", project.out)
    key = key_of(project, "north")
    shutil.rmtree(project.out)
    monkeypatch.setattr("time.time", lambda now=time.time: now() + 100)
    assert skerry_json("provision", project.fleet, "--out", project.out) == first
    project.set(name="next")
    assert skerry_json("provision", project.fleet, "--out", project.out)["plan"] != first["plan"]
    assert key_of(project, "north") == key


@pytest.mark.parametrize("lost", ["authority", "authority/authority.json"])
def test_a_lost_authority_is_never_founded_anew(project, lost):
    project.provision()
    key = key_of(project, "north")
    (project.folder / lost).rename(project.folder / "backup")
    assert "Restore" in project.provision(status=2)
    assert key_of(project, "north") == key and not (project.folder / lost).exists()
    (project.folder / "backup").rename(project.folder / lost)
    project.provision()
    assert key_of(project, "north") == key


def test_another_fleets_bundles_are_never_overwritten(project, tmp_path):
    project.provision()
    key, other = key_of(project, "north"), Project(tmp_path / "other")
    other.provision()
    assert "another authority" in skerry("provision", other.fleet, "--out", project.out, status=2)
    assert key_of(project, "north") == key


def test_an_old_backup_of_the_authority_revives_no_retired_key(project):
    project.provision()
    authority = project.folder / "authority/authority.json"
    backup = authority.read_bytes()
    project.provision("--replace", "north")
    key = key_of(project, "north")
    authority.write_bytes(backup)
    project.provision()
    assert key_of(project, "north") == key


def test_a_run_keeps_its_plan_under_another_planner(project, monkeypatch):
    move_off_this_machine(project)
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("skerry.planning.gossip.MOST_ROUNDS", 7)
        project.provision()
    plan = begin(project).plan
    assert plan.gossip.rounds == 7
    for _ in range(2):
        project.provision("--replace", "north")
        assert project.bundle("north").plan == plan


@pytest.mark.parametrize(
    "change",
    [{"linger": "2 h"}, {"steps": 9}, {"up": "7 Mbit/s"}, {"round_trip": "1 ms"}, {"packet_overhead": "60 B"}],
    ids=str,
)
def test_a_changed_fleet_gets_a_new_plan(project, change):
    project.provision()
    project.set(**change)
    assert "The plan has changed" in project.provision()


def test_a_fleet_between_machines_pays_for_a_vpn_unless_it_says_otherwise(project):
    assert "VPN" not in skerry("plan", project.fleet)
    project.provision()
    move_off_this_machine(project)
    assert "80 B a packet" in skerry("plan", project.fleet, "--sites", 40)
    project.provision()
    assert project.bundle("north").plan.link.packet_overhead_bytes == 80
    project.set(packet_overhead="0 B")
    project.provision()
    assert project.bundle("north").plan.link.packet_overhead_bytes == 0


def test_turning_the_core_back_on_makes_a_new_plan(project):
    project.set(budget="5 models")
    project.fleet.write_text(project.fleet.read_text() + "[gossip]\ncore = false\n")
    project.provision()
    assert not project.bundle("north").plan.gossip.core_values
    project.set(core=True)
    project.provision()
    assert project.bundle("north").plan.gossip.core_values


def test_a_changed_delay_moves_the_start(project):
    project.provision()
    later = project.bundle("north").plan.start_unix_s
    project.set(start="in 1 min")
    project.provision()
    assert project.bundle("north").plan.start_unix_s < later - 3000


def test_replacing_a_site_changes_only_its_key(project):
    project.provision()
    plan, keys = project.bundle("north").plan, {name: key_of(project, name) for name in SITES}
    assert 'did you mean "east"' in project.provision("--replace", "eats", status=2)
    project.provision("--replace", "east")
    assert [name for name in SITES if key_of(project, name) != keys[name]] == ["east"]
    assert project.bundle("north").plan == plan


def test_a_task_of_several_files_travels_whole(project):
    (project.folder / "parts").mkdir()
    (project.folder / "parts/__init__.py").write_text("from . import sizes\n")
    (project.folder / "parts/sizes.py").write_text("WIDE = 1\n")
    (project.folder / "labels.json").write_text("[]")
    (project.folder / "unrelated.py").write_text("")
    task = project.folder / "task.py"
    task.write_text(task.read_text() + "\nimport parts\n")
    project.add("run", 'files = ["*.json"]')
    project.provision()
    folder = project.site("east") / "task"
    assert {str(file.relative_to(folder)) for file in folder.rglob("*.*")} == {
        "task.py",
        "labels.json",
        "parts/__init__.py",
        "parts/sizes.py",
    }


@pytest.mark.parametrize("statement", ["import nets.deep.mlp", "from nets.deep import mlp"])
def test_a_folder_of_modules_needs_no_init_file(project, statement):
    (project.folder / "nets/deep").mkdir(parents=True)
    (project.folder / "nets/deep/mlp.py").write_text("")
    (project.folder / "json").mkdir()  # data, in a folder that is called like a library
    task = project.folder / "task.py"
    task.write_text(f"{task.read_text()}\ndef later():\n    import json\n    {statement}\n")
    project.provision()
    folder = project.site("east") / "task"
    assert {str(file.relative_to(folder)) for file in folder.rglob("*.*")} == {"task.py", "nets/deep/mlp.py"}


def test_a_run_that_is_already_over_is_refused(project):
    project.set(start="2020-01-01T00:00:00Z")
    assert "has passed" in project.provision(status=2)
    assert not project.out.exists()


def test_a_begun_run_cannot_change_its_plan(project):
    project.provision()
    bundle = begin(project)
    project.provision()
    project.set(budget="11 MB")
    assert "new name" in project.provision(status=2)
    assert project.bundle("north").plan == bundle.plan

    skerry("provision", project.fleet, "--out", project.folder / "changed")
    shutil.copytree(project.folder / "changed/sites/north", bundle.path, dirs_exist_ok=True)
    with pytest.raises(BadInput, match="under another plan"):
        begin(project)
    assert (bundle.state_dir / "votes").exists()


def test_a_new_run_sets_the_old_one_aside_and_cannot_go_back(project):
    project.provision()
    first = begin(project)
    project.set(name="second")
    project.provision()
    assert project.status("north")["phase"] == "not_started"
    begin(project)
    for path in ("state/votes", "final.safetensors"):
        assert (first.path / "earlier/first-run" / path).read_text() == "first-run"
        assert (first.path / path).read_text() == "second"
    project.set(name="first-run")
    assert "moved on" in project.provision(status=2)


def test_old_runs_keep_little_and_the_oldest_only_the_model_that_a_run_starts_from(project):
    first = project.folder / "first.safetensors"
    first.write_text("run-0")
    for number in range(6):
        project.set(name=f"run-{number}")
        project.provision()
        bundle = project.bundle("north")
        bundle.settings = msgspec.structs.replace(bundle.settings, parent=ParentFile("ashore", file_digest(first)))
        with bundle.occupy():
            for path in (bundle.state_dir / "votes", bundle.average_path, bundle.final_path, bundle.events_path):
                path.write_text(bundle.plan.name)
                os.utime(path, (number, number))
    kept = {run.name: sorted(path.stem for path in run.iterdir()) for run in (bundle.path / "earlier").iterdir()}
    assert kept.pop("run-4") == ["average", "events", "final", "state"]
    assert kept == {"run-1": ["events"]} | {f"run-{number}": ["events", "final"] for number in (0, 2, 3)}


def test_a_folder_serves_one_site_and_one_node(project):
    project.provision()
    north = begin(project)
    with north.occupy():
        assert north.is_occupied
        with pytest.raises(RunFailed, match="in use"):
            begin(project)
    assert not north.is_occupied
    shutil.copytree(project.site("east"), north.path, dirs_exist_ok=True)
    with pytest.raises(BadInput, match='state of "north"'):
        begin(project)


@pytest.mark.parametrize(
    ("file", "old", "new", "message"),
    [
        ("plan.json", '"seed":0', '"seed":1', "was edited"),
        ("bundle.json", '"version":3', '"version":4', "format 4"),
        ("bundle.json", "}", "", "cannot be read"),
        ("bundle.json", '"data":"', '"data":"1', "damaged"),
        ("bundle.json", '"index":0', '"index":1', "damaged"),
        ("bundle.json", '"target_range"', '"target_rangd"', "damaged"),
    ],
)
def test_a_damaged_bundle_is_refused(project, file, old, new, message):
    project.provision()
    path = project.site("north") / file
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(BadInput, match=message):
        Bundle.open(path.parent)


def test_the_bundles_of_a_large_fleet_share_the_files_that_list_all_sites(project):
    def bytes_a_site(count):
        rows = "".join(f"site-{index},192.0.2.1:{1000 + index}\n" for index in range(count))
        (project.folder / "sites.csv").write_text(f"name,address\n{rows}")
        project.set(duration="1 h", budget="100 MB")
        project.provision()
        sizes = {stat.st_ino: stat.st_size for stat in (path.stat() for path in project.out.rglob("*.*"))}
        return sum(sizes.values()) / count

    assert bytes_a_site(500) < 12_000
    copy = Bundle.open(shutil.copytree(project.site("site-7"), project.folder / "copy"))
    assert (len(copy.plan.sites), copy.addresses[499]) == (500, ("192.0.2.1", 1499))


def test_a_salvage_keeps_the_stuck_runs_range_of_targets(project, caplog):
    project.provision()
    stuck = project.bundle("north").task_digest
    project.add("training", "target_range = [0, 1]")
    skerry("salvage", project.fleet, "--out", project.out, "--start", "in 1 h")
    assert project.bundle("north").settings.target_range is None and project.bundle("north").task_digest == stuck
    assert "ignores the change to training.target_range" in caplog.text
