"""One real site, stopped in every way that there is."""

import json
import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from skerry.daemon import supervisor
from skerry.fleet.bundle import Bundle
from tests.trainer import own_loop, task
from tests.trainer.sites import is_alive, wait_until

STEPS = 240


def test_a_node_killed_again_and_again_ends_with_the_weights_of_an_uninterrupted_one(site):
    site.start_node(mischief="hang")  # so that each trainer is killed with steps left to take
    site.wait_for("checkpoint")
    (trainer,) = site.children()
    site.kill()
    wait_until(lambda: not is_alive(trainer), "the orphan's end")

    site.start_node(mischief="hang")
    site.wait_for("resumed")
    site.wait_for("checkpoint", 2)
    os.kill(*site.children(), signal.SIGKILL)
    assert site.wait_for("trainer_failed")["problem"] == "the trainer was killed"
    site.wait_for("resumed", 2)  # by the same daemon
    site.kill()

    site.fork()
    interrupted = site.weights_after(STEPS)
    assert 0 < site.events("resumed")[-1]["steps"] < STEPS
    site.wipe()
    site.fork()
    np.testing.assert_equal(interrupted, site.weights_after(STEPS))


def test_sigterm_checkpoints_and_stops_a_node_and_a_second_node_is_refused(site):
    site.start_node()
    site.wait_for("checkpoint")
    (trainer,) = site.children()
    second = subprocess.run([sys.executable, "-m", "skerry", "node", site.bundle.path], capture_output=True, text=True)
    assert second.returncode == 1
    assert "in use" in second.stderr

    assert site.terminate() == 0
    printed = json.loads(site.output("stdout"))
    assert (printed["running"], printed["trainer"]["state"]) == (False, "stopped")
    assert printed["trainer"]["steps"] == site.last_checkpoint().label.steps > 0
    assert not is_alive(trainer)


def test_a_new_site_whose_data_is_not_mounted_says_why_and_trains_once_it_is(site, tmp_path):
    site.fork(mischief=f"needs {tmp_path / 'mounted'}")
    site.wait_for("trainer_failed")
    site.wait_for_trainer(state="failed")
    wait_until(lambda: site.status.site.phase == "training", "its quorum")
    assert "site_data() for site-0 failed at task.py line" in site.status.trainer.problem
    assert "No such file" in site.status.trainer.problem
    (tmp_path / "mounted").touch()
    site.weights_after(STEPS)


def test_a_task_that_is_wrong_at_the_first_start_ends_the_site(site):
    site.start_node(mischief="too wide")
    assert site.wait() == 2
    assert "mat1 and mat2" in site.output("stderr")
    assert "Traceback" not in site.output("stderr")
    assert site.last_checkpoint() is None


@pytest.mark.parametrize("mischief", ["quotes in site_data", "quotes in loss"])
def test_an_error_that_quotes_a_row_is_whole_only_in_the_sites_own_log(site, mischief):
    site.start_node(mischief=mischief)
    site.wait_for_trainer(state="failed")
    assert site.terminate() == 0
    assert "ValueError" in site.status.trainer.problem
    assert task.SECRET in site.output("stderr")
    assert all(task.SECRET not in site.output(name) for name in ("events.jsonl", "status.json", "stdout"))


def test_an_own_loop_resumes_exactly_and_its_daemon_outlives_it(site):
    site.fork(own_loop.train, (31, "SIGTERM"))
    assert site.wait() == 0
    assert site.last_checkpoint().label.steps == 32
    daemon = wait_until(lambda: site.status, "a status").pid
    for steps in (75, 140):
        site.fork(own_loop.train, (steps, "SIGKILL"))
        assert site.wait() == -signal.SIGKILL
    site.fork(own_loop.train, None, 200)
    assert site.wait() == 1
    site.wait_for_trainer(state="failed", steps=200)
    assert site.status.trainer.problem.startswith("ValueError: the gearbox fell off (at own_loop.py line")

    site.fork(own_loop.train)
    interrupted = site.weights_after(STEPS)
    assert site.status.pid == daemon
    assert is_alive(daemon)
    site.wipe()
    site.fork(own_loop.train)
    np.testing.assert_equal(interrupted, site.weights_after(STEPS))


def impatient_node(path):
    supervisor.HUNG_AFTER_TIMEOUTS = 1
    supervisor.run_site(Bundle.open(path))


def test_a_trainer_that_hangs_is_replaced(site):
    site.fork(impatient_node, mischief="hang")
    assert site.wait_for("resumed")["steps"] > 0
    assert site.events("trainer_failed")[-1]["problem"] == "the trainer hung, and was killed"
