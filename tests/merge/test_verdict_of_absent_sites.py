"""What the seal makes of an absent site's own scores, and of classes that only the parent knows, on made-up sums."""

import pytest
from msgspec.structs import replace

from skerry.formats.tally import Tally
from skerry.formats.traces import OwnScores
from skerry.formats.withheld import SiteError
from skerry.merge.seal.verdict import FORGETS, verdict
from tests.merge.test_likeness import usual_means
from tests.merge.test_verdict import BALANCED, ROWS, fleet, recalls

ONLY_GOSSIPED = {"weight": 0, "rows": ROWS, "traced": ROWS}
EVEN = [1 / 8] * 8


def on_heldout_rows(judges, average, final):
    """The sums of judges with skewed classes, whose held-out rows take the place of their withheld ones."""
    by_site = tuple(SiteError(site, 1000, 1 - final, 1 - average) for site in range(judges))
    heldout = replace(recalls([125 * judges] * 8, average, final, judges), by_site=by_site)
    return recalls([60] * 8, average, final, judges, wanted=Tally("classes", [EVEN] * 2), heldout=heldout)


@pytest.mark.parametrize("own", [OwnScores(99, 99), OwnScores()], ids=["it says so", "it says nothing"])
def test_no_loss_ships_when_an_excluded_site_is_easier_than_every_judge(own):
    """As on four real nodes, where it fell from 99 to 0, and all four sites together from 63 to 56."""
    sites = fleet(3, 1, EVEN, EVEN, own_scores=own, **ONLY_GOSSIPED)
    assert not verdict(on_heldout_rows(3, 0.51, 0.76), None, sites).ships


@pytest.mark.parametrize(
    ("chosen", "standing"),
    [pytest.param(BALANCED, ONLY_GOSSIPED, id="another headline"), pytest.param(None, {}, id="contributors")],
)
def test_a_clear_gain_ships_though_a_third_of_the_weight_is_cut_off(chosen, standing):
    sites = fleet(4, 2, EVEN, EVEN, own_scores=OwnScores(100, 45), **standing)
    assert verdict(on_heldout_rows(4, 0.4, 0.68), chosen, sites).ships


@pytest.mark.parametrize(("own", "ships"), [(OwnScores(45, 100), True), (OwnScores(100, 45), False)])
def test_a_gain_on_withheld_rows_is_set_against_a_score_on_such_rows(own, ships):
    assert verdict(recalls([500] * 8, 0.4, 0.68, 4), None, fleet(4, 2, EVEN, EVEN, own_scores=own)).ships == ships


def test_a_site_with_a_poor_model_of_its_own_can_still_lose_what_the_average_gives_the_judges():
    assert not verdict(on_heldout_rows(3, 0.8, 0.9), None, fleet(3, 1, EVEN, EVEN, own_scores=OwnScores(15, 15))).ships


def test_no_loss_ships_when_the_average_serves_an_absent_site_better_than_its_own_model_did():
    """On four real nodes without gossip, such a site fell from 63 to 0. A gain of 19 at three others is less."""
    sites = fleet(3, 1, EVEN, EVEN, own_scores=OwnScores(100, 54), has_gossiped=False)
    assert not verdict(on_heldout_rows(3, 0.4, 0.59), None, sites).ships
    assert verdict(on_heldout_rows(3, 0.4, 0.65), None, sites).ships  # 3 points over all four, after that fall


@pytest.mark.parametrize(
    ("made", "gain", "retired", "ships"),
    [
        pytest.param((-98, 100, 128), 0.03, 0, False, id="it is lost"),
        pytest.param((-98, 100, 128), 0.3, 0, True, id="the others gain more"),
        pytest.param((-4, 100, 128), 0.01, ROWS, True, id="it is kept"),
        pytest.param((-3, 13, 26), 0.01, ROWS, True, id="a few are lost by chance"),
        pytest.param((-3, 3, 128), 0.01, ROWS, True, id="it is a spare output"),
        pytest.param(None, 0.03, ROWS, False, id="no rows can be made"),
        pytest.param(None, 0.03, 0, True, id="none can be made, and no site has gone"),
    ],
)
def test_made_rows_show_whether_a_class_that_nobody_has_is_kept(made, gain, retired, ships):
    tally = made and Tally("classes", [[0] * 8 + [each] for each in (*made, 0)])
    found = verdict(recalls([1000] * 8 + [0], 0.6, 0.6 + gain, 4, made=tally), None, fleet(4, 0, EVEN), retired)
    assert (found.ships, found.trouble) == (ships, None if ships else FORGETS)


@pytest.mark.parametrize(("final", "is_clear"), [(0.76, False), (0.95, True)])
def test_a_gain_is_clear_only_if_it_covers_an_absent_sites_fall_from_a_perfect_score(final, is_clear):
    found = verdict(on_heldout_rows(3, 0.51, final), None, fleet(3, 1, EVEN, EVEN, **ONLY_GOSSIPED))
    assert found.is_clear == is_clear


NO_MEANS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="one with readings of its own gives those sums")


@pytest.mark.parametrize("has_means", [True, pytest.param(False, marks=NO_MEANS)])
def test_a_moderate_gain_ships_if_the_absent_site_was_like_the_others(has_means):
    """As in the audit's `align-latecomer`."""
    sites = fleet(5, 1, EVEN, EVEN, own_scores=OwnScores(90))
    sites = [each._replace(class_means=usual_means(site) * has_means) for site, each in enumerate(sites)]
    assert verdict(recalls([500] * 8, 0.865, 0.937, 5), None, sites).ships
