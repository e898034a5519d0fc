"""Sums that an earlier release stored are found by their names."""

from skerry.formats.manifest import STILL_TO_ALIGN, Exclusion, Record
from skerry.formats.series import totals_series


def test_a_sum_has_the_name_that_release_0_5_0_gave_it():
    decisions = [Record(0, bytes(32), 9, 7, (1, 2, 3), STILL_TO_ALIGN), Exclusion(1, "silent")]
    assert totals_series(decisions) == "total/97134da06bd442e5"
