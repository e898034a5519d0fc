import subprocess
import sys
from contextlib import closing

import msgspec
import pytest
import torch
from torch import nn

import skerry
from skerry.daemon.folder import StateFolder
from skerry.errors import BadInput, RunFailed
from skerry.tasks.model import state_of
from skerry.trainer.daemon_link import DaemonLink, _connect
from skerry.trainer.trainee import Trainee
from tests.learning.fleet import plan_for
from tests.trainer import task
from tests.trainer.loops import Wrapper
from tests.trainer.sites import daemon_alone, running_fleet, still_fleet, wait_until


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    return still_fleet(tmp_path_factory.mktemp("run"), steps_due=1)[0].bundle


def refusal(bundle, model, parameters, rows):
    with pytest.raises(BadInput) as error, skerry.join(bundle.path, model, torch.optim.SGD(parameters), rows=rows):
        pass
    assert not bundle.is_occupied
    return str(error.value)


def test_another_model_is_refused_by_the_tensor_that_differs(bundle):
    model = nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Dropout(), nn.Linear(64, 4))
    message = refusal(bundle, model, model.parameters(), 10)
    assert "0.weight ([64, 16], float32, trained) where the run's plan has 0.weight ([96, 16]" in message


def test_an_optimizer_of_another_model_is_refused(bundle):
    assert "none of the model's parameters" in refusal(bundle, task.build_model(), task.build_model().parameters(), 10)


@pytest.mark.parametrize("rows", [0, 2.5, "100"])
def test_rows_must_be_a_count(bundle, rows):
    model = task.build_model()
    assert "number of training rows" in refusal(bundle, model, model.parameters(), rows)


def test_a_gossiping_model_that_moves_after_joining_is_refused(bundle):
    model = task.build_model()
    plan = msgspec.structs.replace(bundle.plan, gossip=plan_for(model))
    trainee = Trainee(plan, model, torch.optim.SGD(model.parameters()), 10, {}, lambda: state_of(model))
    model.to("meta")
    with pytest.raises(BadInput, match="before you call join"):
        trainee.enter_loop()


def test_two_schedulers_of_one_class_resume_as_themselves_if_they_are_named(bundle):
    def trainee(order):
        model = task.build_model()
        optimizer = torch.optim.SGD(model.parameters())
        extra = {str(gamma): torch.optim.lr_scheduler.ExponentialLR(optimizer, gamma) for gamma in order}
        return Trainee(bundle.plan, model, optimizer, 10, extra, lambda: state_of(model)), extra

    (first, _), (second, schedulers) = trainee([0.5, 0.9]), trainee([0.9, 0.5])
    first.enter_loop()
    second.resume(first.capture(0.5))
    second.enter_loop()
    assert {name: scheduler.gamma for name, scheduler in schedulers.items()} == {"0.5": 0.5, "0.9": 0.9}


def test_a_model_with_another_activation_is_refused_with_the_sites_name(bundle):
    model = task.build_model()
    model[1] = nn.Sigmoid()
    assert f"at {bundle.name} computes another function" in refusal(bundle, model, model.parameters(), 100)


def test_a_wrapper_still_sets_its_inner_optimizers_rate_after_a_restart(bundle):
    model = task.build_model()
    optimizer = Wrapper(model.parameters(), 0.5)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer.inner, 0.5)
    trainee = Trainee(bundle.plan, model, optimizer, 10, {}, lambda: state_of(model))
    trainee.resume(trainee.capture(0.5))
    optimizer.param_groups[0]["lr"] = 0.25
    assert optimizer.inner.param_groups[0]["lr"] == 0.25 and trainee.schedulers() == [scheduler]


def waits_for_the_model(path):
    model = task.build_model()
    with (
        pytest.raises(RunFailed, match="every site was excluded"),
        skerry.join(path, model, torch.optim.SGD(model.parameters()), rows=1) as run,
    ):
        run.final_model()


def test_a_loop_hears_that_there_is_no_model_while_its_daemon_stays_for_a_latecomer(tmp_path):
    sites = running_fleet(tmp_path, 4, training_s=4, steps=50, grace="2s")
    try:
        for site in sites[1:]:
            site.fork(waits_for_the_model)
        assert [site.wait() for site in sites[1:]] == [0] * 3
        assert all(site.bundle.is_occupied for site in sites[1:])
    finally:
        for site in sites:
            site.clean_up()


def lets_that_through(path):
    model = task.build_model()
    with skerry.join(path, model, torch.optim.SGD(model.parameters()), rows=1) as run:
        run.final_model()


def test_and_ends_with_a_status_after_which_its_unit_does_not_start_it_again(tmp_path):
    sites = running_fleet(tmp_path, 4, training_s=4, steps=50, grace="2s")
    try:
        for _ in range(2):
            for site in sites[1:]:
                site.fork(lets_that_through)
            assert [site.wait() for site in sites[1:]] == [4] * 3
    finally:
        for site in sites:
            site.clean_up()


def join_with_another_model(path):
    model = nn.Linear(16, 4)
    with skerry.join(path, model, torch.optim.SGD(model.parameters()), rows=100):
        pass


def join_with_a_wrong_extra(path):
    model = task.build_model()
    optimizer = torch.optim.SGD(model.parameters())
    with skerry.join(path, model, optimizer, rows=100, extra=5):
        pass


@pytest.mark.parametrize("program", [join_with_another_model, join_with_a_wrong_extra])
def test_a_running_daemon_hears_that_a_loop_failed_to_join(tmp_path, program):
    site = still_fleet(tmp_path, steps_due=1)[0]
    site.fork(daemon_alone)
    try:
        site.wait_for("started")
        with pytest.raises((BadInput, TypeError)):
            program(site.bundle.path)
        assert site.wait_for("trainer_failed")["problem"]
        site.wait_for_trainer(state="failed")
    finally:
        site.clean_up()


def test_a_daemon_of_another_release_is_refused_by_its_process(tmp_path):
    site = still_fleet(tmp_path, steps_due=1)[0]
    earlier = "from importlib import metadata; metadata.version = lambda _: '0.0.1'; import runpy; "
    earlier += "runpy.run_module('skerry.daemon', run_name='__main__')"
    with subprocess.Popen([sys.executable, "-c", earlier, site.bundle.path]) as daemon:
        try:
            wait_until(lambda: _connect(StateFolder(site.bundle.state_dir)), "the daemon").close()
            refusal = pytest.raises(RunFailed, match=rf"another run or version.* {daemon.pid}\.")
            with closing(DaemonLink(site.bundle)) as link, refusal, link.attached():
                pass
        finally:
            daemon.kill()
