"""The audit lets a refused key of the fleet hear one greeting, and not a byte more."""

from audit.scenarios.outsiders import GREETING_BYTES
from benchmarks.links.fleet import bare_plan
from skerry.formats.plan import LinkPlan
from skerry.net.frames import HEADER_BYTES
from skerry.net.tls.greeting import Greeting


def test_the_audit_allows_exactly_one_greeting():
    greeting = Greeting.of(bare_plan(4, 1, LinkPlan(0, 0, 1)), listening=True)
    assert HEADER_BYTES + len(greeting.encode()) == GREETING_BYTES
