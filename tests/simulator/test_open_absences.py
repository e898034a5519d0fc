"""Open bugs: the passes lose sites that are slow, cut off or away. Each has a twin without its trigger."""

from dataclasses import replace

import numpy as np
import pytest

from simulator import checks, stand_ins
from simulator.stand_ins import StandInLearner
from skerry.formats.class_shares import encode_shares
from skerry.verify.use import use_checks
from tests.simulator.telling import contributors, run_to
from tests.simulator.test_ending import fleet_of, make_passes
from tests.simulator.turns import aligning


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def give_a_class_to(monkeypatch, holders):
    def trained(learner, steps, original=StandInLearner._trained):
        mix = [0.25, 0.25, 0.5] if learner._site in holders else [0.5, 0.5, 0]
        return replace(original(learner, steps), classes=encode_shares(np.array(mix)))

    monkeypatch.setattr(StandInLearner, "_trained", trained)


@pytest.mark.parametrize("is_the_owner", [False, open_case(True, "only the owner pulls a gradient, and only directly")])
def test_one_broken_link_to_an_owner_does_not_keep_a_class_out_of_the_passes(monkeypatch, is_the_owner):
    give_a_class_to(monkeypatch, [1])
    with fleet_of(True, 2, hubs=1, is_standing=True, parts=1, passes=12, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heal = trouble.isolate([1], [7 if is_the_owner else 6])
        run_to(fleet, "aligned")
        heal()
    assert fleet.annals.passes_of(1) >= 0.3 * fleet.annals.most_passes  # its cell makes half of them


@pytest.mark.parametrize("holders", [[1], open_case([1, 6], "each slow member's classes are weighed alone")])
def test_two_slow_sites_that_share_a_class_are_waited_for(monkeypatch, holders):
    give_a_class_to(monkeypatch, holders)
    with fleet_of(True, 2, passes=12, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heals = [trouble.slow_down(site, 0.15) for site in (1, 6)]
        run_to(fleet, "aligned")
        for heal in heals:
            heal()
    assert max(map(fleet.annals.passes_of, holders)) >= 0.3 * fleet.annals.most_passes  # its cell makes half of them


@pytest.mark.parametrize("whole", [True, False], ids=["whole", "sketched"])
@pytest.mark.parametrize("holders", [[1], open_case([1, 5], "an excused site's rows stay in its class's total")])
def test_the_last_site_with_a_class_is_waited_for_after_another_has_been(monkeypatch, whole, holders):
    """Site 5 is waited for by its weight. The schedule has 32 passes or more."""
    give_a_class_to(monkeypatch, holders)
    setting = {"cells": 2, "passes": 16} if whole else {"cells": 1, "size": 8}
    with fleet_of(whole, spare_models=1, **setting) as (fleet, trouble):
        make_passes(fleet, 2)
        first = trouble.go_offline(5)
        make_passes(fleet, 10)
        second = trouble.go_offline(1)
        fleet.run_for(fleet.plan.duration_s - fleet.now_s - 300)
        passes = fleet.annals.most_passes
        first(), second()
    assert passes <= 20


@pytest.mark.parametrize("is_a_cell", [False, open_case(True, "only the last turn's cells can have missed it")])
def test_verify_fails_if_a_dark_cell_with_most_of_the_weight_missed_the_sketched_passes(monkeypatch, is_a_cell):
    heavy = []
    for module in stand_ins, checks:
        monkeypatch.setattr(module, "weight_of", lambda site: 400 if site in heavy else 100)
    with aligning(12, cell_size=4) as (fleet, trouble):
        cells = fleet.topology.cells
        heavy += cells[2] if is_a_cell else [cell[-1] for cell in cells]
        run_to(fleet, "averaged", site=0)
        heal = trouble.isolate(heavy)
        run_to(fleet, "sealing", site=0)
        heal()
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert "failed" in [each.status for each in use_checks(manifest, None, None, None, trusted=False)]
