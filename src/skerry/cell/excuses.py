"""The sites that the observer has excused. The passes do not wait for them, until they have taken part again."""

from skerry.waiting import Signal


class Excuses:
    def __init__(self) -> None:
        self.sites: set[int] = set()
        self.were_asked = False  # the order came while the passes waited, and is about that wait only
        self.withdrawn = Signal()

    def withdraw(self, site: int) -> None:
        """A site calls this for itself, since only it can tell a pass that it is in from one that it reads of."""
        if site in self.sites:
            self.sites.remove(site)
            self.withdrawn.fire()
