"""Splits a site's rows into those that train, those that steer the passes and those that judge the seal.

Rows that steer pick the best pass and so flatter it, which is why others judge. The cut is drawn once and stored. From
then on only new rows are drawn, so that none that has trained, in this run or for its parent, is taken for unseen.
"""

import bisect
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple, cast

import msgspec
import numpy as np
from numpy.typing import NDArray
from torch.utils.data import Subset

from skerry.data.batches import Data, row_count, skipped_rows
from skerry.formats.plan import Withhold
from skerry.planning.planner import LEAST_ROWS
from skerry.storage.patience import patiently
from skerry.storage.records import Record
from skerry.tasks.loading import SiteInfo
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.validation.copies import DOUBTS, MISLEADING, doubt_of
from skerry.validation.draw import JUDGES, NEW, STEERS, TRAINS, Rules, Uses, by_groups, draw
from skerry.validation.labels import Labels, stated_labels
from skerry.validation.marks import Marks
from skerry.validation.reading import Indexes, Reader
from skerry.validation.stored import Past, StoredCut, packed, past_of, series_of
from skerry.validation.structure import Structure, structure_of

FLEET_SCORED, FEWEST_SCORED, MOST_SCORED = 65_536, 2048, 8192  # rows: in all, and the bounds of a site's limit
CLASS_SCORED = 256  # rows of each class that are scored at a site that has withheld more than it can score
HEAVIEST = 3  # times an even share, which a row may weigh
FEWEST_NEW, LEAST_NEW = 256, 0.1  # rows, or their share. Any fewer that are added all train

MOVED = "its rows have changed places since it began to train, so some of those that judge may have trained"
UNKNOWN = "it began to train without a record of its withheld rows, so some of those that judge may have trained"


class Cut(NamedTuple):
    """Indexes of a site's rows."""

    steering: Indexes
    judging: Indexes  # in a random order
    weights: NDArray[np.float64]  # of those, with a mean of 1. Rare classes give more than their share, and weigh less
    evenly: Indexes  # those without such rows, for a score that takes no weights
    untrained: Indexes  # all that are withheld, and the gaps around them, in order
    doubt: str = ""  # why the rows that judge may not be unseen, so that no gain can be claimed on them
    more: Indexes = np.zeros(0, np.int64)  # further draws in each epoch. Kept rows are `untrained`, and train only so
    lifted: Indexes = np.zeros(0, np.int64)  # yet more, of rare classes that are new to the site
    may_have_trained: bool = False  # some of the withheld rows, in this run or an earlier one

    def with_lifted(self) -> "Cut":
        """The parent has learned never to give a new class. Only a task's local training undoes that by itself."""
        return self._replace(more=np.concatenate([self.more, self.lifted]), lifted=self.lifted[:0])

    def training(self, data: Data) -> Data:
        if not len(self.untrained):
            return data
        return Subset(data, cast(Sequence[int], _Others(row_count(data), self.untrained, self.more)))

    def counted(self, data: Data) -> Data:
        """Each row that trains, once. A loss that makes up for the mix of classes then favours those with few rows."""
        return self._replace(more=np.intersect1d(self.more, self.untrained)).training(data)


_NONE = np.zeros(0, np.int64)
NO_CUT = Cut(_NONE, _NONE, np.zeros(0), _NONE, _NONE)


@dataclass(frozen=True)
class Withholding:
    """Without a `record` nothing is stored, as in a simulation."""

    site: SiteInfo
    least_rows: int = LEAST_ROWS
    withhold: Withhold | None = None
    record: Record | None = None
    earlier: Sequence[Record] = ()  # of the runs that this one goes on from. The first that is there counts
    has_trained: bool = False  # in this run, or in the one that it salvages
    has_trained_parent: bool = False
    checks_copies: bool = False  # for a `doubt`
    salvages: bool = False
    has_foreign_parent: bool = False  # trained elsewhere, so that nothing shows it to have met this site's rows

    def cut(self, data: Data, labels: Callable[[], Labels | None] | None = None) -> Cut:
        """`labels` is called only if rows must be drawn. By default they are those of plain `(x, y)` rows."""
        with random_state_kept():
            seed_random_state([0])  # reading a row may draw on it
            reader = Reader(data)
            if not reader.rows:
                return NO_CUT
            stored, is_ours = self._stored()
            if not (is_ours and stored and _is_current(stored, reader)):
                usable = 1 - skipped_rows(data).count / reader.rows
                stored = self._renewed(stored, is_ours, reader, usable, labels() if labels else stated_labels(data))
        assert stored is not None and stored.scored is not None
        uses, most = stored.uses, Rules(self.site.count, (), self.least_rows).most_steering
        steering = np.flatnonzero(uses == STEERS)
        steering = steering[:: math.ceil(len(steering) / (2 * most)) or 1]
        parts = [steering, np.array(stored.scored, np.int64), np.flatnonzero(uses != TRAINS)]
        steering, judging, untrained = parts if reader.places is None else (reader.places[each] for each in parts)
        weights = np.array(stored.weights)
        evenly = judging[(weights > 0.5) | (np.random.default_rng(0).random(len(weights)) < weights)]
        evenly = evenly if len(evenly) >= self.least_rows else judging
        copies = DOUBTS.get(stored.copies, "")
        doubt = copies if copies in MISLEADING else stored.doubt or copies
        may_have_trained = (stored.parent_has_seen and not self.has_foreign_parent) or bool(stored.doubt)
        return Cut(steering, judging, weights, evenly, np.sort(untrained), doubt, may_have_trained=may_have_trained)

    @property
    def parent_has_seen(self) -> bool:
        """Whether rows that judge may have trained the parent, so that its score on them would flatter it."""
        stored, is_ours = self._stored()
        return stored.parent_has_seen if stored and is_ours else self.has_trained_parent

    def _stored(self) -> tuple[StoredCut | None, bool]:
        """And whether it is this run's."""
        for record in filter(None, (self.record, *self.earlier)):
            with suppress(OSError, msgspec.ValidationError):
                if fields := patiently(record.read):
                    return StoredCut.decode(fields), record is self.record
        return None, False

    def _renewed(
        self, old: StoredCut | None, is_ours: bool, reader: Reader, usable: float, labels: Labels | None
    ) -> StoredCut:
        structure, seed = structure_of(reader, labels), (old and old.seed) or [self.site.seed, self.site.index]
        past = past_of(old, reader, structure) if old and old.marks else None
        has_new = past is None or bool((past.uses == NEW).any())
        before, parent_has_seen, doubt = self._before(old, past, is_ours, reader.rows)
        new = int((before == NEW).sum())
        if new < min(FEWEST_NEW, LEAST_NEW * reader.rows):
            before[before == NEW] = TRAINS
        rules = Rules(
            self.site.count, tuple(seed), self.least_rows, self.withhold, usable * (labels.known if labels else 1)
        )
        uses = draw(structure, before, rules)
        copies = old.copies if old and (is_ours or self.has_trained) else ""
        if self.checks_copies and not self.withhold and (new == reader.rows or not (is_ours or self.has_trained)):
            copies = doubt_of(reader, structure.kinds * structure.has_classes, uses)
        scored, weights = _scored(structure, uses, rules)
        cut = StoredCut(seed, packed(uses), scored=scored.tolist(), weights=weights.tolist(), withhold=self.withhold)
        cut.parent_has_seen, cut.doubt, cut.copies = parent_has_seen, doubt, copies
        if self.record and (has_new or not is_ours or (old and old.scored is None)):  # rows that are gone may come back
            cut.marks, cut.has_times = Marks.of(reader), structure.times is not None
            cut.is_by_groups = bool(structure.names) and by_groups(structure, self.withhold)
            cut.by_name = series_of(structure, uses) if cut.has_times or cut.is_by_groups else {}
            with suppress(OSError):  # the same rows give the same cut again
                self.record.write(msgspec.to_builtins(cut))
        return cut

    def _before(self, old: StoredCut | None, past: Past | None, is_ours: bool, rows: int) -> tuple[Uses, bool, str]:
        """The uses that the rows have had, whether the parent may have seen others, and any doubt in this run."""
        fresh = np.full(rows, NEW, np.uint8)
        if old is None or past is None:
            return fresh, self.has_trained_parent, UNKNOWN * self.has_trained
        uses, is_sure = past
        is_new = uses == NEW
        if is_ours or self.has_trained:
            if is_sure and is_new.all():  # no row is known again: noise may be added to each as it is read
                uses[: len(old.uses)], is_sure = old.uses[:rows], rows >= len(old.uses)
            is_sure |= not self.has_trained
            has_seen = old.parent_has_seen or (self.has_trained_parent and (not is_sure or bool(is_new.all())))
            is_lost = not (is_ours or self.salvages) and bool(is_new.any())  # this run's cut was never stored
            return uses, has_seen, old.doubt or MOVED * (not is_sure) or UNKNOWN * is_lost
        if not is_sure or (self.withhold not in (None, old.withhold) and not is_new.all()):
            return fresh, True, ""
        if old.parent_has_seen or old.doubt:
            if is_new.mean() < LEAST_NEW:
                return uses, True, ""
            uses[~is_new] = TRAINS
        return uses, False, ""


def _is_current(cut: StoredCut, reader: Reader) -> bool:
    return cut.scored is not None and len(cut.uses) == reader.rows and bool(cut.marks and cut.marks.hold(reader, 0))


def _scored(structure: Structure, uses: Uses, rules: Rules) -> tuple[Indexes, NDArray[np.float64]]:
    """As many of the rows that judge as a site can score in good time, with all classes among them, and weights."""
    random, judges = np.random.default_rng(rules.seed), np.flatnonzero(uses == JUDGES)
    most = min(max(FLEET_SCORED // rules.sites, FEWEST_SCORED), MOST_SCORED)
    if not len(judges):
        return judges, np.ones(len(judges))
    judges = random.permutation(judges)
    classes = structure.kinds if structure.has_classes else np.zeros(structure.rows, np.int64)
    counts = np.bincount(classes)
    if len(judges) > most:
        limits = np.maximum(most * counts / structure.rows, min(CLASS_SCORED, most / len(counts)))
        is_kept = [np.flatnonzero(classes[judges] == kind)[: math.ceil(each)] for kind, each in enumerate(limits)]
        judges = random.permutation(judges[np.concatenate(is_kept)])
    judged = np.bincount(classes[judges], minlength=len(counts))
    is_lumped = judged < 2  # whether such a class has a row at all is chance
    weights = np.where(is_lumped, counts[is_lumped].sum() / max(1, judged[is_lumped].sum()), counts / judged.clip(1))
    weights = weights.clip(max=HEAVIEST * structure.rows / len(judges))
    return judges, weights[classes[judges]] / weights[classes[judges]].mean()


class _Others:
    """The indexes that are not left out, and then `more`. They are not listed, since a site may have many millions."""

    def __init__(self, rows: int, left_out: Indexes, more: Indexes) -> None:
        self._count, self._more = rows - len(left_out), more
        others_before = left_out - np.arange(len(left_out))
        lasts = np.flatnonzero(np.diff(others_before, append=-1))  # of each stretch that is left out
        self._others_before, self._shifts = others_before[lasts].tolist(), [0, *(lasts + 1).tolist()]

    def __len__(self) -> int:
        return self._count + len(self._more)

    def __getitem__(self, place: int) -> int:
        if (place := range(len(self))[place]) >= self._count:
            return int(self._more[place - self._count])
        return int(place + self._shifts[bisect.bisect_right(self._others_before, place)])
