"""What `verify` finds."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from skerry.fleet.units import list_names
from skerry.formats.manifest import Manifest
from skerry.formats.scorecard import Scorecard

Status = Literal["passed", "failed", "not checked"]
Kind = Literal["model", "rehearsal", "fetched"]
Gaps = Mapping[str, str]

PROMISES = (
    "Every site holds one model: the weighted average of the listed contributions",
    "No saved contribution is dropped, or counted twice",
    "A restarted site resumes from its checkpoint, and no step counts twice",
    "Excluded sites are told so",
    "Bytes stay within the budget, and accuracy within 2 points of centralized training",
)
_NEEDED = {1: {"file", "average"}, 2: {"counted"}, 3: {"resumed"}, 4: {"told"}, 5: {"budget", "accuracy"}}
_MOST_LISTED = 5
USE = 0  # in place of a promise's number


class Check(Struct, frozen=True):
    promise: int  # from 1, or USE
    name: str
    status: Status
    detail: str
    unseen: tuple[str, ...] = ()  # the sites for which it could not be made


class Promise(Struct, frozen=True):
    number: int
    text: str
    status: Status  # passed only if all of its checks were made, and passed
    checks: list[Check]


class Verdict(Struct, frozen=True):
    ok: bool  # nothing failed; some promises may not have been checked
    kind: Kind
    promises: list[Promise]
    manifest: Manifest | None
    unseen: dict[str, str]  # what is missing, for each site that some check could not be made for
    promises_ok: bool  # no promise failed, whether or not the model is of use
    use: list[Check]
    notes: list[str]
    scorecard: Scorecard | None = None
    worse: list[str] = []  # than the parent or the average, beyond chance. That alone fails nothing
    unjudged: list[str] = []

    @property
    def gaps(self) -> list[str]:
        """`unseen` in lines, one for each reason."""
        return [
            f"{', '.join(site for site, other in self.unseen.items() if other == gap)}: {gap}"
            for gap in dict.fromkeys(self.unseen.values())
        ]


def verdict_of(
    kind: Kind,
    checks: list[Check],
    manifest: Manifest | None,
    gaps: Gaps | None = None,
    notes: Iterable[str] = (),
) -> Verdict:
    """`gaps` says what is missing of each site that a check may name as unseen."""
    promises, checks = [], [_allowing_for_gaps(check) for check in checks]
    for number, text in enumerate(PROMISES, 1):
        own = [check for check in checks if check.promise == number]
        found = {check.status for check in own}
        complete = _NEEDED[number] <= {check.name for check in own}
        status: Status = (
            "failed" if "failed" in found else "passed" if complete and found == {"passed"} else "not checked"
        )
        promises.append(Promise(number, text, status, own))
    needed = {site for check in checks for site in check.unseen}
    unseen = {site: gap for site, gap in (gaps or {}).items() if site in needed}
    failed = {check.promise for check in checks if check.status == "failed"}
    use = [check for check in checks if check.promise == USE]
    return Verdict(not failed, kind, promises, manifest, unseen, failed <= {USE}, use, list(notes))


def _allowing_for_gaps(check: Check) -> Check:
    """A check that lacks some sites' records can fail on the others', but it cannot pass."""
    if not check.unseen or check.status == "failed":
        return check
    detail = f"no record of {listed(check.unseen)}. For the other sites: {check.detail}"
    return replace(check, status="not checked", detail=detail)


def judged(promise: int, name: str, problems: Sequence[str], otherwise: str) -> Check:
    return (
        Check(promise, name, "failed", listed(problems, "; "))
        if problems
        else Check(promise, name, "passed", otherwise)
    )


def unchecked(promise: int, name: str, why: str) -> Check:
    return Check(promise, name, "not checked", why)


def except_for(sites: Iterable[str], check: Check) -> Check:
    return replace(check, unseen=tuple(dict.fromkeys(sites)))


def listed(items: Sequence[str], separator: str = ", ") -> str:
    return list_names(items, _MOST_LISTED, separator)
