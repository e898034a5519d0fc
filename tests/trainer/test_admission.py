"""Which sites without a checkpoint may shape and judge the correction."""

from types import SimpleNamespace

import pytest
import torch

import skerry
from skerry.formats.manifest import Excluded
from skerry.learning.statistics.panel import far_reason
from skerry.learning.statistics.scales import UNJUDGED
from skerry.trainer import jobs
from skerry.trainer.aligning import admission
from skerry.trainer.aligning.follower import Follower
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_task
from skerry.trainer.scoring import site_info
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

FAR, LATE = far_reason("feature 0", "is 986 times smaller than the fleet's"), "it started late or lost its disk"


@pytest.mark.parametrize(
    ("reason", "is_raw", "is_fleet_raw", "is_admitted"),
    [
        (None, True, True, True),
        (FAR, False, False, False),
        (UNJUDGED, False, False, False),
        (LATE, False, True, False),
        (LATE, True, False, False),
        (LATE, False, False, True),
    ],
)
def test_a_site_with_an_empty_disk_goes_by_the_averages_manifest(
    reason, is_raw, is_fleet_raw, is_admitted, monkeypatch
):
    average = SimpleNamespace(
        contributors=[SimpleNamespace(site=name) for name in (["other"] if reason else ["other", "north"])],
        excluded=[Excluded("north", reason)] if reason else [],
        scales={"0": ((1500.0,), (200.0,))} if is_fleet_raw else {},
    )
    monkeypatch.setattr(admission, "read_manifest", lambda _: average)
    plan = SimpleNamespace(training=SimpleNamespace(keep_outliers=()))
    bundle = SimpleNamespace(name="north", plan=plan, average_path=None)
    mixer = SimpleNamespace(scales=SimpleNamespace(has_raw_readings=is_raw))
    assert (
        admission.is_admitted(bundle, SimpleNamespace(refusal=None, steps=0, mixer=mixer, suits=lambda _: False))
        is is_admitted
    )


@pytest.mark.parametrize(("reason", "is_admitted"), [(UNJUDGED, False), (LATE, True)])
def test_a_site_that_was_excluded_for_its_readings_stays_out_though_it_has_trained(reason, is_admitted, monkeypatch):
    """As in a salvage, where no trainer meets the cutoff."""
    monkeypatch.setattr(
        admission, "read_manifest", lambda _: SimpleNamespace(excluded=[Excluded("north", reason)], scales={})
    )
    plan = SimpleNamespace(training=SimpleNamespace(keep_outliers=()))
    bundle = SimpleNamespace(name="north", plan=plan, average_path=None)
    assert admission.is_admitted(bundle, SimpleNamespace(refusal=None, steps=100, suits=lambda _: False)) is is_admitted


RAW = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(2, 16), torch.nn.ReLU(), torch.nn.Linear(16, 1))

def site_data(site):
    x = torch.randn(400, 2, generator=torch.Generator().manual_seed(0)) + 1
    return {} * (1500 + 200 * x), {} * (3000 + 500 * x[:, :1])
"""
SCALES = {"skerry.scales:0:inputs": ((1500, 1500), (200, 200)), "skerry.scales:2:outputs": ((3000,), (500,))}


@pytest.mark.parametrize("is_loop", [False, True])
@pytest.mark.parametrize("units", [(1, 1), (0.001, 1), (1, 0.001), (1, 1000)])
def test_a_site_without_a_verdict_compares_its_readings_with_the_averages_scales(tmp_path, monkeypatch, units, is_loop):
    def follow(follower, gradients):
        for reason, refusal in (LATE, None), (UNJUDGED, UNJUDGED), (FAR, None):
            average.excluded, follower._trainee.mixer.scales.refusal = [Excluded(site.bundle.name, reason)], refusal
            verdicts.append(bool(gradients) and admission.is_admitted(site.bundle, follower._trainee))
        raise Stopped

    (task := tmp_path / "raw.py").write_text(RAW.format(*units))
    site, verdicts = LoneSite(tmp_path, monkeypatch, task, steps=100), []
    site.cutoff_at, average = 0, SimpleNamespace(contributors=[], scales=SCALES)
    monkeypatch.setattr(admission, "read_manifest", lambda _: average)
    monkeypatch.setattr(Follower, "follow", follow)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    if is_loop:
        model, rows = (own := site_task(site.bundle)).build_model(), own.site_data(site_info(site.bundle))
        with (
            pytest.raises(Stopped),
            skerry.join(site.bundle, model, torch.optim.SGD(model.parameters()), rows=400) as run,
        ):
            list(run.batches(loader_of(rows.features, rows.labels)))
    else:
        assert jobs.run_job("train", site.bundle) is None
    assert verdicts == [units == (1, 1)] * 2 + [False]
