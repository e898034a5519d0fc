"""What a site knows of the task's versions: the one in its own bundle, and the newest that it has heard of.

The newest is the run's. That takes no leader, vote or clock, since `provision` numbers the versions. A site with any
other task is stale, and adds nothing to the model. It still votes, keeps copies, relays, and gets the result.
"""

from skerry.formats.task_version import TaskVersion
from skerry.waiting import Signal

STALE = "its task was not the run's version"  # as a reason in the manifest


class RunTask:
    """Rehearsals, and bundles from before version 3, have no versions."""

    def __init__(self, own: TaskVersion | None = None) -> None:
        self.own = own  # None too while the site's files are not those that were provisioned
        self.newest = own
        self.changed = Signal()

    @property
    def digest(self) -> str:
        """Of the run's version."""
        return self.newest.digest if self.newest else ""

    @property
    def own_digest(self) -> str:
        return self.own.digest if self.own else ""

    @property
    def is_stale(self) -> bool:
        return self.own_digest != self.digest

    def hold(self, own: TaskVersion | None) -> None:
        """The site's bundle has changed."""
        if own != self.own:
            self.own = own
            self.hear(own)
            self.changed.fire()

    def hear(self, version: TaskVersion | None) -> None:
        """One revision is one task, but an earlier release may have given it another digest. The site's own stands."""
        newest = max(filter(None, (self.newest, version)), default=None)
        if newest and self.own and newest.revision == self.own.revision and newest != self.own:
            newest = TaskVersion(newest.revision + 1, self.own.digest)
        if newest != self.newest:
            self.newest = newest
            self.changed.fire()
