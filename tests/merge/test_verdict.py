"""The seal's verdict, on made-up sums."""

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.formats.class_shares import encode_shares
from skerry.formats.hits import Hits
from skerry.formats.score import Metric
from skerry.formats.tally import Tally
from skerry.formats.traces import Meeting
from skerry.formats.withheld import Paired, Scored, Vote, Withheld
from skerry.merge.seal.verdict import UNCOVERED, UNSCORED
from tests.merge.verdicts import Standing, improves, judged, prefers_parent, verdict

BALANCED = Metric.named("balanced_accuracy")
ROWS = 1000  # of each site


def leading(standard_errors, rows, loss=0.5, **others):
    sums = {"final": Scored(loss), "average": Scored(1.0), "lead": Paired(standard_errors, 1.0)}
    return Withheld(weight=rows, rows=rows, squared_weights=rows, **sums, **others)


def recalls(rows, average, final, judges=1, loss=0.5, **others):
    """Of each class. Only as many rows differ as must."""
    rows = np.array(rows, float)
    weight = judges * ROWS / rows.sum()
    more = rows * (np.array(final) - average)
    changes = Tally("classes", [(weight**2 * abs(more)).tolist()])
    lead = Paired(weight * more.sum(), weight**2 * abs(more).sum())
    ours, theirs = (
        Tally("classes", [(rows * each).tolist(), rows.tolist()]).times(weight) for each in (final, average)
    )
    models = Scored(loss, ours), Scored(1.0, theirs, lead, changes)
    sizes = judges * ROWS, judges, round(rows.sum()), 0, judges * ROWS, weight**2 * rows.sum()
    return Withheld(*sizes, *models, lead=lead, class_rows=Tally("classes", [rows.tolist()]), **others)


def fleet(judges, away, mix=(), its_mix=(), **standing):
    ours, theirs = (encode_shares(np.array(each, float)) if len(each) else b"" for each in (mix, its_mix))
    return judges * [Standing(ROWS, True, True, ours)] + away * [
        Standing(ROWS, False, False, theirs)._replace(**standing)
    ]


@pytest.mark.parametrize(
    ("rows", "loss", "too_little", "enough"),
    [
        (24, 0.5, 1.8, 2.1),
        (24, 1.5, 3.9, 4.1),
        (144, 0.5, 0.0, 0.5),
        (400, 0.5, -0.3, -0.1),
        (8192, 0.5, -1.0, 0.0),
        (8192, 1.5, 1.0, 2.0),
    ],
)
def test_the_fewer_the_rows_the_clearer_a_lead_must_be(rows, loss, too_little, enough):
    assert not improves(leading(too_little, rows, loss)) and improves(leading(enough, rows, loss))


@pytest.mark.parametrize(
    ("rows", "wrong", "loss", "ships"),
    [(640, 1, 0.7, True), (8000, 1, 0.7, True), (640, 2, 0.7, False), (640, 1, 1.1, False), (250, 1, 0.7, False)],
)
def test_one_wrong_row_among_many_does_not_outvote_a_lower_loss(rows, wrong, loss, ships):
    assert improves(recalls([rows / 2] * 2, 1.0, [1 - 2 * wrong / rows, 1.0], 16, loss)) is ships


@pytest.mark.parametrize(("lead", "is_clear"), [(0.5, False), (2.5, True)])
def test_a_gain_is_claimed_only_beyond_chance_and_on_rows_that_did_not_train(lead, is_clear):
    assert judged(leading(lead, 8192))[:3] == (True, None, is_clear)
    assert judged(leading(lead, 8192, sampled_rows=100))[:3] == (True, None, False)


@pytest.mark.parametrize(("sites", "lead", "ships"), [(8, 1.5, False), (8, 2.5, True), (600, 0.5, True)])
def test_a_small_fleet_doubts_a_small_gain_in_a_loss_that_is_adjusted_for_each_sites_classes(sites, lead, ships):
    assert improves(leading(lead, 8192, sites=sites, wanted=Tally("classes", [[1, 1], [1, 1]]))) is ships


@pytest.mark.parametrize(("rows", "right", "ships"), [(500, 0.85, True), (500, 0.55, False), (24, 0.85, False)])
def test_the_adjusted_loss_of_one_forgotten_class_does_not_outvote_a_far_higher_accuracy(rows, right, ships):
    sums = recalls([rows / 8] * 8, 0.42, [right] * 7 + [0], 7, 0.6 / 0.58, wanted=Tally("classes", [[1] * 8] * 2))
    assert improves(replace(sums, lead=Paired(-0.1, 1.0))) is ships


def test_a_candidate_that_loses_a_rare_fault_does_not_ship_for_a_few_more_healthy_rows():
    sums = recalls([60_000, 60], [0.995, 0.9], [0.999, 0.1])
    assert sums.lead.standard_errors > 10 and not improves(sums) and not improves(sums, BALANCED)
    assert improves(sums, Metric.named("accuracy")), "unless the user asks for just that"


def test_a_candidate_that_finds_a_rare_fault_ships_although_it_raises_a_few_more_alarms():
    sums = recalls([60_000, 60], [0.999, 0.1], [0.995, 0.9], loss=1.1)
    assert sums.lead.standard_errors < -10 and judged(sums).is_clear and improves(sums, BALANCED)


def test_held_out_rows_overrule_withheld_ones_whose_twins_have_trained():
    flattering, true = recalls([4000, 4000], 0.7, 0.98), recalls([400, 400], 0.7, 0.65)
    assert improves(flattering) and not improves(replace(flattering, heldout=true))
    assert improves(replace(flattering, heldout=recalls([400, 400], 0.7, [0.71, 0.69]))), "if they see a difference"


def test_held_out_rows_show_a_gain_on_classes_that_the_sites_own_rows_lack():
    own = recalls([4000, 4000], 0.95, 0.9, 4, 1.05, wanted=Tally("classes", [[1, 1]] * 2))
    assert not improves(own) and judged(replace(own, heldout=recalls([400, 400], 0.7, 0.75))).is_clear


def test_held_out_rows_that_neither_model_can_read_decide_nothing():
    assert improves(replace(recalls([4000, 4000], 0.7, 0.9), heldout=recalls([400, 400], 0.51, 0.48)))


@pytest.mark.parametrize(("judges", "away", "ships"), [(3, 1, False), (4, 0, True), (15, 1, True), (570, 30, True)])
def test_a_gain_of_four_points_does_not_make_up_for_one_unseen_site_of_four(judges, away, ships):
    found = verdict(recalls([1000] * 4, 0.91, 0.95, judges), None, fleet(judges, away))
    assert (found.ships, found.trouble, found.is_open) == (ships, None if ships else UNCOVERED, not ships)


@pytest.mark.parametrize("spare_outputs", [0, 1])
@pytest.mark.parametrize(("away", "ships"), [(30, True), (150, False)])
def test_a_gain_of_one_point_makes_up_for_a_dead_twentieth_of_a_large_fleet_but_not_a_quarter(
    away, ships, spare_outputs
):
    mix = [0.25] * 4 + [0] * spare_outputs
    sums = recalls(8192 * np.array(mix), 0.93, 0.94, 600 - away)
    assert verdict(sums, None, fleet(600 - away, away, mix, mix)).ships is ships


def test_half_of_the_weight_is_too_little():
    assert verdict(recalls([1000] * 4, 0.1, 0.95, 2), None, fleet(2, 2, has_finished=True)).trouble == UNSCORED


def test_healthy_judges_cannot_vouch_for_an_unseen_site_that_may_have_all_the_faults():
    assert not verdict(recalls([950] + [10] * 5, [1] + [0] * 5, [1] + [0.7] * 5, 3), None, fleet(3, 1)).ships


@pytest.mark.parametrize(("may_miss", "ships"), [(0.1, True), (0.04, False)])
def test_a_small_gain_on_rare_faults_ships_if_one_dead_site_of_twenty_may_be_missed(may_miss, ships):
    assert verdict(recalls([9900, 100], [1, 0.85], [1, 0.86], 19), None, fleet(19, 1), may_miss).ships is ships


@pytest.mark.parametrize("wanted", [None, Tally("classes", [[1, 1, 1, 0]] * 2)])
@pytest.mark.parametrize(("unseen", "before", "after"), [(0.45, 0.15, 0.6), (0.3, 0.26, 0.56)])
def test_an_average_that_is_poor_for_the_judges_may_still_be_good_for_the_unseen_site(unseen, before, after, wanted):
    sums, weight = recalls([100] * 3 + [0], before, after, 3, 0.05, wanted=wanted), 3 * ROWS * unseen / (1 - unseen)
    assert verdict(sums, None, fleet(3, 1, weight=round(weight))).trouble == UNCOVERED


@pytest.mark.parametrize(
    ("away", "its_mix", "ships"),
    [(30, [0.5, 0.5, 0], True), (30, [0, 0, 1], True), (120, [0.5, 0.5, 0], False), (120, [0, 0, 1], False)],
)
def test_a_large_fleet_seals_ten_points_unless_a_fifth_of_it_is_away(away, its_mix, ships):
    sums = recalls([4000, 4000, 0], 0.8, 0.9, 600 - away)
    assert verdict(sums, None, fleet(600 - away, away, [0.5, 0.5, 0], its_mix)).ships is ships


@pytest.mark.parametrize(("chosen", "ships"), [(None, True), (BALANCED, False)])
def test_where_all_classes_count_the_same_one_small_sites_own_class_outweighs_ten_points(chosen, ships):
    sums = recalls([4000, 4000, 0], 0.8, 0.9, 599)
    assert verdict(sums, chosen, fleet(599, 1, [0.5, 0.5, 0], [0, 0, 1])).ships is ships
    assert verdict(sums, chosen, fleet(599, 1, [0.5, 0.5, 0], [1, 0, 0])).ships


@pytest.mark.parametrize("chosen", [None, BALANCED])
@pytest.mark.parametrize(("classes", "alike"), [(10, 0.1), (10, 0.01), (100, 0.05), (256, 0.008)])
def test_600_sites_with_skewed_classes_seal_40_points_though_30_have_died(classes, alike, chosen):
    random = np.random.default_rng(0)
    mixes = random.dirichlet([alike] * classes, 600)
    rows = sum(random.multinomial(32, mix) for mix in mixes[30:])
    sums = recalls(rows, *(random.binomial(rows, each) / np.maximum(rows, 1) for each in (0.5, 0.9)), 570)
    sites = [Standing(ROWS, site >= 30, site >= 30, encode_shares(mix)) for site, mix in enumerate(mixes)]
    assert verdict(sums, chosen, sites).ships


def ships_without_an_early_leaver(gain, seed):
    random = np.random.default_rng(seed)
    mixes = random.dirichlet([0.5] * 100, 4)
    rows = random.multinomial(480, mixes[1:].mean(0))
    gained = random.binomial(rows, 0.08) - random.binomial(rows, 0.02)
    sums = recalls(rows, 0.6, 0.6 + gained / np.maximum(rows, 1) + gain - gained.sum() / 480, 3)
    sites = [Standing(ROWS, True, True, encode_shares(mix)) for mix in mixes[1:]]
    leaver = Standing(0, False, False, met=Meeting(ROWS, 0.2, encode_shares(mixes[0])))
    return verdict(sums, None, [*sites, leaver]).ships


def test_an_early_leaver_costs_no_gain_of_eight_points_among_a_hundred_classes():
    assert all(ships_without_an_early_leaver(0.08, seed) for seed in range(10))


def test_an_early_leaver_costs_no_gain_of_five_points_among_a_hundred_classes():
    assert all(ships_without_an_early_leaver(0.05, seed) for seed in range(10))


@pytest.mark.parametrize(
    ("judges", "final", "is_open"), [(3, 0.87, True), (3, 0.93, True), (3, 0.3, False), (599, 0.87, False)]
)
def test_a_site_that_has_not_scored_is_worth_waiting_for_whichever_way_the_others_lean(judges, final, is_open):
    sums = recalls([1000] * 4, 0.9, final, judges)
    assert verdict(sums, None, fleet(judges, 1, has_finished=True)).is_open is is_open


@pytest.mark.parametrize("chosen", [None, BALANCED, Metric.named("loss")])
@pytest.mark.parametrize("faults", [0, 1])
def test_a_quiet_week_of_held_out_rows_does_not_decide_on_faults(chosen, faults):
    """A model that finds more faults raises a few more false alarms."""
    rows, quiet, blind, keen = [1000, 140, 140], [8000, faults, 0], [0.996, 0.3, 0.3], [0.98, 0.6, 0.6]
    assert improves(replace(recalls(rows, blind, keen), heldout=recalls(quiet, blind, keen)), chosen)
    assert not improves(replace(recalls(rows, keen, blind), heldout=recalls(quiet, keen, blind)), chosen)


def test_held_out_rows_that_lack_one_class_of_many_still_overrule_withheld_ones():
    flattering, true = recalls([100] * 20, 0.7, 0.98), recalls([0] + [40] * 19, 0.7, 0.65)
    assert not improves(replace(flattering, heldout=true))


def test_the_held_out_rows_of_a_few_sites_do_not_decide_for_all():
    fleets, one_sites = recalls([4000, 4000], 0.7, 0.9, 20), recalls([50, 50], 0.95, 0.9)
    assert improves(replace(fleets, heldout=one_sites))
    assert not improves(replace(fleets, heldout=one_sites, sampled_rows=8000)), "unless the others may have trained"


def test_a_few_sites_held_out_rows_guard_a_class_that_no_withheld_row_has():
    fleets, one_sites = recalls([4000, 4000, 0], 0.8, 0.85, 20), recalls([50, 50, 50], 0.8, [0.85, 0.85, 0.2])
    assert improves(fleets) and not improves(replace(fleets, heldout=one_sites))


def test_held_out_rows_on_which_the_tasks_own_headline_is_unknown_do_not_overrule_it():
    sums = recalls([4000, 4000], 0.7, 0.7, own_weight=ROWS)
    sums = replace(sums, final=replace(sums.final, own=900), average=replace(sums.average, own_excess=Paired(5, 1)))
    assert improves(replace(sums, heldout=recalls([400, 400], 0.7, 0.65)), Metric("pr_auc", "higher"))


@pytest.mark.parametrize(
    ("chosen", "rows", "ships"), [(None, ROWS, False), (Metric.named("accuracy"), ROWS, False), (None, 100, True)]
)
def test_a_dead_sites_own_class_is_not_given_up_for_about_the_same_accuracy(chosen, rows, ships):
    sites = fleet(11, 1, [1 / 11] * 11 + [0], [1 / 21] * 11 + [10 / 21], weight=rows)
    assert verdict(recalls([500] * 11 + [0], 0.883, 0.922, 11), chosen, sites).ships is ships


def by_loss(average, final, judges, tallies=(None, None)):
    weight = judges * ROWS
    models = (Scored(weight * each, tally) for each, tally in zip((final, average), tallies, strict=True))
    return Withheld(weight, judges, weight, 0, weight, weight, *models, lead=Paired(10, 1.0))


@pytest.mark.parametrize("metric", [None, "rmse", "mae", "loss"])
@pytest.mark.parametrize(
    ("average", "judges", "away", "ships"), [(0.08, 3, 1, False), (0.7, 3, 1, True), (0.08, 570, 30, True)]
)
def test_an_absent_site_of_a_regression_is_guarded_alike_under_each_metric(metric, average, judges, away, ships):
    tallies = [Tally("quantities", [[1], [each], [each], [0], [1]]).times(judges * ROWS) for each in (0.01, average)]
    sums = by_loss(average, 0.01, judges, tallies)
    assert verdict(sums, metric and Metric.named(metric), fleet(judges, away)).ships is ships


@pytest.mark.parametrize(
    ("average", "judges", "its_mix", "ships"),
    [
        (0.02, 3, [0, 0, 1], False),
        (0.5, 3, [0, 0, 1], False),
        (2.0, 3, [0, 0, 1], True),
        (0.02, 3, [0.5, 0.5, 0], True),
        (0.5, 599, [0, 0, 1], True),
    ],
)
def test_a_small_saving_in_a_tasks_own_loss_is_not_worth_an_absent_sites_class(average, judges, its_mix, ships):
    found = verdict(by_loss(average, average / 20, judges), None, fleet(judges, 1, [0.5, 0.5, 0], its_mix))
    assert (found.ships, found.trouble) == (ships, None if ships else UNCOVERED)


def test_an_absent_site_with_the_judges_300_classes_loses_none_of_them():
    assert verdict(by_loss(0.3, 0.02, 3), None, fleet(3, 1, *2 * [np.full(300, 1 / 300)])).ships


@pytest.mark.parametrize(("average", "judges", "away", "ships"), [(0.98, 3, 1, 0), (0.4, 3, 1, 1), (0.98, 570, 30, 1)])
def test_a_classifier_that_is_judged_by_its_loss_guards_an_absent_site_too(average, judges, away, ships):
    sums = recalls([500] * 4, average, 0.999, judges, loss=0.05)
    assert verdict(sums, Metric.named("loss"), fleet(judges, away)).ships == ships


def test_one_site_with_enough_rows_does_not_overrule_the_votes_of_three():
    sums = recalls([26, 26], 0.92, [0.92, 0.92 - 2 / 26])
    votes = Vote(3 * ROWS, 130, 9 * ROWS**2 / 130, Paired(300, 80**2), 1.5 * ROWS)
    assert sums.lead.standard_errors < -1.1 and improves(replace(sums, weight=4 * ROWS, vote=votes))


def beside_parent(rows, parent, final, loss):
    sums = recalls(rows, parent, final, 4, loss)
    return replace(sums, parent=sums.average)


@pytest.mark.parametrize(
    ("rows", "parent", "final", "loss", "is_kept"),
    [
        pytest.param([100, 100], 0.96, 0.94, 1.3, True, id="it is worse"),
        pytest.param([100, 100], 0.96, 0.96, 1.3, True, id="it shows no gain"),
        pytest.param([100, 100], 0.9, 0.94, 0.8, False, id="it gains"),
        pytest.param([4000, 4000], 0.96, 0.96, 0.95, False, id="it lowers the loss on many rows"),
        pytest.param([200, 2], [0.96, 0], [0.94, 1], 1.1, False, id="it has learned a new fault"),
    ],
)
def test_the_parent_is_kept_unless_the_winner_beats_it_too(rows, parent, final, loss, is_kept):
    assert prefers_parent(beside_parent(rows, parent, final, loss), None) == is_kept


def test_a_parent_that_few_sites_could_score_is_not_kept():
    some, others = beside_parent([100, 100], 0.96, 0.8, 2), recalls([100, 100], 0.9, 0.9, 5)
    assert prefers_parent(some, None) and not prefers_parent(some + others, None)
    assert not prefers_parent(others, None)


@pytest.mark.parametrize(("recent", "prefers"), [(0.99, False), (0.9, True)])
def test_kept_rows_bring_the_parent_back_only_if_this_months_show_no_clear_gain(recent, prefers):
    def with_parent(rows, final):
        sums = recalls([rows, rows], 0.9, final, 4)
        return replace(sums, parent=sums.average)

    both = with_parent(1000, (recent + 0.6) / 2)
    assert prefers_parent(both, None)
    assert prefers_parent(replace(both, months=(with_parent(500, recent), with_parent(500, 0.6))), None) is prefers


@pytest.mark.parametrize(
    ("recall", "found", "ships"),
    [(0.9, (8, 0), True), (0.9, (8, 3), False), (0.9, (3, 0), False), (0.85, (8, 0), False)],
)
def test_passes_that_alone_find_a_fault_of_eight_training_rows_ship_unless_they_clearly_lose(recall, found, ships):
    ours, theirs = (Hits((64, 64, 8), (60, 60, each)) for each in found)
    assert improves(recalls([500, 500], 0.9, recall, 4, loss=1.1, trained=(ours, theirs, theirs))) is ships


@pytest.mark.parametrize(("kept", "ships"), [(0.88, True), (0.8, False)])
def test_a_clear_gain_on_this_months_rows_ships_unless_all_rows_show_a_clear_loss(kept, ships):
    recent, earlier = (recalls([500, 500], 0.9, each, 4) for each in (0.92, kept))
    both = recalls([1000, 1000], 0.9, (0.92 + kept) / 2, 4, loss=1.1)
    assert not improves(both) and improves(replace(both, months=(recent, earlier))) is ships
