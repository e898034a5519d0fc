"""`doctor` keeps to the cap, also on a disk that does not know what the site has spent, and leaves the node no harm."""

import os
import shutil
import time

import pytest

from skerry.daemon.doctor_usage import DoctorUsage
from skerry.fleet.units import format_time
from tests.ops.projects import SITES, skerry
from tests.ops.test_doctor import probe
from tests.trainer.sites import wait_until


def doctor(project):
    return " ".join(skerry("doctor", project.site("north"), "--wait", "0 s", status=None).split())


def owe(project, amount):
    with DoctorUsage(project.site("north")).running_up(amount) as allowance:
        allowance.sent_bytes = amount


def test_a_new_disk_learns_from_its_cell_what_the_site_has_spent(project):
    project.provision()
    plan = project.bundle("north").plan
    owe(project, plan.sites[0].budget_bytes - plan.budget.merge_bytes)
    for name in SITES:
        project.start(name)
    project.await_event("north", "caught_up")
    wait_until(lambda: not DoctorUsage(project.site("north")).owed_bytes(), "the cell to record the bytes")
    project.stop("north")
    shutil.rmtree(project.site("north"))
    project.provision("--replace", "north")
    probe(project.bundle("north"))
    assert "bytes that the merge needs" in doctor(project)


def test_a_doctor_that_hears_nobody_in_mid_run_stays_within_the_margin(project):
    project.set(start=format_time(time.time() - 60), duration="1 h")
    project.provision()
    owe(project, project.bundle("north").plan.budget.margin_bytes)
    assert "start the node" in doctor(project)


def test_doctor_leaves_the_bytes_of_aligning(project):
    project.provision()
    plan = project.bundle("north").plan
    held = plan.budget
    owe(project, plan.sites[0].budget_bytes - held.merge_bytes - held.last_reserve_bytes - held.align_bytes)
    assert "bytes that the merge needs" in doctor(project)


def test_root_does_not_run_another_users_task(project, monkeypatch):
    project.provision()
    if os.geteuid() == 0:
        os.chown(project.site("north"), 12345, -1)
    monkeypatch.setattr("os.geteuid", lambda: 0)
    project.plant_task("north", "raise RuntimeError")
    assert "not as root" in doctor(project)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the site's disk counts them until its node runs")
def test_what_doctor_has_sent_outlives_the_disk(project):
    project.provision()
    probe(*map(project.bundle, SITES))
    sent_bytes = DoctorUsage(project.site("north")).owed_bytes()
    shutil.rmtree(project.site("north"))
    project.provision()
    probe(*map(project.bundle, SITES))
    assert DoctorUsage(project.site("north")).owed_bytes() > 1.5 * sent_bytes
