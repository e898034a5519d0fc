"""`skerry local` under partitions, one-way cuts, full disks, and faults and waits that come after the deadline."""

import pytest

from simulator.faults import Trouble
from simulator.fleet import simulate
from skerry.fleet.config import load_fleet
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe_run
from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, can_shape_links, failed, skerry

needs_kernel = pytest.mark.skipif(not can_shape_links(), reason="needs user namespaces, iproute2 and nftables")


def times(run, kind, action):
    return [fault.time for fault in run.record.faults if (fault.kind, fault.action) == (kind, action)]


def simulated_majority_finishes(path, within_s):
    """From the split on, in virtual time, which a busy machine does not slow."""
    stated = load_fleet(path)
    plan = make_plan(stated, *describe_run(stated))
    with simulate(plan, seed=1) as fleet:
        fleet.run_for(plan.cutoff_s - 3)
        trouble = Trouble(fleet)
        trouble.isolate([4, 5], range(4))
        trouble.cut_one_way(6, range(7), outgoing=True, firewall=False)
        return fleet.run_until(lambda: all(fleet.events("finished", site) for site in range(4)), within_s)


@pytest.mark.parametrize(
    ("links", "align_s"), [("paced", 0), pytest.param("kernel", 0, marks=needs_kernel), ("paced", 30)]
)
def test_the_majority_side_finishes_alone_and_the_others_follow_once_it_heals(tmp_path, links, align_s):
    """The commit has 37 s, besides the time that the plan expects aligning to take."""
    when = {"at": "cutoff-3s", "lasts": f"{40 + align_s}s"}
    split = {"kind": "partition", "sides": [[0, 1, 2, 3], [4, "site-5"]], **when}
    mute = {"kind": "cut_off", "one_way": True, "sites": [6], **when}
    fleet = {"sites": 7, "merge": {"align": bool(align_s)}}
    run = Rehearsal(tmp_path, [split, mute], ["--links", links], steady="faults_outlast_the_majority", **fleet)
    assert run.process.returncode == 0, run.process.stderr
    if align_s:  # half of the weight is unheard, so the passes' model is kept aside, and `verify` says why
        verdict = verify(run.out)
        assert verdict.manifest.refused.best_pass > 0 and not run.summary["correction"]
        assert "heard" in [each.name for each in verdict.use if each.status == "failed"]
        assert "may_miss=0.1" in " ".join((said := skerry("verify", run.out)).stdout.split()) and said.returncode == 1
    assert (run.summary["finished"], run.summary["contributors"]) == (7, 4)
    healed_unix_s = min(times(run, "partition", "end") + times(run, "cut_off", "end"))
    finished_early = [site.named("finished")[0]["time"] < healed_unix_s for site in run.record.sites]
    assert finished_early == [True] * 4 + [False] * 3
    assert simulated_majority_finishes(tmp_path / "fleet.toml", within_s=40 + align_s)
    assert not failed(run.out)


@pytest.mark.parametrize("trainer", ["thread", "process"])
def test_a_site_writes_nothing_while_its_disk_is_full_and_then_finishes(tmp_path, trainer):
    full = {"kind": "full_disk", "sites": [0], "at": "checkpoint+0.5s", "lasts": "25s"}
    run = Rehearsal(tmp_path, [full], ["--trainer", trainer], sites=5)
    assert run.process.returncode == 0, run.process.stderr
    (begin,), (end,) = times(run, "full_disk", "begin"), times(run, "full_disk", "end")
    site = run.record.sites[0]
    assert not [event for event in site.named("checkpoint", "frozen", "finished") if begin + 1 < event["time"] < end]
    assert [event for event in site.events if begin + 1 < event["time"] < end]
    assert site.launch.exit_statuses in ([0], [3])
    assert not failed(run.out)


def test_a_fault_after_the_deadline_is_applied(tmp_path):
    late = {"kind": "kill", "sites": [2], "at": "start+24s", "lasts": "1s", "disk": "empty"}
    run = Rehearsal(tmp_path, [late], sites=5, duration="20s", merge={"linger": "5 min"})
    assert run.process.returncode == 0, run.process.stderr
    assert [fault.action for fault in run.record.faults] == ["begin", "end"]
    assert len(run.record.sites[2].named("started")) == 2
    assert not failed(run.out)


@needs_kernel
def test_billed_both_ways_a_fleet_keeps_what_it_sends_and_receives_within_the_budget(tmp_path):
    wipe = {"kind": "kill", "sites": [1], "at": "saved", "lasts": "1s", "disk": "empty"}
    run = Rehearsal(tmp_path, [wipe], ["--links", "kernel", "--budget", "24 models"], sites=6, link={"billing": "both"})
    assert run.process.returncode == 0, run.process.stderr
    assert run.summary["budget_bytes"] == 24 * run.summary["model_bytes"]
    assert run.summary["max_kernel_bytes"] < run.summary["max_kernel_bytes_both_ways"] <= run.summary["budget_bytes"]
    assert not failed(run.out)
