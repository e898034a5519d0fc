"""A trainer that starts again, or in the next run, finds the rows that it has withheld."""

import shutil

import msgspec
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import save_file
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.data.batches import Rows
from skerry.fleet.bundle import ParentFile, file_digest
from skerry.formats.manifest import METADATA_KEY, Contributor, Manifest
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.scoring import scores_parent, withholding_of
from tests.trainer import task
from tests.trainer.lone_site import LoneSite

ROWS = task.rows(0, 420)


def by_task(site, monkeypatch, rows):
    def noting(*arguments):
        noted.append(gradients(*arguments))
        return noted[0]

    noted, gradients = [], jobs.TaskGradients
    with monkeypatch.context() as patch:
        patch.setattr(jobs, "TaskGradients", noting)
        patch.setattr("skerry.tasks.loading.Task.site_data", lambda *_: Rows(*rows))
        assert jobs.run_job("train", site.bundle) is None
    assert not noted[0].doubt
    return noted[0].judging


def by_loop(site, _, rows):
    model = task.build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=len(rows[0])) as run:
        for features, labels in run.batches(DataLoader(TensorDataset(*rows), 16, shuffle=True)):
            cross_entropy(model(features), labels).backward()
            optimizer.step()
            optimizer.zero_grad()
    assert not run._source.gradients().doubt
    return run._source.gradients().judging


@pytest.mark.parametrize("is_next_run", [False, True])
@pytest.mark.parametrize("train", [by_task, by_loop])
def test_the_same_rows_judge_after_the_oldest_are_pruned(tmp_path, monkeypatch, train, is_next_run):
    def judged(first):
        site.stop_at = site.stop_at + 5 if first else 5
        batches = train(site, monkeypatch, [each[first:] for each in ROWS])
        return {value for features, _ in batches for value in features[:, 0].tolist()}

    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)
    before = judged(0)
    if is_next_run:
        shutil.copytree(site.bundle.state_dir, site.bundle.path / "earlier/last/state")
        site.wipe()
        site.bundle.plan = replace(site.bundle.plan, parent="last")
    assert judged(20) == before - set(ROWS[0][:20, 0].tolist()) != set()


@pytest.mark.parametrize("has_run_before", [False, True])
def test_only_a_site_with_an_earlier_run_can_have_trained_its_parent(tmp_path, monkeypatch, has_run_before):
    bundle = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100).bundle
    bundle.plan = replace(bundle.plan, parent="last")
    if has_run_before:
        (bundle.path / "earlier/last/state").mkdir(parents=True)
    withholding_of(bundle).cut(Rows(*ROWS))
    assert scores_parent(bundle) != has_run_before  # that run left no record of what it trained on


@pytest.mark.parametrize(("runs_between", "is_kept"), [(1, True), (2, True), (1, False)])
def test_a_run_goes_on_from_the_rows_of_its_parent_and_a_fresh_one_from_none(
    tmp_path, monkeypatch, runs_between, is_kept
):
    bundle = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100).bundle

    def judged(rows):
        drawn = withholding_of(bundle).cut(TensorDataset(rows))
        return set(rows[drawn.judging, 0].tolist())

    def make_way(name):
        bundle._thin_out(set())
        (kept := bundle.path / "earlier" / name).mkdir(parents=True)
        bundle.state_dir.rename(kept / "state")
        bundle.state_dir.mkdir()
        (kept / "events.jsonl").write_text(name)
        fields = {"plan": "", "parent": None, "initial_digest": "", "model_digest": "", "bits": None, "excluded": ()}
        manifest = Manifest(run=name, contributors=(Contributor(bundle.name, 1, 1, "", ()),), **fields)
        save_file({}, kept / "final.safetensors", {METADATA_KEY: msgspec.json.encode(manifest).decode()})
        return kept / "final.safetensors"

    january = judged(ROWS[0][20:])
    parent, trained = make_way("january"), set(ROWS[0][20:, 0].tolist()) - january
    for number in range(runs_between):
        assert judged(ROWS[0]) & trained
        make_way(f"called off {number}")
    bundle.plan = replace(bundle.plan, parent="january")
    bundle.settings = replace(bundle.settings, parent=ParentFile("elsewhere", file_digest(parent)))
    if not is_kept:
        parent.rename(bundle.path / "parent.safetensors")
        shutil.rmtree(parent.parent)
    assert (now := judged(ROWS[0])) and scores_parent(bundle) == is_kept
    assert not (now & trained and is_kept)


def test_a_parent_without_a_manifest_may_have_trained_on_any_row(tmp_path, monkeypatch):
    bundle = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100).bundle
    save_file({}, parent := bundle.path / "parent.safetensors")
    bundle.plan = replace(bundle.plan, parent="central")
    bundle.settings = replace(bundle.settings, parent=ParentFile("elsewhere", file_digest(parent)))
    withholding_of(bundle).cut(Rows(*ROWS))
    assert not scores_parent(bundle)
