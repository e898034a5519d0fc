"""The one verdict, and the chain of parents."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.formats.lineage import KNOWN_ROWS, Inheritance
from skerry.formats.manifest import Correction, Exclusion, Record, average_manifest
from skerry.formats.plan import SitePlan
from skerry.formats.score import Metric
from skerry.formats.scorecard import Line, Scorecard, Unjudged, WithheldScores
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.lineage.parent import Parent
from skerry.tensors.files import read_manifest, write_state
from skerry.tensors.state import state_digest
from tests.ops.projects import skerry, skerry_json
from tests.report.test_page import LAYOUT, Page, report, write_fetched

STATE = {"weight": np.ones((100, 10), np.float32)}


def month(folder, name, sites, parent=None, excluded=(), **changes):
    """A model file, from the file of its parent."""
    roster = tuple(SitePlan(each, "", 10**7, 1e5, 1e5) for each in (*sites, *excluded))
    plan = plan_for(
        PlanRequest(name=name, sites=roster, layout=LAYOUT, initial_digest="", duration_s=900, round_trip_s=1)
    )
    if known := parent and Parent(parent, LAYOUT, STATE):
        layout = replace(LAYOUT, inherited=Inheritance(ancestors=known.ancestors))
        plan = replace(plan, parent=known.name, layout=layout)
    decisions = [Record(n, bytes(32), 9, 7) if n < len(sites) else Exclusion(n, "silent") for n in range(len(roster))]
    manifest = replace(average_manifest(plan, decisions, state_digest(LAYOUT, STATE)), **{"stage": "final"} | changes)
    write_state(path := folder / f"{name}.safetensors", LAYOUT, STATE, manifest.sealed())
    return path


def answers(path, sites):
    found = (skerry_json("verify", path, "--site", site) for site in sites)
    return {each["site"]: each["runs"] or each["answer"] for each in found}


def test_a_site_is_found_in_any_ancestor_however_it_shaped_that(tmp_path):
    first = month(tmp_path, "jan", "abcd", excluded="gx", absent={"g": 5})
    second = month(tmp_path, "feb", "bcde", first, corrections=(Correction("c", 9, 9, None, None, ("p",)),))
    unchanged = month(tmp_path, "mar", "bcdk", second, keeps_parent=True)
    assert answers(month(tmp_path, "apr", "abcd", unchanged), "aegpkxz") == {
        "a": ["jan", "apr"], "e": ["feb"], "g": ["jan"], "p": ["feb"], "k": "no", "x": "could not check", "z": "no",
    }  # fmt: skip


@pytest.mark.parametrize("gap", ["plain", "earlier release", "unsealed"])
def test_an_ancestor_that_recorded_nothing_is_never_a_no(tmp_path, gap):
    write_state(first := tmp_path / "plain.safetensors", LAYOUT, STATE)
    if gap == "earlier release":
        first = month(tmp_path, "jan", "abcd", month(tmp_path, "dec", "zbcd"), ancestors=())
    elif gap == "unsealed":
        first = month(tmp_path, "jan", "abcd", stage="current", corrections=(Correction("c", 9, 9, None, None),))
    last = month(tmp_path, "mar", "abcd", month(tmp_path, "feb", "abce", first))
    assert answers(last, "ez") == {"e": ["feb"], "z": "could not check"}
    assert ("goes back to an unsealed model of jan" in skerry("verify", last)) == (gap == "unsealed")


def test_a_month_adds_little_to_the_chain_of_a_large_fleet(tmp_path):
    paths, sites = [None], [f"farm-{n}" for n in range(200)]
    for number in range(4):
        paths.append(month(tmp_path, f"month-{number}", sites, paths[-1]))
    assert paths[-1].stat().st_size - paths[-2].stat().st_size < 200


def test_a_class_that_only_the_passes_taught_is_known_to_the_next_run(tmp_path):
    """Its site missed the cutoff, so no record counts it. `verify` fails a month that cannot check a known class."""
    lines = Line("5", 40, 96.0, 7.0, None), Line("2", 3, 0.0, 0.0, None)
    counts = {"sites_beside_parent": 0, "sites_behind_parent": 0}
    card = Scorecard(site_metric=Metric.named("accuracy"), classes=lines, sites=(), unjudged=Unjudged(), **counts)
    path = month(tmp_path, "january", "abcd", scorecard=card, corrections=(Correction("", 9, 9, None, None),))
    assert [n for n, rows in enumerate(Parent(path, LAYOUT, STATE).taught.rows) if rows >= KNOWN_ROWS] == [5]


def test_a_damaged_model_gets_no_answer(tmp_path):
    path = month(tmp_path, "jan", "abcd")
    write_state(path, LAYOUT, STATE, replace(read_manifest(path), run="feb"))
    assert "no sound model" in skerry("verify", path, "--site", "a", status=2)


@pytest.mark.parametrize("is_of_use", [True, False])
def test_the_report_opens_with_the_verdict_of_verify_and_explains_its_scores(tmp_path, is_of_use):
    write_fetched(tmp_path, list("abcd"))
    scores = WithheldScores(metric="accuracy", final=91.0, average=50.0, constant=10.0, parent=None, final_loss=1.0,
                            average_loss=2.0, rows=500, sampled_rows=0, sites=3, beats_constant=is_of_use)  # fmt: skip
    path = tmp_path / "final.safetensors"
    write_state(path, LAYOUT, STATE, replace(read_manifest(path), withheld=scores).sealed())
    answer = skerry_json("verify", tmp_path, status=int(not is_of_use))["signoff"]
    assert json.loads(report(tmp_path).output)["ok"] == answer["deploy"] == is_of_use
    texts = [*filter(None, Page(tmp_path).texts)]
    at = texts.index("Deploy" if is_of_use else "Do not deploy")
    assert texts[at + 1] == answer["reasons"][0] and "a constant" in texts[at + 1] and at < texts.index("Contributors")
    table = texts[texts.index("Why the scores differ") : texts.index("The promises")]
    assert {"accuracy 72.0%", "500 that 3 sites held out", "accuracy 91.0%", "500 withheld"} <= {*table}
