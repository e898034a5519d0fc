"""What `verify` finds."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from skerry.fleet.units import list_names
from skerry.formats.manifest import Manifest

Status = Literal["passed", "failed", "not checked"]

PROMISES = (
    "Every site holds one model: the weighted average of the listed contributions",
    "No saved contribution is dropped, or counted twice",
    "A restarted site resumes from its checkpoint, and no step counts twice",
    "Excluded sites are told so",
    "Bytes stay within the budget, and accuracy within 2 points of centralized training",
)
_NEEDED = {1: {"file", "average"}, 2: {"counted"}, 3: {"resumed"}, 4: {"told"}, 5: {"budget", "accuracy"}}
_MOST_LISTED = 5


class Check(Struct, frozen=True):
    promise: int  # from 1
    name: str
    status: Status
    detail: str


class Promise(Struct, frozen=True):
    number: int
    text: str
    status: Status  # passed only if all of its checks were made, and passed
    checks: list[Check]


class Verdict(Struct, frozen=True):
    ok: bool  # nothing failed; some promises may not have been checked
    kind: Literal["model", "rehearsal", "fetched"]
    promises: list[Promise]
    manifest: Manifest | None


def verdict_of(
    kind: Literal["model", "rehearsal", "fetched"], checks: list[Check], manifest: Manifest | None
) -> Verdict:
    promises = []
    for number, text in enumerate(PROMISES, 1):
        own = [check for check in checks if check.promise == number]
        found = {check.status for check in own}
        complete = _NEEDED[number] <= {check.name for check in own}
        status: Status = (
            "failed" if "failed" in found else "passed" if complete and found == {"passed"} else "not checked"
        )
        promises.append(Promise(number, text, status, own))
    return Verdict(all(check.status != "failed" for check in checks), kind, promises, manifest)


def judged(promise: int, name: str, problems: Sequence[str], otherwise: str) -> Check:
    return (
        Check(promise, name, "failed", listed(problems, "; "))
        if problems
        else Check(promise, name, "passed", otherwise)
    )


def unchecked(promise: int, name: str, why: str) -> Check:
    return Check(promise, name, "not checked", why)


def listed(items: Sequence[str], separator: str = ", ") -> str:
    return list_names(items, _MOST_LISTED, separator)
