"""Random faults. `python -m simulator` runs as many more seeds as there is time for."""

import os
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from simulator import visit_faults
from simulator.plans import Setting
from simulator.scenario import draw_setting, run_seed
from simulator.timing import measure

SEEDS = [seed for seed in range(300) if draw_setting(Random(seed)).sites <= 40]
GROUPS = 20


@pytest.mark.parametrize("group", range(GROUPS))
def test_every_promise_holds(group):
    outcomes = [run_seed(seed)[0] for seed in SEEDS[group::GROUPS]]
    assert not [f"seed {outcome.seed}: {outcome.broken}" for outcome in outcomes if outcome.broken]


@pytest.mark.parametrize("group", range(GROUPS))
def test_every_promise_holds_where_upkeep_takes_much_of_the_budget(group):
    seeds = [seed for seed in range(360) if draw_setting(Random(seed), small=True).sites <= 40]
    outcomes = [run_seed(seed, small=True)[0] for seed in seeds[group::GROUPS]]
    assert not [f"seed {outcome.seed}: {outcome.broken}" for outcome in outcomes if outcome.broken]


@pytest.mark.parametrize("run", [run_seed, visit_faults.run_seed], ids=["sketched", "whole"])
@pytest.mark.parametrize("seed", range(1, 9))
def test_every_promise_holds_through_pauses_and_extensions(run, seed):
    assert not run(seed, steer=True)[0].broken


def test_a_seed_replays_exactly_in_another_process_with_other_hashes():
    seeds = [seed for seed in range(100, 200) if draw_setting(Random(seed)).sites <= 8][:6]
    script = f"from simulator.scenario import run_seed; print([run_seed(seed)[0].fingerprint for seed in {seeds}])"
    other = subprocess.run(
        [sys.executable, "-c", script],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert other.stdout.strip() == str([run_seed(seed)[0].fingerprint for seed in reversed(seeds)][::-1])


def test_the_timing_mode_counts_the_bytes_that_the_planner_forecasts():
    timing, _ = measure(Setting(8), seed=0)
    assert (timing.contributors, timing.unfinished) == (8, 0)
    assert sum(timing.mean_models.values()) == pytest.approx(sum(timing.forecast_models.values()), rel=0.1)
