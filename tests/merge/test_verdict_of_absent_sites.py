"""What the seal makes of sites that neither took part in the last passes nor scored, on made-up sums."""

import numpy as np
import pytest
from msgspec.structs import replace

import skerry
from skerry.formats.align import BACK_TOO_LATE
from skerry.formats.class_shares import encode_shares
from skerry.formats.lineage import Form
from skerry.formats.manifest import Manifest, Unheard
from skerry.formats.tally import Tally
from skerry.formats.traces import Meeting
from skerry.formats.withheld import SiteError
from skerry.merge.seal.verdict import UNCOVERED
from skerry.verify.use import use_checks
from tests.merge.test_verdict import BALANCED, ROWS, by_loss, fleet, recalls
from tests.merge.verdicts import Standing, verdict

EVEN = [1 / 8] * 8
ONLY_GOSSIPED = {"weight": 0, "met": Meeting(ROWS, 1.0)}


def on_heldout_rows(judges, average, final):
    """The sums of judges with skewed classes, whose held-out rows take the place of their withheld ones."""
    by_site = tuple(SiteError(site, 1000, 1 - final, 1 - average) for site in range(judges))
    heldout = replace(recalls([125 * judges] * 8, average, final, judges), by_site=by_site)
    return recalls([60] * 8, average, final, judges, wanted=Tally("classes", [EVEN] * 2), heldout=heldout)


@pytest.mark.parametrize("standing", [{}, ONLY_GOSSIPED], ids=["it contributed", "it only gossiped"])
@pytest.mark.parametrize(("final", "ships"), [(0.45, False), (0.76, False), (0.95, True)])
def test_the_gain_must_cover_one_site_of_four_and_it_is_reported_whichever_model_ships(standing, final, ships):
    """On four real nodes such a site fell from 99 to 0, while the judges rose from 51 to 76."""
    found = verdict(on_heldout_rows(3, 0.51, final), None, fleet(3, 1, EVEN, EVEN, **standing))
    assert (found.ships, found.unheard, found.is_open) == (ships, Unheard(0.25), True)


@pytest.mark.parametrize(("may_miss", "is_allowed"), [(0.1, False), (0.2, True)])
def test_a_moderate_gain_ships_if_the_contract_allows_for_the_absent_site(may_miss, is_allowed):
    found = verdict(recalls([500] * 8, 0.865, 0.937, 5), None, fleet(5, 1, EVEN, EVEN), may_miss)
    assert (found.ships, not found.unheard, not found.is_open) == (is_allowed,) * 3


def test_a_contract_can_allow_for_no_site_at_all():
    assert verdict(recalls([500] * 8, 0.3, 0.9, 599), None, fleet(599, 1), may_miss=0).unheard


def test_a_class_goes_unheard_whatever_the_contract_allows():
    found = verdict(recalls([500, 500, 0], 0.3, 0.9, 19), None, fleet(19, 1, [0.5, 0.5, 0], [0.9, 0, 0.1]), 0.5)
    assert (found.ships, found.unheard) == (True, Unheard(0.05, (2,)))


def test_an_absent_site_is_reported_where_only_a_loss_judges():
    assert verdict(by_loss(0.02, 0.001, 3), None, fleet(3, 1)).unheard == Unheard(0.25)


@pytest.mark.parametrize("chosen", [None, BALANCED])
@pytest.mark.parametrize("average", [0.25, 0.89], ids=["the first month", "a later month"])
@pytest.mark.parametrize(("barred", "unheard"), [(28, None), (30, Unheard(0.1015))])
def test_600_sites_in_bad_weather_ship_their_passes_and_report_only_beyond_a_tenth(chosen, average, barred, unheard):
    """30 are dead, about 90 are offline since the last passes, and the rest were left out of those for wrong data."""
    mixes = np.random.default_rng(0).dirichlet([0.1] * 16, 600)
    sites = [
        Standing(ROWS, site >= 150, site >= 30 + barred, encode_shares(mix), is_barred=30 <= site < 30 + barred)
        for site, mix in enumerate(mixes)
    ]
    sites[0] = sites[0]._replace(weight=2 * ROWS)
    found = verdict(recalls(32 * mixes[150:].sum(0), average, 0.91, 450), chosen, sites)
    assert (found.ships, found.unheard) == (True, unheard)


@pytest.mark.parametrize("has_finished", [False, True])
@pytest.mark.parametrize(("may_miss", "unheard"), [(0.1, Unheard(0.25)), (0.25, None)])
def test_a_barred_site_is_unheard_but_never_makes_the_average_ship(has_finished, may_miss, unheard):
    sites = fleet(3, 1, EVEN, EVEN)
    sites[-1] = sites[-1]._replace(has_finished=has_finished, is_barred=True)
    found = verdict(recalls([500] * 8, 0.865, 0.937, 3), None, sites, may_miss)
    assert (found.ships, found.is_open, found.unheard) == (True, False, unheard)


@pytest.mark.parametrize(("its_mix", "ships"), [([0.99, 0.01], True), ([0.5, 0.5], False)])
def test_a_gain_on_rare_faults_covers_an_absent_region_unless_most_of_them_are_there(its_mix, ships):
    found = verdict(recalls([9900, 100], [1, 0.1], [1, 0.9], 80), None, fleet(80, 20, [0.99, 0.01], its_mix))
    assert (found.ships, found.trouble) == (ships, None if ships else UNCOVERED)


def test_verify_fails_a_model_that_too_much_went_unheard_for_and_names_the_class():
    fields = dict.fromkeys(["run", "plan", "initial_digest", "model_digest"], "") | {"parent": None, "bits": None}
    manifest = Manifest(**fields, contributors=(), excluded=(), form=Form(outputs=("ok", "ice")))
    manifest = replace(manifest, unheard=Unheard(0.25, (1,)))
    (check,) = (each for each in use_checks(manifest, None, None, None, trusted=False) if each.status == "failed")
    late = replace(manifest, unheard=None, cut_short=BACK_TOO_LATE)
    assert "failed" in [each.status for each in use_checks(late, None, None, None, trusted=False)]
    assert "25% of the weight" in check.detail and "may_miss=0.1" in check.detail and "class ice" in check.detail


@pytest.mark.parametrize("share", [-0.1, 0.6, 10, "0.1", None])
def test_a_share_that_cannot_be_meant_is_refused(share):
    with pytest.raises(TypeError, match="may_miss"):
        skerry.Contract(may_miss=share)
