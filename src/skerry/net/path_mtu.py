"""The largest segment that the path to each peer carries. No I/O.

A tunnel whose ICMP is filtered drops full packets and tells nobody. Linux can search for a smaller size, but only if
root turns that on for the whole machine. So the transport searches by dialling again with a smaller maximum segment
size (MSS), which both ends then keep to.
"""

from skerry.net.sockets.kernel import ETHERNET_MSS

LEAST_IPV6_MSS = 1220  # in the 1,280 bytes that nearly every tunnel carries
_STEPS = LEAST_IPV6_MSS, 960, 536


class PathMtu:
    def __init__(self, mss_bytes: int = ETHERNET_MSS) -> None:
        self._first_bytes = mss_bytes
        self._learned: dict[int, int] = {}

    @property
    def own_mss_bytes(self) -> int:
        """A limit that two paths share is taken to be that of the site's own link."""
        return sorted([*self._learned.values(), self._first_bytes, self._first_bytes])[1]

    def mss_bytes(self, peer: int) -> int:
        return min(self._learned.get(peer, self._first_bytes), self.own_mss_bytes)

    def next_to_try(self, peer: int, stuck_bytes: int) -> int | None:
        """For a connection that cannot deliver a segment of this size. None if the size cannot be the cause."""
        return next((size for size in (self.mss_bytes(peer), *_STEPS) if size < stuck_bytes), None)

    def learn(self, peer: int, mss_bytes: int) -> None:
        self._learned[peer] = min(mss_bytes, self.mss_bytes(peer))
