"""What `verify` says of a model beside its parent and beside a constant, from what sites find on their own rows."""

import re
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec import msgpack, to_builtins
from msgspec.structs import replace

from skerry.daemon.snapshot import withheld_scores
from skerry.data.batches import Rows
from skerry.formats.class_shares import FleetMix
from skerry.formats.hits import Hits
from skerry.formats.lineage import Form, Taught
from skerry.formats.manifest import Correction, Excluded, Manifest
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import scorecard
from skerry.formats.score import BREACH, TALLY, Metric
from skerry.formats.scorecard import Line, Scorecard, Unjudged
from skerry.formats.setbacks import is_behind_parent, setbacks
from skerry.formats.tally import Tally
from skerry.formats.withheld import pool
from skerry.verify.promises import near_baseline
from skerry.verify.record import SUMMARY_FILE
from skerry.verify.use import use_checks
from tests.merge.verdicts import NAMES, report
from tests.trainer.test_judging import climate, judge, linear  # noqa: F401
from tests.verify.cards import fleet_of, judged, outputs_for

ACCURACY, NO_FORM = Metric.named("accuracy"), Form()


def checks_of(found, heldout=None, form=NO_FORM, taught=(), **changes):
    sums = pool(found)
    card, withheld = scorecard(sums, TrainingPlan(1, 32, 1.0), NAMES), replace(report(sums), **changes)
    lineage = {"keeps_parent": False, "form": form, "taught": Taught(rows=taught)}
    checks = use_checks(
        SimpleNamespace(parent="last", is_unjudged=False, unheard=None, cut_short=None, unlike_parent="", **lineage),
        withheld,
        heldout,
        None,
        trusted=True,
        card=card,
    )
    return {check.name: check for check in checks}


def faults(seed, shares):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor(shares), 20_000, replacement=True, generator=random)
    return Rows(torch.eye(3)[labels] + 0.1 * torch.randn(20_000, 3, generator=random), labels)


def turbine(seed, slope):
    random = torch.Generator().manual_seed(seed)
    features = torch.randn(4000, 1, generator=random)
    return Rows(features, slope * features + 0.5 * torch.randn(4000, 1, generator=random))


KNOWS_ALL, MISSES_ONE = linear(torch.eye(3).tolist()), linear(torch.eye(3).tolist(), [0, 0, -5.0])


def test_a_lost_rare_fault_fails_though_the_accuracy_hardly_moves(judge):  # noqa: F811
    sites = [faults(seed, [0.98, 0.01, 0.01]) for seed in range(4)]
    check = checks_of(judge(sites, MISSES_ONE, MISSES_ONE, parent=KNOWS_ALL, metric=ACCURACY))["parent"]
    assert check.status == "failed" and "class 2 is 0.0% against 100.0%" in check.detail
    assert checks_of(judge(sites, KNOWS_ALL, KNOWS_ALL, parent=MISSES_ONE))["parent"].status == "passed"


@pytest.mark.parametrize(("lean", "fails"), [(9, False), (1, True)])
def test_only_a_parent_that_tells_healthy_rows_apart_sets_the_bar_for_their_recall(lean, fails):
    torch.manual_seed(0)
    outputs = outputs_for(labels := (torch.rand(4000) < 0.05).long(), 2, 1.8)
    models = {"final": outputs, "parent": outputs + torch.tensor([lean, 0])}
    fleet = fleet_of([judged(labels, models, metric=Metric.named("balanced_accuracy"))])
    assert bool(setbacks(fleet.sealed)) == bool(setbacks(fleet.card)) == fails


def test_nothing_is_claimed_for_a_class_that_nobody_has_rows_of(judge):  # noqa: F811
    sites = [faults(seed, [0.98, 0.02, 0]) for seed in range(4)]
    check = checks_of(judge(sites, MISSES_ONE, MISSES_ONE, parent=KNOWS_ALL))["parent"]
    assert check.status == "passed" and "Nothing is known of class 2" in check.detail


@pytest.mark.parametrize(
    ("form", "taught", "fails"),
    [
        pytest.param(Form(), (9000, 200, 200), True, id="the parent was taught it"),
        pytest.param(Form(has_plain_parent=True), (9000, 200), True, id="nothing is known of the parent"),
        pytest.param(Form(), (9000, 200), False, id="its output is spare"),
        pytest.param(Form(retired=(2,)), (9000, 200, 200), False, id="it is retired"),
        pytest.param(Form(retired=(2,), has_plain_parent=True), (9000, 200), False, id="it is said to be spare"),
    ],
)
def test_a_known_class_that_could_not_be_checked_fails(judge, form, taught, fails):  # noqa: F811
    found = judge([faults(seed, [0.98, 0.02, 0]) for seed in range(2)], KNOWS_ALL, KNOWS_ALL, parent=KNOWS_ALL)
    check = checks_of(found, form=form, taught=taught).get("classes")
    assert bool(check and check.status == "failed" and "retired=[2]" in check.detail) == fails


@pytest.mark.parametrize(("shares", "fails"), [((0.9, 0.1), True), ((0.9, 0.05, 0.05), False)])
def test_a_refresh_fails_if_only_excluded_sites_had_a_class_that_was_to_count_alike(judge, shares, fails):  # noqa: F811
    found = judge([faults(seed, [0.6, 0.2, 0.2]) for seed in range(2)], KNOWS_ALL, KNOWS_ALL)
    names, late = dict.fromkeys(("run", "plan", "initial_digest", "model_digest"), ""), (Excluded("east", "late"),)
    manifest = Manifest(**names, parent=None, bits=0.0, contributors=(), excluded=late, class_mix=FleetMix(shares))
    card = scorecard(pool(found), TrainingPlan(0, 32, 1.0), NAMES)
    checks = use_checks(manifest, None, None, Metric.named("balanced_accuracy"), trusted=True, card=card)
    assert any(each.status == "failed" and "have class 2," in each.detail for each in checks) == fails


@pytest.mark.parametrize(("recall", "fails"), [(90.0, False), (40.0, True)])
def test_a_late_sites_own_class_fails_only_if_its_passes_have_not_taught_it(recall, fails):
    names, late = dict.fromkeys(("run", "plan", "initial_digest", "model_digest"), ""), (Excluded("east", "late"),)
    passes = {"corrections": (Correction("", 100, 100, None, None, ("east",)),), "class_mix": FleetMix((0.9, 0.1))}
    manifest = Manifest(**names, **passes, parent=None, bits=0.0, contributors=(), excluded=late)
    lines = tuple(Line(str(number), 100, each, None, None) for number, each in enumerate([95.0, 85.0, recall]))
    card = Scorecard(
        site_metric=ACCURACY, classes=lines, sites=(), unjudged=Unjudged(), sites_beside_parent=0, sites_behind_parent=0
    )
    checks = use_checks(manifest, None, None, Metric.named("balanced_accuracy"), trusted=True, card=card)
    assert any(each.status == "failed" and "have class 2," in each.detail for each in checks) == fails


def test_one_sites_gain_does_not_hide_a_loss_at_all_others(judge):  # noqa: F811
    sites, pulled = [turbine(seed, slope) for seed, slope in enumerate([2, 2, 2, -2])], linear([[1.0]])
    found = judge(sites, pulled, pulled, parent=linear([[2.0]]))
    assert report(pool(found)).final > report(pool(found)).parent
    assert (check := checks_of(found)["parent"]).status == "failed" and "at 3 of 4 sites" in check.detail


def test_held_out_rows_do_not_clear_what_the_summary_calls_no_better_than_a_constant(judge):  # noqa: F811
    found = judge([faults(0, [0.4, 0.3, 0.3])], KNOWS_ALL, KNOWS_ALL)
    tally = Tally("classes", [[300.0] * 3] * 2)
    heldout = {"rows": 900, **tally.scores(), TALLY: to_builtins(tally)}
    assert checks_of(found, heldout)["constant"].status == "passed"
    assert checks_of(found, heldout, beats_constant=False)["constant"].status == "failed"
    assert checks_of(found, heldout | {BREACH: 0.2})["constraints"].status == "failed"


def drawn_lines(random, count, rows, fall):
    """Of a parent that gets 80% right, and a model that differs from it on a fifth of the rows."""
    for name in range(count):
        lost, won, both, _ = random.multinomial(
            rows, [0.1 + fall / 200, 0.1 - fall / 200, 0.7 - fall / 200, 0.1 + fall / 200]
        )
        final, parent = 100 * (both + won) / rows, 100 * (both + lost) / rows
        yield Line(str(name), rows, final, final, parent, (lost - won) / max(1, lost + won) ** 0.5)


def failed_share(classes, sites, rows, class_fall, site_fall):
    random, failed = np.random.default_rng(0), 0
    for _ in range(200):
        lines = tuple(drawn_lines(random, sites, rows, site_fall))
        card = Scorecard(
            site_metric=ACCURACY,
            classes=tuple(drawn_lines(random, classes, rows, class_fall)),
            sites=lines,
            unjudged=Unjudged(),
            sites_beside_parent=sites,
            sites_behind_parent=sum(is_behind_parent(ACCURACY, x.final, x.parent, x.parent_lead) for x in lines),
        )
        failed += bool(setbacks(card))
    return failed / 200


@pytest.mark.parametrize("rows", [20, 200, 5000])
@pytest.mark.parametrize(("classes", "sites"), [(2, 2), (4, 4), (100, 96)])
def test_a_model_that_is_no_worse_is_hardly_ever_failed_by_chance(classes, sites, rows):
    assert failed_share(classes, sites, rows, 0, 0) <= 0.01
    assert failed_share(classes, sites, rows, 5, 0) <= 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that is 2.6 standard errors beyond the bound, for 2.7")
def test_a_fault_that_loses_16_of_its_112_rows_is_a_setback():
    others = (Line(name, 1000, 100.0, 100.0, 100.0, 0.0) for name in "02")
    classes = Line("1", 112, 85.7, 85.7, 100.0, 16 / 16**0.5), *others
    sites = {"sites": (), "sites_beside_parent": 0, "sites_behind_parent": 0}
    assert setbacks(Scorecard(site_metric=ACCURACY, classes=classes, unjudged=Unjudged(), **sites))


def test_many_small_sites_show_together_what_none_can_show_alone():
    assert failed_share(0, 96, 40, 0, 8) > 0.95


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_site_that_cannot_score_the_parent_neither_hides_a_lost_class_nor_invents_one(judge, is_lost):  # noqa: F811
    """As after a lost disk. The fourth site has most rows of class 2, and its own are easier, or else harder."""
    sites = [faults(seed, [0.93, 0.03, 0.04] if seed < 3 else [0.1, 0.05, 0.85]) for seed in range(4)]
    for rows in sites[:3]:
        rows.features[:, 2] *= torch.where(torch.rand(20_000) < (0.5 if is_lost else 0.035), 0.4, 1)
    sites[3].features[:, 2] *= 2 if is_lost else 0.4
    final = linear(torch.eye(3).tolist(), [0.5, 0, 0])
    mixed = judge(sites, final, final, parent=KNOWS_ALL)[:3] + judge(sites, final, final)[3:]
    whole, alone = checks_of(mixed)["parent"], checks_of(mixed[:3])["parent"]
    assert alone.status == ("failed" if is_lost else "passed")
    assert whole.status == alone.status
    assert re.findall(r"\S+ against [\d.]+", whole.detail) == re.findall(r"\S+ against [\d.]+", alone.detail)


def test_where_only_held_out_rows_have_scored_the_parent_they_are_quoted(judge):  # noqa: F811
    sites, hooks = [faults(0, [0.4, 0.3, 0.3])], {"site_heldout": lambda _: faults(1, [0.4, 0.3, 0.3])}
    [found], [beside] = (judge(sites, KNOWS_ALL, KNOWS_ALL, parent=each, **hooks) for each in (None, KNOWS_ALL))
    assert "100.0% against 100.0%" in checks_of([replace(found, heldout=beside.heldout)])["parent"].detail


def test_a_large_target_does_not_hide_that_a_small_one_has_got_worse(judge):  # noqa: F811
    sites = [turbine(seed, 5) for seed in range(4)]
    sites = [Rows(each.features, torch.cat([1000 * each.labels, each.labels], 1)) for each in sites]
    parent, spoiled = linear([[4950.0], [5]]), linear([[5000.0], [3]])
    assert checks_of(judge(sites, spoiled, spoiled, parent))["parent"].status == "failed"
    assert checks_of(judge(sites, parent, parent, spoiled))["parent"].status == "passed"


@pytest.mark.parametrize(("missed", "status"), [(2, "passed"), (40, "failed")])
def test_two_missed_rows_of_a_quiet_week_do_not_show_that_a_model_is_useless(judge, missed, status):  # noqa: F811
    tally = Tally("classes", [[10_000, 0, 0], [10_000, missed, 0]])
    heldout = {"rows": 10_000 + missed, TALLY: to_builtins(tally), **tally.scores()}
    found = judge([faults(0, [0.9, 0.05, 0.05])], KNOWS_ALL, KNOWS_ALL)
    assert checks_of(found, heldout)["constant"].status == status


@pytest.mark.parametrize(("answers", "beats"), [(1, None), (4, True)])
def test_one_site_does_not_speak_for_a_fleet_without_a_seal(judge, answers, beats):  # noqa: F811
    found = judge([climate(centre, noise=2) for centre in range(4)], model := linear([[10]]), model)
    plan = SimpleNamespace(sites=[SimpleNamespace(name=name) for name in NAMES], training=TrainingPlan(1, 32, 1.0))
    sites = (SimpleNamespace(site=name, withheld=None, outcome="contributed") for name in NAMES)
    reports = [SimpleNamespace(site=next(sites), withheld=msgpack.encode(each), evidence=b"") for each in found]
    assert withheld_scores(plan, None, reports[:answers]).beats_constant is beats


@pytest.mark.parametrize(
    ("chosen", "ours", "status"),
    [
        (ACCURACY, (98, 52), "passed"),
        (ACCURACY, (95, 86), "failed"),
        (None, (82, 85), "passed"),
        (None, (98, 52), "failed"),
    ],
)
def test_a_fleet_is_held_only_to_figures_that_some_model_can_reach(chosen, ours, status):
    def scored(accuracy, balanced):
        return {
            "score": {"accuracy": accuracy, "balanced_accuracy": balanced},
            "sites": 4,
            "seed": 0,
            "model_digest": "d",
        }

    baseline = scored(98.3, 85.4) | {"attempts": [scored(81.6, 85.4), scored(98.3, 51.1)]}
    plan = SimpleNamespace(training=SimpleNamespace(metric=chosen))
    run = SimpleNamespace(plan=plan, document=lambda name: scored(*ours) if name == SUMMARY_FILE else baseline)
    assert near_baseline(run, SimpleNamespace(model_digest="d")).status == status


def test_a_regression_that_names_its_error_is_still_held_to_two_points_of_r2():
    ours = {"score": {"rmse": 0.93, "r2": 99.97}, "sites": 4, "seed": 0, "model_digest": "d"}
    best = ours | {"score": {"rmse": 0.65, "r2": 99.98}}
    plan = SimpleNamespace(training=SimpleNamespace(metric=Metric.named("rmse")))
    run = SimpleNamespace(plan=plan, document=lambda name: ours if name == SUMMARY_FILE else best)
    assert near_baseline(run, SimpleNamespace(model_digest="d")).status == "passed"


@pytest.mark.parametrize(
    ("final", "parent", "status"),
    [(24, 0, "not checked"), (24, 25, "not checked"), (3, 0, "failed"), (16, 25, "failed")],
)
def test_a_fault_too_short_to_judge_fails_only_a_model_that_misses_it(judge, final, parent, status):  # noqa: F811
    sites = judge([faults(seed, [0.98, 0.02, 0]) for seed in range(4)], KNOWS_ALL, KNOWS_ALL, parent=KNOWS_ALL)
    ours, theirs = (Hits((0, 128, 128, 25), (0, 128, 128, each)) for each in (final, parent))
    check = checks_of([replace(pool(sites), trained=(ours, ours, theirs))], taught=(9000, 200, 100))["classes"]
    assert check.status == status and "class 2" in check.detail


def test_an_undecided_ranking_fails(judge):  # noqa: F811
    sites = judge([turbine(seed, 1) for seed in range(4)], *2 * [linear([[1.0]])])
    assert "ranking" not in checks_of(sites) and checks_of(sites, undecided="why")["ranking"].status == "failed"
