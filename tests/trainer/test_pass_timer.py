"""The time limit of a site's gradient in one pass."""

import time
from pathlib import Path

import pytest

from skerry.trainer.aligning.follower import _timer


@pytest.mark.skipif(not Path("/proc/thread-self/schedstat").exists(), reason="the kernel keeps no scheduler statistics")
def test_waiting_as_for_a_device_counts_against_the_limit():
    has_time = _timer(0.05)
    assert _timer(60)()
    time.sleep(0.06)
    assert not has_time()
