"""How long the schedule is that a `LambdaLR`'s functions describe. All groups are always at the same step of it."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from math import isclose

from skerry.planning.compute import FEWEST_UPDATES

LEAST_FALLS = 4  # steps in a row
LONGEST = 1 << 30  # steps, within which an end is looked for
EXACT_STEPS, STRIDE_SHARE = 1 << 18, 1 / 4096  # a function is tried at each of the first steps, and then in strides
GLANCE_SHARE, GLANCE_REACH = 1 / 64, 64  # the strides of a look beyond an end, and how many times as far it goes
PART = 4  # a group that starts late or stops early does so at about this part of the run

Factor = Callable[[int], float]


@dataclass(frozen=True)
class Span:
    length: int
    first_stop: int | None = None  # where one group's rate ends at zero, while others go on

    def step_at(self, progress: float) -> int:
        """A group that stops early is not hurried for the sake of a long schedule beside it."""
        step, stop = progress * self.length, self.first_stop
        if stop and (share := min(stop / FEWEST_UPDATES, 1 / PART)) > stop / self.length:
            after = (progress - share) / (1 - share)
            step = stop * progress / share if after < 0 else stop + after * (self.length - stop)
        return min(self.length - 1, int(step))


def span_of(given: Iterable[Factor]) -> Span | None:
    """To the latest end of any function, or further if a group that goes on beyond it has hardly started by then."""
    factors = list({id(each): each for each in given}.values())
    ends = [(factor, _end_of(factor)) for factor in factors]
    if not (latest := max(end or 0 for _, end in ends)):
        return None
    start = max((_start_of(factor, latest) for factor, end in ends if not end), default=0)
    goes_on = any(_value(factor, 2 * latest) for factor in factors)  # or a later start is meant never to come
    is_late = start >= latest or (2 * start > latest and not any(end and _rises(factor, end) for factor, end in ends))
    length = PART * start if goes_on and is_late else latest

    def is_unusable(step: int) -> bool:
        return any((value := _value(factor, step)) is None or value < 0 for factor in factors)

    if is_unusable(length):
        length = max(1, bisect_left(range(length), True, key=is_unusable) - 1)
    stops = [end for factor, end in ends if end and end < length and not _value(factor, end)]
    return Span(length, min(stops, default=None))


def _rises(factor: Factor, end: int) -> bool:
    """As a cosine does after its end, where its loop never meant to get."""
    return any(value > (_value(factor, end) or 0) + 1e-9 for _, value in _glance(factor, end, end))


def _start_of(factor: Factor, latest: int) -> int:
    """Where it first has half of its highest value."""
    values = dict(_glance(factor, 0, latest))
    return next((step for step, value in values.items() if 2 * value >= max(values.values())), 0)


def _end_of(factor: Factor) -> int | None:
    """An end that only the strides find may be a cycle's, which they have sampled unevenly."""
    end = _last_floor(factor)
    if (end and end < EXACT_STEPS) or not (turns := list(islice(_turns(factor), 2))):
        return end
    floor, is_mirrored = turns[0]
    if is_mirrored or _runs_away(factor, floor):
        return floor
    is_cycle = end and turns[1:] and (_value(factor, end) or 0) >= (_value(factor, floor) or 0) and _rises(factor, end)
    return None if is_cycle else end


def _turns(factor: Factor) -> Iterator[tuple[int, bool]]:
    """Where each fall ends in a climb, and whether it levels out and climbs back the same way, as a cosine does."""
    last, last_fall, last_drop, most_drop = 0.0, 0, 0.0, 0.0
    for step in range(EXACT_STEPS):
        if (now := _value(factor, step)) is None:
            return
        if now < last:
            last_fall, last_drop, most_drop = step, last - now, max(most_drop, last - now)
        elif now > last and last_fall:
            yield last_fall, 1e-14 < last_drop < 0.9 * most_drop and isclose(now - last, last_drop)
            last_fall = 0
        last = now


def _runs_away(factor: Factor, floor: int) -> bool:
    """Whether it climbs from there without bound, as a square does after the end that its loop meant."""
    values = [_value(factor, step) or 0 for step in _steps(floor, LONGEST, GLANCE_SHARE, floor)]
    return values == sorted(values) and values[-1] > 1.2 * (_value(factor, LONGEST // 2) or 0)


def _last_floor(factor: Factor) -> int | None:
    """Where it reaches zero, stops being defined, or settles on its last floor after a gradual fall.

    Not one that only dwindles until it underflows, or drops in stairs. One that starts again must stay at zero.
    """
    last, falls, has_restarted = 0.0, list[float](), False
    last_step, last_fall, has_rested = 0, 0, False
    for step in _steps(0, LONGEST, STRIDE_SHARE, EXACT_STEPS):
        try:
            now = float(factor(step))
        except OverflowError:
            break
        except Exception:
            return last_step if last_step and last > 1e-15 else None
        if now <= 0 < last and not (has_restarted and (_value(factor, step + 1) or 0) > 0):
            return step if last > 1e-15 else None
        if now >= last and len(falls) > LEAST_FALLS and not has_restarted:
            if now - last >= max(falls) / 2:
                has_restarted = True
            elif max(falls[-2:]) <= 1e-14:  # the last fall alone may be one of rounding
                return None
            elif _value(factor, step + 1) != now or all(2 * value > now for _, value in _glance(factor, step, step)):
                return step - 1 if falls[-1] > 1e-14 else step - 2
            else:
                has_rested = True
        if now >= last:
            falls.clear()
        else:
            falls.append(last - now)
            last_fall = step
        last, last_step = now, step
    return last_fall + last_fall // PART if has_rested and last_fall < LONGEST // PART else None


def _glance(factor: Factor, first: int, end: int) -> Iterator[tuple[int, float]]:
    for step in _steps(first, GLANCE_REACH * max(end, FEWEST_UPDATES // PART), GLANCE_SHARE, first + 2):
        if (value := _value(factor, step)) is None:
            return
        yield step, value


def _value(factor: Factor, step: int) -> float | None:
    """It may fail in any way at a step that the loop never gets to."""
    try:
        return float(factor(step))
    except Exception:
        return None


def _steps(first: int, end: int, stride_share: float, exact_until: int) -> Iterator[int]:
    yield from range(first, step := exact_until)
    while step < end:
        yield step
        step += max(1, int(stride_share * step))
