"""A site whose readings are out of range takes no step until they are mended."""

import pytest

from skerry.daemon.checkpoints import Checkpoints
from tests.ops.projects import SITES, skerry, skerry_json
from tests.rehearsal.test_raw_units import TASK
from tests.trainer.sites import wait_until

WATTS_UNTIL_MENDED = """
def site_data(site):
    import os
    x, y = rows(site.index, 0)
    x[:, 0] *= 1000 if site.name == "north" and not os.path.exists({marker!r}) else 1
    return x, y
"""


@pytest.fixture
def run(project):
    """Of an hour, in which north logs watts."""
    (project.folder / "task.py").write_text(TASK + WATTS_UNTIL_MENDED.format(marker=str(project.folder / "mended")))
    project.set(start="in 1 s", duration="1 h")
    project.add("training", "steps = 200_000")
    project.add("training", 'checkpoint_every = "1 s"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    return project


def last_label(project, name):
    checkpoint = Checkpoints.of(project.bundle(name)).last(weights_only=True, gives_up=True)
    return checkpoint and checkpoint.label


def has_trained_on(label, task):
    return label and label.task == task and label.steps > label.earlier_steps


def excluded_at_the_finish(project):
    """`finish` goes by the steps that sites report, and a checkpoint can be ahead of those."""
    wait_until(lambda: any(project.status(name).get("trainer", {}).get("steps") for name in SITES), "reported steps")
    skerry("finish", project.observer, "--quick")
    manifest = skerry_json("fetch", project.observer, "--out", project.folder / "result", "--wait")["manifest"]
    return {entry["site"]: entry["reason"] for entry in manifest["excluded"]}


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_site_in_another_unit_is_named_and_trains_only_after_a_restart_on_mended_data(run, is_mended):
    for name in SITES:
        run.start(name)
    run.await_event("north", "trainer_failed")
    problem = run.events("north", "trainer_failed")[0]["problem"]
    assert "most of feature 0 is out of range" in problem and "features=" not in problem
    assert not last_label(run, "north")
    if is_mended:
        run.stop("north")
        (run.folder / "mended").touch()
        run.start("north")
    for name in SITES[not is_mended :]:
        wait_until(lambda name=name: (label := last_label(run, name)) and label.steps and not label.behind, "steps")
    excluded = excluded_at_the_finish(run)
    assert not excluded if is_mended else list(excluded) == ["north"] and "do not suit" in excluded["north"]


UNREADABLE_AT_FIRST = """
def site_data(site):
    open({marker!r})
    x, y = rows(site.index, 0)
    return x * (1000 if site.name == "north" else 1), y

del heldout
"""


def test_the_observers_doctor_prints_ranges_for_rows_that_plan_cannot_read(project):
    (task := project.folder / "task.py").write_text(
        TASK + UNREADABLE_AT_FIRST.format(marker=str(project.folder / "rows"))
    )
    project.set(start="in 1 h", duration="1 h")
    project.provision()
    (project.folder / "rows").touch()
    for name in SITES:
        project.start(name)
    for name in SITES:
        project.await_event(name, "trainer_failed")
    report = skerry_json("doctor", project.observer, status=1)
    [detail] = (each["detail"] for each in report["checks"] if each["check"] == "ranges")
    assert "Check the units at north," in detail and "3 of the 4 sites" in detail and "cover them too" in detail
    line = detail.rpartition("End build_model with: ")[2]
    ranges = eval(line.replace("return skerry.clamped(model, ", "dict("))
    assert ranges["features"][0] == pytest.approx((1000, 2100), abs=150) and len(ranges["targets"]) == 1

    for name in SITES:
        project.stop(name)
    task.write_text(
        f"{task.read_text()}\nimport skerry\nplain = build_model\ndef build_model():\n model = plain()\n {line}"
    )
    project.set(name="with ranges", start="in 1 s")
    project.provision()
    for name in SITES:
        project.start(name)
    for name in SITES[1:]:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps"), "steps")


FAULTS_AFTER_PROVISIONING = """
def site_data(site):
    import os
    x, y = rows(site.index, 0)
    y[::20] = -99999 if site.name == "north" and os.path.exists({marker!r}) else y[::20]
    return x, y
"""


def test_a_site_that_meets_far_targets_in_the_run_says_so_and_goes_on_once_the_line_is_added(project):
    (project.folder / "task.py").write_text(TASK + FAULTS_AFTER_PROVISIONING.format(marker=str(project.folder / "bad")))
    project.set(start="in 1 s", duration="1 h")
    project.add("training", "steps = 200_000")
    project.add("training", 'checkpoint_every = "1 s"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    (project.folder / "bad").touch()
    plan = project.bundle("north").plan
    for name in SITES:
        project.start(name)
    project.await_event("north", "trainer_failed")
    assert "Add target_range" in project.events("north", "trainer_failed")[0]["problem"]
    assert not last_label(project, "north")

    project.stop("north")
    project.add("training", "target_range = [-5000, 10_000]")
    project.provision()
    project.start("north")
    wait_until(
        lambda: (label := last_label(project, "north")) and label.steps and not (label.behind or label.doubted), "steps"
    )
    assert project.bundle("north").plan == plan and last_label(project, "north").left_out == 20
    mended = last_label(project, "north").task
    for name in SITES:  # a trainer is ready on the old version too, until it has noticed the mend
        wait_until(lambda name=name: has_trained_on(last_label(project, name), mended), "steps on the mended task")
    wait_until(lambda: all(project.status(name)["trainer"]["readiness"] == "ready" for name in SITES), "all verdicts")
    assert not excluded_at_the_finish(project)


SLOW_TO_READ = """
def site_data(site):
    import os, time
    while os.path.exists({marker!r}):
        time.sleep(0.1)
    return rows(site.index, 0)
"""


def test_no_early_finish_leaves_sound_sites_without_a_model(project):
    gate = project.folder / "gate"
    (project.folder / "task.py").write_text(TASK + SLOW_TO_READ.format(marker=str(gate)))
    project.set(start="in 1 s", duration="4 h")
    project.add("merge", 'grace = "1 min"')
    project.provision()
    gate.touch()
    for name in SITES:
        project.start(name)
    for name in SITES:
        project.await_event(name, "caught_up")
    wait_until(lambda: "has trained yet" in skerry("finish", project.observer, "--anyway", status=2), "the start")
    gate.unlink()
    wait_until(lambda: all(project.status(name)["trainer"]["steps"] for name in SITES), "steps")
    skerry("finish", project.observer)
    assert not excluded_at_the_finish(project)
