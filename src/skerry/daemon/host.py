"""Everything outside the protocols that a site is handed. Timers come from the running event loop."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from skerry.cell.run_task import RunTask
from skerry.formats.events import Emit
from skerry.formats.orders import Order, Purchase, Terms
from skerry.merge.learner import Learner, Offload
from skerry.net.transport import Transport
from skerry.storage.disk import Disk


@dataclass(frozen=True)
class Host:
    transport: Transport
    control_db: Disk  # small, urgent writes: votes and the ledger
    piece_db: Disk  # pieces of contributions and sums
    learner: Learner
    wall_clock: Callable[[], float]  # Unix time; may be wrong, and may jump
    random: Random
    offload: Offload
    emit: Emit
    is_genuine: Callable[[Order], bool] = lambda _: (
        False
    )  # checks an order's signature, and that its key is not retired
    is_for_this_run: Callable[[Order], bool] = lambda _: True  # only the signature
    buy: Callable[[Terms], Purchase] = lambda _: Purchase()  # plans what an extension adds
    admission: tuple[Order, ...] = ()  # from the bundle of a site that was admitted
    provisioned_unix_s: float = -math.inf  # no right clock says an earlier time
    task: RunTask = field(default_factory=RunTask)  # the host keeps its own version current, and its trainer to it
