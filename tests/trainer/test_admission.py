"""Which sites without a checkpoint may shape and judge the correction."""

from types import SimpleNamespace

import pytest

from skerry.formats.manifest import Excluded
from skerry.learning.statistics.panel import far_reason
from skerry.learning.statistics.scales import UNJUDGED
from skerry.trainer.aligning import admission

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
    assert admission.is_admitted(bundle, SimpleNamespace(refusal=None, steps=0, mixer=mixer)) is is_admitted


@pytest.mark.parametrize(("reason", "is_admitted"), [(UNJUDGED, False), (LATE, True)])
def test_a_site_that_was_excluded_for_its_readings_stays_out_though_it_has_trained(reason, is_admitted, monkeypatch):
    """As in a salvage, where no trainer meets the cutoff."""
    monkeypatch.setattr(admission, "read_manifest", lambda _: SimpleNamespace(excluded=[Excluded("north", reason)]))
    plan = SimpleNamespace(training=SimpleNamespace(keep_outliers=()))
    bundle = SimpleNamespace(name="north", plan=plan, average_path=None)
    assert admission.is_admitted(bundle, SimpleNamespace(refusal=None, steps=100)) is is_admitted
