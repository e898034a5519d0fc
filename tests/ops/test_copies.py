"""A bundle may be copied at any moment, in part or in whole."""

import itertools

import pytest

from skerry.cell.run_task import RunTask
from skerry.daemon.snapshot import read_snapshot
from skerry.fleet.bundle import Bundle
from skerry.formats.task_version import TaskVersion
from skerry.trainer.jobs import run_job
from tests.ops.projects import SITES, skerry
from tests.ops.test_one_task import mend, ship
from tests.trainer.sites import wait_until

COPIES_ITS_BUNDLE = """
import pathlib, shutil, helper
rows_of = site_data

def site_data(site):
    if (here := pathlib.Path(__file__).parents[1]).name == "north" and not (here / "copied").exists():
        (here / "copied").touch()
        shutil.copytree(here.parent / "bundles/sites/north", here, dirs_exist_ok=True)
    return rows_of(site)
"""


def append(path, text):
    path.write_text(path.read_text() + text)


def test_a_copy_that_comes_while_the_first_trainer_reads_its_rows_ends_no_node(project):
    append(project.folder / "task.py", COPIES_ITS_BUNDLE)
    (project.folder / "helper.py").touch()
    project.provision()
    ship(project, "north")
    mend(project, "helper.py")
    project.start("north")
    wait_until(lambda: project.processes["north"].poll() or (project.site("north") / "state/joined").exists(), "a join")
    assert project.processes["north"].poll() is None
    assert "differs from the helper.py" in project.events("north", "trainer_failed")[0]["problem"]


def test_only_a_task_that_is_whole_can_be_called_wrong(project):
    project.provision()
    task = project.site("north") / "task/task.py"
    task.write_text(task.read_text()[:300])
    assert run_job("initial", project.bundle("north")).cause == "other"
    project.plant_task("north", "import pathlib\npathlib.Path(__file__).write_text('')\nraise ValueError")
    assert run_job("initial", project.bundle("north")).cause == "other"
    project.plant_task("north", "raise ValueError")
    assert run_job("initial", project.bundle("north")).cause == "task"


@pytest.mark.parametrize("name", ["bundle.json", "plan.json", "identity/key.pem", "identity/fleet.json"])
def test_a_node_that_starts_in_the_midst_of_a_copy_is_started_again(project, name):
    project.provision()
    (path := project.site("north") / name).write_bytes(path.read_bytes()[:50])
    assert "copy the bundle" in skerry("node", project.site("north"), status=1)


def test_a_node_that_waits_takes_up_a_new_plan(project):
    project.provision()
    ship(project, "north")
    project.start("north")
    project.await_event("north", "trainer")
    project.set(batch_size=64)
    project.provision()
    ship(project, "north")
    north = project.bundle("north")
    wait_until(
        lambda: project.processes["north"].poll() or (north.path / "earlier/first-run~2/state").exists(), "a move"
    )
    project.await_event("north", "trainer")
    assert not north.holds_earlier_run and not project.events("north", "trainer_failed")
    project.stop("north")


def test_sites_that_have_begun_keep_their_plan_although_the_clock_here_is_behind(project, monkeypatch):
    project.set(start="in 1 s", duration="1 h")
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("skerry.planning.gossip.MOST_ROUNDS", 7)
        project.provision()
    ship(project, *SITES)
    plan = project.bundle("north").plan
    for name in SITES:
        project.start(name)
    north = project.site("north") / "status.json"
    wait_until(lambda: (status := read_snapshot(north)) and status.site.phase == "training", "the start")
    monkeypatch.setattr("time.time", lambda: plan.start_unix_s - 600)
    assert "The plan has changed" not in project.provision()
    assert Bundle.open(project.observer).plan == plan


@pytest.mark.parametrize("digests", ["".join(each) for each in itertools.permutations("abc")])
def test_the_digest_that_an_earlier_release_gave_a_revision_makes_no_site_stale(digests):
    old, new, mended = digests
    sites = [RunTask(TaskVersion(5, new)), RunTask(TaskVersion(5, new)), RunTask(TaskVersion(4, "draft"))]

    def stale_after_gossip():
        for one, other in 3 * list(itertools.permutations(sites, 2)):
            one.hear(other.newest)
        assert len({site.newest for site in sites}) == 1
        return [site.is_stale for site in sites]

    sites[2].hear(TaskVersion(5, old))
    assert stale_after_gossip() == [False, False, True]
    sites[2].hold(TaskVersion(6, mended))
    assert stale_after_gossip() == [True, True, False]
