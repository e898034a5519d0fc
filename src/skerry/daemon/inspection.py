"""What a site answers to the observer and to a peer's `doctor`, and how they read the answers."""

import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from importlib.metadata import version
from pathlib import Path

import msgspec
from msgspec import Struct

from skerry.daemon.snapshot import Snapshot
from skerry.daemon.traits import Traits
from skerry.fleet.bundle import Bundle
from skerry.formats.deflated import inflate
from skerry.formats.messages import Inspect
from skerry.formats.ranges import SiteRanges
from skerry.formats.task_version import TaskVersion
from skerry.formats.withheld import Withheld
from skerry.net.transport import Unreachable

STATUS = Inspect("status")  # asked again and again, so kept small
SUMMARY = Inspect("summary")  # asked once, at the end
PULSE = Inspect("pulse")
RANGES = Inspect("ranges")  # asked by the observer, and only if a pulse says that some site needs them

_HISTORY_POINTS = {STATUS: 12, SUMMARY: 120}


class ParentStock(Struct, frozen=True, array_like=True):
    """Where a site stands with the model that the run starts from."""

    has_copy: bool = False
    spare_bytes: int = 0  # of that copy, which it can pay to send
    lacking_bytes: int = 0  # which it needs


class Pulse(Struct, frozen=True, array_like=True):
    unix_s: float
    version: str
    torch_version: str
    asker_spent_bytes: int | None = None  # the most that the asking site may have sent, if a member of its cell answers
    parent: ParentStock | None = None
    task: TaskVersion | None = None  # the one in its bundle
    needs_ranges: bool = False


def torch_version() -> str:
    """Without the build, such as "+cpu": one site may have a GPU and another not."""
    return version("torch").partition("+")[0]


def pulse(
    asker_spent_bytes: int | None = None,
    parent: ParentStock | None = None,
    task: TaskVersion | None = None,
    ranges: SiteRanges | None = None,
) -> bytes:
    needs_ranges = bool(ranges and not ranges.suit_the_plan)
    return msgspec.msgpack.encode(
        Pulse(time.time(), version("skerry"), torch_version(), asker_spent_bytes, parent, task, needs_ranges)
    )


def ranges_path(bundle: Bundle) -> Path:
    """Outside the state folder, since `doctor` writes it too."""
    return bundle.path / "ranges.json"


def noted_ranges(bundle: Bundle) -> SiteRanges | None:
    """As the site's trainer or its `doctor` last found them."""
    with suppress(OSError, msgspec.DecodeError):
        plan, ranges = msgspec.json.decode(ranges_path(bundle).read_bytes(), type=tuple[str, SiteRanges])
        return ranges if plan == bundle.settings.plan else None
    return None


def answer_inspection(
    question: Inspect, snapshot: Callable[[], Snapshot], spares: Callable[[int], bool] = bool
) -> bytes | None:
    """A summary goes without its evidence, unless the site `spares` that many bytes."""
    if question == PULSE:
        return pulse()
    if question not in _HISTORY_POINTS:
        return None
    whole = snapshot()
    stride = max(1, -(-len(whole.history) // _HISTORY_POINTS[question]))
    evidence = whole.evidence if question == SUMMARY and spares(len(whole.evidence)) else b""
    thinned = msgspec.structs.replace(whole, history=whole.history[::-stride][::-1], evidence=evidence)
    return zlib.compress(msgspec.msgpack.encode(thinned))


def read_answer(answer: bytes) -> Snapshot:
    """Tries the parts that stay encoded too, or they would fail later, when all sites' are read together."""
    with readable():
        snapshot = msgspec.msgpack.decode(inflate(answer), type=Snapshot)
        for part, form in (snapshot.traits, Traits), (snapshot.withheld, Withheld):
            if part:
                msgspec.msgpack.decode(part, type=form)
        return snapshot


@contextmanager
def readable() -> Iterator[None]:
    """A site whose answer cannot be decoded counts as one that gave none."""
    try:
        yield
    except (msgspec.DecodeError, UnicodeDecodeError, zlib.error):
        raise Unreachable("its answer cannot be read; install the same version of skerry on both") from None
