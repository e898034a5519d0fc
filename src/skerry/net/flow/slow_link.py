"""Whether a site's own uplink is slow, as opposed to a peer's link or this machine's processor.

A connection is *strained* when the network does not take its bytes as fast as we hand them over. A slow peer strains
one connection. A busy processor strains none, because it hands over too little. So the link is to blame when several
connections are strained at once, and all of them together carry less than half of the planned rate in either
direction. A full downlink delays acknowledgements, and so strains the connections of a site with little to send.
"""

import math
import time
from collections import deque

from skerry.net.flow.pacing import SLOW_SHARE

_FEWEST_STRAINED = 3
_STRAINED_SHARE = 0.7  # of the samples
_FEWEST_SAMPLES = 4
_REMEMBERED_PERIODS = 10  # work moves away from a slow site, and the evidence goes with it


class SlowLinkDetector:
    def __init__(self, planned_bytes_s: float, period_s: float, sample_s: float) -> None:
        self._planned_bytes_s, self._period_s = planned_bytes_s, period_s
        self._samples: deque[tuple[float, int, bool]] = deque(
            maxlen=max(_FEWEST_SAMPLES, math.ceil(period_s / sample_s))
        )
        self._slow_until_s, self._share = 0.0, 1.0

    def sample(self, took_s: float, carried_bytes: int, strained: int) -> None:
        self._samples.append((took_s, carried_bytes, strained >= _FEWEST_STRAINED))
        if len(self._samples) != self._samples.maxlen:
            return
        seconds, carried, blocked = map(sum, zip(*self._samples, strict=True))
        if carried / seconds >= SLOW_SHARE * self._planned_bytes_s:
            self._slow_until_s = 0.0
        elif blocked >= _STRAINED_SHARE * len(self._samples):
            self._slow_until_s = time.monotonic() + _REMEMBERED_PERIODS * self._period_s
            self._share = carried / seconds / self._planned_bytes_s

    def is_slow(self, share: float = SLOW_SHARE) -> bool:
        return time.monotonic() < self._slow_until_s and self._share < share
