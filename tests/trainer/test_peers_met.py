"""A site remembers how much each peer has given it, for a seal from which that peer may be missing."""

import asyncio

import pytest
import torch
from msgspec.structs import replace

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.learner import FolderLearner
from skerry.formats.events import unheard
from skerry.formats.manifest import Contributor, Correction, Excluded, average_manifest
from skerry.merge.decide import UNREACHABLE
from skerry.merge.seal.proposer import UNCOVERED
from skerry.planning.gossip import partner
from skerry.tensors.files import write_state
from skerry.trainer.initial import build_model, initial_weights, site_task
from skerry.trainer.trainee import Trainee
from tests.learning.fleet import exchange, plan_for
from tests.trainer import task
from tests.trainer.sites import still_fleet


def test_the_daemon_learns_the_weight_of_peers_by_how_late_they_were_met(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    bundle.state_dir.mkdir(exist_ok=True)
    plan = replace(bundle.plan, gossip=plan_for(task.build_model(), rounds=99))

    def trainee(site, rows):
        model = build_model(bundle, site_task(bundle))
        optimizer = torch.optim.SGD(model.parameters())
        return Trainee(plan, model, optimizer, rows, {}, lambda: initial_weights(bundle), site)

    ours, late = trainee(0, 100), next(n for n in range(98, 0, -1) if partner(plan, n, 0) != partner(plan, 9, 0))
    for number in (9, late):
        exchange(ours.mixer, trainee(partner(plan, number, 0), 10_000).mixer, number)
    restarted = trainee(0, 100)
    restarted.resume(early := ours.capture(0.9))
    assert early.label.progress == 0.9, "by which a salvage weighs them"
    Checkpoints.of(bundle).write(restarted.capture(1.0, at_cutoff=True))
    met = asyncio.run(FolderLearner(bundle, None, unheard).peers_met())
    assert met == {partner(plan, 9, 0): 100, partner(plan, late, 0): (late + 1) ** 2}


def test_the_daemon_reads_the_weights_of_the_parent_by_name(tmp_path, monkeypatch):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    learner, plan, path = FolderLearner(bundle, None, unheard), bundle.plan, tmp_path / "parent.safetensors"
    assert asyncio.run(learner.parent_weights()) == {}
    listed = [(plan.sites[2].name, 7), ("retired", 8), (plan.sites[0].name, 9)]
    contributors = tuple(Contributor(name, weight, 1, "", ()) for name, weight in listed)
    excluded = Excluded(plan.sites[1].name, UNREACHABLE), Excluded(plan.sites[3].name, "it has too few rows")
    manifest = replace(average_manifest(plan, [], "", {}), contributors=contributors, excluded=excluded)
    monkeypatch.setattr(type(bundle), "find_parent", lambda _: path)

    def weights(**sealed):
        write_state(path, plan.layout, initial_weights(bundle), replace(manifest, **sealed).sealed())
        return asyncio.run(learner.parent_weights())

    shaped = Correction("", 1, 1, None, None, (plan.sites[1].name,))
    assert weights(cut_short=UNCOVERED) == weights(corrections=(shaped,)) == {0: 9, 1: 8, 2: 7}
    assert weights() == {0: 9, 2: 7}
    path.write_bytes(b"damaged")
    assert asyncio.run(learner.parent_weights()) == {}


def guarded_in_the_next_run(folder, monkeypatch, contributor, **sealed):
    bundle = still_fleet(folder, steps_due=1)[0].bundle
    plan, path = bundle.plan, folder / "parent.safetensors"
    listed = (Contributor(contributor or plan.sites[0].name, 8, 1, "", ()),)
    manifest = replace(average_manifest(plan, [], "", {}), contributors=listed, **sealed)
    write_state(path, plan.layout, initial_weights(bundle), manifest.sealed())
    monkeypatch.setattr(type(bundle), "find_parent", lambda _: path)
    return asyncio.run(FolderLearner(bundle, None, unheard).parent_weights())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the seal guards only the sites of the plan")
def test_the_next_run_guards_what_a_retired_site_has_put_into_its_parent(tmp_path, monkeypatch):
    assert list(guarded_in_the_next_run(tmp_path, monkeypatch, "retired").values()) == [8]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a salvage's manifest does not name that site")
def test_the_next_run_guards_a_site_that_a_salvage_went_without(tmp_path, monkeypatch):
    assert 1 in guarded_in_the_next_run(tmp_path, monkeypatch, None, cut_short=UNCOVERED)
