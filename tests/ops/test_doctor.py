import asyncio
import errno
import os
import select
import shutil
import socket
import subprocess
import sys
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest

from skerry.daemon.doctor_usage import DoctorUsage
from skerry.daemon.port import kept_for_node
from skerry.fleet.bundle import Bundle
from skerry.net.addresses import Listing
from skerry.ops.probe import probing
from skerry.storage.records import Record
from tests.ops.projects import SITES, skerry, skerry_json
from tests.trainer.sites import free_ports, wait_until

ROW_1500_IS_NAN = (
    "return torch.utils.data.StackDataset([torch.ones(32) / (row - 1500) for row in range(2000)], [0] * 2000)"
)
NORTH_LOGS_WATTS = """    x, y = _made_up_rows(2000, class_mix, seed=1 + site.index)
    x[:, 3] *= 1000 if site.name == "north" else 1
    return x, y  #"""


def failures(bundle_path, status=1):
    checks = skerry_json("doctor", bundle_path, "--wait", "0 s", status=status)["checks"]
    return {check["check"]: check["detail"] for check in checks if check["verdict"] == "failed"}


def probe(*bundles):
    """The first bundle's findings, while the doctors of the others are listening."""

    async def together():
        async with AsyncExitStack() as stack:
            return [await stack.enter_async_context(probing(bundle, 0)) for bundle in reversed(bundles)][-1]

    return " | ".join(f"{f.check}: {f.detail}" for f in asyncio.run(together()) if f.verdict == "failed")


def edit_task(project, old, new):
    task = project.site("north") / "task/task.py"
    assert old in task.read_text()
    project.plant_task("north", task.read_text().replace(old, new))


def test_the_first_site_of_a_rollout_is_healthy_and_keeps_no_state(project):
    project.provision()
    output = skerry("doctor", project.site("north"), "--wait", "0 s")
    assert "not checked  east (127.0.0.1:" in output
    assert not project.bundle("north").state_dir.exists()


@pytest.mark.parametrize(
    ("old", "new", "check", "cause"),
    [
        ("256", "200", "model", "where the run's plan has"),
        ("-> nn.Module:\n", "-> nn.Module:\n    torch.rand(1)\n", "model", "other initial weights"),
        ("generator=random), labels", "generator=random), labels + 1", "data", "label 6"),
        ("centres[labels] +", "centres[labels] / 0 +", "data", "NaN or infinity"),
        ("return _made_up_rows(2000, class_mix", ROW_1500_IS_NAN + "  #", "data", "row 1500"),
        ("    return _made_up_rows(2000, class_mix", NORTH_LOGS_WATTS, "data", "most of feature 3 is out of range"),
        ("    class_mix = ", "    open('/no/such/data.csv')\n    class_mix = ", "data", "/no/such/data.csv"),
    ],
)
def test_another_model_and_bad_data(project, old, new, check, cause):
    project.provision()
    edit_task(project, old, new)
    found = failures(project.site("north"))
    assert found.keys() == {check} and cause in found[check]


def test_a_short_disk_an_open_key_another_version_and_a_taken_port(project, monkeypatch):
    project.provision()
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=1_000_000))
    monkeypatch.setattr("skerry.ops.doctor.version", lambda _: "9.9")
    (project.site("north") / "identity/key.pem").chmod(0o644)
    with socket.create_server(project.bundle("north").addresses[0]):
        assert failures(project.site("north")).keys() == {"disk", "bundle", "version", "port"}


def test_a_disk_too_full_to_record_the_cost_is_a_finding_and_nothing_is_sent(project, monkeypatch):
    def no_space(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    project.provision()
    monkeypatch.setattr("os.pwrite", no_space)
    monkeypatch.setattr("skerry.ops.probe.calling", pytest.fail)
    assert failures(project.site("north")) == {
        "disk": f"cannot write to {project.site('north')}: No space left on device"
    }


def test_a_clock_that_is_wrong_by_years_needs_no_peers(project, monkeypatch):
    project.provision()
    monkeypatch.setattr("skerry.ops.probe.time", SimpleNamespace(time=lambda: 0.0, monotonic=time.monotonic))
    assert "1970" in failures(project.site("north"))["clock"]


def test_doctors_answer_each_other_and_record_what_they_sent(project):
    project.provision()
    assert probe(*map(project.bundle, SITES)) == ""
    assert all(2000 < DoctorUsage(project.site(name)).owed_bytes() < 48_000 for name in SITES)


def test_a_site_of_a_stopped_fleet_is_healthy_also_past_the_deadline(project, monkeypatch):
    project.provision()
    north = project.bundle("north")
    overdue_s = north.plan.start_unix_s + north.plan.duration_s + 1
    monkeypatch.setattr("skerry.ops.probe.time", SimpleNamespace(time=lambda: overdue_s, monotonic=time.monotonic))
    assert probe(north).startswith("clock: ")  # it has never been in this run
    project.start("north")
    project.await_event("north", "started")
    assert probe(north).startswith("peers: ")
    project.stop("north")
    assert probe(north) == ""
    assert probe(Bundle.open(project.observer)).startswith("peers: ")


def test_an_unreachable_peer_is_named(project):
    project.provision()
    found = probe(*map(project.bundle, SITES[:3]))
    assert found.startswith("peers: west (127.0.0.1:") and "east" not in found


def test_a_wrong_clock_and_a_peers_version(project, monkeypatch):
    project.provision()
    monkeypatch.setattr("skerry.daemon.inspection.time", SimpleNamespace(time=lambda: time.time() + 3 * 3600))
    monkeypatch.setattr("skerry.daemon.inspection.version", lambda _: "9.9")
    found = probe(*map(project.bundle, SITES))
    assert "clock: 3 h behind" in found and "east has 9.9" in found


def test_another_pytorch_than_a_peers_or_the_shores(project, monkeypatch):
    project.provision()
    for module in ("probe", "doctor"):
        monkeypatch.setattr(f"skerry.ops.{module}.torch_version", lambda: "1.0")
    assert "this site has PyTorch 1.0, but east has 2." in probe(*map(project.bundle, SITES))
    assert "has PyTorch 1.0, but the bundle" in failures(project.site("north"))["version"]


def test_a_site_that_its_peers_cannot_dial_is_told_so(project):
    project.provision()
    north, *others = map(project.bundle, SITES)
    for other in others:
        other.addresses[0] = ("127.0.0.1", *free_ports(1))
    assert probe(north, *others).startswith("incoming: this site can only dial out")


def test_a_peer_with_another_plan(project):
    project.provision()
    stale = Bundle.open(shutil.copytree(project.site("west"), project.folder / "stale"))
    project.set(budget="11 MB")
    project.provision()
    assert "another plan" in probe(*map(project.bundle, SITES[:3]), stale)


def test_a_replaced_machines_key_stops_working(project):
    project.provision()
    old = Bundle.open(shutil.copytree(project.site("west"), project.folder / "old machine"))
    project.provision("--replace", "west")
    others = [project.bundle(name) for name in SITES[:3]]
    assert "key was retired" in probe(old, *others)
    assert probe(project.bundle("west"), *others) == ""


def test_doctor_never_takes_the_merges_bytes(project):
    project.provision()
    with DoctorUsage(project.site("north")).running_up(0) as allowance:
        allowance.sent_bytes = 9_900_000
    assert "bytes that the merge needs" in skerry("doctor", project.site("north"))
    assert DoctorUsage(project.site("north")).owed_bytes() == 9_900_000


@pytest.mark.parametrize("command", ["-m skerry node", "-m skerry.daemon"], ids=["node", "join"])
def test_a_node_waits_for_the_doctor_that_has_its_port(project, command):
    project.provision()
    log = project.folder / "north.log"

    async def start_while_the_doctor_listens():
        async with probing(project.bundle("north"), 0):
            project.start("north", *command.split())
            wait_until(lambda: "Waiting for `skerry doctor`" in log.read_text(), "the node to wait")

    asyncio.run(start_while_the_doctor_listens())
    project.await_event("north", "waiting")
    assert "north" in skerry_json("status", project.observer)["sites"]
    project.stop("north")


def test_doctor_leaves_the_port_to_a_node_that_is_starting(project):
    project.provision()
    with kept_for_node(project.site("north"), pytest.fail):
        assert "not checked  this site's node is starting" in skerry("doctor", project.site("north"), "--wait", "0 s")


def test_the_starter_project_is_provisioned_without_a_warning(project):
    command = [sys.executable, "-m", "skerry", "provision", project.fleet, "--out", project.out]
    assert subprocess.run(command, capture_output=True, text=True, check=True).stderr == ""


def test_an_overdue_run_is_not_given_up_for_a_wrong_clock(project, monkeypatch):
    project.provision()
    overdue_s = time.time() + 30 * 86400
    monkeypatch.setattr(time, "time", lambda: overdue_s)
    assert "An overdue run goes on" in failures(project.site("north"))["clock"]


def test_a_python_without_memfd_create_can_start_a_trainer(project, monkeypatch):
    project.provision()
    monkeypatch.delattr("os.memfd_create", raising=False)
    assert "start a trainer" in skerry("doctor", project.site("north"), "--wait", "0 s", "--json")


@pytest.mark.parametrize("fault", ["python", "library", "owner"])
def test_what_would_stop_the_node(project, monkeypatch, fault):
    project.provision()
    (lock := project.site("north") / "lock").touch()
    if fault == "python":
        monkeypatch.setattr("sys.executable", shutil.which("false"))
    elif fault == "library":
        monkeypatch.setitem(sys.modules, "skerry.daemon.supervisor", None)
    else:
        monkeypatch.setattr("os.access", lambda path, *_, **__: path != lock)
    assert failures(project.site("north")).keys() == {"node"}


def test_doctor_calls_a_peer_where_its_node_has_heard_that_it_moved_to(project):
    project.provision()
    bundle = project.bundle("north")
    bundle.state_dir.mkdir(exist_ok=True)
    with socket.create_server(("127.0.0.1", 0)) as moved:
        listing = Listing(time.time() + 1, moved.getsockname())
        Record(bundle.state_dir / "moves.json", bundle.settings.plan).write({str((bundle.index + 1) % 4): listing})
        asyncio.run(_probe(bundle))
        assert select.select([moved], [], [], 0)[0]


async def _probe(bundle):
    async with probing(bundle, 0):
        pass
