"""A site remembers how much each peer has given it, for a seal from which that peer may be missing."""

import asyncio

import torch
from msgspec.structs import replace

from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.daemon.learner import FolderLearner
from skerry.formats.events import unheard
from skerry.formats.lineage import Form
from skerry.formats.manifest import Contributor, Correction, Excluded, average_manifest
from skerry.formats.traces import Meeting
from skerry.merge.average.decide import UNREACHABLE
from skerry.merge.seal.verdict import UNCOVERED
from skerry.planning.gossip import partner
from skerry.tensors.files import write_state
from skerry.trainer.initial import build_model, initial_weights, site_task
from skerry.trainer.trainee import Trainee
from tests.contracts import CLASSES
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

    def train(each, first, last):
        each.mixer.resume(first / 100, 0)
        for step in range(first, last):
            each.mixer.after_step((step + 1) / 100)

    ours, late = trainee(0, 100), next(n for n in range(98, 0, -1) if partner(plan, n, 0) != partner(plan, 4, 0))
    met = {}
    for first, number in ((0, 4), (late - 2, late)):  # with an outage in between
        peer = trainee(partner(plan, number, 0), 10_000)
        peer.classes.see((torch.ones(1), torch.tensor([number % 7])), CLASSES)
        train(ours, first, number)
        train(peer, 0, 4)
        exchange(ours.mixer, peer.mixer, number)
        met[partner(plan, number, 0)] = Meeting(10_000, ours.mixer.age, peer.classes.shares)
    restarted = trainee(0, 100)
    restarted.resume(early := ours.capture(0.9))
    assert early.label.progress == 0.9, "by which a salvage weighs the notes of an earlier release"
    Checkpoints.of(bundle).write(restarted.capture(1.0, at_cutoff=True))
    gossiped = asyncio.run(FolderLearner(bundle, None, unheard).gossiped(1.0))
    assert gossiped.met == met
    assert [round(each.age, 2) for each in met.values()] == [0.04, 0.05] and round(gossiped.age, 2) == 0.05


def test_the_notes_of_an_earlier_release_count_as_they_did(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    bundle.state_dir.mkdir(exist_ok=True)
    label = Label(steps=1, weight=100, typical_weight=100, behind=False, met={1: 500 * 0.1**2})
    Checkpoints.of(bundle).write(Checkpoint(label, dict(initial_weights(bundle)), {}))
    for share, weight in ((1.0, 5), (0.2, 125)):
        gossiped = asyncio.run(FolderLearner(bundle, None, unheard).gossiped(share))
        assert gossiped.met[1].weight(gossiped.age) == weight


def test_the_daemon_reads_the_weights_of_the_parent_by_name(tmp_path, monkeypatch):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    learner, plan, path = FolderLearner(bundle, None, unheard), bundle.plan, tmp_path / "parent.safetensors"
    assert asyncio.run(learner.inherited()) == {}
    listed = [(plan.sites[2].name, 7), ("retired", 8), (plan.sites[0].name, 9)]
    contributors = tuple(Contributor(name, weight, 1, "", ()) for name, weight in listed)
    excluded = Excluded(plan.sites[1].name, UNREACHABLE), Excluded(plan.sites[3].name, "it has too few rows")
    manifest = replace(average_manifest(plan, [], "", {}), contributors=contributors, excluded=excluded)
    monkeypatch.setattr(type(bundle), "readable_parent", lambda _: path)

    def weights(**sealed):
        write_state(path, plan.layout, initial_weights(bundle), replace(manifest, **sealed).sealed())
        return asyncio.run(learner.inherited())

    shaped = Correction("", 1, 1, None, None, (plan.sites[1].name,))
    assert weights(cut_short=UNCOVERED) == weights(corrections=(shaped,)) == {0: 9, 1: 8, 2: 7}
    assert 3 in weights(corrections=(replace(shaped, shaped_by=(plan.sites[3].name,)),))
    assert weights() == weights(cut_short=UNCOVERED, absent={}) == {0: 9, 2: 7}
    assert weights(absent={plan.sites[1].name: 3, "left out": 2}) == {0: 9, 1: 3, 2: 7}
    path.write_bytes(b"damaged")
    assert asyncio.run(learner.inherited()) == {}


def test_a_parent_too_old_to_list_who_gossiped_counts_every_site_that_may_have(tmp_path, monkeypatch):
    """Site 1 was unreachable, a salvage went without site 2, and site 3 had nothing to teach."""
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    plan, path = bundle.plan, tmp_path / "parent.safetensors"
    excluded = Excluded(plan.sites[1].name, UNREACHABLE), Excluded(plan.sites[3].name, "it has too few rows")
    contributors = (Contributor(plan.sites[0].name, 8, 1, "", ()),)
    manifest = replace(average_manifest(plan, [], "", {}), contributors=contributors, excluded=excluded, form=Form())
    write_state(path, plan.layout, initial_weights(bundle), manifest.sealed())
    monkeypatch.setattr(type(bundle), "readable_parent", lambda _: path)
    assert asyncio.run(FolderLearner(bundle, None, unheard).inherited()) == {0: 8, 1: 8, 2: 8}
