"""A forecast's progress and time left: a live line on a terminal, and a plain one now and then elsewhere."""

import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

from rich.console import Console
from rich.text import Text

from skerry.fleet.units import format_duration

PLAIN_EVERY_S = 10.0
TRUSTED_SHARE = 0.03  # of a stage: once so much is done, its own pace counts as much as the guess

Show = Callable[[str], None]


@contextmanager
def status_line(screen: Console) -> Iterator[Show]:
    due_s = 0.0

    def show(text: str) -> None:
        nonlocal due_s
        status.update(Text(text))
        if not screen.is_terminal and time.monotonic() >= due_s:
            due_s = time.monotonic() + PLAIN_EVERY_S
            screen.print(text)

    with screen.status("") as status:
        yield show


class Countdown:
    """`guesses_s` has the stages in their order."""

    def __init__(self, guesses_s: Mapping[str, float], show: Show, clock: Callable[[], float] = time.monotonic) -> None:
        self._guesses_s, self._show, self._clock = guesses_s, show, clock
        self._firsts: dict[str, tuple[float, float]] = {}  # the time and the share at which each was first heard of

    def tell(self, stage: str, share: float) -> None:
        share, stages = min(1.0, share), list(self._guesses_s)
        began_s, first = self._firsts.setdefault(stage, (self._clock(), share))
        whole_s = (self._clock() - began_s + TRUSTED_SHARE * self._guesses_s[stage]) / (share - first + TRUSTED_SHARE)
        left_s = (1 - share) * abs(whole_s) + sum(self._guesses_s[each] for each in stages[stages.index(stage) + 1 :])
        self._show(f"{stage}: {share:.0%} done, and about {format_duration(round(left_s))} left to simulate")
