"""One real site, stopped in every way that there is."""

import json
import os
import signal
import subprocess
import sys

import numpy as np

from skerry.fleet.bundle import Bundle
from skerry.trainer import runner
from tests.trainer import own_loop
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


def test_bad_data_stops_a_new_site_but_not_one_that_ran_before(site):
    site.start_node(mischief="bad data")
    assert site.wait() == 2
    assert "site_data() for site-0 failed at task.py line" in site.output("stderr")
    assert "Traceback" not in site.output("stderr")
    assert site.last_checkpoint() is None

    site.fork()
    site.wait_for("checkpoint")
    site.kill()
    site.fork(mischief="bad data")
    site.wait_for_trainer(state="failed")
    wait_until(lambda: site.status.site.phase == "training", "its quorum")
    assert "rows-that-are-gone.csv" in site.status.trainer.problem
    assert site.terminate() == 0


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
    runner.HUNG_AFTER_PATIENCES = 1
    runner.run_site(Bundle.open(path))


def test_a_trainer_that_hangs_is_replaced(site):
    site.fork(impatient_node, mischief="hang")
    assert site.wait_for("resumed")["steps"] > 0
    assert site.events("trainer_failed")[-1]["problem"] == "the trainer hung, and was killed"
