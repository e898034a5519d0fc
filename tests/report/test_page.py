import base64
import json
from html.parser import HTMLParser
from xml.etree import ElementTree

import msgspec
import numpy as np
import pytest
import torch
from click.testing import CliRunner
from msgspec.structs import replace

from skerry.cli.main import main
from skerry.daemon.snapshot import Progress, Snapshot, TrainerStatus
from skerry.formats.evidence import MOST_BYTES
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.manifest import Exclusion, Record, average_manifest, final_manifest
from skerry.formats.plan import SitePlan
from skerry.formats.status import SiteStatus
from skerry.formats.tally import Tally
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tensors.files import write_state
from skerry.tensors.state import state_digest
from skerry.validation.evidence import evidence_of
from tests.verify.cards import judged, outputs_for

LAYOUT = Layout((TensorSpec("weight", (100, 10), "float32"),))
ODD_NAMES = ["<script>alert(1)<", "$x^$ & {{ 7 }}", '北海"><img src=x>']


def write_fetched(folder, names, budget_bytes=10**7, parent=None):
    """What `fetch` would bring from a run whose first site was excluded, and whose last never answered."""
    sites = tuple(SitePlan(name, name, budget_bytes, 1e5, 1e5) for name in names)
    request = PlanRequest(name=names[0], sites=sites, layout=LAYOUT, initial_digest="", duration_s=900, round_trip_s=1)
    plan, state = replace(plan_for(request), parent=parent), {"weight": np.ones((100, 10), np.float32)}
    decisions = [Exclusion(0, "<b>silent</b>"), *(Record(site, bytes(32), 9, 7) for site in range(1, len(names)))]
    manifest = final_manifest(plan, average_manifest(plan, decisions, state_digest(LAYOUT, state)))
    write_state(folder / "final.safetensors", LAYOUT, state, manifest)
    snapshots = {name: snapshot(plan, manifest, index) for index, name in enumerate(names[:-1])}
    (folder / "plan.json").write_bytes(msgspec.json.encode(plan))
    (folder / "summaries.json").write_bytes(msgspec.json.encode(snapshots))


def snapshot(plan, manifest, index):
    status = SiteStatus(
        site=plan.sites[index].name,
        phase="finished",
        elapsed_s=plan.duration_s,
        clock_error_s=0,
        budget_bytes=plan.sites[index].budget_bytes,
        bytes_spent=8_000_000,
        bytes_by_purpose={"gossip": 2_000_000, "store": 4_000_000, "spread": 2_000_000},
        saved=index > 0,
        outcome="contributed" if index else "excluded",
        reason=None if index else manifest.excluded[0].reason,
        pieces_held=plan.merge.pieces,
        pieces=plan.merge.pieces,
        waiting=(),
        unreachable=(),
        model_digest=manifest.model_digest,
    )
    accuracy, rows = (60, 300) if index == 1 else (90, 100)
    return Snapshot(
        time=0,
        pid=1,
        running=False,
        site=status,
        trainer=TrainerStatus(problem="<i>raised</i>" if index == 1 else None),
        history=tuple(Progress(18 * point, point, 1 / point, 0.1, point) for point in range(1, 48)),
        score={"rows": rows, "accuracy": accuracy, "recall": [accuracy, None], "class_rows": [rows, 0]},
        milestones={"frozen": plan.cutoff_s + 1, "saved": plan.cutoff_s + 5, "finished": plan.cutoff_s + 20 + index},
    )


class Page(HTMLParser):
    def __init__(self, folder):
        super().__init__()
        self.tags, self.texts, self.plots = set(), [], {}
        self.feed((folder / "report.html").read_text(encoding="utf-8"))

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        if tag == "img":
            scheme, svg = dict(attributes)["src"].split(",")
            assert scheme == "data:image/svg+xml;base64"
            self.plots[dict(attributes)["alt"]] = list(ElementTree.fromstring(base64.b64decode(svg)).itertext())

    def handle_data(self, text):
        self.texts.append(text.strip())


def report(folder):
    return CliRunner().invoke(main, ["report", str(folder), "--json"], catch_exceptions=False)


def test_the_page_stands_alone_gives_the_figures_and_keeps_names_as_text(tmp_path):
    write_fetched(tmp_path, [*ODD_NAMES, "silent"])
    assert json.loads(report(tmp_path).output) == {"report": str(tmp_path / "report.html"), "ok": True}
    page = Page(tmp_path)
    assert not page.tags & {"script", "link", "a", "i"}
    assert {*ODD_NAMES, "<b>silent</b>", "<i>raised</i>", "no report"} <= set(page.texts)
    assert {"3 of 4", "72.0%", "8 MB", "75%", "22 s"} <= set(page.texts)
    assert len(page.plots) == 6
    assert set(ODD_NAMES) <= set(page.plots["The merge, site by site"])


def test_the_headline_pools_the_sites_rows_and_not_their_scores(tmp_path):
    """Each site's targets hardly vary, so its own R² is far below zero, while the model tells the sites apart."""
    write_fetched(tmp_path, list("abcd"))
    summaries = json.loads((tmp_path / "summaries.json").read_text())
    for mean, summary in zip((0, 100, 200), summaries.values(), strict=True):
        tally = Tally("quantities", [[50], [50 * 100], [50 * 10], [50 * mean], [50 * (mean**2 + 1)]])
        summary["score"] = {"rows": 50, **tally.scores(), "tally": msgspec.to_builtins(tally)}
    (tmp_path / "summaries.json").write_text(json.dumps(summaries))
    assert report(tmp_path).exit_code == 0
    assert "98.5" in Page(tmp_path).texts


def test_a_large_fleet_gives_a_small_page(tmp_path):
    write_fetched(tmp_path, [f"site-{index}" for index in range(1000)])
    assert report(tmp_path).exit_code == 0
    assert "999 of 1,000" in Page(tmp_path).texts
    assert (tmp_path / "report.html").stat().st_size < 3_000_000


def write_evidence(folder, classes, labels=()):
    """Each site has rows of a tenth of the classes. The final model has lost the last class, and is worse at site 1."""
    summaries, common = json.loads((folder / "summaries.json").read_text()), torch.rand(classes) + 0.02
    for site, summary in enumerate(summaries.values()):
        targets = torch.multinomial(common * (torch.arange(classes) % 10 == site % 10), 200, True)
        targets[:20] = classes - 1
        outputs = {
            "final": outputs_for(targets, classes, 3 if site == 1 else 5),
            "parent": outputs_for(targets, classes, 4.5),
        }
        outputs["final"][:, -1] -= 20
        evidence = evidence_of([judged(targets, outputs)], "final", labels, MOST_BYTES)
        summary["evidence"] = base64.b64encode(evidence).decode()
    (folder / "summaries.json").write_text(json.dumps(summaries))


def test_a_scorecard_of_many_lines_names_what_got_worse_first_and_keeps_names_as_text(tmp_path):
    torch.manual_seed(0)
    write_fetched(tmp_path, [*ODD_NAMES, *(f"site-{index}" for index in range(28))], parent="may")
    write_evidence(tmp_path, 1500, [*(f"fault {index}" for index in range(1499)), "<i>$ice$\b</i>"])
    assert report(tmp_path).exit_code == 1
    page = Page(tmp_path)
    classes, sites = ([x for x in page.plots[f"24 of the {of}"] if x.endswith(")")] for of in ("classes", "sites"))
    assert classes[0].startswith("1499 <i>$ice$ </i> (") and sites[0] == f"{ODD_NAMES[1]} (200)"
    assert len(classes) == len(sites) == 24 and "All 30 sites" in page.plots and not page.tags & {"script", "i"}
    assert "site-27, for too few rows or no answer" in page.texts
    assert (tmp_path / "report.html").stat().st_size < 3_000_000


@pytest.mark.parametrize("breach", ["budget", "model"])
def test_a_broken_promise_is_shown_and_fails_the_command(tmp_path, breach):
    write_fetched(tmp_path, list("abcd"), budget_bytes=7_000_000 if breach == "budget" else 10**7)
    if breach == "model":
        (tmp_path / "final.safetensors").write_bytes((tmp_path / "final.safetensors").read_bytes()[:-1] + b"\0")
    assert report(tmp_path).exit_code == 1
    assert "failed" in Page(tmp_path).texts


def test_another_folder_is_refused(tmp_path):
    result = report(tmp_path)
    assert (result.exit_code, "not a run's folder" in result.output) == (2, True)
