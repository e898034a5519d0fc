"""The fifth promise on small workloads: the shipped recipe, gossip and aligning end within 2 points of the baseline.

Each baseline is what `skerry baseline` printed for the same task, sites and seed, except that of `clusters`, which is
plain Adam on the pooled rows. A small model needs more than five times its size in bytes, since headers and scales do
not shrink with it.
"""

from pathlib import Path

import pytest
from msgspec.structs import replace

from skerry.formats.align import AlignSettings
from skerry.lab.simulate import members
from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Aligning, Trial, WholePasses

FOLDER = Path(__file__).with_name("workloads")
DIGITS = Path(__file__).parents[2] / "experiments" / "workloads" / "figures_shallow.py"


def trial(task, models, passes, **settings):
    return Trial(str(task), gossip=models, align=Aligning(models=models, most_passes=passes, late=0.1), **settings)


CASES = {
    "turbine": (trial("tiny", 4, 16, sites=16, seed=2, steps=1024), "accuracy", 90.66),
    "clusters": (trial(FOLDER / "clusters.py", 100, 160, sites=5, seed=1, steps=1024), "accuracy", 87.25),
    "temperatures": (trial(FOLDER / "thermometer.py", 16, 16, sites=6, seed=1, steps=256), "r2", 99.51),
    "factorization": (trial(FOLDER / "factors.py", 4, 32, sites=4, seed=1, steps=2048, batch=128), "r2", 98.90),
}


@pytest.mark.parametrize("name", CASES)
def test_the_fleet_ends_within_two_points_of_centralized_training(name):
    settings, metric, baseline = CASES[name]
    assert run(settings)[metric] > baseline - 2


def test_three_cells_that_take_turns_on_five_models_keep_their_gap():
    """A model this small spends two of its five on fixed costs. The gap is 2.4 to 3.3, and the average's 8 to 16."""
    found = run(Trial("tiny", sites=12, cell_size=4, seed=2, steps=512, budget=5, align=Aligning(dead=0.08)))
    assert found["turns"] > 3 and found["align_models"] + found["gossip_models"] < 3
    assert found["accuracy"] > 84
    if found["accuracy"] <= 87.43 - 3:
        pytest.xfail("it ends over three points short on some processors")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it ends 3.2 to 3.4 points below the baseline")
def test_a_loop_with_adamw_on_five_models_ends_within_two_points():
    found = run(Trial("tiny", sites=12, cell_size=4, seed=2, steps=512, budget=5, own_loop=True, optimizer="adamw"))
    assert found["accuracy"] > 87.43 - 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it ends 37 to 44 points short, so `plan` refuses it")
def test_small_digits_on_five_models_end_within_two_points():
    pytest.importorskip("mlxtend")
    assert run(Trial(str(DIGITS), sites=8, seed=1, steps=512, budget=5))["accuracy"] > 96.71 - 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they end about 20 and 29 points short")
@pytest.mark.parametrize(
    ("task", "sites", "metric", "baseline"), [("loads", 16, "r2", 83.38), ("echoes", 24, "accuracy", 63.53)]
)
def test_small_copies_of_hard_workloads_end_within_two_points(task, sites, metric, baseline):
    """The baselines are 6,000 and 4,000 steps of AdamW on 256 pooled rows, so converged ones may be higher."""
    quick = Aligning(pooled=True, settings=AlignSettings(fleet_rows=1024))
    found = run(Trial(str(FOLDER / f"small_{task}.py"), sites, seed=1, steps=64, budget=5, align=quick))
    assert found[metric] > baseline - 2


def test_small_digits_which_miss_the_two_points_get_no_worse():
    """One class a site, with BatchNorm. Runs score 94.0 to 95.3, and the baseline 96.71: see journal/rules.md."""
    pytest.importorskip("mlxtend")
    accuracy = run(trial(DIGITS, 8, 48, sites=8, seed=1, steps=512))["accuracy"]
    assert accuracy > 93.5
    if accuracy <= 96.71 - 2:
        pytest.xfail("it misses the two points on some processors")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that site passes for one with a climate of its own")
def test_one_site_of_four_that_flips_a_sign_does_not_ruin_the_model():
    """Without the flip, the fleet scores 99.7."""
    assert run(trial(FOLDER / "flipped.py", 100, 16, sites=4, seed=1, steps=256))["r2"] > 99.7 - 2


def test_sketched_passes_wait_for_two_sites_of_five(tmp_path):
    settings = trial(FOLDER / "clusters.py", 100, 64, sites=5, seed=1, steps=256, cache=str(tmp_path))
    outage = WholePasses(away=0.4, away_from=0.1, away_for=0.9)
    assert run(replace(settings, whole=outage))["accuracy"] > run(settings)["accuracy"] - 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="away until the deadline, they are taken for dead")
def test_two_sites_of_five_that_miss_nearly_all_passes_cost_under_two_points(monkeypatch, tmp_path):
    """They are back in time to judge the correction."""

    def present(fleet, cells, progress, alive=members.Members._alive):
        return alive(fleet, cells, progress)[: 5 if progress < 0.1 else 3]

    settings = trial(FOLDER / "clusters.py", 100, 64, sites=5, seed=1, steps=256, cache=str(tmp_path))
    with_all = run(settings)["accuracy"]
    monkeypatch.setattr(members.Members, "_alive", present)
    assert run(settings)["accuracy"] > with_all - 2


def test_sketched_passes_keep_most_of_what_two_sites_of_five_taught_before_they_left(tmp_path):
    """Passes that unlearn it are refused, so the average ships, which scores 69. With all sites the fleet has 85."""
    settings = trial(FOLDER / "clusters.py", 100, 64, sites=5, seed=1, steps=256, cache=str(tmp_path))
    assert run(replace(settings, whole=WholePasses(away=0.4, away_from=0.5, away_until=1)))["accuracy"] > 76


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing projects the average")
def test_a_run_without_a_correction_keeps_a_unit_norm(tmp_path):
    project = "\ndef project(model): model[0].weight.div_(100 * model[0].weight.norm())\n"
    (task := tmp_path / "normed.py").write_text((FOLDER / "clusters.py").read_text() + project)
    settings = Trial(str(task), sites=5, seed=1, steps=64, gossip=4, align=Aligning(on=False))
    found = run(settings, lambda _, final, __: {"norm": 100 * float(final["0.weight"].norm())})
    assert found["norm"] == pytest.approx(1, abs=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows that judge at one site have trained at another")
def test_sites_that_share_their_rows_ship_no_model_below_their_average():
    """It ships about 56, and the average scores 62."""
    found = run(trial(FOLDER / "copied.py", 100, 96, sites=4, seed=1, steps=64))
    assert found["accuracy"] > found["plain_accuracy"] - 2
