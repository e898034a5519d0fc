"""Waiting for the merge to end, for `fetch --wait`.

Silence may mean that all sites have finished and left, or that the observer's own link is down. So it ends the wait
only once it has lasted, and a site that finished when it began could have stopped lingering.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable

from skerry.daemon.calling import Caller
from skerry.errors import RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_duration
from skerry.formats.messages import Hello, Standing
from skerry.net.transport import Unreachable
from skerry.ops.finish import ordered_cutoff_s, ordered_deadline_s
from skerry.waiting import now

ORDER_POLL_S = 1.0  # `skerry finish` may be run while `fetch --wait` is waiting
MOST_EARLY_LOOKS, EARLY_TRIES = 16, 3  # before the cutoff, and the silent sites that one look may try
LEAST_SILENCE_S = 120.0
IF_ALL_LEFT = (
    "If they have finished and stopped lingering, start `skerry node` again on some of them, and they serve the result "
    "again"
)


async def await_merge(bundle: Bundle, observer: Caller, say: Callable[[str], None]) -> str:
    """Names a site that knows the result. From the cutoff on, it asks one site at a time, ever less often."""
    plan, everyone = observer.plan, range(len(observer.plan.sites))
    running_at_s, last_silence = 0.0, ""

    async def has_finished(site: int) -> bool | None:
        nonlocal last_silence
        try:
            return (await observer.ask(site, Hello(Standing()), Standing)).sealed
        except Unreachable as error:
            last_silence = f"{plan.sites[site].name}: {error}"
            return None

    look_at_s = plan.start_unix_s
    while (left_s := plan.start_unix_s + ordered_cutoff_s(bundle) - time.time()) > 0:
        if time.time() >= look_at_s:  # the order may have come from another copy of this bundle
            for site in random.sample(everyone, min(EARLY_TRIES, len(everyone))):
                if answer := await has_finished(site):
                    return plan.sites[site].name
                if answer is not None:
                    break
            look_at_s = time.time() + max(plan.merge.linger_s / 8, plan.cutoff_s / MOST_EARLY_LOOKS)
        await asyncio.sleep(min(left_s, ORDER_POLL_S))
    pause_s, longest_s = max(1.0, plan.merge.store_s / 4), max(1.0, plan.merge.linger_s / 8)
    gives_up_at = math.inf
    while not (answer := await has_finished(site := random.choice(everyone))):
        deadline_s = plan.start_unix_s + ordered_deadline_s(bundle)
        if answer is None and time.time() > deadline_s:
            asked_at, answers = now(), await asyncio.gather(*map(has_finished, everyone))
            if True in answers:
                return plan.sites[answers.index(True)].name
            if False in answers:
                answer = False
            elif asked_at >= gives_up_at:
                raise RunFailed(f"no site answered ({last_silence}). {IF_ALL_LEFT}")
            elif gives_up_at == math.inf:
                patience_s = LEAST_SILENCE_S + max(0, max(deadline_s, running_at_s) + plan.merge.linger_s - time.time())
                gives_up_at = now() + patience_s
                say(f"No site answers. Asking for {format_duration(patience_s)} more. {IF_ALL_LEFT}.")
        if answer is not None or time.time() <= deadline_s:
            running_at_s, gives_up_at = time.time(), math.inf
        await asyncio.sleep(max(0, min(pause_s, longest_s, gives_up_at - now())))
        pause_s = min(1.2 * pause_s, longest_s)
    return plan.sites[site].name
