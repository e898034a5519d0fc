"""A restart neither lets in readings that nobody has judged, nor keeps out those that have been mended."""

import asyncio

import pytest
import torch

from skerry.daemon.checkpoints import Checkpoints
from skerry.formats.manifest import Flaw
from skerry.learning.statistics.scales import LEAST_BATCHES
from skerry.trainer.initial import build_model, initial_weights, site_task
from skerry.trainer.trainee import Trainee
from tests.daemon.test_own_disk import learner_of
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


def excluded_at_the_finish(project):
    skerry("finish", project.observer, "--quick")
    manifest = skerry_json("fetch", project.observer, "--out", project.folder / "result", "--wait")["manifest"]
    return {entry["site"]: entry["reason"] for entry in manifest["excluded"]}


def restarted_after_its_refusal(run, *, is_mended):
    """Returns the steps that it resumed from."""
    for name in SITES:
        run.start(name)
    wait_until(lambda: (label := last_label(run, "north")) and label.refused, "the refusal")
    run.stop("north")
    if is_mended:
        (run.folder / "mended").touch()
    run.start("north")
    run.await_event("north", "resumed")
    resumed = run.events("north", "resumed")[-1]
    assert resumed["is_refused"]
    return resumed["steps"]


def test_a_site_whose_readings_were_far_is_judged_anew_after_a_restart_on_mended_data(run):
    restarted_after_its_refusal(run, is_mended=True)
    run.await_event("north", "started_over")

    def is_judged():
        is_new = run.events("north", "checkpoint")[-1]["time"] > run.events("north", "started_over")[0]["time"]
        label = last_label(run, "north")  # only now, or it might be older than that event
        return is_new and label.steps and not label.doubted and (label.refused or not label.behind)

    wait_until(is_judged, "a new verdict")
    wait_until(lambda: "far from" not in str(run.status("north")["trainer"]["problem"]), "a true status")
    assert not excluded_at_the_finish(run)


def test_a_site_whose_readings_are_still_far_keeps_its_steps_and_its_refusal(run):
    steps = restarted_after_its_refusal(run, is_mended=False)
    wait_until(lambda: (label := last_label(run, "north")) and label.steps > steps + 2 * LEAST_BATCHES, "more steps")
    assert not run.events("north", "started_over") and last_label(run, "north").refused
    assert "far from" in run.status("north")["trainer"]["problem"]
    assert list(excluded_at_the_finish(run)) == ["north"]


@pytest.mark.parametrize("steps", [8, 40])
def test_no_checkpoint_passes_for_sound_with_raw_readings_that_nobody_has_judged(run, steps):
    """A trainer that is restarted while it is cut off writes none at the cutoff."""
    bundle = run.bundle("north")
    bundle.state_dir.mkdir()
    model = build_model(bundle, site_task(bundle))
    trainee = Trainee(bundle.plan, model, torch.optim.SGD(model.parameters()), 400, {}, lambda: initial_weights(bundle))
    trainee.mixer.resume(0.0)
    for trainee.steps in range(1, steps + 1):
        model(1e6 + 1e5 * torch.randn(32, 3))
        trainee.mixer.after_step(trainee.steps / 1000)
    Checkpoints.of(bundle).write(trainee.capture(steps / 1000))
    trained = asyncio.run(learner_of(bundle).freeze())
    assert trained.flaw is Flaw.UNJUDGED and "never compared" in trained.doubt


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
    assert "--anyway" in skerry("finish", project.observer, status=2)
    skerry("finish", project.observer, "--anyway")
    assert not excluded_at_the_finish(project)
