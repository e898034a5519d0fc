"""The correction meets the average, and the winner meets the parent, under one set of rules."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from skerry.formats.class_shares import encode_shares
from skerry.formats.hits import Hits
from skerry.formats.reporting import conflicts
from skerry.formats.score import Metric
from skerry.formats.withheld import pool
from skerry.tasks.scoring import Prediction
from skerry.validation.sums import Summing, Trial
from tests.merge.test_verdict import ROWS
from tests.merge.verdicts import Standing, hearing, prefers_parent

BETTER, WORSE, UNDECIDED = "better", "worse", "undecided"
MILD, FROST = 0.5, 8.0  # errors, of a target whose spread is 10


def quantities(new, old, rows=2000):
    """Each model's errors, for equal parts of the rows."""
    random = np.random.default_rng(0)
    targets, noise = (torch.tensor(random.normal(0, spread, (rows, 1))) for spread in (10, 1))
    guesses = [targets + noise * torch.tensor(np.repeat(each, rows // len(each)))[:, None] for each in (new, old)]
    return "quantities", targets, *guesses


def classes(rows, new, old):
    """Each model's recalls."""

    def guesses(recalls):
        parts = [(label + (torch.arange(count) >= recalls[label] * count)) % 3 for label, count in enumerate(rows)]
        return torch.cat(parts)[:, None]

    return "classes", torch.arange(3).repeat_interleave(torch.tensor(rows))[:, None], guesses(new), guesses(old)


def sums_of(rows, rival, chosen=None):
    """The old model is the `rival`. Against the parent, the correction and the average are the same."""
    kind, targets, new, old = rows

    def trial(guesses):
        loss = float((guesses - targets).square().mean() if kind == "quantities" else (guesses != targets).sum() + 1)
        return Trial(loss, [], [Prediction(guesses, targets, 3 * (kind == "classes"), None)])

    tried = {"final": trial(new), "average": trial(new)} | {rival: trial(old)}
    return Summing(0, ROWS, len(targets), kind, chosen).sums(tried)


def answer(rival, withheld, heldout=None, months=(), trained=(), fitted=None, chosen=None):
    def of(rows):
        return sums_of(rows, rival, chosen)

    new, old = (Hits((128, 128, 8), (120, 120, each)) for each in trained or (0, 0))
    hits = (new, old, old) if rival == "average" else (new, new, old)
    sums = replace(of(withheld), heldout=heldout and of(heldout), months=tuple(map(of, months)), trained=hits)
    found = hearing(replace(sums, fitted=fitted and of(fitted)), chosen, [Standing(ROWS, True, True)])
    if rival == "average":
        return UNDECIDED if found.verdict.undecided else BETTER if found.verdict.ships else WORSE
    assert not (found.on_parent.undecided and found.on_parent.is_kept)
    return UNDECIDED if found.on_parent.undecided else WORSE if found.on_parent.is_kept else BETTER


A_FROST, A_HAIR = quantities([MILD, MILD], [MILD, FROST]), quantities([0.52], [0.51])
FALSE_ALARMS = classes([4000, 200, 0], [0.995, 0.9, 0], [1, 0.9, 0])
CASES = {
    "a gain on all rows": (BETTER, A_FROST, quantities([0.5], [0.6])),
    "a loss on all rows": (WORSE, quantities([0.6], [0.5]), A_HAIR),
    "a frost, and then a mild week": (BETTER, A_FROST, A_HAIR),
    "a frost, and then a noisy week": (BETTER, A_FROST, quantities([9.02], [9])),
    "a forgotten frost, and then a mild week": (WORSE, quantities([MILD, FROST], [MILD]), quantities([0.51], [0.52])),
    "a frost that nobody withheld": (BETTER, A_HAIR, A_HAIR, (), (), quantities([MILD], [MILD] * 49 + [FROST])),
    "rows that are known by heart": (WORSE, A_HAIR, A_HAIR, (), (), quantities([0.1], [MILD])),
    "a hair against a larger hair": (WORSE, quantities([0.51], [0.515]), quantities([0.53], [0.51])),
    "a frost against a heat wave": (UNDECIDED, A_FROST, quantities([3], [MILD])),
    "spoiled targets, which held-out rows show": (WORSE, quantities([7], [8]), quantities([5], [MILD])),
    "new readings of the same classes": (
        BETTER,
        classes([900] * 3, [0.95] * 3, [0.7] * 3),
        classes([900] * 3, [0.94] * 3, [0.95] * 3),
    ),
    "false alarms and nothing else": (WORSE, FALSE_ALARMS, FALSE_ALARMS),
    "a new fault with three rows that judge": (
        BETTER,
        classes([4000, 200, 3], [0.995, 0.9, 1], [1, 0.9, 0]),
        FALSE_ALARMS,
    ),
    "a new fault with none": (BETTER, FALSE_ALARMS, FALSE_ALARMS, (), (8, 0)),
    "a new fault at a high price": (UNDECIDED, classes([4000, 200, 0], [0.9, 0.9, 0], [1, 0.9, 0]), None, (), (8, 0)),
    "fewer alarms for a lost fault": (WORSE, classes([4000, 200, 0], [1, 0.9, 0], [0.995, 0.9, 0]), None, (), (0, 8)),
    "a hair this month, and a lost winter": (
        WORSE,
        quantities([0.5, FROST], [0.52, MILD]),
        None,
        [quantities([0.5], [0.52]), quantities([FROST], [MILD])],
    ),
    "kept rows that are out of date": (
        UNDECIDED,
        quantities([MILD, FROST], [4, MILD]),
        None,
        [quantities([MILD], [4]), quantities([FROST], [MILD])],
    ),
}


@pytest.mark.parametrize("rival", ["average", "parent"])
@pytest.mark.parametrize("case", CASES)
def test_evidence_counts_by_its_size(case, rival):
    expected, *evidence = CASES[case]
    assert answer(rival, *evidence) == expected


@pytest.mark.parametrize("rival", ["average", "parent"])
@pytest.mark.parametrize("metric", ["r2", "rmse", "mae"])
def test_a_mild_week_does_not_outvote_a_frost_under_any_metric(metric, rival):
    assert answer(rival, A_FROST, A_HAIR, chosen=Metric.named(metric)) == BETTER


@pytest.mark.parametrize("rival", ["average", "parent"])
def test_no_decided_ranking_ships_a_model_that_is_over_two_points_worse_on_all_rows_together(rival):
    random = np.random.default_rng(0)
    for _ in range(100):
        new, old = MILD + random.choice([0, 0.02, 0.5, 3, FROST], (2, 2))  # on the withheld rows, and the held-out ones
        found = answer(rival, quantities(new[:1], old[:1]), quantities(new[1:], old[1:]))
        gain = np.mean(old**2 - new**2)  # in points of R²
        assert found == UNDECIDED or (gain > -2 if found == BETTER else gain < 2), (new, old)


def without_one(rival, rows, its_mix, weight=ROWS // 3):
    """Four sites score. A fifth took part in every pass, and has not."""
    ours, theirs = (encode_shares(np.array(each)) if each else b"" for each in (its_mix and [0.95, 0.05, 0], its_mix))
    sites = [Standing(ROWS, True, True, ours)] * 4 + [Standing(weight, False, True, theirs)]
    return hearing(pool([sums_of(rows, rival)] * 4), None, sites)


def test_the_seal_waits_for_the_only_site_with_a_fault_and_does_not_throw_away_what_it_taught():
    found = without_one("parent", FALSE_ALARMS, [0.5, 0, 0.5])
    assert found.verdict.is_open and not found.on_parent.is_kept
    found = without_one("average", FALSE_ALARMS, [0.5, 0, 0.5]).verdict
    assert found.is_open and found.is_unjudged


def test_a_parent_that_is_a_hair_ahead_is_not_kept_while_any_site_is_silent():
    assert without_one("parent", A_HAIR, ()).on_parent == (False, False, "")


@pytest.mark.parametrize(("error", "weight", "is_kept"), [(3, 100, True), (3, 2000, False), (9, 1000, True)])
def test_one_that_is_far_ahead_is_kept_if_the_silent_sites_could_not_turn_that(error, weight, is_kept):
    found = without_one("parent", quantities([error], [MILD]), (), weight).on_parent
    assert (found.is_kept, found.is_open, bool(found.undecided)) == (is_kept, not is_kept, not is_kept)


def against_its_loss(rival, chosen, **summing):
    """The new model has ten times the error, and half of the task's own loss."""
    kind, targets, new, old = quantities([5], [MILD])
    tried = {name: Trial(1, [1] * 8, [Prediction(new, targets, 0, None)]) for name in ("final", "average")}
    tried[rival] = Trial(2, [2] * 8, [Prediction(old, targets, 0, None)])
    sums = Summing(0, ROWS, len(targets), kind, chosen, **summing).sums(tried)
    found = hearing(sums, chosen, [Standing(ROWS, True, True)])
    return found.verdict.ships if rival == "average" else not found.on_parent.is_kept


@pytest.mark.parametrize("rival", ["average", "parent"])
def test_the_headline_decides_whatever_the_loss_or_the_errors_say(rival):
    assert not against_its_loss(rival, None, goes_by_loss=True)
    assert against_its_loss(rival, Metric.named("loss"))


@pytest.mark.parametrize("rows", [0, 400], ids=["only its training rows show it", "rows judge it"])
def test_a_model_that_gives_up_two_classes_for_a_new_one_does_not_replace_its_parent(rows):
    ours, theirs = (Hits((128, 128, 128), each) for each in ((0, 0, 128), (120, 120, 0)))
    sums = sums_of(classes([3000, 400, rows], [0, 0, 1], [0.95, 0.95, 0]), "parent")
    found = hearing(replace(sums, trained=(ours, ours, theirs)), None, [Standing(ROWS, True, True)]).on_parent
    assert found.is_kept and found.undecided


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a real fault of three rows gives the same sums")
def test_three_stray_labels_that_are_known_by_heart_do_not_replace_the_parent():
    ours, theirs = (Hits((128, 128, 3), (120, 120, each)) for each in (3, 0))
    sums = sums_of(classes([4000, 200, 0], [0.988, 0.9, 0], [1, 0.9, 0]), "parent")
    assert prefers_parent(replace(sums, trained=(ours, ours, theirs)), None)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="half of a fault under a new label gives the same recalls"
)
def test_fainter_cases_of_a_fault_do_not_contradict_the_kept_rows():
    recent, kept = (classes([4000, 400, 0], [1, new, 0], [1, old, 0]) for new, old in ((0.46, 0.25), (0.99, 0.96)))
    months = sums_of(recent, "parent"), sums_of(kept, "parent")
    assert not conflicts(replace(months[0], months=months), None)
