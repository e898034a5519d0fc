"""One run has one version of the task: what `provision`, `doctor`, `status`, `verify` and real nodes make of that."""

import asyncio
import json
import shutil
from contextlib import AsyncExitStack

import pytest

from skerry.cell.run_task import STALE
from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.task_watch import TaskWatch
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.ops.probe import probing
from skerry.verify.verify import verify
from tests.ops.projects import SITES, skerry, skerry_json
from tests.ops.test_whole_job import OWN_LOOP
from tests.trainer.sites import wait_until


def version(project):
    return Bundle.open(project.observer).settings.task_version


def mend(project, name="task.py"):
    (path := project.folder / name).write_text(path.read_text() + "\n# mended\n")
    return project.provision()


def ship(project, *names):
    """The nodes work in copies, so that `provision` does not update them."""
    for name in names:
        shutil.copytree(project.out / "sites" / name, project.folder / name, dirs_exist_ok=True)
    project.site = lambda name: project.folder / name


@pytest.mark.parametrize("name", ["task.py", "helper.py", "codes.json"])
def test_each_of_a_tasks_files_is_part_of_its_version(project, name):
    (task := project.folder / "task.py").write_text(task.read_text() + "\nimport helper\n")
    (project.folder / "helper.py").touch()
    (project.folder / "codes.json").touch()
    project.add("run", 'files = ["codes.json"]')
    project.provision()
    first, text = version(project), (project.folder / name).read_text()
    assert "every site needs its new bundle" in mend(project, name)
    mended = version(project)
    (project.folder / name).write_text(text)
    project.provision()
    assert first < mended < version(project) and mended.digest != first.digest == version(project).digest


def test_other_line_endings_and_new_keys_make_no_new_task(project):
    project.provision()
    first, task = version(project), project.folder / "task.py"
    task.write_bytes(task.read_bytes().replace(b"\n", b"\r\n"))
    assert "The task has changed" not in project.provision("--replace", "north")
    assert version(project).digest == first.digest


@pytest.mark.parametrize("lost", ["authority/runs", "bundles"])
def test_a_later_version_is_the_newer_although_the_clock_went_back(project, monkeypatch, lost):
    project.provision()
    first = version(project)
    shutil.rmtree(project.folder / lost)
    monkeypatch.setattr("time.time", lambda: first.revision - 600.0)
    mend(project)
    assert version(project).revision > first.revision


def test_a_bundle_of_an_earlier_release_has_the_version_of_its_files(project):
    project.provision()
    first, path = version(project), project.observer / "bundle.json"
    settings = json.loads(path.read_text())
    path.write_text(json.dumps({key: settings[key] for key in settings.keys() - {"revision", "checksum"}}))
    assert version(project) == (settings["written_unix_s"], first.digest)


def test_a_task_that_is_installed_as_a_package_must_be_the_one_that_was_provisioned(project, monkeypatch):
    (package := project.folder / "northwake_models").mkdir()
    (package / "__init__.py").touch()
    shutil.move(project.folder / "task.py", package)
    monkeypatch.syspath_prepend(project.folder)
    project.set(task="northwake_models.task")
    project.provision()
    first = version(project)
    project.bundle("north").check_task()
    (package / "__init__.py").write_text("CAP = 0")
    with pytest.raises(BadInput, match="is not the one that was provisioned"):
        project.bundle("north").check_task()
    project.provision()
    project.bundle("north").check_task()
    assert version(project).digest != first.digest


def test_a_running_site_has_no_version_while_its_files_are_edited_or_half_copied(project):
    project.provision()
    ship(project, "north")
    first, watch, task = version(project), TaskWatch(project.bundle("north")), project.site("north") / "task/task.py"

    def look():
        asyncio.run(watch.look())
        return watch.task.own, watch.task.newest

    assert look() == (first, first)
    task.write_bytes(task.read_bytes().replace(b"\n", b"\r\n"))
    assert look() == (None, first) and watch.task.is_stale
    mend(project)
    shutil.copy(project.out / "sites/north/bundle.json", project.site("north"))
    assert look() == (None, first)
    ship(project, "north")
    assert look() == (version(project),) * 2


@pytest.mark.parametrize(("asker", "named"), [("north", "south, west"), ("west", "this machine, south")])
def test_doctor_names_the_stale_sites_before_the_run(project, asker, named):
    project.provision()
    ship(project, *SITES)
    mend(project)
    ship(project, "north", "east")

    async def together():
        async with AsyncExitStack() as stack:
            order = sorted(SITES, key=lambda name: name == asker)
            return [await stack.enter_async_context(probing(project.bundle(name), 0)) for name in order][-1]

    (found,) = (each for each in asyncio.run(together()) if each.check == "task")
    assert found.verdict == "failed" and f"{version(project).digest}, but not at {named}." in found.detail


@pytest.mark.parametrize("edited", ["loop.py", "task.py"])
def test_a_loop_outside_its_bundle_must_be_what_was_provisioned(project, edited):
    (loop := project.folder / "loop.py").write_text(OWN_LOOP.read_text().replace("sys.path.insert(0,", "print("))
    project.add("run", 'files = ["loop.py"]')
    project.provision()
    (path := project.folder / edited).write_text(path.read_text() + "\n# edited\n")
    project.start("west", loop)
    assert f"differs from the {edited} that was provisioned" in project.wait("west", status=1)


def test_status_names_a_site_whose_unlisted_loop_differs(project):
    (other := project.folder / "other.py").write_text(OWN_LOOP.read_text().replace("lr=0.05", "lr=0.5"))
    project.add("training", "steps = 256")
    project.provision()
    for name, loop in (("north", OWN_LOOP), ("west", other)):
        project.start(name, loop)
    for name in ("north", "west"):
        project.await_event(name, "trainer")
    assert "another program than that of north" in str(skerry_json("status", project.observer)["problems"]["west"])


def test_a_mend_during_a_run(project):
    """North and east take it up without a restart, west's own loop is started again, and south never gets it."""
    project.set(start="in 1 s", duration="1 h")
    project.add("training", 'steps = 200_000\ncheckpoint_every = "1 s"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    ship(project, *SITES)
    for name in SITES:
        project.start(name, *[OWN_LOOP] * (name == "west"))

    def label(name):
        checkpoint = Checkpoints.of(project.bundle(name)).last(weights_only=True, gives_up=True)
        return checkpoint and checkpoint.label

    wait_until(lambda: all((last := label(name)) and last.steps for name in SITES), "steps")
    assert "Sites keep what they have learned" in mend(project)
    mended = version(project).digest
    assert skerry_json("status", project.observer)["problems"].keys() == set(SITES)
    ship(project, "north")
    assert f"the run has version {mended}" in project.wait("west", status=1)
    project.await_event("south", "task_stale")
    ship(project, "east", "west")
    project.start("west", OWN_LOOP)
    updated = "north", "east", "west"

    def is_mostly_mended(name):
        """No passes follow, so `verify` passes only if the mended task has done most of the training."""
        return (last := label(name)).task == mended and last.steps > 2 * last.earlier_steps

    for name in updated:
        wait_until(lambda name=name: is_mostly_mended(name), "steps")
    problems = skerry_json("status", project.observer)["problems"]
    assert [name for name in problems if "the run has version" in str(problems[name])] == ["south"]
    assert "but not at south" in skerry("doctor", project.observer, status=1)

    skerry("finish", project.observer, "--quick", "--anyway")
    manifest = skerry_json("fetch", project.observer, "--out", result := project.folder / "result", "--wait")[
        "manifest"
    ]
    assert manifest["task"] == mended and manifest["excluded"] == [{"site": "south", "reason": STALE}]
    assert all(0 < each["earlier_steps"] < each["steps"] for each in manifest["contributors"])
    assert label("south").task != mended and project.events("south", "trainer")[-1]["state"] == "stopped"
    assert "mended during the run" in task_check(result, "passed")
    mend(project)
    skerry("fetch", project.observer, "--out", result)
    assert f"but {version(project).digest} was provisioned" in task_check(result, "failed")
    assert "--mended accepts that" in " ".join(skerry("verify", result, "--mended", status=None).split())


def task_check(folder, status):
    (check,) = (each for each in verify(folder).promises[0].checks if each.name == "task")
    assert check.status == status
    return check.detail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a loop that `files` lists is part of the version")
def test_a_site_whose_unlisted_loop_differs_does_not_train(project):
    (other := project.folder / "other.py").write_text(OWN_LOOP.read_text().replace("lr=0.05", "lr=0.5"))
    project.add("training", "steps = 256")
    project.provision()
    for name, loop in (("north", OWN_LOOP), ("west", other)):
        project.start(name, loop)
        wait_until(lambda name=name: has_joined_or_left(project, name), "the loop")
    assert not project.events("west", "trainer")


def test_a_loop_that_imported_the_task_before_its_new_bundle_came_does_not_train(project):
    project.add("training", "steps = 256")
    project.provision()
    ship(project, "west")
    mend(project)
    copy = f"__import__('shutil').copytree({str(project.out / 'sites/west')!r}, bundle, dirs_exist_ok=True)\n"
    (loop := project.folder / "loop.py").write_text(OWN_LOOP.read_text().replace("dataset = ", copy + "dataset = "))
    project.start("west", loop)
    wait_until(lambda: has_joined_or_left(project, "west"), "the loop")
    assert not project.events("west", "trainer")
    assert "was replaced after this program began" in project.wait("west", status=1)


def test_the_range_of_targets_is_part_of_the_version(project):
    project.provision()
    first = version(project)
    project.add("training", 'target_range = "any"')
    project.provision()
    assert version(project).digest != first.digest


def has_joined_or_left(project, name):
    return project.processes[name].poll() is not None or project.events(name, "trainer")
