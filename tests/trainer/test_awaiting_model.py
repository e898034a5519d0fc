"""A site that lacks the model takes no step, and must still learn how far the run has got."""

import pytest
import torch

import skerry
from skerry.learning.gossip.mixer import Mixer
from skerry.trainer.daemon_link import Stopped
from skerry.workloads import tiny
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of


def test_its_scales_follow_the_clock(tmp_path, monkeypatch):
    def resume_early(mixer, *_):
        resume(mixer, 0.1)
        mixers.append(mixer)

    def lacks_model(mixer):
        looks.append(mixer)
        site.stop_at = 0 if mixers and len(looks) > 20 else site.stop_at
        return True

    site, model = LoneSite(tmp_path, monkeypatch, "skerry.tasks.tiny", steps=None, align=False), tiny.build_model()
    resume, mixers, looks = Mixer.resume, [], []
    monkeypatch.setattr(Mixer, "resume", resume_early)
    monkeypatch.setattr(Mixer, "lacks_model", property(lacks_model))
    with pytest.raises(Stopped), skerry.join(site.bundle, model, torch.optim.SGD(model.parameters()), rows=160) as run:
        next(run.batches(loader_of(torch.zeros(160, 2), torch.zeros(160), size=8)))
    assert mixers[0].scales._progress == pytest.approx(0.9)
