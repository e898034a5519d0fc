"""When sites got to each step of the merge, in a simulated fleet or a real one."""

from collections.abc import Callable, Iterable, Iterator
from statistics import median

STEPS = "frozen", "stored", "saved", "slow", "manifest", "averaged", "aligned", "sealing", "sealed", "finished"


def milestones(first_times_t: Callable[[str], Iterable[tuple[float, str]]]) -> Iterator[str]:
    """A line for each step, given each site's first time there, in T from the cutoff. The last site's log says why."""
    for step in STEPS:
        if reached := sorted(first_times_t(step)):
            median_t, (last_t, site) = median(time_t for time_t, _ in reached), reached[-1]
            yield f"{step:>9}: {len(reached)} sites, median {median_t:.2f} T, last {last_t:.2f} T ({site})"
