"""A backup of the authority does not know of the runs, or the retired keys, that came after it."""

import shutil
import time

import pytest

from tests.ops.projects import skerry
from tests.ops.test_doctor import failures
from tests.ops.test_pinning import start_node


def test_a_retired_key_stays_retired_in_the_next_run(project, tmp_path):
    authority, machine = project.folder / "authority", tmp_path / "machine"

    def roll_out():
        shutil.copytree(project.site("north"), machine, dirs_exist_ok=True)
        (machine / "status.json").unlink(missing_ok=True)
        start_node(project, machine)

    def status():
        return " ".join(skerry("status", project.observer, status=None).split())

    project.provision()
    backup = shutil.copytree(authority, tmp_path / "backup")
    assert "Back up" in project.provision("--replace", "observer")
    roll_out()
    project.stop("copy")
    for lost in (project.out, authority):
        shutil.rmtree(lost)
    backup.rename(authority)
    project.set(name="next")
    project.provision()
    roll_out()
    assert "authority/ is from an older backup" in status()
    project.provision("--replace", "observer")
    assert "1 of 4 sites answered" in status()


def test_a_retired_observer_is_told_so_by_each_command(project, tmp_path):
    project.provision()
    old = shutil.copytree(project.observer, tmp_path / "old")
    project.provision("--replace", "observer")
    start_node(project, project.site("west"))
    for command in (["status"], ["finish"], ["fetch", "--out", tmp_path / "result"]):
        assert "retired" in skerry(*command, old, status=2)


@pytest.mark.parametrize(
    ("table", "line"),
    [
        ("training", "least_rows = 1500"),
        ("training", "personalise = true"),
        ("training", 'withhold = "rows"'),
        ("link", 'offline = "15%"'),
        ("merge", "align = false"),
        ("merge", 'precision = "3 bits"'),
    ],
)
@pytest.mark.parametrize("has_begun", [False, True])
def test_an_edit_after_a_restore_gives_a_new_plan_or_is_refused(project, monkeypatch, table, line, has_begun):
    project.provision()
    plan = project.bundle("north").plan
    shutil.rmtree(project.folder / "authority/runs")
    project.add(table, line)
    if has_begun:
        monkeypatch.setattr("time.time", lambda now=time.time: now() + 3610)
        assert f"{table}.{line.split()[0]}" in project.provision(status=2)
        return
    project.provision()
    assert project.bundle("north").plan != plan
    shutil.rmtree(project.folder / "authority/runs")
    project.fleet.write_text(project.fleet.read_text().replace(f"\n{line}\n", "\n"))
    project.provision()
    assert project.bundle("north").plan == plan


@pytest.mark.parametrize("edited", ["plan", "task"])
def test_no_salvage_follows_a_draft_that_the_backup_holds(project, tmp_path, monkeypatch, edited):
    def salvage(out, status=0):
        return skerry("salvage", project.fleet, "--out", out, "--start", "in 1 h", "--name", out.name, status=status)

    project.provision()
    backup = shutil.copytree(project.folder / "authority", tmp_path / "backup")
    if edited == "plan":
        project.set(start="in 30 min")
    else:
        (task := project.folder / "task.py").write_text(task.read_text() + "# mended")
    project.provision()
    with (stuck := project.bundle("north")).occupy():
        shutil.rmtree(project.folder / "authority")
    backup.rename(project.folder / "authority")
    monkeypatch.setattr("time.time", lambda now=time.time: now() + 7200)
    assert f"another {edited}" in salvage(project.out, status=2)
    if edited == "plan":
        salvage(tmp_path / "elsewhere")
        machine = shutil.copytree(stuck.path, tmp_path / "machine")
        shutil.copytree(tmp_path / "elsewhere/sites/north", machine, dirs_exist_ok=True)
        assert "no checkpoint here" in failures(machine)["bundle"]
    project.provision()
    salvage(project.out)
    assert project.bundle("north").settings.stuck.plan == stuck.plan.digest


def test_the_observers_key_can_be_retired_beside_a_site_of_that_name(project, caplog):
    (roster := project.folder / "sites.csv").write_text(roster.read_text().replace("north,", "observer,"))
    project.provision("--replace", "observer")
    assert "--replace @observer" in caplog.text
    old = (key := project.observer / "identity/key.pem").read_bytes()
    project.provision("--replace", "@observer")
    assert key.read_bytes() != old
