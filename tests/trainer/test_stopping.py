"""SIGTERM in all the ways that it comes, and trainers that the supervisor must replace."""

import multiprocessing
import os
import signal
import threading
import time

import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.daemon import supervisor, trainer_server
from skerry.errors import RunFailed
from skerry.fleet.bundle import Bundle
from tests.trainer import task
from tests.trainer.sites import wait_until


def loop(path, at_step_20, workers=0):
    os.setpgid(0, 0)
    multiprocessing.current_process().daemon = False
    model = task.build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    loader = DataLoader(
        TensorDataset(*task.rows(0, 4000)), 16, num_workers=workers, multiprocessing_context="fork" if workers else None
    )
    with skerry.join(path, model, optimizer, rows=4000) as run:
        for batch in run.batches(loader):
            if run.steps == 20:
                at_step_20()
            if run.steps == 40:
                os.kill(os.getpid(), signal.SIGTERM)
            task.loss(model, batch).backward()
            optimizer.step()


def use_a_pool():
    for _ in range(3):
        with multiprocessing.get_context("fork").Pool(2) as pool:
            pool.map_async(time.sleep, [1e6] * 2).wait(0.1)


def signal_as_timeout_does():
    os.kill(os.getpid(), signal.SIGTERM)
    os.killpg(0, signal.SIGTERM)
    wait_until(lambda: not multiprocessing.active_children(), "the workers' end")


@pytest.mark.parametrize(("action", "workers", "steps"), [(use_a_pool, 0, 41), (signal_as_timeout_does, 2, 21)])
def test_signals_that_end_a_loops_forks_cost_it_no_step(site, action, workers, steps):
    site.fork(loop, action, workers)
    assert site.wait() == 0
    assert site.last_checkpoint().label.steps == steps


def impatient_node(path, hung_after_timeouts=60, dismissal_s=trainer_server.DISMISSAL_S):
    os.setpgid(0, 0)
    supervisor.HUNG_AFTER_TIMEOUTS, trainer_server.DISMISSAL_S = hung_after_timeouts, dismissal_s
    trainer_server.TrainerServer.patience_s = 3.0
    try:
        supervisor.run_site(Bundle.open(path))
    except RunFailed:
        raise SystemExit(7) from None


def test_sigterm_to_a_nodes_group_waits_for_a_slow_step_and_checkpoints_it(site, tmp_path):
    site.fork(impatient_node, mischief=f"waits {tmp_path / 'go on'}")
    wait_until((tmp_path / "go on.wanted").exists, "the slow step")
    site.wait_for_trainer(state="stalled")
    os.killpg(site.process.pid, signal.SIGTERM)
    threading.Timer(1, (tmp_path / "go on").touch).start()
    assert site.wait() == 0
    assert site.last_checkpoint().label.steps == site.status.trainer.steps > 0
    assert site.status.trainer.state == "stopped"


def test_a_node_that_is_stopped_while_its_step_hangs_does_not_exit_with_0(site, tmp_path):
    site.fork(impatient_node, 60, 0.5, mischief=f"waits {tmp_path / 'go on'}")
    wait_until((tmp_path / "go on.wanted").exists, "the slow step")
    assert site.terminate() == 7


def test_a_trainer_that_hangs_before_it_joins_is_shown_and_replaced(site, tmp_path):
    site.fork(impatient_node, 6, mischief=f"sleeps {tmp_path / 'slept'}")
    site.wait_for_trainer(state="stalled", steps=0)
    site.wait_for("checkpoint")
    assert site.events("trainer_failed")[0]["problem"] == "the trainer hung, and was killed"


def test_a_trainer_that_fails_is_replaced_though_a_thread_of_its_task_goes_on(site, tmp_path):
    site.start_node(mischief=f"prefetches {tmp_path / 'mounted'}")
    assert "No such file" in site.wait_for("trainer_failed")["problem"]
    (tmp_path / "mounted").touch()
    site.wait_for("checkpoint")


def node_that_minds_no_work(path):
    supervisor.BUSY_TIMEOUT = 0  # so that it may take any time to import torch
    impatient_node(path, 2)


def test_a_trainer_that_reads_its_rows_slowly_is_not_killed_as_hung(site, tmp_path):
    site.fork(node_that_minds_no_work, mischief=f"trickles {tmp_path / 'read'}")
    wait_until(lambda: site.events("trainer_failed") or site.events("checkpoint"), "its first steps")
    assert not site.events("trainer_failed")
