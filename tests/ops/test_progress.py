"""What `status` and `watch` make of the sites' scores of the passes' model."""

import pytest
from msgspec.structs import replace

from skerry.formats.current import Current, Sums, recent_passes
from skerry.formats.tally import Tally
from skerry.ops.progress import so_far, so_far_rows
from skerry.ops.watch.pacing import Account, Pace, share_bytes
from skerry.ops.watch.page import Page
from tests.ops.test_status import snapshot
from tests.ops.watched import Fleet, current_of, plan_of

PLAN = plan_of(64)
OLD = 1000 - recent_passes(PLAN) - 1


def pooled(*currents):
    return so_far(PLAN, ((f"site {n}", each) for n, each in enumerate(currents)))


def test_the_score_is_of_recent_models_and_only_a_class_that_those_lack_goes_by_older_ones():
    known = pooled(current_of(1000, (90, 70, None)), current_of(999, (80, 60, None)), current_of(OLD, (10, 10, 30)))
    assert (known.since, known.passes, known.sites) == (999, 1000, ["site 0", "site 1"])
    assert known.withheld.scores == {"accuracy": 75, "balanced_accuracy": 60}
    assert dict(so_far_rows(known))["Recall so far"] == (
        f"2: 30.0% (100 rows, as of pass {OLD:,}), 1: 65.0% (200 rows), 0: 85.0% (200 rows)"
    )


def test_held_out_rows_give_the_headline_and_both_sets_the_recalls():
    known = pooled(replace(current_of(5, (100, 100)), heldout=current_of(5, (60, 20), rows=300).withheld))
    assert known.headline[1] == 40 and [each.recall for each in known.recalls] == [40, 70]
    assert "40.0% on 600 held-out rows; accuracy 100.0%" in dict(so_far_rows(known))["Score so far"]


def test_quantities_are_pooled_by_their_sums_and_have_no_recalls():
    tallies = (Tally("quantities", [[50], [50 * 100], [50 * 10], [50 * x], [50 * (x**2 + 1)]]) for x in (0, 100, 200))
    known = pooled(*(Current("a", 3, 50, withheld=Sums(50, each)) for each in tallies))
    assert known.headline[1] == pytest.approx(98.5, abs=0.01) and not known.recalls


def test_sites_without_figures_give_no_score():
    assert pooled(Current("a", 3, 20), None) is None


@pytest.mark.parametrize(
    ("losses", "is_rising"),
    [
        ((1, 0.5, 0.7, 0.8, 0.9), True),
        ((0.5, 2, 1.5, 4), True),
        ((-2, -1.5, -1.2, -1), True),
        ((1, 0.5, 0.4, 3, 0.4), False),
        ((0.5, 3, 2, 1), False),
        ((0.5, 0.51, 0.52, 0.53), False),
        ((0.5, 1, 2), False),
    ],
)
def test_a_loss_that_keeps_rising_is_a_problem_but_a_spike_or_a_recovery_is_not(losses, is_rising):
    assert ("Problem" in dict(so_far_rows(pooled(*[current_of(9, (50,), losses=losses)] * 3)))) == is_rising


def test_sites_whose_losses_differ_do_not_make_one_that_rises():
    assert not pooled(*(current_of(9 + n, (50,), losses=[n + 1.0] * (8 - n)) for n in range(5))).rising


def test_fetching_the_model_so_far_does_not_end_the_watching():
    pace, spent_bytes = Pace(PLAN, 1), share_bytes(PLAN, 0) + 5000
    for fetched_bytes in 0, spent_bytes - 5000:
        answer = snapshot("a", bytes_by_purpose={"observer": spent_bytes}, current_bytes=fetched_bytes)
        account = Account().charged(1).answered(answer, 1)
        assert bool(pace.looks_left(0, account)) == bool(fetched_bytes)
        assert pace.limit_bytes(0, account) < PLAN.observer_bytes(0)


def test_a_long_pause_is_not_taken_for_a_missed_deadline_and_leaves_looks_for_the_rest():
    fleet, began_s = Fleet(plan_of(8)), 50 * 3600
    fleet.end_s, paused_s = float("inf"), 200 * 3600

    def pause():
        so_long_s = min(max(0, fleet.now_s - began_s), paused_s)
        for site in range(8):
            fleet.changes[site] = {"is_paused": 0 < so_long_s < paused_s, "paused_s": so_long_s}

    assert "was paused" in Page(fleet.run(249, 1800, pause), fleet.now_s).notice
    asked = sum(map(len, fleet.asked.values()))
    sight = fleet.run(271, 1800, pause)
    assert Page(sight, fleet.now_s).notice is None and sight.pace.plan.duration_s == 272 * 3600
    assert sum(map(len, fleet.asked.values())) > asked + 8
