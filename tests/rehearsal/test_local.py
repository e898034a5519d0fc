"""`skerry local` on real processes, under each kind of fault."""

import os
import shlex
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import pytest

from skerry.verify.traffic import traffic_of
from skerry.verify.verify import verify
from tests.fleets import write_fleet
from tests.rehearsal.rehearsals import SKERRY, Rehearsal, can_shape_links, failed, skerry, statuses


def test_a_site_that_is_cut_off_is_excluded_told_so_and_given_the_model(tmp_path):
    cut = {"kind": "cut_off", "sites": [1], "at": "caught_up", "lasts": "45s"}
    pause = {"kind": "pause", "sites": [2], "at": "checkpoint", "lasts": "1s"}
    run = Rehearsal(tmp_path, [cut, pause], sites=6)
    assert run.process.returncode == 0, run.process.stderr
    assert (run.summary["finished"], run.summary["contributors"]) == (6, 5)
    assert run.summary["exit_statuses"]["site-1"] == [3]
    assert run.summary["exit_statuses"]["site-2"] == [0]
    assert not failed(run.out)


def test_sites_come_back_with_empty_and_old_disks(tmp_path):
    empty = {"kind": "kill", "sites": [0], "at": "finished", "lasts": "1s", "disk": "empty"}
    old = {"kind": "kill", "sites": [3], "at": "saved", "lasts": "1s", "disk": "old", "silent": True}
    run = Rehearsal(tmp_path, [empty, old], sites=7)
    assert run.process.returncode == 0, run.process.stderr
    assert run.summary["finished"] == 7
    wiped = run.record.sites[0]
    assert wiped.launch.exit_statuses == [-signal.SIGKILL, 0]
    assert len(wiped.named("finished")) == 2
    assert not wiped.named("resumed")
    reported = [event["spent"] for event in wiped.named("bytes") if event["time"] < wiped.named("started")[1]["time"]]
    assert traffic_of(wiped).sent_bytes > max(reported)
    assert not failed(run.out)


def test_a_merge_without_a_quorum_ends_with_what_it_waits_for(tmp_path):
    run = Rehearsal(tmp_path, [{"kind": "kill", "sites": [0, 1], "at": "checkpoint"}], sites=4)
    assert run.process.returncode == 1
    assert "waiting for a quorum of its cell: site-0, site-1" in run.process.stderr
    assert (run.summary["finished"], run.summary["unfinished"]) == (0, ["site-2", "site-3"])
    assert [promise.status for promise in verify(run.out).promises] == [*["not checked"] * 3, "failed", "not checked"]


@pytest.mark.skipif(not can_shape_links(), reason="needs user namespaces, iproute2 and nftables")
def test_the_meter_agrees_with_the_kernel_on_lossy_links(tmp_path):
    slow = {"kind": "slow", "sites": [0], "at": "checkpoint", "lasts": "2s"}
    cut = {"kind": "cut_off", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    run = Rehearsal(tmp_path, [slow, cut], ["--links", "kernel", "--loss", "1%"], link={"packet_overhead": "60 B"})
    assert run.process.returncode == 0, run.process.stderr
    for traffic in map(traffic_of, run.record.sites):
        assert traffic.kernel_bytes == pytest.approx(traffic.metered_bytes, rel=0.05)
    assert statuses(run.out)["average"] == "passed"


def processes_using(folder):
    """Forks keep the launcher's command line, and trainers have their bundle in theirs."""
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            found += [int(path.parent.name)] if os.fsencode(folder) in path.read_bytes() else []
        except OSError:
            continue
    return found


def wait_until(condition):
    give_up_s = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < give_up_s
        time.sleep(0.1)


@pytest.mark.parametrize(
    ("send", "number"),
    [(os.killpg, signal.SIGINT), (os.kill, signal.SIGKILL), (os.killpg, signal.SIGKILL)],
    ids=["ctrl-c", "launcher killed", "its group killed"],
)
def test_no_process_is_left_behind(tmp_path, send, number):
    fleet, out = write_fleet(tmp_path, sites=4, duration="1h"), tmp_path / "out"
    (tmp_path / "faults.toml").write_text('[[fault]]\nkind = "pause"\nsites = [0]\nat = "started"\n')
    command = [*SKERRY, "local", fleet, "--out", out, "--faults", tmp_path / "faults.toml"]
    heed = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)  # tests run in the background inherit "ignore"
    with subprocess.Popen(command, start_new_session=True, preexec_fn=heed, stderr=subprocess.DEVNULL) as launcher:
        try:
            wait_until(lambda: (out / "faults.jsonl").exists() and (out / "faults.jsonl").read_text())
            assert len(processes_using(out)) >= 3
        finally:
            send(launcher.pid, number)
    wait_until(lambda: not processes_using(out))


def test_no_process_is_left_behind_by_a_launcher_killed_while_it_forks(tmp_path):
    fleet, out = write_fleet(tmp_path, sites=16, duration="1h"), tmp_path / "out"
    with subprocess.Popen([*SKERRY, "local", fleet, "--out", out], stderr=subprocess.DEVNULL) as launcher:
        try:
            wait_until(lambda: any(out.glob("sites/*/output.log")))
        finally:
            launcher.kill()
    wait_until(lambda: not processes_using(out))


def test_a_folder_of_other_files_is_left_alone(tmp_path):
    precious = tmp_path / "out" / "sites" / "notes.txt"
    precious.parent.mkdir(parents=True)
    precious.write_text("mine")
    done = skerry("local", write_fleet(tmp_path), "--out", tmp_path / "out")
    assert (done.returncode, precious.read_text()) == (2, "mine")
    assert "not a rehearsal's" in done.stderr


def test_bad_data_at_one_site_ends_the_rehearsal_with_its_message(tmp_path):
    (tmp_path / "task.py").write_text(
        "from skerry.tasks import tiny\n"
        "build_model = tiny.build_model\n"
        "def site_data(site):\n"
        "    return tiny.site_data(site) if site.index != 2 else open('no-such-file')\n"
    )
    done = skerry("local", write_fleet(tmp_path, run={"task": "task.py"}), "--out", tmp_path / "out")
    assert done.returncode == 2
    assert "site-2" in done.stderr
    assert "no-such-file" in done.stderr
    assert "Traceback" not in done.stderr


def test_sites_that_are_slow_to_get_ready_are_given_longer(tmp_path):
    """Only the first launch is slow at the other sites, so the survey, which comes before, cannot foresee it."""
    (tmp_path / "task.py").write_text(
        "import pathlib, time\n"
        "from skerry.tasks import tiny\n"
        "build_model = tiny.build_model\n"
        "def site_data(site):\n"
        "    been_here = pathlib.Path(__file__).with_name(site.name)\n"
        "    is_launched = (been_here.parent / 'out/plan.json').exists()\n"
        "    if site.index and is_launched and not been_here.exists():\n"
        "        been_here.touch()\n"
        "        time.sleep(600)\n"
        "    return tiny.site_data(site)\n"
    )
    run = Rehearsal(tmp_path, sites=4, duration="20s", run={"task": "task.py"})
    assert "Starting again" in run.process.stderr
    assert (run.process.returncode, run.summary["contributors"]) == (0, 4)


def test_aligning_shows_in_the_plan_the_summary_the_status_and_the_report(tmp_path):
    run = Rehearsal(tmp_path, sites=4, duration="45s")
    summary, correction, withheld = run.summary, run.summary["correction"], run.summary["withheld"]
    assert summary["saved"] == summary["contributors"] == 4
    assert summary["commit_floor_T"] < summary["commit_window_T"] < summary["merge_window_T"]
    assert summary["commit_floor_T"] < summary["merge_floor_T"] < summary["merge_window_T"]
    assert 0 < correction["best_pass"] <= correction["passes"] <= summary["passes_planned"]
    assert withheld["final"] >= withheld["average"] > withheld["constant"] and not summary["cut_short"]
    assert "preview" not in summary["bytes_by_purpose"]
    pooled = f"accuracy {withheld['final']:.1f}% on {withheld['rows']} withheld rows"
    assert pooled in " ".join(skerry("status", run.record.sites[0].folder).stdout.split())
    skerry("report", run.out)
    assert pooled in (run.out / "report.html").read_text()


def test_faults_strike_the_average_a_turn_and_the_seal(tmp_path):
    moments = {"averaged": 0, "turn": 1, "sealing": 2}
    faults = [{"kind": "kill", "sites": [site], "at": at, "lasts": "1s"} for at, site in moments.items()]
    run = Rehearsal(tmp_path, faults, sites=7, duration="45s")
    assert run.process.returncode == 0, run.process.stderr
    for event, site in moments.items():
        (began,) = (each.time for each in run.record.faults if (each.site, each.action) == (f"site-{site}", "begin"))
        assert (
            began > run.record.sites[site].named(event)[0]["time"] > run.record.sites[site].named("frozen")[0]["time"]
        )
    assert run.summary["correction"] and not failed(run.out)


def test_a_model_that_learns_nothing_keeps_the_promises_and_fails_verify(tmp_path):
    (tmp_path / "task.py").write_text(
        "import torch\n"
        "from skerry.tasks import tiny\n"
        "build_model = tiny.build_model\n"
        "def site_data(site):\n"
        "    features = torch.as_tensor(tiny.site_data(site)[0]).repeat(4, 1)\n"
        "    return torch.randn_like(features), torch.randint(4, (len(features),))\n"
    )
    run = Rehearsal(tmp_path, sites=4, run={"task": "task.py"})
    done = skerry("verify", run.out)
    assert done.returncode == 1 and "no better than a constant" in " ".join(done.stdout.split())
    assert skerry("verify", run.out, "--promises").returncode == 0
    assert "a model of no use" in skerry("report", run.out).stdout


def test_what_a_loop_starts_in_a_session_of_its_own_does_not_outlive_the_rehearsal(tmp_path):
    stray = f"setsid {shlex.quote(sys.executable)} -c 'import time; time.sleep(600)' {{bundle}} & sleep 1"
    assert skerry("local", write_fleet(tmp_path, sites=4), "--out", tmp_path / "out", "--loop", stray).returncode == 2
    assert not processes_using(tmp_path / "out")
