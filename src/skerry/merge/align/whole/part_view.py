"""A site's view of one part, with the last changes that led to it, which it passes on to sites that are behind."""

import zlib
from collections.abc import Sequence
from functools import partial
from itertools import accumulate
from typing import Self

import numpy as np
from msgspec import Struct

from skerry.formats.visits import CHANGES_KEPT, Lineage
from skerry.merge.align.whole import owner
from skerry.merge.align.whole.blocks import Block
from skerry.merge.align.whole.parts import Part, joined, unwrapped, wrapped
from skerry.merge.align.whole.views import View
from skerry.merge.align.whole.wire import Damaged

AVERAGE = Lineage()


class _Resting(Struct, frozen=True, array_like=True):
    """A block's view in a quarter of the memory. Coding it would halve that again, and take 20 times as long."""

    rungs: bytes
    points: bytes
    lineage: bytes

    @classmethod
    def of(cls, view: View) -> Self:
        narrowest = np.min_scalar_type(min(int(view.points.min()), -1 - int(view.points.max()))).newbyteorder("<")
        return cls(view.rungs.astype("<i4").tobytes(), view.points.astype(narrowest).tobytes(), view.lineage)

    def view(self, block: Block) -> View:
        points = np.frombuffer(self.points, f"<i{len(self.points) // block.size}").reshape(block.shape)
        return View(block, np.frombuffer(self.rungs, "<i4").astype(np.int32), points.astype(np.int32), self.lineage)


class _Update(Struct, frozen=True, array_like=True):
    since: Lineage
    changes: tuple[bytes, ...]
    whole: bytes = b""  # the view after those changes


class PartView(Struct, frozen=True, array_like=True):
    """At first it is the average."""

    since: Lineage = AVERAGE
    changes: tuple[bytes, ...] = ()
    lineage: Lineage = AVERAGE
    resting: tuple[_Resting, ...] = ()

    @classmethod
    def of(cls, views: Sequence[View], since: Lineage, changes: tuple[bytes, ...]) -> Self:
        line, kept = _line(since, changes), changes[-CHANGES_KEPT:]
        return cls(line[-1 - len(kept)], kept, line[-1], tuple(map(_Resting.of, views)))

    def views(self, part: Part) -> list[View]:
        return list(map(_Resting.view, self.resting, part.blocks) if self.resting else map(View.first, part.blocks))

    def following(self, part: Part, state: bytes, coarseness: float = 1.0) -> Self:
        changes = map(partial(owner.change_for, coarseness=coarseness), self.views(part), part.states(state))
        return self._changed(part, (joined(changes),))

    def update_since(self, part: Part, lineage: Lineage) -> bytes:
        """A whole view comes with its last change, or each site that the reader relays to would need one too."""
        line = _line(self.since, self.changes)
        if (since := lineage if lineage in line else AVERAGE) in line:
            return wrapped(_label(part), _Update(since, self.changes[line.index(since) :]))
        return wrapped(_label(part), _Update(line[-2], self.changes[-1:], joined(map(View.write, self.views(part)))))

    def updated(self, part: Part, message: bytes) -> Self:
        update = unwrapped(_label(part), message, _Update)
        if self.lineage in (line := _line(update.since, update.changes)):
            return self._changed(part, update.changes[line.index(self.lineage) :])
        if update.whole:
            return self.of(list(map(View.read, part.blocks, part.split(update.whole))), update.since, update.changes)
        if update.since != AVERAGE:
            raise Damaged("it is for another view")
        return type(self)()._changed(part, update.changes)

    def _changed(self, part: Part, changes: tuple[bytes, ...]) -> Self:
        if not changes:
            return self
        views = self.views(part)
        for change in changes:
            views = list(map(View.changed, views, part.split(change)))
        return self.of(views, self.since, self.changes + changes)


def _line(since: Lineage, changes: Sequence[bytes]) -> list[Lineage]:
    """The lineage before each change, and after the last."""
    marks = accumulate(changes, lambda mark, change: zlib.crc32(change, mark), initial=since.mark)
    return [Lineage(*each) for each in enumerate(marks, since.changes)]


def _label(part: Part) -> bytes:
    return b"update %d" % part.number
