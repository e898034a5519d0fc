"""What sites with random labels cost a simulated fleet."""

from benchmarks.bad_sites.tasks import write_task
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.workloads.spoiling import bad_sites

SITES, SHARE = 24, 0.125


def figures(folder, kind, turns):
    task = write_task(folder, "tiny", kind, SHARE, is_small=True)
    line = f"task={task} sites={SITES} seed=1 method=none train=false align.models=3 turns={turns} cell_size=12"
    return run(trial_of(next(grid(line))))


def test_whole_passes_leave_out_the_sites_with_random_labels_and_no_other(tmp_path):
    found = figures(tmp_path, "random", "whole")
    assert [site for site in range(SITES) if f"left_out_{site}" in found] == bad_sites(SITES, SHARE, 1)


def test_in_sketched_passes_random_labels_cost_little_more_than_absent_sites(tmp_path):
    absent, random = (figures(tmp_path, kind, "sketch") for kind in ("absent", "random"))
    assert random["accuracy"] > absent["accuracy"] - 1.5
    assert [site for site in range(SITES) if f"left_out_{site}" in random] == bad_sites(SITES, SHARE, 1)
