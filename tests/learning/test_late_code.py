"""The ideal for a dead sensor that the fleet hears of late. test_scales.py has what skerry does instead."""

import pytest

from tests.learning.test_scales import meeting_in, unexplained, wind


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is excluded, since room for its code harms others")
def test_a_site_whose_very_far_code_is_first_heard_of_in_the_last_quarter_contributes():
    for site in meeting_in(80, wind(-9999, 0), wind(-9999, 0.4)):
        assert site.mixer.may_contribute and unexplained(site, wind(-9999, 0)) < 0.1
