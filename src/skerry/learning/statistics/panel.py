"""What the fleet decides once: its scales, which sites are far from it, and what its targets are.

Each site sums up its first batches in a `Profile`. The *panel* is the few profiles that come first in an order that all
sites share. Sites pass on what they hold and keep the first few, so all reach the same panel whoever they meet and in
whatever order, and every decision is a function of the panel alone. Each profile has one vote, however many rows are
behind it, and one that is far from the others has none.
"""

from collections.abc import Iterable, Mapping
from functools import reduce
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from msgspec import Struct
from msgspec.msgpack import encode

from skerry.learning.coding import BadTurn
from skerry.tasks.scaling.meter import Measures
from skerry.tasks.scaling.moments import SPARSE_VARIANCE, Moments
from skerry.tasks.scaling.readings import Readings
from skerry.tensors.masks import Flags
from skerry.tensors.scales import Floats, is_identity

ENOUGH_JUDGES, MOST_JUDGES, PANEL_BYTES = 15, 63, 16_000  # a panel has more than enough if their profiles are small
MOST_KEPT = 4
LEAST_JUDGES = 3  # of two sites that differ, neither can be blamed
FAR_SPREADS = 12.0
AS_WIDE = 6.0  # times the others' spread with their far values, as for a state that is 36 times as frequent
SMALLER_UNIT = 100.0  # a column whose mean and spread have both shrunk by more is in another unit
OTHER_WEATHER = 4.0  # the factor by which that moves a column's mean, counted in its spreads
NEAR_ZERO = 0.25  # of its spread: such a mean says nothing of a column's unit
TARGETS = "-1"  # the last part of a batch
MANY_COLUMNS = 64  # a part with more is left out of a profile if it is about standard
REFUSED_READINGS = "its readings are"  # how each reason to distrust a site's rows begins
STANDARD = np.array([[0.0], [1.0]])


class Profile(Struct, frozen=True, array_like=True, omit_defaults=True):
    site: int
    batches: int  # that were measured; a profile of more replaces it
    parts: dict[str, bytes]  # for each layer and each tensor of a batch, the means and spreads of its columns
    flags: int = 0  # unused. Checkpoints of 0.12.0 and earlier have a vote in this place
    unscaled: bool = False  # its check found that the model trains better on raw readings
    late: bool = False  # the fleet has long been training on scales that it must not move
    kept: bool = False  # by `keep_outliers`: it is not judged, judges nobody, and the scales make room for it
    far: dict[str, bytes] = {}  # for a part with far values, which its table leaves out: see `with_far`
    alone: bool = False  # it met nobody in the first half of the run
    codes: bytes = b""  # the means and spreads of its integer inputs, which can only speak for it

    @property
    def key(self) -> bytes:
        """Of all its content: a site that has lost its disk measures as many batches again, and finds other values."""
        return blake3(encode(self)).digest(4)

    @property
    def size_bytes(self) -> int:
        return sum(map(len, [*self.parts.values(), *self.far.values(), self.codes]))

    def table(self, part: str) -> Floats:
        values = np.frombuffer(self.parts[part], np.float32)
        return values.astype(np.float64).reshape(2, -1) if len(values) else STANDARD

    def with_far(self, part: str) -> Floats:
        """The means and spreads to scale by, and the spreads of all that may be real. Up to 0.7.0, `far` held bits."""
        table, far = self.table(part), self.far.get(part, b"")
        if len(far) != 12 * table.shape[1]:
            return table[[0, 1, 1]]
        return np.nan_to_num(np.frombuffer(far, np.float32)).astype(np.float64).reshape(3, -1)


def summed_up(measured: Mapping[str, tuple[Measures, Moments]]) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """A profile's `parts` and `far`, from each part's measures and the moments that it would scale by."""
    parts, far = {name: packed(each.usual) for name, (each, _) in measured.items()}, {}
    for name, (each, fitting) in measured.items():
        if parts[name] and (each.far_share.any() or not np.array_equal(fitting.variance, each.roomy.variance)):
            far[name] = _floats([fitting.mean, fitting.spread, each.real.spread])
    return parts, far


def _floats(rows: list[Floats]) -> bytes:
    return np.stack(rows).clip(-1e37, 1e37).astype(np.float32).tobytes()


def packed(moments: Moments) -> bytes:
    is_tame = is_identity(moments.scales()) and np.hypot(moments.mean, moments.spread).max() < FAR_SPREADS / 2
    if is_tame and np.count_nonzero(moments.spread) > MANY_COLUMNS:
        return b""
    return _floats([moments.mean, moments.spread])


def packed_codes(readings: Readings) -> bytes:
    """Only a lone target is judged by them."""
    target = readings.columns.get(-1)
    return packed(readings.codes) if target and target.size == 1 and readings.codes.mass.any() else b""


class _Usual(NamedTuple):
    """Of each column: the median site's mean and spread, and how far all but a few sites reach."""

    mean: Floats
    spread: Floats
    widest: Floats
    narrowest: Floats
    with_far: Floats  # the same with their far values, but for error codes


class Panel:
    def __init__(self) -> None:
        self.profiles: list[Profile] = []
        self._usual: dict[tuple[str, int], _Usual] = {}

    def add(self, profiles: Iterable[Profile]) -> bool:
        """Returns whether the panel has changed."""
        profiles = list(profiles)
        for values in (values for profile in profiles for values in profile.parts.values()):
            if len(values) % 8 or not np.isfinite(np.frombuffer(values, np.float32)).all():
                raise BadTurn("a profile holds no means and spreads")
        ordered = sorted([*self.profiles, *profiles], key=lambda p: (not p.late, p.batches, p.key))
        newest = sorted({p.site: p for p in ordered}.values(), key=lambda p: (p.late, blake3(b"%d" % p.site).digest()))
        before, judges = self.profiles, [p for p in newest if not p.kept][:MOST_JUDGES]
        fitting = sum(total <= PANEL_BYTES for total in accumulate(p.size_bytes for p in judges))
        self.profiles = judges[: max(ENOUGH_JUDGES, fitting)] + [p for p in newest if p.kept][:MOST_KEPT]
        self._usual.clear()
        return self.profiles != before

    @property
    def keys(self) -> list[bytes]:
        return [profile.key for profile in self.profiles]

    @property
    def judges(self) -> list[Profile]:
        return [profile for profile in self.profiles if not profile.kept]

    def far_column(self, profile: Profile, *, is_strict: bool = False) -> tuple[str, int, str] | None:
        """The first part and column in which a site is far from the fleet, and how.

        The more sites differ in a column, beside how it varies within them, the more it describes them, as a position
        or a rating does, and the further out one may lie. A state that is rare, and so far, at most sites may be usual
        at one. Only a strict look finds that site far.
        """
        for part in () if profile.kept else profile.parts:
            mean, spread = profile.table(part)
            if (usual := self._usual_of(part, len(mean))) is None:
                continue
            reach = np.hypot(mean - usual.mean, spread)
            distance = np.where(is_strict | (reach > AS_WIDE * usual.with_far), reach / usual.widest, 0)
            if (excess := distance * usual.spread / usual.widest).max() > FAR_SPREADS:
                column = int(excess.argmax())
                return part, column, f"is {distance[column]:,.0f} of the fleet's spreads away from it"
            is_alike = _is_alike(mean, spread, usual.mean, usual.spread)
            if part == TARGETS and len(mean) == 1 and self._has_usual_features(profile):  # so it is no machine at rest
                is_alike |= _are_near_zero(mean, spread, usual.mean, usual.spread)
            if (has_shrunk := is_alike & (usual.narrowest > SMALLER_UNIT * profile.with_far(part)[2])).any():
                column = int(has_shrunk.argmax())
                return part, column, f"is {usual.spread[column] / spread[column]:,.0f} times smaller than the fleet's"
        return None

    def voters(self) -> list[Profile]:
        near = [profile for profile in self.profiles if not self.far_column(profile, is_strict=True)]
        has_scales = any(not (profile.late or profile.alone) for profile in near)  # that some have trained on together
        return [profile for profile in near if (not profile.late if has_scales else profile.alone)] or near

    def dwarfed_column(self, profile: Profile) -> tuple[str, int, int] | None:
        """The first part and column that is as if in a smaller unit at sites that set the scales, and at how many."""
        voters = self.voters()
        for part in profile.parts:
            (mean, spread), real = profile.table(part), profile.with_far(part)[2]
            means, spreads, *_ = _tables(voters, part, len(mean)).transpose(1, 0, 2)
            is_alike = _is_alike(mean, spread, means, spreads) | _are_near_zero(mean, spread, means, spreads)
            counts = (is_alike & (spreads > SMALLER_UNIT * real)).sum(0)
            if counts.any():
                return part, int(counts.argmax()), int(counts.max())
        return None

    def _has_usual_features(self, profile: Profile) -> bool:
        tables = {
            part: profile.table(part) for part in profile.parts if part != TARGETS and not part.endswith(":outputs")
        }
        for part, (mean, spread) in tables.items():
            if (usual := self._usual_of(part, len(mean))) is None:
                return False
            if (OTHER_WEATHER * spread < usual.narrowest).any() or (np.abs(mean - usual.mean) > usual.widest).any():
                return False
        others = (each for each in self.judges if each.site != profile.site)
        return bool(tables) and any(_have_like_codes(profile, each) and _dwarfs(each, profile) for each in others)

    def _usual_of(self, part: str, size: int) -> _Usual | None:
        if (part, size) not in self._usual and (
            count := len(tables := _tables(self.judges, part, size))
        ) >= LEAST_JUDGES:
            few, (means, spreads, _, _, real) = min(count // 3, 2 + count // 12), tables.transpose(1, 0, 2)
            mean, ordered = np.sort(means, 0)[count // 2], np.sort(spreads, 0)
            widest = np.sort(np.hypot(means - mean, spreads), 0)[-1 - few].clip(1e-60)
            self._usual[part, size] = _Usual(
                mean, ordered[count // 2], widest, ordered[few], np.sort(real, 0)[-1 - few]
            )
        return self._usual.get((part, size))


def _have_like_codes(one: Profile, other: Profile) -> bool:
    if len(one.codes) != len(other.codes) or len(one.codes) % 8:
        return False
    values = np.frombuffer(one.codes + other.codes, np.float32).astype(np.float64)
    means, spreads = values.reshape(2, 2, len(one.codes) // 8).swapaxes(0, 1)
    return bool((np.abs(means[0] - means[1]) <= spreads.min(0)).all() and (spreads.max(0) <= 2 * spreads.min(0)).all())


def _dwarfs(one: Profile, other: Profile) -> bool:
    return TARGETS in one.parts and one.table(TARGETS)[1, 0] > SMALLER_UNIT * other.table(TARGETS)[1, 0]


def _is_alike(mean: Floats, spread: Floats, other_mean: Floats, other_spread: Floats) -> Flags:
    """Whether each mean is about as many of its spreads as the other, which a change of unit leaves as it is."""
    own, others = mean * other_spread * np.sign(other_mean), np.abs(other_mean) * spread
    return (own < OTHER_WEATHER * others) & (others < OTHER_WEATHER * own)


def _are_near_zero(mean: Floats, spread: Floats, other_mean: Floats, other_spread: Floats) -> Flags:
    return (np.abs(mean) < NEAR_ZERO * spread) & (np.abs(other_mean) < NEAR_ZERO * other_spread)


def far_reason(column: str, how: str) -> str:
    remedy = "Mend its data, or list it under keep_outliers in [training]"
    return f"{REFUSED_READINGS} far from the fleet's: {column} {how}. {remedy}"


def pooled(voters: Iterable[Profile], part: str, size: int) -> Moments:
    tables = _tables(voters, part, size)[:, 2:4]
    each = (Moments(np.ones(size), mean, spread**2) for mean, spread in tables)
    total = reduce(Moments.pooled, each, Moments.none(size))
    is_sparse = (2 * tables.any(1).sum(0) < len(tables)) & (total.variance > 0)  # it is 0 at most sites
    return Moments(total.mass, total.mean, np.maximum(total.variance, is_sparse * SPARSE_VARIANCE))


def _tables(profiles: Iterable[Profile], part: str, size: int) -> Floats:
    """Of each profile that has such a part: its table, and then that with its far values."""
    having = (each for each in profiles if part in each.parts and len(each.parts[part]) in (0, 8 * size))
    tables = [np.broadcast_to(np.vstack([each.table(part), each.with_far(part)]), (5, size)) for each in having]
    return np.array(tables).reshape(-1, 5, size)
