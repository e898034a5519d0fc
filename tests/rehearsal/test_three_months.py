"""Three runs of real processes, each from the model of the last. Every scorecard is recomputed from the model files.

In the second month no site has ice, one site leaves and one joins. In the third, ice is back, one site is replaced,
and one logs the wrong states.
"""

import json

import pytest
from msgspec.structs import astuple

from skerry.daemon.folder import StateFolder
from skerry.data import agreement
from skerry.fleet.bundle import Bundle
from skerry.formats.completing import completed
from skerry.trainer.scoring import score_final_model
from tests.ops.projects import skerry, skerry_json
from tests.rehearsal.months import CLASSES, Month
from tests.report.test_page import Page

ALL_FAULTS, NO_ICE = (0.05, 0.05, 0.05), (0.05, 0.05, 0)
pytestmark = pytest.mark.xdist_group("three months")


@pytest.fixture(scope="module")
def months(tmp_path_factory):
    folder = tmp_path_factory.mktemp("months")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(folder / "cache"))
        first = Month(folder, 1, ["north", "east", "south", "west"], ALL_FAULTS)
        second = Month(folder, 2, ["north", "east", "south", "cape"], NO_ICE, first)
        yield first, second, Month(folder, 3, ["north", "east", "cape", "isle"], ALL_FAULTS, second, miswired="east")


@pytest.mark.parametrize("number", [1, 2, 3])
def test_each_figure_is_what_the_model_files_score(months, number):
    months[number - 1].check_scorecard()


def test_the_first_month_is_judged_in_full(months):
    verdict = skerry_json("verify", months[0].out)
    assert verdict["scorecard"] == months[0].card and not verdict["unjudged"] and len(months[0].card["classes"]) == 4
    assert months[0].card["labels"] == CLASSES and not months[0].card["suspects"]


def test_the_fault_that_did_not_occur_is_judged_on_last_months_rows(months):
    card, rows = months[1].card, sum((months[0].withheld(site)[1] == 3).sum() for site in months[1].sites[:3])
    [line] = [each for each in card["classes"] if each["name"] == "3"]
    assert line["rows"] == rows >= 16 and line["parent"] and not card["unjudged"]["classes"]
    assert not card["suspects"]


def test_the_third_month_shows_that_the_second_kept_the_fault(months):
    features, labels, _ = months[2].heldout("north")
    first, second = ((x.chances("final", features).argmax(1) == 3)[labels == 3].float().mean() for x in months[:2])
    assert second > first - 0.2 > 0.2


def test_the_bad_site_is_the_worst_and_is_named(months):
    card, out = months[2].card, months[2].out
    assert [each["site"] for each in card["suspects"]] == [card["sites"][0]["name"]] == ["east"]
    assert "Suspect: east" in skerry("verify", out, status=None)
    months[2].check_classes(card["without_suspects"], ["north", "cape", "isle"])
    skerry("report", out, status=None)
    page = Page(out)
    assert "3 <b>ice</b>" in page.texts and "east (1,500)" in page.plots["The sites"]


@pytest.mark.parametrize("number", [2, 3])
def test_verify_lists_each_large_fall_in_recall_and_no_gain(months, number):
    worse = skerry_json("verify", months[number - 1].out, status=None)["worse"]
    for line in months[number - 1].card["classes"]:
        is_listed = any(
            f"{CLASSES[int(line['name'])]}: recall" in x and "parent" in x for x in worse if "suspects" not in x
        )
        assert line["final"] < line["parent"] if is_listed else line["final"] > line["parent"] - 15


@pytest.mark.parametrize("number", [1, 3])
def test_a_site_that_missed_the_seal_finds_the_same_from_the_files(months, number):
    def card_of(record):
        return completed(None, {"north": bytes.fromhex(json.loads(record)["evidence"])}, ["north"])

    bundle = Bundle.open(months[number - 1].out / "sites/north")
    folder = StateFolder(bundle.state_dir)
    at_the_seal = card_of(folder.withheld.read_text())
    for path in (folder.withheld, folder.score, folder.path / "evidence.json"):
        path.unlink()
    score_final_model(bundle, judges=True)
    agreement.forget()
    later = card_of(folder.withheld.read_text())
    assert later.sites == at_the_seal.sites
    assert [astuple(each)[:5] for each in later.classes] == [astuple(each)[:5] for each in at_the_seal.classes]
