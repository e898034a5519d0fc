"""What each rehearsed site sent, by its own log and by the kernel's counters."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from skerry.verify.record import RunRecord, SiteRecord


@dataclass(frozen=True)
class Traffic:
    """One site's bytes over all of its incarnations."""

    metered_bytes: int
    kernel_bytes: int | None
    by_purpose: Counter[str]

    @property
    def sent_bytes(self) -> int:
        return max(self.metered_bytes, self.kernel_bytes or 0)


def traffic_of(site: SiteRecord) -> Traffic:
    """A node that was killed never gave its last figure, so it counts as having sent all that it was allowed to."""
    incarnations: list[dict[str, Any]] = []
    for event in site.named("started", "bytes"):
        if event["event"] == "started":
            incarnations.append({"spent": 0, "by_purpose": {}, "ceiling": 0})
        else:
            incarnations[-1] = event
    by_purpose = sum((Counter(last["by_purpose"]) for last in incarnations), Counter[str]())
    by_purpose["unreported"] = sum(
        max(0, last["ceiling"] - last["spent"]) for last in incarnations if not last.get("final")
    )
    return Traffic(by_purpose.total(), site.launch.kernel_bytes, by_purpose)


def spending(run: RunRecord) -> Iterator[tuple[str, int, int]]:
    """Each site's name with its bytes and their limit. Only the kernel counts what is received."""
    for planned, site in zip(run.plan.everyone, run.everyone, strict=True):
        yield site.name, traffic_of(site).sent_bytes, run.terms.cap_bytes(planned)
        if run.plan.link.billing == "both" and (both_ways_bytes := kernel_bytes_both_ways(site)):
            yield site.name, both_ways_bytes, run.terms.billed_bytes(planned)


def kernel_bytes_both_ways(site: SiteRecord) -> int | None:
    received_bytes = site.launch.kernel_received_bytes
    return None if received_bytes is None else received_bytes + (site.launch.kernel_bytes or 0)
