"""What each release stored opens whole, and the runs that it stopped finish. `make.py` describes the archives."""

import asyncio
import json
import re
import runpy
import shutil
import sys
import tarfile
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from safetensors.numpy import load_file

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.supervisor import run_site
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Record, average_manifest, is_sealed
from skerry.ops.fetch import planned_weights
from skerry.storage.files import write_atomically
from skerry.tensors.files import read_manifest
from skerry.tensors.scales import fold
from skerry.trainer.jobs import run_job
from tests.daemon.test_own_disk import learner_of
from tests.ops.projects import skerry, skerry_json
from tests.stored.make import SITES, SITES_OF_TWO_CELLS
from tests.trainer.sites import FORKS, RealSite, free_ports

RELEASES = ["0.2.1", *(f"0.{minor}.0" for minor in range(3, 15))]


def since(release):
    return RELEASES[RELEASES.index(release) :]


@pytest.fixture(params=RELEASES)
def stored(request, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"{request.param}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # Python 3.11.2 has no filters
        archive.extractall(tmp_path)
    return tmp_path


def _site_at(path, clock_offset_s):
    sys.exit(run_site(Bundle.open(path), run_job, wall_clock=lambda: time.time() + clock_offset_s))


@pytest.fixture
def resume():
    """Starts a project's sites in their old bundles, on free ports, with clocks that say when the last one stopped."""
    sites = []

    def start(project, names=SITES):
        addresses = [("127.0.0.1", port) for port in free_ports(len(names))]
        for path in project.glob("bundles/**/bundle.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"addresses": addresses, "metrics": None}))
        sites.extend(RealSite(Bundle.open(project / "bundles/sites" / name)) for name in names)
        warm_up = FORKS.Process()
        warm_up.start()
        warm_up.join()
        clock_offset_s = max(site.status.time for site in sites) - time.time()
        for site in sites:
            site.fork(_site_at, clock_offset_s)
        return sites

    yield start
    for site in sites:
        site.clean_up()


def statuses(verdict):
    return {check["name"]: check["status"] for promise in verdict["promises"] for check in promise["checks"]}


def fetch_and_verify(project, sites):
    for site in sites:
        site.wait_for("scored")
    result = project / "fetched now"
    fetched = skerry_json("fetch", project / "bundles/observer", "--out", result, "--audit", 1000)
    assert {site.bundle.final_path.read_bytes() for site in sites} == {(result / "final.safetensors").read_bytes()}
    assert all(score["accuracy"] > 85 for score in fetched["scores"].values())
    checks = statuses(skerry_json("verify", result))
    assert [checks[name] for name in ("file", "average", "identical", "counted", "budget")] == ["passed"] * 5
    assert not [event for site in sites for event in site.events("disk_damaged")]
    return {contributor["site"]: contributor for contributor in fetched["manifest"]["contributors"]}


def test_a_final_model_verifies_and_starts_the_next_run(stored):
    project = stored / "finished"
    model = project / "result/final.safetensors"
    assert statuses(skerry_json("verify", model))["file"] == "passed"
    assert load_file(model)["0.weight"].shape == (64, 32)
    fleet = project / "fleet.toml"
    text = fleet.read_text().replace('"stored"', '"next"')
    fleet.write_text(text.replace("[training]", '[training]\ninit_from = "result/final.safetensors"'))
    skerry("provision", fleet, "--out", project / "bundles")
    bundle = Bundle.open(project / "bundles/sites/north")
    initial, _ = fold(bundle.plan.layout, planned_weights(bundle))
    assert bundle.plan.parent == "stored"
    assert all(np.allclose(initial[name], values, rtol=1e-4, atol=1e-5) for name, values in load_file(model).items())
    assert bundle.init_from == bundle.final_path


def test_a_fetched_folder_verifies_and_reports(stored):
    result = stored / "finished/result"
    checks = statuses(skerry_json("verify", result))
    assert [checks[name] for name in ("file", "average", "identical", "counted", "budget")] == ["passed"] * 5
    skerry("report", result)
    assert all(name in (result / "report.html").read_text() for name in SITES)


def test_an_authority_issues_the_same_keys_and_plan_again(stored):
    project = stored / "training"
    old = project / "bundles"
    assert "plan has changed" not in skerry("provision", project / "fleet.toml", "--out", project / "again")
    for name in SITES:
        before, after = (Bundle.open(folder / "sites" / name) for folder in (old, project / "again"))
        assert after.plan.digest == json.loads((before.path / "bundle.json").read_text())["plan"]
        assert (after.identity_dir / "key.pem").read_bytes() == (before.identity_dir / "key.pem").read_bytes()
    skerry("provision", project / "fleet.toml", "--out", old)
    assert re.search(r"training, \d+ of 1,024 steps", skerry("status", old / "sites/north"))


def test_a_run_stopped_in_training_finishes(stored, resume):
    project = stored / "training"
    steps = {
        name: RealSite(Bundle.open(project / "bundles/sites" / name)).last_checkpoint().label.steps for name in SITES
    }
    sites = resume(project)
    contributors = fetch_and_verify(project, sites)
    for site in sites:
        assert site.events("resumed")[0]["steps"] == steps[site.name] > 0
        assert contributors[site.name]["steps"] > steps[site.name]
        assert not site.events("trainer_failed")


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_a_run_stopped_in_aligning_averages_its_own_models_and_aligns_again(stored, resume):
    project = stored / "aligning"
    sites = resume(project)
    assert fetch_and_verify(project, sites).keys() == set(SITES)
    average, final = (read_manifest(project / "fetched now" / f"{name}.safetensors") for name in ("average", "final"))
    assert final.average_digest == average.model_digest and final.withheld.final > 85
    assert not final.cut_short and all(site.status.site.align.passes for site in sites)


@pytest.mark.parametrize("stored", since("0.4.0"), indirect=True)
def test_a_run_stopped_in_the_turns_keeps_its_average_and_seals(stored, resume):
    project = stored / "aligning"
    before = (project / "bundles/sites/north/average.safetensors").read_bytes()
    sites = resume(project)
    assert fetch_and_verify(project, sites).keys() == set(SITES)
    assert (project / "fetched now/average.safetensors").read_bytes() == before
    final = read_manifest(project / "fetched now/final.safetensors")
    assert not final.cut_short and final.withheld.final > 85


@pytest.mark.parametrize("stored", [f"{release}-whole" for release in since("0.8.0")], indirect=True)
def test_a_run_stopped_in_whole_passes_goes_on_from_them_and_seals(stored, resume):
    project = stored / "aligning"
    before = (project / "bundles/sites/north/average.safetensors").read_bytes()
    assert fetch_and_verify(project, resume(project, SITES_OF_TWO_CELLS)).keys() == set(SITES_OF_TWO_CELLS)
    assert (project / "fetched now/average.safetensors").read_bytes() == before
    final, twin = (
        read_manifest(each / "final.safetensors") for each in (project / "fetched now", stored / "finished/result")
    )
    assert not final.cut_short and final.withheld.final > twin.withheld.final - 2 > final.withheld.average
    assert statuses(skerry_json("verify", stored / "finished/result"))["average"] == "passed"


@pytest.mark.parametrize("stored", ["0.14.0-next"], indirect=True)
def test_a_second_month_stopped_in_training_goes_on_with_its_kept_rows(stored, resume):
    sites = resume(project := stored / "training")
    shutil.copy(project / "result/final.safetensors", project / "bundles/observer/parent.safetensors")  # it has moved
    assert fetch_and_verify(project, sites).keys() == set(SITES)
    task, model = runpy.run_path(project / "task.py"), load_file(project / "fetched now/final.safetensors")
    (built := task["build_model"]().eval()).load_state_dict({name: torch.tensor(each) for name, each in model.items()})
    features, labels = task["heldout"]()
    assert (built(features[labels == 5]).argmax(1) == 5).float().mean() > 0.85
    for site in sites:
        kept = torch.load(site.bundle.path / "kept/next.pt")
        assert site.events("resumed")[0]["steps"] and kept["format"] == 2
        assert (kept["rows"]["ages"] == 1).sum() == len(torch.load(site.bundle.path / "kept/stored.pt")["rows"]["ages"])


def test_an_edited_plan_loses_its_digest_and_a_translated_one_keeps_it(stored):
    bundle = Bundle.open(stored / "training/bundles/observer")
    path = bundle.path / "plan.json"
    text = path.read_text()
    path.write_bytes(msgspec.json.encode(bundle.plan))
    assert Bundle.open(bundle.path).plan == bundle.plan
    for damaged in (text.replace('"seed":0', '"seed":1'), text.replace('"merge"', '"marge"')):
        path.write_text(damaged)
        assert "again" in skerry("status", bundle.path, status=2)


def test_a_run_stopped_in_the_merge_keeps_what_was_decided(stored, resume):
    project = stored / "merge"
    assert not list(project.rglob("final.safetensors"))
    sites = resume(project)
    contributors = fetch_and_verify(project, sites)
    assert contributors.keys() == set(SITES)
    for site in sites[:4]:
        assert contributors[site.name]["digest"] == site.events("frozen")[0]["digest"]


def test_a_late_site_gets_the_very_file_that_the_others_wrote_before_the_upgrade(stored, resume):
    project = stored / "finished"
    shutil.rmtree(project / "bundles/sites/north")
    shutil.copytree(stored / "merge/bundles/sites/north", project / "bundles/sites/north")
    north, *_ = resume(project)
    north.wait_for("finished")
    assert north.bundle.final_path.read_bytes() == (project / "result/final.safetensors").read_bytes()


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_an_old_run_aligns_again_only_if_its_own_release_cannot_have_finished_it(stored):
    def frozen_today(moment):
        bundle = Bundle.open(stored / moment / "bundles/sites/north")
        return Record(0, b"", 1, 1, correction=asyncio.run(learner_of(bundle).freeze()).correction)

    plan = Bundle.open(stored / "merge/bundles/observer").plan
    own, aligned, never_aligned = frozen_today("aligning"), frozen_today("merge"), Record(0, b"", 1, 1)
    assert is_sealed(plan, [own, own]) and is_sealed(plan, [aligned, own])
    assert not is_sealed(plan, [never_aligned, never_aligned]) and not is_sealed(plan, [aligned, never_aligned])
    assert average_manifest(plan, [aligned, own], "") == average_manifest(plan, [aligned, never_aligned], "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files of formats 1 and 2 do not name their run")
@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_an_old_run_takes_no_checkpoint_from_another_old_run(stored):
    bundle = Bundle.open(stored / "training/bundles/sites/north")
    shutil.rmtree(bundle.state_dir / "checkpoints")
    with tarfile.open(Path(__file__).with_name("0.2.1.tar.xz")) as archive:
        name = next(name for name in archive.getnames() if "/north/state/checkpoints/" in name)
        write_atomically(bundle.state_dir / "checkpoints" / Path(name).name, archive.extractfile(name).read())
    assert Checkpoints.of(bundle).last() is None
